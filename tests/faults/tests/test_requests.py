"""Lost, delayed and duplicate attempts of every write, against a reference that applies each once.

No worker runs until the end, so only the requests change the jobs.
"""

import http.client
import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass

import pytest
from helpers import open_connection, wait_until

COSTS = {"a": 3, "b": 5, "c": 4, "d": 9, "e": 2, "f": 7}
WEIGHTS = {"a": 4, "b": 6, "c": 3, "d": 5, "e": 1, "f": 4}
DEMAND, ROW_PENALTY, CHANGE_PENALTY = 12, 6, 2
MODEL = f"""Minimize
 cost: {" + ".join(f"{cost} {name}" for name, cost in COSTS.items())}
Subject To
 demand: {" + ".join(f"{weight} {name}" for name, weight in WEIGHTS.items())} >= {DEMAND}
Binary
 {" ".join(COSTS)}
SOS
 one: S1:: a:1 b:2
End
"""
#: The nonzero columns of the points that satisfy the set, with `f` fixed at 1.
POINTS = [
    {"f", *names}
    for count in range(5)
    for names in itertools.combinations("abcde", count)
    if not {"a", "b"} <= set(names)
]
REQUEST_COUNT, FAILOVER_INTERVAL = 150, 40
UNKNOWN_STATUSES = (None, 503, 504)


def format_point(point):
    return "".join(f"{name} {int(name in point)}\n" for name in COSTS)


def compute_objective(point, reference):
    shortfall = max(0, DEMAND - sum(WEIGHTS[name] for name in point))
    cost = sum(COSTS[name] for name in point)
    return cost + ROW_PENALTY * shortfall + CHANGE_PENALTY * len(point ^ reference)


@dataclass
class Job:
    reference: set
    objective: int
    time_limit: int | None


class Reference:
    """Each `create_*` method applies a write, and returns it with its expected HTTP status."""

    def __init__(self, generator):
        self.generator, self.jobs, self.queue, self.submitted_count = generator, {}, [], 0

    def create_request(self):
        kind = self.generator.choice(["submit", "update", "update", "resume", "cancel", "delete"])
        # One of these jobs is submitted only later.
        job_id = self.submitted_count + self.generator.choice([-2, -1, -1, 0, 0, 0, 1])
        if kind == "submit" or job_id < 1:
            request, status = self.create_submit()
        elif kind in ("update", "resume"):
            request, status = self.create_change(kind, job_id)
        else:
            request, status = self.create_removal(kind, job_id)
        while self.queue and self.jobs[self.queue[0]].time_limit == 0:
            self.queue.pop(0)
        return request, status

    def create_submit(self):
        point, time_limit = self.generator.choice(POINTS), self.generator.choice([None, 0, 9000])
        options = {"time_limit": time_limit, "change_penalty": CHANGE_PENALTY}
        options["relax_rows"] = [f"demand={ROW_PENALTY}"]
        fields = {"options": json.dumps(options), "model": MODEL, "fix": "f 1\n"}
        body = "".join(
            f'--part\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{text}\r\n'
            for name, text in (fields | {"start": format_point(point)}).items()
        )
        self.submitted_count += 1
        self.jobs[self.submitted_count] = Job(point, compute_objective(point, point), time_limit)
        self.queue.append(self.submitted_count)
        return ("POST", "/v1/jobs", body + "--part--\r\n"), 200

    def create_change(self, kind, job_id):
        point = self.generator.choice(POINTS)
        time_limit = self.generator.choice([None, 0, self.generator.randrange(1000, 9000)])
        body = json.dumps({"time_limit": time_limit, "start": format_point(point)})
        path = f"/v1/jobs/{job_id}"
        request = ("PATCH", path, body) if kind == "update" else ("POST", f"{path}/resume", body)
        if (job := self.jobs.get(job_id)) is None:
            return request, 404
        if job_id not in self.queue:
            if kind == "update" or time_limit == 0:
                return request, 409 if kind == "update" else 400
            job.time_limit = job.time_limit or None
            self.queue.append(job_id)
        job.time_limit = job.time_limit if time_limit is None else time_limit
        job.objective = min(job.objective, compute_objective(point, job.reference))
        return request, 200

    def create_removal(self, kind, job_id):
        path = f"/v1/jobs/{job_id}"
        request = ("DELETE", path, None) if kind == "delete" else ("POST", f"{path}/cancel", None)
        if job_id not in self.jobs:
            return request, 404
        if kind == "cancel":
            self.queue = [other for other in self.queue if other != job_id]
            return request, 200
        if job_id in self.queue:
            return request, 409
        del self.jobs[job_id]
        return request, 204

    def list_states(self):
        return {
            job_id: (job_id in self.queue, job.objective, job.time_limit)
            for job_id, job in self.jobs.items()
        }


