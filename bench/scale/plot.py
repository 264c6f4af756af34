#!/usr/bin/env python3
"""Plots the `--timeline` file of the emulated scale benchmark. Needs matplotlib."""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    recording = json.loads(arguments.timeline.read_text())
    samples = recording["samples"]
    series = {
        "Busy threads (%)": [
            100 * row["busy_thread_count"] / row["thread_count"] for row in samples
        ],
        "Open nodes": [row["open_node_count"] for row in samples],
        "Commit latency (ms)": [1e3 * row["metrics"]["commit_latency_seconds"] for row in samples],
    }
    figure, axes = pyplot.subplots(len(series), sharex=True, figsize=(8, 6), layout="constrained")
    for axis, (label, values) in zip(axes, series.items(), strict=True):
        axis.plot([row["seconds"] for row in samples], values, linewidth=1)
        axis.set_ylabel(label)
        axis.set_ylim(bottom=0)
        for seconds, _ in recording["events"]:
            axis.axvline(seconds, color="gray", linestyle=":")
    for seconds, event in recording["events"]:
        axes[0].annotate(event, (seconds, 5), rotation=90, horizontalalignment="right")
    axes[-1].set_xlabel("Seconds since submit")
    figure.savefig(arguments.image, dpi=100)


if __name__ == "__main__":
    main()
