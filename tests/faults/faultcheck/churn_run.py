"""One long job on stable replicas, whose workers are killed or terminated and replaced."""

import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .churn_check import CHURN_SAMPLE_FILE_NAME
from .cluster import Node
from .history import Recorder
from .local_run import RunOptions, open_cluster
from .observer import Observer
from .resources import sample_resources

SUBMIT_TIMEOUT_SECONDS = 600.0


def churn_worker(
    worker: Node,
    lifetime_range: tuple[float, float],
    generator: random.Random,
    recorder: Recorder,
    is_stopped: threading.Event,
) -> None:
    """Ends `worker` after each lifetime. Half of its replacements start with an empty cache."""
    while not is_stopped.wait(generator.uniform(*lifetime_range)):
        name, end_process = generator.choice(
            [("kill_worker", worker.kill), ("terminate_worker", worker.terminate)]
        )
        with recorder.record_interval("fault", [worker.name], name):
            end_process()
            if generator.random() < 0.5:
                worker.empty_disk()
            worker.start()


def record_churn_run(
    options: RunOptions, model_path: Path, answer: float | None, lifetime_range: tuple[float, float]
) -> None:
    """Cancels the job after `options.fault_seconds`. `answer` is its optimum, if known."""
    directory, is_stopped = options.output_directory, threading.Event()
    with (
        open_cluster(options) as (cluster, recorder),
        ThreadPoolExecutor(len(cluster.workers) + 1) as executor,
        ExitStack() as stack,
    ):
        arguments = ["submit", str(model_path), "--request-id", f"churn-{options.seed}"]
        submit = cluster.commands.run(*arguments, timeout=SUBMIT_TIMEOUT_SECONDS)
        submit.check_returncode()
        samples_path = directory / CHURN_SAMPLE_FILE_NAME
        tasks = [executor.submit(sample_resources, cluster, samples_path, is_stopped)]
        for worker in cluster.workers:
            generator = random.Random(f"{worker.name}-{options.seed}")
            tasks.append(
                executor.submit(
                    churn_worker, worker, lifetime_range, generator, recorder, is_stopped
                )
            )
        for task in tasks:
            stack.callback(task.result)
        stack.callback(is_stopped.set)
        observer = Observer(options.seed, cluster.credentials, directory, recorder)
        stack.callback(observer.stop)
        observer.observe_job(
            [replica.address for replica in cluster.replicas],
            json.loads(submit.stdout)["job_id"],
            model_path,
            answer,
            cancel_seconds=options.fault_seconds,
        )
