"""Replaces the files of an earlier result."""

import json
import os
import tempfile
import threading
import unittest
from pathlib import Path
from unittest.mock import patch

from winnow import Client, Job, WinnowError
from winnow.tables import rename_earlier_tables, restore_earlier_tables


class TablesTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        (self.directory / "client.token").write_text("token\n")
        self.client = Client("http://127.0.0.1:1", self.directory, retry_timeout=0)
        (self.directory / "client.token").unlink()
        self.side_locations: dict[str, str] = {}
        self.download_tables("old", ["result", "components"])

    def download_tables(self, text: str, names: list[str], failing_name: str = "", input_name: str = "links") -> None:
        def write_table(transport: object, job_path: str, table_name: str, table: object, file: Path) -> None:
            if table_name == failing_name:
                raise OSError("The disk is full")
            file.write_text(text)

        with patch("winnow.client.download_table", write_table):
            self.client.download_tables(self.create_job(names, input_name), self.directory / "forest.csv")

    def create_job(self, names: list[str], input_name: str) -> Job:
        members: dict[str, object] = {"record_count": 1, "byte_count": 3, "segment_byte_counts": [], "location": None, "immutable_location": None}
        tables = [dict(members, name=name, digest=name) for name in names]
        document: dict[str, object] = {"id": "7", "name": "job", "type": "msf", "state": "SUCCEEDED", "reason": None, "progress": None, "input": None}
        document["input_location"] = str(self.directory / input_name)
        document["side_input_locations"] = self.side_locations
        return Job.from_json({**document, "result": {"tables": tables}})

    def read_files(self) -> dict[str, str]:
        files = (path for path in self.directory.rglob("*") if path.is_file())
        return {path.relative_to(self.directory).as_posix(): path.read_text() for path in files}

    def test_replaces_no_table_unless_all_are_downloaded(self) -> None:
        with self.assertRaisesRegex(OSError, "disk is full"):
            self.download_tables("new", ["result", "components"], failing_name="result")
        self.assertEqual(self.read_files(), {"forest.csv": "old", "forest.components.csv": "old"})

    def test_refuses_to_replace_the_input_of_the_job(self) -> None:
        for input_name in ("forest.csv", "forest.components.csv", "*.csv"):
            with self.assertRaisesRegex(WinnowError, "is an input of"):
                self.download_tables("new", ["result", "components"], input_name=input_name)
        self.download_tables("new", ["result"], input_name="forest.components.csv")
        self.assertEqual(self.read_files(), {"forest.csv": "new", "forest.components.csv": "old"})

    def test_keeps_the_former_target_of_a_relinked_input(self) -> None:
        target = self.directory / "monday.csv"
        target.write_text("1,2\n")
        os.utime(target, (1, 1))
        (self.directory / "links").symlink_to("tuesday.csv")
        job = self.create_job(["result"], "links")
        times = {"submitted_at_millis": 5000, "input_wait_seconds": 0, "load_seconds": 1, "compute_seconds": 1}
        job = Job.from_json({**job.document, **times, "input": {"file_count": 1, "byte_count": 4}})
        with self.assertRaisesRegex(WinnowError, "may have been an input of job 7"):
            self.client.download_result(job, target)
        with self.assertRaisesRegex(WinnowError, "may have been an input of job 7"):
            self.client.download_tables(job, target)

    def test_renames_and_restores_all_earlier_tables(self) -> None:
        rename_earlier_tables(self.directory / "forest.csv")
        self.assertEqual(self.read_files(), {"forest.csv.previous": "old", "forest.components.csv.previous": "old"})
        restore_earlier_tables(self.directory / "forest.csv")
        self.assertEqual(self.read_files(), {"forest.csv": "old", "forest.components.csv": "old"})

    def test_moves_the_files_that_describe_the_replaced_result(self) -> None:
        (self.directory / "forest.unmatched.csv").write_text("old")
        (self.directory / "_MANIFEST.json").write_text('{"jobs": [{"file": "forest.csv", "digest": "old"}]}')
        self.download_tables("new", ["result", "components"])
        names = {"forest.csv", "forest.components.csv", "_previous/forest.unmatched.csv", "_previous/_MANIFEST.json"}
        self.assertEqual(set(self.read_files()), names)

    def test_keeps_the_earlier_result_if_a_rename_fails(self) -> None:
        with patch.object(Path, "replace", side_effect=KeyboardInterrupt), self.assertRaises(KeyboardInterrupt):
            self.download_tables("new", ["result", "components"])
        self.assertEqual(self.read_files(), {"_previous/forest.csv": "old", "_previous/forest.components.csv": "old"})

    def test_moves_an_extra_table_that_the_result_lacks(self) -> None:
        self.download_tables("new", ["result"])
        self.assertEqual(self.read_files(), {"forest.csv": "new", "_previous/forest.components.csv": "old"})

    def test_keeps_a_manifest_only_if_its_extra_table_is_equal_too(self) -> None:
        manifest_file = self.directory / "_MANIFEST.json"
        for digest, components_listed in (("components", True), ("other", True), ("components", False)):
            names = ["components"] if components_listed else []
            tables = [{"file": "forest.csv", "digest": "result"}, {"file": "forest.components.csv", "digest": digest}]
            manifest_file.write_text(json.dumps({"jobs": [{**tables[0], "tables": tables}]}))
            self.download_tables("new", ["result", *names])
            self.assertEqual(manifest_file.exists(), [digest] == names)

    def test_refuses_a_new_file_that_the_input_would_select(self) -> None:
        (self.directory / "out").mkdir()
        (self.directory / "links").mkdir()
        (self.directory / "links/directory").symlink_to("../out")
        (self.directory / "links/file.csv").symlink_to("../out/new.csv")
        for name in ("out", "out/new.csv", "o*/*.csv", "**/{a,new}.csv", "out/../out", "links", "links/f*", "links/*/n*"):
            for method_name in ("download_result", "download_tables"):
                with self.subTest(name), self.assertRaisesRegex(WinnowError, "is an input of"):
                    getattr(self.client, method_name)(self.create_job(["result"], name), self.directory / "out/new.csv")

    def test_writes_only_a_new_file_while_the_input_hangs(self) -> None:
        release = threading.Event()
        self.addCleanup(release.set)

        def block_listing(*arguments: object) -> list[Path]:
            release.wait(30)
            return []

        with patch("winnow.selection.list_links", block_listing), patch("winnow.selection.STALL_TIMEOUT_SECONDS", 0.01):
            with self.assertRaisesRegex(WinnowError, "does not respond"):
                self.download_tables("new", ["result"])
            for name in self.read_files():
                (self.directory / name).unlink()
            self.download_tables("new", ["result"])
        self.assertEqual(self.read_files(), {"forest.csv": "new"})

    def test_accepts_an_output_beside_the_input(self) -> None:
        for input_name in ("part-*.csv", "*/*.csv", "forest", "{1..2000}"):
            self.download_tables(input_name, ["result"], input_name=input_name)
            self.assertEqual(self.read_files()["forest.csv"], input_name)

    def test_leaves_the_initial_centers_in_place_until_their_rename(self) -> None:
        self.side_locations = {"initial_centers": str(self.directory / "forest.csv")}
        with patch.object(Path, "replace", side_effect=KeyboardInterrupt), self.assertRaises(KeyboardInterrupt):
            self.download_tables("new", ["result", "components"])
        self.assertEqual(self.read_files(), {"forest.csv": "old", "_previous/forest.components.csv": "old"})
        self.download_tables("new", ["result", "components"])
        self.assertEqual(self.read_files()["forest.csv"], "new")

    def test_refuses_an_extra_table_that_is_the_initial_centers(self) -> None:
        self.side_locations = {"initial_centers": str(self.directory / "forest.components.csv")}
        with self.assertRaisesRegex(WinnowError, "is an input of"):
            self.download_tables("new", ["result", "components"])

    def test_replaces_only_a_side_input_that_is_an_earlier_result(self) -> None:
        for key in ("candidates", "vertex_table"):
            self.side_locations = {key: str(self.directory / "forest.csv")}
            with self.assertRaisesRegex(WinnowError, "is an input of"):
                self.download_tables("new", ["result"])
            with self.assertRaisesRegex(WinnowError, "is an input of"):
                self.client.download_result(self.create_job(["result"], "links"), self.directory / "forest.csv")
        self.assertEqual(self.read_files(), {"forest.csv": "old", "forest.components.csv": "old"})
        self.side_locations = {"previous": str(self.directory / "forest.csv")}
        with self.assertRaisesRegex(WinnowError, "is an input of"):
            self.client.download_result(self.create_job(["result", "changes"], "links"), self.directory / "forest.csv", "changes")
        self.download_tables("new", ["result"])
        self.assertEqual(self.read_files()["forest.csv"], "new")
