#!/usr/bin/env python3
"""Plots runs of `drive.py` against the time since submit. Needs matplotlib."""

import argparse
import math
from collections.abc import Callable
from pathlib import Path

from drive import Json
from matplotlib import pyplot
from recordings import read_run

SERIES: dict[str, tuple[str, Callable[[Json], float]]] = {
    "busy": ("Busy threads", lambda sample: sample["busy_threads"]),
    "nodes": ("Nodes (billions)", lambda sample: sample.get("job_nodes_total", math.nan) / 1e9),
    "latency": ("Commit latency (ms)", lambda sample: 1e3 * sample["commit_latency_seconds"]),
    "gap": ("Gap (%)", lambda sample: 100 * sample.get("job_gap", math.nan)),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image", type=Path)
    parser.add_argument(
        "--run", nargs=2, action="append", required=True, metavar=("LABEL", "DIRECTORY")
    )
    parser.add_argument("--series", nargs="+", choices=SERIES, default=["busy", "nodes"])
    parser.add_argument("--scale", choices=["linear", "log"], default="linear")
    arguments = parser.parse_args()
    size = (8, 1 + 2.2 * len(arguments.series))
    figure, axes = pyplot.subplots(
        len(arguments.series), sharex=True, squeeze=False, figsize=size, layout="constrained"
    )
    for label, directory in arguments.run:
        run = read_run(Path(directory))
        seconds = [sample["time"] - run.start for sample in run.samples]
        for axis, name in zip(axes[:, 0], arguments.series, strict=True):
            title, get_value = SERIES[name]
            axis.plot(seconds, list(map(get_value, run.samples)), linewidth=1, label=label)
            axis.set(ylabel=title, yscale=arguments.scale)
            axis.grid(alpha=0.3, which="both")
    axes[0, 0].legend()
    axes[-1, 0].set_xlabel("Seconds since submit")
    figure.savefig(arguments.image, dpi=90)


if __name__ == "__main__":
    main()
