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


def test_job_that_stops_in_its_first_level_has_a_plan(tmp_path, location):
    model, output = tmp_path / "short.lp", tmp_path / "rows.txt"
    model.write_text(SHORT_MODEL)
    options = {"relax_rows": "cover_*", "start": {"early": 0, "late": 1}, "violations": output}
    result = shunter.solve(model, time_limit=0, **options, **location)
    assert (result.values, result.job.objective) == ({"late": 1}, None)
    assert [level["objective"] for level in result.job.levels] == [1, None]
    assert output.read_text() == "cover_early -1\n"


def test_incumbents_improve_in_the_order_of_the_levels(tmp_path, shared_cluster):
    model = tmp_path / "short.lp"
    model.write_text(SHORT_MODEL)
    client = shared_cluster.client
    job = client.submit_job(model, relax_rows="cover_*", start={"early": 0, "late": 0})
    plans = [result.job.plan for result in client.stream_incumbents(job.job_id)]
    ranks = [(plan["total_violation"], plan["true_cost"]) for plan in plans]
    assert ranks == sorted(ranks, reverse=True) and ranks[-1] == (1, 2)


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
