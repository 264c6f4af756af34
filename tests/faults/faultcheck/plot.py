"""Plots the resource samples of a soak run. This is the only module that needs matplotlib."""

from pathlib import Path

from matplotlib.figure import Figure

from .resources import WARM_UP_FRACTION, get_run_seconds, is_long_lived, read_samples

METRIC_LABELS = {
    "memory_mib": "Resident memory (MiB)",
    "disk_mib": "Disk (MiB)",
    "open_files": "Open files",
    "threads": "Threads",
}


def plot_resources(samples_path: Path, image_path: Path) -> None:
    samples_by_node = read_samples(samples_path)
    run_seconds = get_run_seconds(samples_by_node)
    figure = Figure(figsize=(11, 8), layout="constrained")
    grid = figure.subplots(len(METRIC_LABELS), 2, sharex=True)
    for column, role in enumerate(("replica", "worker")):
        for row, (metric, label) in enumerate(METRIC_LABELS.items()):
            axes = grid[row][column]
            axes.axvspan(0, WARM_UP_FRACTION * run_seconds / 60, color="0.95")
            for node, samples in samples_by_node.items():
                if not node.startswith(role):
                    continue
                minutes = [sample["seconds"] / 60 for sample in samples]
                style = {"color": "0.75", "zorder": 1}
                if is_long_lived(samples, run_seconds):
                    style = {"label": f"{node}, never restarted"}
                axes.plot(minutes, [sample[metric] for sample in samples], linewidth=0.8, **style)
            axes.set(ylabel=label, ylim=(0, None))
        grid[0][column].set_title(f"{role.capitalize()}s (grey lines: restarted by faults)")
        grid[-1][column].legend(loc="lower right", fontsize="small")
        grid[-1][column].set_xlabel("Minutes (shaded: warm-up)")
    figure.savefig(image_path, dpi=90)
