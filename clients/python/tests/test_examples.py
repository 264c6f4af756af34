import re
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[3]
# Gurobi gives these too, for the same scripts with its own import.
LAST_LINES = {
    "benders": "optimal cost 10783 ",
    "column_generation": "no plan is below 19478.00",
    "lazy_rows": "optimal length 5717",
    "week": "replan: optimal within 2%",
}


@pytest.mark.parametrize(
    "path", sorted(REPOSITORY.glob("examples/python/*.py")), ids=lambda path: path.stem
)
def test_example_finds_the_optimum_without_warnings(path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY / "clients/python/src"))
    process = subprocess.run([sys.executable, path], capture_output=True, text=True, check=True)
    assert LAST_LINES[path.stem] in process.stdout.splitlines()[-1]
    assert process.stderr == ""


@pytest.mark.parametrize("page", ["python-model.md", "from-gurobi.md"])
def test_code_of_the_manual_runs(page, monkeypatch):
    monkeypatch.chdir(REPOSITORY)
    blocks = re.findall(r"```python\n(.*?)```", Path("docs/user", page).read_text(), re.DOTALL)
    assert blocks
    exec("".join(blocks), {})
