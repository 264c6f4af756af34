"""A cluster whose one coordinator has little memory."""

from support.cluster import Cluster
from support.commands import require_success


class LimitedCluster(Cluster):
    """The coordinator counts half of `data_limit_mib` as its memory."""

    def __init__(self, directory, data_limit_mib):
        super().__init__(directory, 1, command_timeout_seconds=400, request_timeout_seconds=400)
        self.prefix = ["prlimit", "--core=0", f"--data={data_limit_mib << 20}"]

    def start_coordinator(self, replica_id, *arguments):
        return super().start_coordinator(replica_id, *arguments, prefix=self.prefix)

    def submit_plan(self, names, value):
        """Submits a stopped job of the binaries `names`, whose solution has `value` for each."""
        terms, binaries = "\n + ".join(names), "\n".join(names)
        text = f"Minimize\n {terms}\nSubject To\n {names[0]} <= 5\nBinaries\n{binaries}\nEnd\n"
        start = self.write_file("start.sol", "".join(f"{name} {value}\n" for name in names))
        job_id = self.submit_job(self.write_file("model.lp", text), "--start", start)
        require_success(self.run_command("cancel", job_id))
        return job_id
