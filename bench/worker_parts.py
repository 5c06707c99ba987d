"""Gives each worker of a local cluster its own worker:// parts.

A worker:// input is one path on every worker, and local workers share a file system. So each worker runs in its own
working directory, and the inputs are named through /proc/self/cwd.
"""

import itertools
import os
import shutil
import subprocess
import threading
from pathlib import Path

from harness import PIN_COMMAND, Cluster, read_jobs, write_manifest


def distribute_parts(manifest: Path, parts_directory: Path, worker_count: int) -> Path:
    """Links each part into one worker's directory, in rotation over all jobs, and returns the new manifest."""
    worker_directories = [parts_directory / f"worker-{index}" for index in range(worker_count)]
    for worker_directory in worker_directories:
        worker_directory.mkdir(parents=True)
    jobs = read_jobs(manifest)
    holders = itertools.cycle(worker_directories)
    for job in jobs:
        source = Path(job["input"])
        for part in sorted(source.iterdir()) if source.is_dir() else [source]:
            link = next(holders) / job["name"] / part.name
            link.parent.mkdir(exist_ok=True)
            link.symlink_to(part)
        job["input"] = f"worker:///proc/self/cwd/{job['name']}"
    return write_manifest(parts_directory / "night.json", jobs)


def read_process_strings(pid: int, file_name: str) -> list[str]:
    return os.fsdecode(Path(f"/proc/{pid}/{file_name}").read_bytes()).split("\0")[:-1]


def restart_in_directories(cluster: Cluster, parts_directory: Path) -> None:
    """Starts a new cluster again, with each worker's own command in its directory of `parts_directory`.

    All data is deleted first, because a worker that finds its data directory skips the warm-up.
    """
    commands = {
        node["id"]: [*read_process_strings(node["pid"], "environ"), *read_process_strings(node["pid"], "cmdline")]
        for node in cluster.list_nodes()
        if node["role"] == "worker"
    }
    cluster.run_winnow("cluster", "down", cluster.directory)
    shutil.rmtree(cluster.directory / "data")
    for worker_id, command in commands.items():
        with (cluster.directory / "logs" / f"{worker_id}.log").open("a") as log:
            process = subprocess.Popen(
                [*PIN_COMMAND, "env", "-i", *command],
                cwd=parts_directory / worker_id,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        (cluster.directory / "pids" / f"{worker_id}.pid").write_text(f"{process.pid}\n")
        # 'cluster down' waits until the process has been reaped.
        threading.Thread(target=process.wait, daemon=True).start()
    cluster.run_winnow("cluster", "up", cluster.directory)
