"""`init` replaces the credentials of another cluster whose file is not named cluster.toml."""

from support.commands import require_success, run_shunter, try_shunter


def test_init_overwrites_credentials(directory, is_control):
    output = directory / "config"
    require_success(run_shunter("init", "--coordinators", "127.0.0.1:7400", "--output", output))
    if not is_control:
        (output / "cluster.toml").rename(output / "production.toml")
    contents = {path: path.read_bytes() for path in (output / "credentials").iterdir()}
    result = try_shunter("init", "--coordinators", "127.0.0.1:7500", "--output", output)
    changed_names = sorted(
        path.name for path, content in contents.items() if path.read_bytes() != content
    )
    assert not changed_names, (
        f"expected no replaced credential; actual {changed_names}, with exit code {result['exit_code']}"
    )
