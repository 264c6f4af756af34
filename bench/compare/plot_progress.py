#!/usr/bin/env python3
"""Draw the output of progress.py: one panel for each file, bounds solid and objectives dashed."""

import argparse
import math
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes


def parse_value(text: str) -> float:
    return math.nan if text == "-" else float(text)


def draw_panel(axes: Axes, path: Path, end_seconds: float, shows_objectives: bool) -> None:
    for index, block in enumerate(path.read_text().split("# ")[1:]):
        header, *lines = block.splitlines()
        label, *notes = header.split()
        rows = [list(map(parse_value, line.split())) for line in lines] or [[0, math.nan, math.nan]]
        last_row = [max(end_seconds, rows[-1][0]), *rows[-1][1:]]
        seconds, objectives, bounds = zip(*rows, last_row, strict=True)
        if all(map(math.isnan, objectives)):
            label += ", no schedule" if max(bounds) > 0 else ", no schedule, no bound above 0"
        if shows_objectives:
            axes.step(seconds, objectives, where="post", color=f"C{index}", linestyle="dashed")
        axes.step(seconds, bounds, where="post", color=f"C{index}", label=label)
        for name, _, value in (note.partition("=") for note in notes):
            if name == "killed_at":
                label = "leader and worker killed"
                axes.axvline(float(value), color="gray", linestyle="dotted", label=label)
    axes.set(title=path.stem, xlabel="seconds", xlim=(0, end_seconds))
    axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.18), fontsize="small")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+", type=Path)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--bounds-only", action="store_true")
    options = parser.parse_args()
    count = len(options.records)
    figure, panels = plt.subplots(1, count, figsize=(4.5 * count, 5), squeeze=False)
    for axes, path in zip(panels[0], options.records, strict=True):
        draw_panel(axes, path, options.seconds, not options.bounds_only)
    panels[0][0].set_ylabel("bound" if options.bounds_only else "bound and objective (dashed)")
    figure.tight_layout()
    figure.savefig(options.output)


if __name__ == "__main__":
    main()
