"""Replaces the files of an earlier result."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from winnow import Client, Job, WinnowError


class TablesTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        (self.directory / "client.token").write_text("token\n")
        self.client = Client("http://127.0.0.1:1", self.directory)
        (self.directory / "client.token").unlink()
        self.download_tables("old", ["result", "components"])

    def download_tables(self, text: str, names: list[str], failing_name: str = "", input_name: str = "links") -> None:
        def write_table(job: Job, file: Path, table: str = "result") -> None:
            if table == failing_name:
                raise OSError("The disk is full")
            file.write_text(text)

        tables = [{"name": name, "record_count": 1, "digest": ""} for name in names]
        document = {"id": "7", "name": "job", "type": "msf", "state": "SUCCEEDED", "reason": None, "progress": None}
        document["input_location"] = str(self.directory / input_name)
        job = Job.from_json({**document, "result": {"tables": tables}})
        with patch.object(self.client, "download_result", write_table):
            self.client.download_tables(job, self.directory / "forest.csv")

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
