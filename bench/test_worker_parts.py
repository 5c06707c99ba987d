"""Checks the distribution of a night's parts over the workers' directories."""

import json
import tempfile
import unittest
from pathlib import Path

from harness import write_manifest
from worker_parts import distribute_parts


class WorkerPartsTest(unittest.TestCase):
    def test_gives_each_part_to_one_worker(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "edges").mkdir()
        for name in ("edges/0.csv", "edges/1.csv", "edges/2.csv", "points.csv"):
            (directory / name).write_text(name)
        jobs = [{"name": "forest", "input": "edges"}, {"name": "centers", "input": "points.csv"}]
        parts_directory = directory / "parts"

        manifest = distribute_parts(write_manifest(directory / "night.json", jobs), parts_directory, 2)

        inputs = [job["input"] for job in json.loads(manifest.read_text())["jobs"]]
        self.assertEqual(inputs, ["worker:///proc/self/cwd/forest", "worker:///proc/self/cwd/centers"])
        self.assertEqual(
            {str(link.relative_to(parts_directory)): link.read_text() for link in parts_directory.rglob("*.csv")},
            {
                "worker-0/forest/0.csv": "edges/0.csv",
                "worker-1/forest/1.csv": "edges/1.csv",
                "worker-0/forest/2.csv": "edges/2.csv",
                "worker-1/centers/points.csv": "points.csv",
            },
        )
