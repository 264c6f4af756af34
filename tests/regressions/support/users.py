"""Users with their own token and copy of cluster.toml."""

import shutil

from support.commands import require_success


class User:
    def __init__(self, cluster, name, role="submitter"):
        token = require_success(
            cluster.run_command("token", "create", "--user", name, "--role", role)
        )
        self.cluster, self.token_id, self.token = cluster, token["token_id"], token["token"]
        directory = cluster.directory / f"user-{name}-{self.token_id}"
        shutil.copytree(cluster.config_path.parent, directory)
        (directory / "credentials/api.token").write_text(token["token"])
        self.config_path = directory / "cluster.toml"

    def run_command(self, *arguments):
        return self.cluster.run_command(*arguments, config_path=self.config_path)

    def submit_job(self, model_path, *arguments):
        return require_success(self.run_command("submit", model_path, *arguments))["job_id"]
