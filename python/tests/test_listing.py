"""The selection of the parts that the client uploads."""

from __future__ import annotations

import os
import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from winnow import WinnowError
from winnow.listing import has_marker, list_parts
from winnow.upload import LocalInput, resolve_location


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

    def test_accepts_an_unlisted_parquet_part_only_without_pages(self) -> None:
        directory = self.create_directory("0.parquet")
        (directory / "_metadata").write_bytes(b"PAR1\x18\x090.parquet")
        (directory / "1.parquet").write_bytes(b"PAR1footer\x06\0\0\0PAR1")
        self.assertEqual(len(list_parts(str(directory))), 2)
        (directory / "2.parquet").write_bytes(b"PAR1pagefooter\x06\0\0\0PAR1")
        with self.assertRaisesRegex(WinnowError, "such as 2.parquet"):
            list_parts(str(directory))

    def test_selects_only_directories_by_a_glob_with_a_trailing_slash_or_dot(self) -> None:
        directory = self.create_directory("old.d")
        (directory / "new.d").mkdir()
        (directory / "new.d/part-0").write_text("1,2\n")
        for glob in ("*/", "*//", "*/.", "*/./", "*.d/", "*.d/."):
            with self.subTest(glob):
                self.assertEqual(list_parts(resolve_location(glob, directory)), [directory / "new.d/part-0"])

    def test_refuses_a_partition_of_a_table_or_of_an_unfinished_export(self) -> None:
        for name in ("_delta_log", "_temporary"):
            partition = self.create_directory(name) / "day=1"
            partition.mkdir()
            (partition / "part-0").write_text("1,2\n")
            with self.subTest(name), self.assertRaisesRegex(WinnowError, name):
                list_parts(str(partition))

    def test_accepts_a_partition_with_its_own_marker(self) -> None:
        partition = self.create_directory("_temporary") / "day=1"
        partition.mkdir()
        for name in ("part-0", "_SUCCESS"):
            (partition / name).write_text("1,2\n")
        self.assertEqual(len(list_parts(str(partition))), 1)
        os.utime(partition / "_SUCCESS", (0, 0))
        with self.assertRaisesRegex(WinnowError, "INPUT_INCOMPLETE"):
            list_parts(str(partition))

    def test_refuses_a_glob_that_matches_partitions_of_a_table(self) -> None:
        table = self.create_directory("_delta_log")
        (table / "day=1").mkdir()
        (table / "day=1/a.csv").write_text("1,2\n")
        for glob in ("day=*", "day=*/*.csv", "day=1/a.csv"):
            with self.subTest(glob), self.assertRaisesRegex(WinnowError, "Delta Lake"):
                list_parts(f"{table}/{glob}")

    def test_rejects_an_old_marker_beside_an_export_that_appends(self) -> None:
        for new_name, delay_seconds in (("part-0", 1), ("_temporary", 61)):
            directory = self.create_directory("part-0", "_temporary", "_SUCCESS")
            for path in directory.iterdir():
                os.utime(path, (0, delay_seconds if path.name == new_name else 0))
            with self.subTest(new_name), self.assertRaisesRegex(WinnowError, "INPUT_INCOMPLETE"):
                self.assertFalse(has_marker(str(directory)))
                list_parts(str(directory))

    def test_reports_a_lookup_error_instead_of_absent_parts(self) -> None:
        directory = self.create_directory()
        (directory / "disk").symlink_to("disk")
        with self.assertRaises(OSError):
            list_parts(f"{directory}/d*/*.csv")

    def test_ignores_the_marker_of_an_earlier_export(self) -> None:
        directory = self.create_directory("part-0", "_SUCCESS")
        self.assertTrue(has_marker(str(directory)))
        os.utime(directory / "_SUCCESS", (0, 0))
        self.assertFalse(has_marker(str(directory)))

    def test_reports_no_marker_while_an_export_renames_a_part(self) -> None:
        directory = self.create_directory("part-0.tmp", "_SUCCESS")

        def rename_part(path: Path) -> bool:
            if path.name == "part-0.tmp":
                path.rename(directory / "part-0")
            return path.is_dir()

        with patch("winnow.listing._is_directory", rename_part):
            self.assertFalse(has_marker(str(directory)))
        self.assertTrue((directory / "part-0").exists())

    def test_ignores_a_marker_above_a_running_export(self) -> None:
        directory = self.create_directory("part-0", "_SUCCESS")
        (directory / "day=2/_temporary").mkdir(parents=True)
        upload = LocalInput(str(directory), {}, True).find_upload()
        self.assertIsNone(upload)

    def test_leaves_an_awaited_input_without_a_marker_to_the_workers(self) -> None:
        directory = self.create_directory("part-0")
        for location in (directory, directory / "edges.csv"):
            self.assertIsNone(LocalInput(str(location), {}, True).find_upload())

    def test_announces_a_side_input_that_does_not_exist_yet(self) -> None:
        upload = LocalInput("worker:///points", {"initial_centers": str(self.create_directory("part-0") / "centers.csv")}, True).find_upload()
        self.assertEqual(upload and upload.offer["side_change_time_sum"], 0)

    def test_refuses_a_dangling_link_that_may_lead_to_parts(self) -> None:
        directory = self.create_directory()
        (directory / "disk").symlink_to("absent")
        with self.assertRaisesRegex(WinnowError, "disk has no target"):
            list_parts(f"{directory}/*/*.csv")

    def test_refuses_a_part_with_two_compressions(self) -> None:
        with self.assertRaisesRegex(WinnowError, "part-0.zst"):
            list_parts(str(self.create_directory("part-0.gz", "part-0.zst")))

    def test_refuses_files_that_are_not_parts_of_a_complete_export(self) -> None:
        for name, expected_text in [
            ("_temporary", "no _SUCCESS"),
            ("part-0.md5", "part-0.md5"),
            ("manifest", "manifest"),
            ("part-0.gz", "compressed"),
        ]:
            with self.subTest(name), self.assertRaisesRegex(WinnowError, expected_text):
                list_parts(str(self.create_directory("part-0", name)))