def send_attempt(cluster, request, request_id="", is_abandoned=False):
    """Returns the HTTP status and the reply, or None twice if there is no reply."""
    headers = {"Authorization": f"Bearer {cluster.credentials.token}"}
    headers["Content-Type"] = "multipart/form-data; boundary=part"
    headers |= {"Shunter-Request-Id": request_id} if request_id else {}
    try:
        with closing(open_connection(cluster, random.choice(cluster.replicas))) as connection:
            connection.request(*request, headers)
            if not is_abandoned:
                response = connection.getresponse()
                return response.status, json.loads(response.read() or "null")
    except (OSError, http.client.HTTPException):
        pass
    return None, None


def deliver_request(cluster, request, request_id=""):
    def try_request():
        result = send_attempt(cluster, request, request_id)
        return result[0] not in UNKNOWN_STATUSES and result

    return wait_until(try_request)


def read_json(cluster, path):
    return deliver_request(cluster, ("GET", path, None))[1]


def read_states(cluster):
    return {
        int(job["job_id"]): (
            job["status"] in ("queued", "running"),
            job["objective"],
            job["options"]["time_limit"],
        )
        for job in read_json(cluster, "/v1/jobs")["jobs"]
    }


def assert_solution_has_objective(cluster, job_id, job):
    reply = read_json(cluster, f"/v1/jobs/{job_id}/solution")
    point = {line.split()[0] for line in reply["text"].splitlines()[1:]}
    assert point in POINTS
    assert compute_objective(point, job.reference) == reply["job"]["objective"] == job.objective


@pytest.mark.parametrize("seed", [1, 2])
def test_each_write_takes_effect_once(cluster, seed):
    cluster.workers[0].kill()
    generator, history = random.Random(seed), []
    reference = Reference(generator)
    with ThreadPoolExecutor(8) as pool:
        for number in range(1, REQUEST_COUNT + 1):
            (request, expected), request_id = reference.create_request(), f"request-{number}"
            history.append((request, request_id, expected))
            attempts = [
                pool.submit(send_attempt, cluster, request, request_id, generator.random() < 0.5)
                for _ in range(generator.randrange(3))
            ]
            if number % FAILOVER_INTERVAL == 0:
                wait_until(lambda: all(cluster.probe(node, "ready") for node in cluster.replicas))
                attempts.append(pool.submit(send_attempt, cluster, request, request_id))
                leader = wait_until(cluster.find_leader)
                leader.kill()
                leader.start()
            status, reply = deliver_request(cluster, request, request_id)
            assert status == expected, (request, reply)
            assert {attempt.result()[0] for attempt in attempts} <= {expected, *UNKNOWN_STATUSES}

            request, request_id, expected = generator.choice(history[-12:])
            status, reply = deliver_request(cluster, request, request_id)
            assert status == expected, (request, reply)
            assert read_states(cluster) == reference.list_states(), f"after request {number}"

    for job_id, job in reference.jobs.items():
        assert_solution_has_objective(cluster, job_id, job)
        request = ("POST", f"/v1/jobs/{job_id}/resume", json.dumps({"remove_time_limit": True}))
        assert deliver_request(cluster, request, f"finish-{job_id}")[0] == 200
        job.objective = min(compute_objective(point, job.reference) for point in POINTS)
    cluster.workers[0].start()
    wait_until(lambda: not any(state[0] for state in read_states(cluster).values()), 300)
    for job_id, job in reference.jobs.items():
        assert_solution_has_objective(cluster, job_id, job)
