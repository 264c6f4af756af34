"""A lower bound of 1e-6 on a column that is in no row keeps a small colouring model from ending.

--control uses the lower bound 1e-5.
"""

from support.solves import solve_model

COLOR_COUNT = 10


def write_model(path, lower_bound):
    """Writes the colouring of the Mycielski graph with 23 vertices, whose optimum is 5."""
    edges, vertex_count, colors = [(0, 1)], 2, range(COLOR_COUNT)
    for _ in range(3):
        copies = [(a, b + vertex_count) for u, v in edges for a, b in [(u, v), (v, u)]]
        edges += copies + [(vertex_count + v, 2 * vertex_count) for v in range(vertex_count)]
        vertex_count = 2 * vertex_count + 1
    lines = ["Minimize", " cost: " + " + ".join(f"y{k}" for k in colors) + " + 0 unrelated"]
    lines.append("Subject To")
    for v in range(vertex_count):
        lines.append(f" vertex{v}: " + " + ".join(f"x{v}_{k}" for k in colors) + " = 1")
    lines += [f" e{u}_{v}_{k}: x{u}_{k} + x{v}_{k} - y{k} <= 0" for u, v in edges for k in colors]
    lines += ["Bounds", f" {lower_bound} <= unrelated <= 1", "Binary"]
    lines += [f" x{v}_{k}" for v in range(vertex_count) for k in colors]
    path.write_text("\n".join([*lines, *(f" y{k}" for k in colors), "End\n"]))
    return path


def test_epsilon_bound_stalls_unrelated_model(directory, is_control):
    model_path = write_model(directory / "model.lp", "0.00001" if is_control else "0.000001")
    status = solve_model(directory, model_path, "--time-limit", 20)
    assert (status["status"], status.get("objective")) == ("optimal", 5), (
        f"expected optimal with the objective 5; actual {status['status']}, "
        f"objective={status.get('objective')}, bound={status.get('bound')}"
    )
