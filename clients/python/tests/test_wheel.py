import json
import subprocess
import sys
import venv
from pathlib import Path

from shunter.solver import find_binary

REPOSITORY = Path(__file__).parents[3]


def test_wheel_solves_in_an_empty_environment(tmp_path, small_model):
    subprocess.run([REPOSITORY / "scripts/build-wheel", tmp_path, find_binary()], check=True)
    (wheel,) = tmp_path.glob("shunter-*-manylinux*.whl")
    venv.create(tmp_path / "venv", symlinks=True)
    python = tmp_path / "venv/bin/python"
    pip = [sys.executable, "-m", "pip", "--python", python]
    subprocess.run([*pip, "install", wheel], check=True)

    def run_without_path(*arguments):
        return subprocess.check_output(arguments, env={"PATH": ""}, cwd=tmp_path, text=True)

    code = "import shunter, sys; print(shunter.solve(sys.argv[1], threads=1).job.objective)"
    assert run_without_path(python, "-c", code, small_model) == "18.0\n"
    for example in (REPOSITORY / "examples/python").glob("*.py"):
        assert "optimal" in run_without_path(python, example)
    command = python.with_name("shunter")
    assert "optimal" in run_without_path(command, "solve", small_model, "--threads=1")

    target = tmp_path / "target"
    subprocess.run([*pip, "install", "--no-deps", "--target", target, wheel], check=True)
    # With -S, the interpreter does not see the first installation.
    code = f"import sys; sys.path.insert(0, {str(target)!r}); {code}"
    assert run_without_path(python, "-S", "-c", code, small_model) == "18.0\n"


def test_repository_root_installs_the_command_and_the_package(tmp_path, small_model, monkeypatch):
    # A release build takes minutes, so this cargo reports the binary under test.
    messages = [{"executable": None}, {"executable": find_binary()}, {"success": True}]
    cargo = tmp_path / "cargo"
    cargo.write_text("#!/bin/sh\n" + "".join(f"echo '{json.dumps(line)}'\n" for line in messages))
    cargo.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    target = tmp_path / "target"
    pip = [sys.executable, "-m", "pip"]
    subprocess.run([*pip, "install", "--no-deps", "--target", target, REPOSITORY], check=True)

    code = "import shunter, sys; print(shunter.solve(sys.argv[1], threads=1).job.objective)"
    command = [sys.executable, "-S", "-c", code, small_model]
    assert subprocess.check_output(command, env={"PATH": ""}, cwd=target, text=True) == "18.0\n"
