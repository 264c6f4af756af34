"""Exit code 0 needs a confirmed claim behind the result, and no undecided one."""

import pytest
import test_decomposition
import test_dual_certificate
from test_tampering import Proof, create_closed, create_open, hide_optimum, remove_tree

from auditcheck import block_claims, main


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


@pytest.mark.parametrize(
    "undecided_names, expected_exit_code",
    [
        (["block 1"], 3),
        (["cut 0"], 3),
        (["the bound of column 3"], 3),
        (["block 0", "refinement 2 of block 0"], 3),
        # Either check of a block with a tree suffices.
        (["block 0"], 0),
        (["refinement 2 of block 0"], 0),
    ],
)
def test_sum_needs_each_of_its_terms(run_checker, monkeypatch, undecided_names, expected_exit_code):
    def decide_claim(export, model, claim, time_limit):
        return claim.description not in undecided_names and not any(
            name.startswith("refinement") and name in claim.description for name in undecided_names
        )

    monkeypatch.setattr(block_claims, "check_empty_region", decide_claim)
    monkeypatch.setattr(block_claims, "check_row", lambda _, name, *__: name not in undecided_names)
    proof = test_decomposition.create_proof(test_decomposition.create_decomposition())
    assert run_checker(proof, "--skip-original")[0] == expected_exit_code
    assert run_checker(proof) == (0, "")


def test_sum_over_a_relaxed_model_is_unconfirmed(run_checker):
    proof = test_dual_certificate.create_proof(relaxed_mps=test_decomposition.MPS)
    exit_code, message = run_checker(proof, "--skip-original")
    assert exit_code == main.UNCONFIRMED_EXIT_CODE and "relaxations undecided: 1" in message


def test_one_confirmed_leaf_does_not_confirm_a_tree(run_checker, monkeypatch):
    outcomes = iter([True])
    monkeypatch.setattr(main, "check_empty_region", lambda *_, **__: next(outcomes, False))
    exit_code, message = run_checker(Proof("optimal"), "--skip-original")
    assert exit_code == main.UNCONFIRMED_EXIT_CODE and "closed regions undecided" in message


def test_unreduced_proof_needs_the_original_model(run_checker):
    class MarkedProof(Proof):
        def write(self, path):
            text = super().write(path).read_text()
            path.write_text(text.replace("{", '{"has_unreduced_proof": true, ', 1))
            return path

    false_proof, true_proof = MarkedProof("optimal"), MarkedProof("optimal")
    hide_optimum(false_proof)
    true_proof.presolved_mps = true_proof.presolved_mps.replace("capacity 4", "capacity 5")
    assert [run_checker(proof)[0] for proof in (false_proof, true_proof)] == [1, 0]
    for proof in false_proof, true_proof:
        assert run_checker(proof, "--skip-original")[0] == main.UNCONFIRMED_EXIT_CODE
