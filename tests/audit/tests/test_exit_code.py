"""The checker exits with 0 only if it has confirmed a claim that the result rests on."""

import pytest
from test_tampering import Proof, create_closed, create_open, remove_tree

from auditcheck import main


@pytest.fixture
def run_checker(tmp_path, monkeypatch, capsys):
    def run(proof, *options):
        path = proof.write(tmp_path / "audit.jsonl")
        monkeypatch.setattr("sys.argv", ["check_audit.py", str(path), *options])
        return main.main(), capsys.readouterr().err

    return run


@pytest.mark.parametrize("kind", ["optimal", "running", "counted"])
def test_result_needs_a_confirmed_leaf_or_the_original_model(run_checker, kind):
    assert run_checker(Proof(kind), "--sample", "0") == (0, "")
    assert run_checker(Proof(kind), "--skip-original") == (0, "")
    exit_code, message = run_checker(Proof(kind), "--sample", "0", "--skip-original")
    assert exit_code == main.UNCONFIRMED_EXIT_CODE
    assert f"status={kind}" in message and "closed regions not sampled" in message


def test_weaker_bound_does_not_confirm_an_undecided_optimum(run_checker, monkeypatch):
    proof = Proof("optimal")
    proof.refinements = [
        {"leaf_id": "root", "cutoff": "inf", "nodes": [create_open("root", -11)]},
        {"leaf_id": "root", "cutoff": -8, "nodes": [create_closed()]},
    ]

    def decide_weak_claim(export, model, claim, time_limit, estimate_error):
        return claim.threshold < -10

    monkeypatch.setattr(main, "check_empty_region", decide_weak_claim)
    exit_code, message = run_checker(proof, "--skip-original")
    assert exit_code == main.UNCONFIRMED_EXIT_CODE and "closed regions undecided: 1" in message


def test_job_without_a_bound_has_nothing_to_confirm(run_checker):
    proof = Proof("running")
    remove_tree(proof)
    proof.bound = None
    assert run_checker(proof, "--skip-original") == (0, "")
