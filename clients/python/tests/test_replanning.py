import datetime
import pickle

import shunter

SHORT_MODEL = """Minimize
 cost: 2 early + 3 late
Subject To
 cover_early: early = 1
 cover_late: late = 1
 fleet: early + late <= 1
Binaries
 early late
End
"""


def test_conflict_and_relaxed_rows(tmp_path, location):
    model, output = tmp_path / "short.lp", tmp_path / "rows.txt"
    model.write_text(SHORT_MODEL)
    job = shunter.solve(model, conflict=output, **location).job
    assert (job.status, job.plan) == ("infeasible", None)
    assert sorted(output.read_text().split()) == ["cover_early", "cover_late", "fleet"]

    result = shunter.solve(model, relax_rows="cover_*", violations=output, **location)
    assert (result.values, result.job.plan["true_cost"]) == ({"early": 1}, 2)
    assert output.read_text() == "cover_late -1\n"

    job = shunter.solve(model, relax_rows=["*=50", "fleet=4"], **location).job
    assert (job.objective, [row["name"] for row in job.plan["violated_rows"]]) == (9, ["fleet"])


def test_change_penalty_keeps_the_start(small_model, location):
    start = {"express": 1, "freight": 0, "local": 1}
    plan = shunter.solve(small_model, start=start, change_penalty=5, **location).job.plan
    assert (plan["true_cost"], plan["change_count"]) == (17, 0)


def test_returned_values_are_a_complete_reference(tmp_path, location):
    def solve_week(late_cost, **options):
        model = tmp_path / "week.lp"
        rows = "Subject To\n cover: early + late >= 1\nBinaries\n early late\nEnd\n"
        model.write_text(f"Minimize\n cost: 2 early {late_cost:+} late\n{rows}")
        return shunter.solve(model, **options, **location)

    values = solve_week(3).values
    for start in values, values.copy(), pickle.loads(pickle.dumps(values)):
        result = solve_week(-1, start=start, change_penalty=100)
        assert (result.values, result.job.fields["start"]["outcome"]) == ({"early": 1}, "accepted")
    assert solve_week(-1, fix=values).values == {"early": 1, "late": 1}
    del values["early"]
    values["late"] = 0
    assert solve_week(3, start=values, change_penalty=100).job.objective == 2


def test_deadline_may_be_a_subclass_of_datetime(small_model):
    class Timestamp(datetime.datetime):
        def astimezone(self, tz):
            raise TypeError("as in pandas, a naive value cannot be converted")

    job = shunter.solve(small_model, threads=1, deadline=Timestamp(2001, 1, 2)).job
    assert job.status == "time_limit"
