"""The latency probe of `night --latency`: `winnow run` on 10,000 records, JVM start-up included."""

import itertools
import json
import math
import sys
import time
from pathlib import Path

from harness import Cluster, Measurements, generate_input

RECORD_COUNT = 10_000


class SmallJobs:
    """Runs the three job types in rotation."""

    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        """Generates the inputs, then runs and verifies each job once to obtain its expected digest."""
        graph, points = directory / "small-graph.csv", directory / "small-points.csv"
        generate_input(graph, "graph", "--edges", RECORD_COUNT, "--vertices", 1000, "--seed", seed)
        generate_input(points, "points", "--points", RECORD_COUNT, "--seed", seed)
        jobs: list[tuple[object, ...]] = [
            ("msf", "--input", graph),
            ("matching", "--input", graph),
            ("kmeans", "--input", points, "--k", 20),
        ]
        self.cluster = cluster
        self.result_file = directory / "small-result.csv"
        expected_digests = {}
        for job in jobs:
            expected_digests[job] = self.run_job(job)
            cluster.run_winnow("verify", *job, "--result", self.result_file)
        self.rotation = itertools.cycle(expected_digests.items())

    def run_job(self, job: tuple[object, ...]) -> str:
        """Returns the result's digest."""
        options = ["--output", self.result_file, "--cluster", self.cluster.directory, "--json"]
        return str(json.loads(self.cluster.run_winnow("run", *job, *options))["result"]["digest"])

    def time_next_job(self) -> float:
        job, expected_digest = next(self.rotation)
        start_time = time.monotonic()
        digest = self.run_job(job)
        if digest != expected_digest:
            sys.exit(f"The small {job[0]} job has digest {digest}; expected {expected_digest}")
        return time.monotonic() - start_time


def record_percentiles(measurements: Measurements, name: str, latencies: list[float]) -> None:
    """Records the sample count and nearest-rank percentiles of `latencies`."""
    measurements.record_sample(f"{name}_count", len(latencies))
    for percentile in (0, 50, 99, 100):
        rank = max(1, math.ceil(len(latencies) * percentile / 100))
        measurements.record_sample(f"{name}_p{percentile}_seconds", sorted(latencies)[rank - 1])
