import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[3]


def test_readme_example_proves_the_optimum(monkeypatch, capsys):
    monkeypatch.chdir(REPOSITORY)
    (code,) = re.findall(r"```python\n(.*?)```", Path("README.md").read_text(), re.DOTALL)
    exec(code, {})
    assert capsys.readouterr().out == "optimal 12847.0\n"
