"""`shunter STUB -AMPL`. Pyomo writes the text form, and reads the solution."""

import random
import struct
import subprocess
from pathlib import Path

import pyomo.environ as pyomo
import pytest

import shunter
from shunter.solver import find_binary

# The `struct` codes of the numbers after each letter. Entries, limits and counts follow it.
HEADER_CODES = {"C": "i", "O": "ii", "n": "d", "x": "i", "d": "i", "k": "i", "J": "ii", "G": "ii"}


@pytest.fixture(autouse=True)
def add_binary_to_path(monkeypatch, tmp_path):
    (tmp_path / "shunter").symlink_to(Path(find_binary()).resolve())
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")


def build_random_model(seed):
    generator, model = random.Random(seed), pyomo.ConcreteModel()
    domains = [pyomo.Reals] + [pyomo.Integers, pyomo.Binary] * (seed % 2)
    bounds = [(0, None), (-3, 8.5), (-3, 8.5), (0, 4), (None, 6), (1, 1), (None, None)]
    model.x = pyomo.Var(range(6), bounds=lambda *_: generator.choice(bounds))
    for variable in model.x.values():
        variable.domain = generator.choice(domains)
        if variable.is_binary():
            variable.bounds = 0, 1

    def draw_expression():
        terms = (generator.randint(1, 9) * generator.choice([1, -1]) * x for x in model.x.values())
        return sum(terms) + generator.randint(-8, 8) / 4

    model.rows = pyomo.ConstraintList()
    for _ in range(5):
        lower, upper = generator.choice([(-20, 9.5), (-20, 9.5), (None, 7), (-2, None), (3, 3)])
        model.rows.add((lower, draw_expression(), upper))
    model.cost = pyomo.Objective(expr=draw_expression(), sense=generator.choice([1, -1]))
    return model


def convert_to_binary(text, byte_order):
    """Apply the rules of Gay's "Writing .nl Files" to the text form."""
    lines = [line.partition("#")[0].strip() for line in text.splitlines()]
    lines[5] = f"0 0 {1 + (byte_order == '>')} 1"
    content, segment = ("b" + "\n".join(lines[:10])[1:] + "\n").encode(), ""

    def pack_numbers(codes, words):
        numbers = [int(w) if c == "i" else float(w) for c, w in zip(codes, words, strict=True)]
        return struct.pack(byte_order + codes, *numbers)

    for line in lines[10:]:
        letter, words = line[0], line[1:].split()
        if letter == "S":
            segment, name = "J" if int(words[0]) & 4 else "S", words[2].encode()
            content += b"S" + pack_numbers("iii", [*words[:2], len(name)]) + name
        elif letter.isalpha():
            segment = letter
            content += letter.encode() + pack_numbers(HEADER_CODES.get(letter, ""), words)
        elif segment in "rb":
            content += letter.encode() + pack_numbers("d" * len(words), words)
        else:
            content += pack_numbers({"k": "i", "S": "ii"}.get(segment, "id"), line.split())
    return content


def run_driver(directory, content, *keywords):
    (directory / "stub.nl").write_bytes(content)
    (directory / "stub.sol").unlink(missing_ok=True)
    command = ["shunter", directory / "stub", "-AMPL", "threads=1", *keywords]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode == 0:
        return (directory / "stub.sol").read_text()
    assert process.returncode == 2 and not (directory / "stub.sol").exists(), process.stderr
    return process.stderr


def write_text_form(model, directory):
    model.write(str(directory / "text.nl"))
    return (directory / "text.nl").read_text()


@pytest.mark.parametrize("first_seed", range(0, 40, 10))
def test_both_forms_agree_with_the_mps_file(tmp_path, first_seed):
    for seed in range(first_seed, first_seed + 10):
        model = build_random_model(seed)
        model.write(str(tmp_path / "model.mps"))
        expected = shunter.solve(tmp_path / "model.mps", threads=1).job
        solver = pyomo.SolverFactory("asl:shunter", options={"threads": 1})
        results = solver.solve(model, load_solutions=False)
        assert results.solver.termination_condition == expected.status, seed
        if expected.status == "optimal":
            model.solutions.load_from(results)
            assert model.cost() == pytest.approx(expected.objective), seed
        text = write_text_form(model, tmp_path)
        forms = [text.encode(), *(convert_to_binary(text, order) for order in "<>")]
        forms.append(text.replace("\n", "\r\n").encode())
        assert len({run_driver(tmp_path, content) for content in forms}) == 1, seed


@pytest.mark.parametrize(
    ("domain", "expected"), [(pyomo.Reals, [0.75, 0.5]), (pyomo.Integers, [0, 2])]
)
def test_duals_have_the_signs_of_the_objective_sense(location, domain, expected):
    model = pyomo.ConcreteModel()
    model.x, model.y = (
        pyomo.Var(domain=domain, bounds=(0, 2.5 + (domain is pyomo.Reals))),
        pyomo.Var(),
    )
    model.wood = pyomo.Constraint(expr=6 * model.x + 4 * model.y <= 24)
    model.labor = pyomo.Constraint(expr=model.x + 2 * model.y <= 6)
    model.profit = pyomo.Objective(expr=5 * model.x + 4 * model.y, sense=pyomo.maximize)
    model.dual = pyomo.Suffix(direction=pyomo.Suffix.IMPORT)
    options = {name: str(value) for name, value in location.items()} | {"duals": "fixed"}
    pyomo.SolverFactory("asl:shunter").solve(model, options=options | {"mipgap": 0, "timelim": 100})
    assert [model.dual[model.wood], model.dual[model.labor]] == pytest.approx(expected)


@pytest.mark.parametrize(("order", "expected"), [(1, 5), (2, 8)])
def test_sets_and_names_reach_the_job(tmp_path, order, expected):
    model = pyomo.ConcreteModel()
    model.x = pyomo.Var(["a 1", "b", "c"], bounds=(0, 1))
    model.choice = pyomo.SOSConstraint(var=model.x, sos=order)
    model.impossible = pyomo.Constraint(expr=model.x["b"] >= 2)
    model.gain = pyomo.Objective(
        expr=5 * model.x["a 1"] + 3 * model.x["b"] + 4 * model.x["c"], sense=-1
    )
    text = write_text_form(model, tmp_path)
    solution = run_driver(tmp_path, convert_to_binary(text, "<"), "relax_rows=_scon*=0.001")
    assert solution == run_driver(tmp_path, text.encode(), "relax_rows", "_scon*=0.001")
    options = {"threads": 1, "relax_rows": "impossible=0.001"}
    pyomo.SolverFactory("asl:shunter").solve(model, options=options, symbolic_solver_labels=True)
    assert model.gain() == expected


def test_bad_input_is_refused_by_name(tmp_path):
    model = build_random_model(1)
    text = write_text_form(model, tmp_path)
    assert "--mipfocus" in run_driver(tmp_path, text.encode(), "mipfocus=1")
    assert "gap has no value" in run_driver(tmp_path, text.encode(), "gap")
    assert "stub.nl:2: the count" in run_driver(
        tmp_path, text.replace(" 6 5 ", " 6000000000 5 ").encode()
    )
    for content in (text.encode(), convert_to_binary(text, "<")):
        for length in range(len(content) - 1, 0, -23):
            assert "truncated" in run_driver(tmp_path, content[:length]), length
    model.rows.add(model.x[0] * model.x[1] <= 1)
    message = run_driver(tmp_path, write_text_form(model, tmp_path).encode())
    assert "_scon[1] has a nonlinear expression" in message
