"""The checks and the declaration of examples/nightly.py."""

import json
import os
import runpy
import tempfile
import unittest
from concurrent.futures import Future
from pathlib import Path
from typing import Any
from unittest.mock import Mock, patch

from winnow import Client, WinnowError
from winnow.tables import is_renamed_file_an_input
from winnow.transport import Transport


class NightlyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.requests: list[tuple[str, dict[str, Any]]] = []

    def record_request(self, method: str, path: str, document: dict[str, Any], wait_seconds: float) -> object:
        self.requests.append((path, document))
        return {"outcomes": [{"job": None, "error": {"code": "CANCELLED", "message": "Cancelled"}} for _ in document["jobs"]]}

    def count_submissions(self, other_job: dict[str, str], output_root: str = "DIR/out") -> int:
        run_night = runpy.run_path(str(Path(__file__).parents[1] / "examples/nightly.py"))["run_night"]
        job = {"name": "caches", "type": "kmeans", "input": "viewers"}
        jobs = [{**job, "initial_centers": "out/1/caches.csv"}, {**job, "name": "other", **other_job}]
        with (
            tempfile.TemporaryDirectory() as directory,
            patch.dict(os.environ, WINNOW_CLUSTER="http://127.0.0.1:1", WINNOW_CREDENTIALS=directory),
            patch.object(Transport, "request_json", side_effect=self.record_request),
            patch("sys.stdout"),
        ):
            Path(directory, "client.token").write_text("token")
            Path(directory, "night.json").write_text(json.dumps({"jobs": jobs}))
            run_night(Path(directory, "night.json"), output_root.replace("DIR", directory), "1")
        return sum(len(document["jobs"]) for _, document in self.requests)

    def test_submits_every_job_with_one_request(self) -> None:
        self.count_submissions({})
        ((path, run),) = self.requests
        self.assertEqual(path, "/v1/batches/submit")
        self.assertEqual((run["batch_id"], run["job_names"]), ("night-1", ["caches", "other"]))
        self.assertEqual([job["batch_run_id"] for job in run["jobs"]], [run["run_id"]] * 2)

    def test_failed_rerun_restores_no_superseded_result(self) -> None:
        run_night = runpy.run_path(str(Path(__file__).parents[1] / "examples/nightly.py"))["run_night"]
        jobs = [{"name": "forest", "type": "msf", "input": "links"}, {"name": "pairs", "type": "matching", "input": "links", "previous": "1/pairs.csv"}]
        names_at_submission = []
        with tempfile.TemporaryDirectory() as directory, patch.dict(os.environ, WINNOW_CLUSTER="http://127.0.0.1:1", WINNOW_CREDENTIALS=directory):

            def fail_request(*_: object) -> None:
                names_at_submission.extend(sorted(os.listdir(Path(directory, "1"))))
                raise WinnowError("CLUSTER_UNAVAILABLE", "injected")

            Path(directory, "client.token").write_text("token")
            Path(directory, "night.json").write_text(json.dumps({"jobs": jobs}))
            Path(directory, "1").mkdir()
            for job in jobs:
                Path(directory, "1", f"{job['name']}.csv.previous").touch()
            with patch.object(Transport, "request_json", side_effect=fail_request), self.assertRaises(SystemExit):
                run_night(Path(directory, "night.json"), directory, "1")
            self.assertEqual(names_at_submission, ["forest.csv.previous", "pairs.csv"])
            self.assertEqual(sorted(os.listdir(Path(directory, "1"))), ["forest.csv.previous", "pairs.csv.previous"])

    def test_keeps_a_side_input_that_has_the_name_of_a_renamed_result(self) -> None:
        run_night = runpy.run_path(str(Path(__file__).parents[1] / "examples/nightly.py"))["run_night"]
        jobs = [{"name": "pairs", "type": "matching", "input": "links", "previous": "1/pairs.csv.previous"}]
        with tempfile.TemporaryDirectory() as directory, patch.dict(os.environ, WINNOW_CLUSTER="http://127.0.0.1:1", WINNOW_CREDENTIALS=directory):
            Path(directory, "client.token").write_text("token")
            Path(directory, "night.json").write_text(json.dumps({"jobs": jobs}))
            side_file = Path(directory, "1/pairs.csv.previous")
            side_file.parent.mkdir()
            side_file.write_text("own copy")
            for state in ("SUCCEEDED", "FAILED"):
                future: Future[Mock] = Future()
                future.set_result(Mock(state=state))
                with (
                    patch.object(Client, "submit_batch", return_value=[future]),
                    patch.object(Client, "download_tables", side_effect=lambda _, file: Path(file).write_text("result")),
                    patch("sys.stdout"),
                ):
                    run_night(Path(directory, "night.json"), directory, "1")
                self.assertEqual(side_file.read_text(), "own copy")
            self.assertEqual(Path(directory, "1/_previous/pairs.csv").read_text(), "result")

    def test_refuses_an_input_that_a_failed_night_would_replace(self) -> None:
        with self.assertRaisesRegex(SystemExit, "out/1/caches.csv.previous"):
            self.count_submissions({"candidates": "out/1/caches.csv.previous"})

    def test_refuses_no_night_for_the_unknown_links_of_another_input(self) -> None:
        matcher = Mock(can_select=Mock(side_effect=WinnowError("INPUT_UNRESPONSIVE", "injected")))
        self.assertFalse(is_renamed_file_an_input(Path("/out/a.csv"), [matcher], default=False))

    def test_accepts_a_start_from_the_own_result(self) -> None:
        self.assertEqual(self.count_submissions({}), 2)

    def test_refuses_an_output_that_another_job_uses(self) -> None:
        for other_job in ({"initial_centers": "out/1/caches.csv"}, {"input": "out"}, {"name": "caches.assignments"}):
            with self.subTest(other_job), self.assertRaisesRegex(SystemExit, "out/1/caches"):
                self.count_submissions(other_job)
        with self.assertRaisesRegex(SystemExit, "s3://bucket/1/caches.csv"):
            self.count_submissions({"initial-centers": "s3://bucket/1/caches.csv"}, "s3://bucket")

    def test_refuses_an_output_that_is_a_side_input_of_another_job(self) -> None:
        for key in ("previous", "candidates", "vertex_table", "vertex-table"):
            with self.subTest(key), self.assertRaisesRegex(SystemExit, "Job 'other' reads .*out/1/caches.csv"):
                self.count_submissions({key: "out/1/caches.csv"})

    def test_lets_a_result_replace_only_an_earlier_result(self) -> None:
        for key in ("candidates", "vertex_table"):
            with self.subTest(key), self.assertRaisesRegex(SystemExit, "Job 'other' reads .*out/1/other.csv"):
                self.count_submissions({key: "out/1/other.csv"})
        self.assertEqual(self.count_submissions({"previous": "out/1/other.csv"}), 2)
