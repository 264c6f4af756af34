"""P1: a solver's LP file gives its optimum or is refused if a backslash or a space cuts a name.

With --control, the names have neither.
"""

import pyscipopt
import pytest

from support.readers import REFUSED, solve_model

# As gurobipy 14 writes it.
GUROBI_MODEL = r"""\ LP format - for model browsing. Use MPS format to capture full model detail.
Minimize
  10 lease[Nord] + 11 lease[DB\Cargo] + 12 lease[Sued] + 13 lease[West]
   + 14 lease[Ost] + 15 lease[Mitte] + 16 lease[Alpen] + 17 lease[Kueste]
   + 18 lease[Rhein] + 19 lease[Main] + 20 lease[Elbe] + 21 lease[Donau]
Subject To
 power: 3 lease[Nord] + 8 lease[DB\Cargo] + 6 lease[Sued] + 4 lease[West]
   + 9 lease[Ost] + 7 lease[Mitte] + 5 lease[Alpen] + 3 lease[Kueste]
   + 8 lease[Rhein] + 6 lease[Main] + 4 lease[Elbe] + 9 lease[Donau] >= 20
Bounds
\ Note: variable lower bounds are 0 unless specified otherwise
Binaries
 lease[Nord] lease[DB\Cargo] lease[Sued] lease[West] lease[Ost]
 lease[Mitte] lease[Alpen] lease[Kueste] lease[Rhein] lease[Main]
 lease[Elbe] lease[Donau]
End
"""


def test_backslash_in_name_changes_optimum(directory, is_control):
    path = directory / "model.lp"
    path.write_text(GUROBI_MODEL.replace("DB\\", "DB_") if is_control else GUROBI_MODEL)
    assert solve_model(directory, path)[0] in (35, REFUSED)


@pytest.mark.parametrize("template", ["flow[{}{}{}]", "{}{}{}"])
def test_spaced_hyphen_in_name_changes_optimum(directory, is_control, template):
    model, path = pyscipopt.Model(), directory / "model.lp"
    model.hideOutput()
    separator = "_" if is_control else " - "
    direct, detour = (
        model.addVar(template.format(origin, separator, destination), obj=cost)
        for origin, destination, cost in [("Berlin", "Hamburg", 3), ("Leipzig", "Bremen", 5)]
    )
    trains = model.addVar("trains", vtype="I", obj=100)
    model.addCons(40 * direct + 30 * detour >= 1100, "demand")
    model.addCons(direct <= 20, "capacity")
    model.addCons(direct + detour <= 40 * trains, "load")
    model.writeProblem(str(path), verbose=False)
    assert solve_model(directory, path)[0] in (210, REFUSED)


@pytest.mark.parametrize(
    ("header", "terms", "expected"),
    [
        (r"\* plan *\ ", r"bus\north + taxi", REFUSED),
        (r"\* plan *\ ", r"taxi + bus \remark", 9),
        ("", r"taxi + bus\remark", 9),
        (r"\ SCIP STATISTICS", "2 taxi + bus", 9),
        (r"\ SCIP STATISTICS", "+2 taxi +1 bus", 9),
    ],
)
def test_typed_comments_and_terms(directory, header, terms, expected):
    path = directory / "model.lp"
    path.write_text(f"{header}\nMinimize\n {terms}\nSubject To\n r: bus + taxi >= 9\nEnd\n")
    assert solve_model(directory, path)[0] == expected
