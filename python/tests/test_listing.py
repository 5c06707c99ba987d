"""The selection of the parts that the client uploads."""

from __future__ import annotations

import tempfile
import unittest
from pathlib import Path

from winnow import WinnowError
from winnow.listing import list_parts


class ListingTest(unittest.TestCase):
    def create_directory(self, *names: str) -> Path:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        for name in names:
            Path(directory.name, name).write_text("1,2\n")
        return Path(directory.name)

    def test_lists_each_file_once(self) -> None:
        directory = self.create_directory("b.csv", "c.csv.1.gz", "_temporary", "_SUCCESS")
        (directory / "a.csv").symlink_to("b.csv")
        self.assertEqual([part.name for part in list_parts(str(directory))], ["b.csv", "c.csv.1.gz"])

    def test_refuses_files_that_are_not_parts_of_a_complete_export(self) -> None:
        for name, expected_text in [
            ("_temporary", "no _SUCCESS"),
            ("part-0.md5", "part-0.md5"),
            ("manifest", "manifest"),
            ("part-0.gz", "compressed"),
        ]:
            with self.subTest(name), self.assertRaisesRegex(WinnowError, expected_text):
                list_parts(str(self.create_directory("part-0", name)))
