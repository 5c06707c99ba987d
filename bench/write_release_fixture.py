#!/usr/bin/env python3
"""Writes the data directories of a release, which UpgradeIT opens with the current code.

Usage: write_release_fixture.py LAUNCHER ARCHIVE [EARLIER_ARCHIVE], where LAUNCHER is that release's
bin/winnow. With EARLIER_ARCHIVE, the release upgrades that cluster instead of creating one.

The archive has a killed cluster with a Raft snapshot, published results, a refused job, and accepted
jobs whose sources are deleted. `expected/` has the result of each job, and `jobs.json` its status.
From release 2.0.0 on, it also has a job that is exporting to S3, and `catalog.backup`.
In an upgraded cluster, the earlier release's accepted jobs have finished, and their input is quarantined.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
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


class StalledS3Handler(BaseHTTPRequestHandler):
    """Creates and aborts uploads but stores no part, so that a job stays EXPORTING."""

    def send_reply(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b"<Result><UploadId>expired</UploadId></Result>" if self.command in ("GET", "POST") else b""
        self.send_response({"PUT": 503, "DELETE": 204, "HEAD": 404}.get(self.command, 200))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = send_reply


def start_s3_server() -> None:
    server = ThreadingHTTPServer(("127.0.0.1", 0), StalledS3Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    endpoint = f"http://127.0.0.1:{server.server_port}"
    os.environ.update(AWS_ENDPOINT_URL=endpoint, AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret")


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


def submit_job(job: dict[str, Any], name: str, **options: str) -> int:
    parameters = {key: str(job[key]).lower() for key in ("k", "list_unmatched") if key in job}
    path = str(Path(job["input"]).absolute())
    spec = {"name": name, "type": job["type"], "input": path, "seed": job.get("seed", 0), "parameters": parameters}
    return int(call_api("POST", "jobs", {"request_id": name, "job": spec | options})["id"])


def run_refused_job(name: str, deleted: bool) -> None:
    job_id = submit_job({"type": "msf", "input": "/missing.csv"}, name)
    while call_api("GET", f"jobs/{job_id}")["state"] != "REFUSED":
        time.sleep(0.01)
    if deleted:
        call_api("DELETE", f"jobs/{job_id}")


def kill_nodes(pattern: str) -> None:
    for path in Path("cluster/pids").glob(pattern):
        os.kill(int(path.read_text().split()[0]), signal.SIGKILL)


def create_cluster(is_first_release: bool) -> None:
    run_winnow("cluster", "up", "cluster", "--workers=3", "--coordinators=1", "--worker-option=warm-up=false")
    run_winnow("batch", "night.json", "--output=expected", "--cluster=cluster", "--request-id=released")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: run_refused_job(f"filler-{index}", True), range(FILLER_JOB_COUNT)))
    run_refused_job("refused", False)
    if not is_first_release:
        job_id = submit_job(JOBS[2], "exporting-pairs", output="s3://bucket/results/pairs.csv")
        while call_api("GET", f"jobs/{job_id}")["state"] != "EXPORTING":
            time.sleep(0.01)


def upgrade_cluster(earlier_archive: Path) -> None:
    with tarfile.open(earlier_archive) as archive:
        archive.extractall(filter="tar")
    if "WINNOW_FIRST_PORT" in os.environ:
        settings = Path("cluster/cluster.json")
        port = int(os.environ["WINNOW_FIRST_PORT"]) + 1
        settings.write_text(re.sub(r'"node_port": \d+', f'"node_port": {port}', settings.read_text()))
    Path("catalog.backup").unlink()
    run_winnow("cluster", "up", "cluster")
    for job in call_api("GET", "jobs")["jobs"]:
        if job["name"].startswith("accepted-"):
            run_winnow("wait", job["id"], "--cluster=cluster")
    while not all(any(path.glob("quarantine/*")) for path in Path("cluster/data").glob("worker-*/blocks")):
        time.sleep(0.1)


def write_fixture(archive: Path, earlier_archive: Path | None) -> None:
    run_winnow("generate", "graph", "--edges=16000", "--vertices=3000", "--output=edges.csv")
    run_winnow("generate", "graph", "--edges=5000", "--vertices=1000", "--ids=names", "--output=names.csv")
    run_winnow("generate", "points", "--points=5000", "--output=points.csv")
    Path("night.json").write_text(json.dumps({"jobs": JOBS}))
    is_first_release = subprocess.check_output([LAUNCHER, "--version"], text=True).split()[-1] == "1.0.0"
    start_s3_server()
    try:
        if earlier_archive:
            upgrade_cluster(earlier_archive)
        else:
            create_cluster(is_first_release)
        # Interpreted workers are slow enough to be killed between acceptance and publication.
        kill_nodes("worker*.pid")
        time.sleep(1)
        run_winnow("cluster", "up", "cluster", node_options="-Xint")
        prefix = "accepted-later-" if earlier_archive else "accepted-"
        job_ids = [submit_job(job, prefix + job["name"]) for job in JOBS]
        while any(call_api("GET", f"jobs/{job_id}")["state"] == "LOADING" for job_id in job_ids):
            time.sleep(0.01)
        while not any(call_api("GET", f"jobs/{job_id}")["rounds"] for job_id in job_ids):
            time.sleep(0.01)
        kill_nodes("worker*.pid")
        jobs = [call_api("GET", f"jobs/{job['id']}") for job in call_api("GET", "jobs")["jobs"]]
        print({job["name"]: (job["state"], len(job["rounds"])) for job in jobs})
        Path("jobs.json").write_text(json.dumps({"jobs": jobs}, indent=1))
        if not is_first_release:
            run_winnow("cluster", "backup", "catalog.backup", "--cluster=cluster")
        kill_nodes("coordinator*.pid")
    finally:
        run_winnow("cluster", "down", "cluster")
    shutil.rmtree("cluster/logs")
    shutil.rmtree("cluster/pids")
    for probe in Path("cluster/data").glob("*/disk-probe"):
        probe.unlink()  # Scratch files of random bytes, which would be most of the archive.
    with tarfile.open(archive, "w:gz") as output:
        for name in ("cluster", "expected", "jobs.json", "night.json", *Path().glob("*.backup")):
            output.add(name)


if __name__ == "__main__":
    LAUNCHER, ARCHIVE, *EARLIER_ARCHIVES = (Path(argument).absolute() for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory(prefix="release-") as directory:
        os.chdir(directory)
        write_fixture(ARCHIVE, next(iter(EARLIER_ARCHIVES), None))
