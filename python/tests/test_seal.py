"""The comparison of a local input with its seal."""

import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from winnow import WinnowError
from winnow.listing import list_parts
from winnow.upload import LocalInput

SEAL = "winnow-seal-1 parts=2 bytes=8 input-version=night 9\n4 a.csv\n4 day=1/100%25.csv\n"


class SealTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        (self.directory / "day=1").mkdir()
        for name, text in [("a.csv", "1,2\n"), ("day=1/100%.csv", "2,3\n"), ("_SUCCESS", SEAL)]:
            (self.directory / name).write_text(text)

    def assert_incomplete(self, expected_text: str, suffix: str = "", input_version: str = "night 9") -> None:
        location = f"{self.directory}{suffix}"
        with self.assertRaisesRegex(WinnowError, f"INPUT_INCOMPLETE.*{expected_text}"):
            LocalInput(location, {}, False, input_version).find_upload()
        self.assertIsNone(LocalInput(location, {}, True, input_version).find_upload())

    def test_offers_an_intact_export_with_any_file_times(self) -> None:
        os.utime(self.directory / "_SUCCESS", ns=(36, 36))
        seal = {"input_version": "night 9", "shard_index": 0, "shard_count": 0, "part_count": 2, "byte_count": 8}
        for waiting in (False, True):
            upload = LocalInput(str(self.directory), {}, waiting, "night 9").find_upload()
            marker = {"version": f"{len(SEAL)}:10", "real_location": str(self.directory.resolve() / "_SUCCESS"), "modification_millis": 0}
            self.assertEqual(upload and upload.offer["marker"], marker | {"seal": seal})

    def test_offers_the_checksums_of_the_selected_parts(self) -> None:
        (self.directory / "_SUCCESS").write_text(SEAL.replace("seal-1", "seal-2").replace("4 a", "4 0000000a a").replace("4 d", "4 0000000d d"))
        for suffix, expected_checksums in [("", "0000000a0000000d"), ("/day=*", "0000000d")]:
            upload = LocalInput(f"{self.directory}{suffix}", {}, False, "night 9").find_upload()
            self.assertIn(f"'part_checksums': '{expected_checksums}'", str(upload and upload.offer["marker"]))

    def test_leaves_the_failure_of_an_awaited_export_to_the_cluster(self) -> None:
        (self.directory / "README.md").write_text("text")
        upload = LocalInput(str(self.directory), {}, True).find_upload()
        self.assertTrue(upload and upload.offer["marker"] and upload.failure and upload.failure.code == "INPUT_AMBIGUOUS")

    def test_ignores_any_failure_of_a_side_input_during_the_wait(self) -> None:
        (self.directory / "a.csv.tmp").write_text("1,2")
        upload = LocalInput(f"{self.directory}/absent", {"previous": str(self.directory)}, True).find_upload()
        self.assertEqual(upload and (upload.offer["side_files"], upload.failure), ([], None))

    def test_reports_the_deletion_of_an_offered_part_as_a_change(self) -> None:
        upload = LocalInput(str(self.directory), {}, True, "night 9").find_upload()
        assert upload
        (self.directory / "a.csv").unlink()
        with self.assertRaisesRegex(WinnowError, "INPUT_CHANGED"):
            list(upload._read_blocks(str(self.directory / "a.csv"), 0, 4))

    def test_waits_for_a_part_that_is_deleted_during_a_listing(self) -> None:
        def list_and_delete(location: str) -> list[Path]:
            parts = list_parts(location)
            (self.directory / "a.csv").unlink(missing_ok=True)
            return parts

        with mock.patch("winnow.upload.list_parts", list_and_delete):
            self.assertIsNone(LocalInput(str(self.directory), {}, True, "night 9").find_upload())

    def test_refuses_a_file_of_another_kind_only_if_the_awaited_seal_lists_it(self) -> None:
        (self.directory / "a.csv.partial").write_text("1,2\n")
        self.assertIsNone(LocalInput(str(self.directory), {}, True, "night 9").find_upload())

        (self.directory / "_SUCCESS").write_text(SEAL.replace("parts=2 bytes=8", "parts=3 bytes=12") + "4 a.csv.partial\n")
        upload = LocalInput(str(self.directory), {}, True, "night 9").find_upload()
        self.assertEqual(upload and upload.failure and upload.failure.code, "INPUT_AMBIGUOUS")

    def test_refuses_every_truncation(self) -> None:
        for name in ("a.csv", "_SUCCESS"):
            content = (self.directory / name).read_bytes()
            for length in range(len(content)):
                (self.directory / name).write_bytes(content[:length])
                self.assert_incomplete(name)
            (self.directory / name).write_bytes(content)

    def test_refuses_a_missing_part_only_if_the_input_selects_it(self) -> None:
        (self.directory / "day=1/100%.csv").unlink()
        for suffix in ("", "/day=*"):
            self.assert_incomplete("the sealed part .*100%.csv", suffix)
        for suffix in ("/a.csv", "/*.csv"):
            self.assertIsNotNone(LocalInput(f"{self.directory}{suffix}", {}, False, "night 9").find_upload())

    def test_refuses_another_version_a_further_part_and_a_missing_seal(self) -> None:
        self.assert_incomplete("which has 'night 9'", input_version="night 10")
        (self.directory / "b.csv").touch()
        self.assert_incomplete("a seal that lists .*b.csv")
        (self.directory / "_SUCCESS").unlink()
        self.assert_incomplete("_SUCCESS")
