#!/usr/bin/env python3
"""Writes the data directories of a release, which UpgradeIT opens with the current code.

Usage: write_release_fixture.py LAUNCHER ARCHIVE, where LAUNCHER is that release's bin/winnow.

The archive has a killed cluster with a Raft snapshot, published results, a refused job, and accepted
jobs whose sources are deleted. `expected/` has the result of each job, and `jobs.json` its status.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

JOBS: list[dict[str, Any]] = [
    {"name": "forest", "type": "msf", "input": "edges.csv"},
    {"name": "named-forest", "type": "msf", "input": "names.csv"},
    {"name": "pairs", "type": "matching", "input": "edges.csv", "seed": 3, "list_unmatched": True},
    {"name": "centers", "type": "kmeans", "input": "points.csv", "seed": 5, "k": 200},
]
# Each refused and deleted job adds 3 log entries, and a snapshot follows 2,000.
FILLER_JOB_COUNT = 720


def run_winnow(*arguments: str, node_options: str = "") -> None:
    environment = os.environ | {"WINNOW_NODE_JAVA_OPTIONS": node_options}
    subprocess.run([LAUNCHER, *arguments], check=True, env=environment, stdout=subprocess.DEVNULL)


def call_api(method: str, path: str, body: object = None) -> Any:
    token = Path("cluster/credentials/client.token").read_text().strip()
    port = json.loads(Path("cluster/cluster.json").read_text())["coordinators"][0]["node_port"] - 1
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}/v1/{path}",
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        method=method,
    )
    with urllib.request.urlopen(request) as response:
        return json.loads(response.read() or "null")


def submit_job(job: dict[str, Any], name: str) -> int:
    parameters = {key: str(job[key]).lower() for key in ("k", "list_unmatched") if key in job}
    path = str(Path(job["input"]).absolute())
    spec = {"name": name, "type": job["type"], "input": path, "seed": job.get("seed", 0), "parameters": parameters}
    return int(call_api("POST", "jobs", {"request_id": name, "job": spec})["id"])


def run_refused_job(name: str, deleted: bool) -> None:
    job_id = submit_job({"type": "msf", "input": "/missing.csv"}, name)
    while call_api("GET", f"jobs/{job_id}")["state"] != "REFUSED":
        time.sleep(0.01)
    if deleted:
        call_api("DELETE", f"jobs/{job_id}")


def kill_nodes(pattern: str) -> None:
    for path in Path("cluster/pids").glob(pattern):
        os.kill(int(path.read_text().split()[0]), signal.SIGKILL)


def write_fixture(archive: Path) -> None:
    run_winnow("generate", "graph", "--edges=16000", "--vertices=3000", "--output=edges.csv")
    run_winnow("generate", "graph", "--edges=5000", "--vertices=1000", "--ids=names", "--output=names.csv")
    run_winnow("generate", "points", "--points=5000", "--output=points.csv")
    Path("night.json").write_text(json.dumps({"jobs": JOBS}))
    run_winnow("cluster", "up", "cluster", "--workers=3", "--coordinators=1", "--worker-option=warm-up=false")
    try:
        run_winnow("batch", "night.json", "--output=expected", "--cluster=cluster", "--request-id=released")
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda index: run_refused_job(f"filler-{index}", True), range(FILLER_JOB_COUNT)))
        run_refused_job("refused", False)
        # Interpreted workers are slow enough to be killed between acceptance and publication.
        kill_nodes("worker*.pid")
        time.sleep(1)
        run_winnow("cluster", "up", "cluster", node_options="-Xint")
        job_ids = [submit_job(job, "accepted-" + job["name"]) for job in JOBS]
        while any(call_api("GET", f"jobs/{job_id}")["state"] == "LOADING" for job_id in job_ids):
            time.sleep(0.01)
        while not any(call_api("GET", f"jobs/{job_id}")["rounds"] for job_id in job_ids):
            time.sleep(0.01)
        kill_nodes("worker*.pid")
        jobs = [call_api("GET", f"jobs/{job['id']}") for job in call_api("GET", "jobs")["jobs"]]
        print({job["name"]: (job["state"], len(job["rounds"])) for job in jobs})
        Path("jobs.json").write_text(json.dumps({"jobs": jobs}, indent=1))
        kill_nodes("coordinator*.pid")
    finally:
        run_winnow("cluster", "down", "cluster")
    shutil.rmtree("cluster/logs")
    shutil.rmtree("cluster/pids")
    with tarfile.open(archive, "w:gz") as output:
        for name in ("cluster", "expected", "jobs.json", "night.json"):
            output.add(name)


if __name__ == "__main__":
    LAUNCHER, ARCHIVE = (Path(argument).absolute() for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory(prefix="release-") as directory:
        os.chdir(directory)
        write_fixture(ARCHIVE)
