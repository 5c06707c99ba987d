"""Replaces the files of an earlier result."""

import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from winnow import Client, Job


class TablesTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        (self.directory / "client.token").write_text("token\n")
        self.client = Client("http://127.0.0.1:1", self.directory)
        (self.directory / "client.token").unlink()
        self.download_tables("old", ["result", "components"])

    def download_tables(self, text: str, names: list[str], failing_name: str = "") -> None:
        def write_table(job: Job, file: Path, table: str = "result") -> None:
            if table == failing_name:
                raise OSError("The disk is full")
            file.write_text(text)

        tables = [{"name": name, "record_count": 1, "digest": ""} for name in names]
        document = {"id": "7", "name": "job", "type": "msf", "state": "SUCCEEDED", "reason": None, "progress": None}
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

    def test_moves_an_extra_table_that_the_result_lacks(self) -> None:
        self.download_tables("new", ["result"])
        self.assertEqual(self.read_files(), {"forest.csv": "new", "_previous/forest.components.csv": "old"})
