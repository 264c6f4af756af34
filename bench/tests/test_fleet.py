"""The fleet report must compute known figures from synthetic recordings."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "fleet"))

import phases  # noqa: E402
import record  # noqa: E402
import report  # noqa: E402
from recordings import LogLine, Recording, Run, read_recording  # noqa: E402


def create_run(busy_counts=(), node_count=0):
    samples = [
        {"time": 100 + index, "threads": 100, "busy_threads": count, "job_nodes_total": 0}
        for index, count in enumerate(busy_counts)
    ]
    return Run(100, 110, {"job_id": "1", "node_count": node_count}, samples, True)


def create_recording(directory, last_time=120, process_count=1, log_lines=()):
    return Recording(directory, "worker", process_count, 1, [90, last_time], [], list(log_lines))


def test_ramps_use_the_first_and_the_last_busy_sample():
    run = create_run([0, 94, 95, 100, 50, 100, 90, 89, 10, 0])
    assert report.summarize_ramps(run) == {"up_seconds": 2, "down_seconds": 4}


def test_capacity_excludes_power_loss_and_partition(tmp_path):
    workers = []
    for name, last_time in [("healthy", 120), ("failed", 104), ("partitioned", 120)]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "solo-a.json").write_text('{"node_count": 20, "elapsed_seconds": 2}')
        workers.append(create_recording(tmp_path / name, last_time))
    outages = {"partitioned": (102, 106)}
    summary = report.summarize_solo_rates(create_run(node_count=150), workers, outages)["solo-a"]
    assert (summary["capacity_node_count"], summary["ratio"]) == (10 * (10 + 4 + 6), 0.75)


def test_better_incumbent_also_delivers_a_skipped_one(tmp_path):
    def create_line(time, verb, objective):
        return LogLine(time, 0, {"message": f"{verb} an incumbent", "objective": objective})

    commits = [create_line(101, "committed", 5), create_line(102, "committed", 4)]
    leader = create_recording(tmp_path, log_lines=commits)
    starts = [LogLine(100.5, index, {"message": "has the model"}) for index in range(2)]
    worker = create_recording(tmp_path, 120, 2, [*starts, create_line(102.5, "received", 4)])
    summary = report.summarize_incumbent_delays(create_run(), [leader], [worker])
    assert summary["never_received_count"] == 2
    assert (summary["delay_seconds"]["min"], summary["delay_seconds"]["max"]) == (0.5, 1.5)


def test_recording_is_readable_without_being_closed(tmp_path):
    writer = record.Recording(tmp_path / "worker.jsonl.gz")
    writer.append("start", "worker", 1, 1)
    for busy_seconds in (2, 5):
        writer.append("sample", busy_seconds, 0, 0, 0, 0, 0, 0, 0)
    writer.append("log", 0, record.parse_log_line("thread panicked\n"))
    writer.flush()
    recording = read_recording(tmp_path / "worker.jsonl.gz")
    assert recording.get_increase("busy", 0, float("inf")) == pytest.approx(3)
    assert recording.log_lines[0].fields == {"message": "thread panicked"}


def test_phase_has_quantiles_and_the_use_up_to_its_p90(tmp_path):
    workers = []
    for index in range(11):
        lines = [LogLine(100 + index, 0, {"message": "has the model"})]
        worker = create_recording(tmp_path / f"machine{index}", log_lines=lines)
        zeros = dict.fromkeys(record.SAMPLE_COLUMNS, 0)
        worker.samples = [zeros, zeros | {"busy": 18, "node_cpu": 15, "idle": 12, "disk_wait": 3}]
        workers.append(worker)
    run = create_run()
    summary = phases.summarize_phases(run, workers, phases.list_phases(run, workers, [0.1]))
    assert list(summary) == ["model"]
    assert [summary["model"][name] for name in phases.QUANTILES] == [0, 5, 9, 10]
    assert summary["model"]["last_machines"][-1] == "machine10"
    names = ("computing", "other_processes", "disk_wait", "idle")
    assert [summary["model"]["use"][name] for name in names] == pytest.approx([0.5, 0.1, 0.1, 0.3])
