"""Shared by the benchmark scripts: pinned commands, a local cluster, result checks and statistics."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parent.parent
MEMORY_MIB = 256
MAX_ROUNDS = 6
TIMED_CPUS = sorted(os.sched_getaffinity(0))[:16]
PIN_COMMAND = ["taskset", "-c", ",".join(map(str, TIMED_CPUS))]


def run_command(*arguments: object) -> str:
    """Returns the command's standard output; exits if the command fails."""
    command = [str(argument) for argument in arguments]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        sys.exit(f"{process.stdout[-4000:]}{process.stderr[-4000:]}\n{command} exited with {process.returncode}")
    return process.stdout


def run_pinned(*arguments: object) -> str:
    """Runs a command and its descendants on TIMED_CPUS."""
    return run_command(*PIN_COMMAND, *arguments)


def generate_input(output: Path, *arguments: object) -> None:
    """Generates and fsyncs an input, so that it is cached and no write-back overlaps a timed run."""
    run_command(REPOSITORY / "bin/winnow", "generate", *arguments, "--output", output)
    run_command("sync", "-f", output)


def read_jobs(manifest: Path) -> list[Json]:
    """Returns the jobs of a manifest, with absolute input paths."""
    jobs = json.loads(manifest.read_text())["jobs"]
    return [job | {"input": str(manifest.resolve().parent / job["input"])} for job in jobs]


def write_manifest(manifest: Path, jobs: list[Json]) -> Path:
    manifest.write_text(json.dumps({"jobs": jobs}))
    return manifest


def verify_results(manifest: Path, result_directory: Path) -> dict[str, Json]:
    """Returns the reference checkers' statistics by job name; exits if a result is invalid."""
    output = run_command(REPOSITORY / "bin/winnow", "verify-batch", manifest, "--results", result_directory, "--json")
    return {job["name"]: job for job in json.loads(output)["jobs"]}


class Measurements:
    """Named series of samples. Each sample is printed as it is recorded."""

    def __init__(self) -> None:
        self.series: dict[str, list[float]] = {}

    def record_sample(self, name: str, value: float) -> None:
        self.series.setdefault(name, []).append(value)
        print(f"{name}={value:.4g}", flush=True)

    def print_summary(self) -> None:
        print("\nMedian [samples]")
        for name, values in self.series.items():
            print(f"{name} {statistics.median(values):.4g} [{' '.join(f'{value:.4g}' for value in values)}]")


@dataclass
class Cluster:
    """A local cluster that runs the code of `checkout` on TIMED_CPUS."""

    directory: Path
    checkout: Path
    tls: bool = False
    peak_mib: float = 0

    def run_winnow(self, *arguments: object) -> str:
        return run_pinned(self.checkout / "bin/winnow", *arguments)

    def list_nodes(self) -> list[Json]:
        """Returns the nodes that are not down."""
        nodes = json.loads(self.run_winnow("cluster", "status", self.directory, "--json"))["nodes"]
        return [node for node in nodes if node["state"] != "DOWN"]

    def run_batch(self, manifest: Path, result_directory: Path) -> Json:
        """Returns the batch's report; exits if a job fails or exceeds MAX_ROUNDS."""
        report: Json = json.loads(
            self.run_winnow("batch", manifest, "--output", result_directory, "--cluster", self.directory, "--json")
        )
        for job in report["jobs"]:
            if job["committed_rounds"] > MAX_ROUNDS:
                sys.exit(f"{job['name']} took {job['committed_rounds']} rounds; the limit is {MAX_ROUNDS}")
        return report

    def record_peak_memory(self, node: Json) -> None:
        status = Path(f"/proc/{node['pid']}/status").read_text()
        peak_mib = int(status.split("VmHWM:")[1].split()[0]) / 1024
        self.peak_mib = max(self.peak_mib, peak_mib)

    def measure_peak_mib(self) -> float:
        """Returns the highest VmHWM of any running or previously recorded node."""
        for node in self.list_nodes():
            self.record_peak_memory(node)
        return self.peak_mib


@contextmanager
def start_cluster(
    directory: Path,
    worker_count: int = 16,
    tls: bool = False,
    checkout: Path = REPOSITORY,
    memory_mib: int = MEMORY_MIB,
    input_roots: str | None = None,
    input_fraction: float | None = None,
) -> Iterator[Cluster]:
    """Yields a new cluster. Afterwards, exits if a node is down or its VmHWM exceeded `memory_mib`."""
    cluster = Cluster(directory, checkout, tls)
    options = ["--workers", worker_count, "--memory", f"{memory_mib}m", *(["--tls"] if tls else [])]
    options += ["--worker-option", f"input-roots={input_roots}"] if input_roots else []
    options += ["--max-input-fraction", input_fraction] if input_fraction else []
    try:
        cluster.run_winnow("cluster", "up", directory, *options)
        node_count = len(cluster.list_nodes())
        yield cluster
        if (down_count := node_count - len(cluster.list_nodes())) > 0:
            sys.exit(f"{down_count} of {node_count} nodes stopped during the benchmark")
        if cluster.measure_peak_mib() > memory_mib:
            sys.exit(f"A node in {directory} has VmHWM {cluster.peak_mib:.0f} MiB; the limit is {memory_mib} MiB")
    finally:
        if (directory / "cluster.json").exists():
            cluster.run_winnow("cluster", "down", directory)


def run_main(
    benchmark: Callable[[argparse.Namespace, Path, Measurements], None], options: argparse.Namespace
) -> None:
    """Runs `benchmark` with a scratch directory. Cleans up and prints the summary on failure and SIGTERM too."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Terminated"))
    measurements = Measurements()
    try:
        with tempfile.TemporaryDirectory(prefix="winnow-bench-") as scratch_directory:
            benchmark(options, Path(scratch_directory), measurements)
    finally:
        measurements.print_summary()
