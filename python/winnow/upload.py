"""The upload of local input files that the workers cannot read."""

from __future__ import annotations

import json
import os
import re
import string
import zlib
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from .listing import AmbiguousPartsError, find_marker, has_marker, list_parts
from .model import WinnowError
from .seal import IncompleteExportError, check_seal
from .table_formats import is_readable_table
from .transport import SEND_BLOCK_BYTES, LocalInputError, RequestBody, TransientError, Transport

BASE_36_DIGITS = string.digits + string.ascii_lowercase
# A trailing "/" or "/." restricts a glob to directories, and Path drops both.
DIRECTORY_GLOB = re.compile(r"[*?\]}]([^/]*/+|.*/\./*)\Z", re.DOTALL)
MAX_OFFERED_FILES = 50_000
# The limits of a request and of a log entry, less room for the job's options.
MAX_OFFER_BYTES = 8_000_000
MAX_COMPRESSED_OFFER_BYTES = 1_000_000
MAX_CONCURRENT_CHUNKS = 4


def _fits_request(files: list[dict[str, object]], marker: dict[str, object] | None) -> bool:
    if len(files) > MAX_OFFERED_FILES:
        return False
    text = json.dumps([files, marker]).encode()
    return len(text) <= MAX_OFFER_BYTES and len(zlib.compress(text)) <= MAX_COMPRESSED_OFFER_BYTES


class Upload:
    """The files that a client offers, with the sizes and versions that they must keep."""

    def __init__(self, paths: list[Path], side_paths: Mapping[str, list[Path]], marker: dict[str, object] | None = None, has_conditions: bool = False) -> None:
        """side_paths has the files of each side input by name. has_conditions is whether the job has a where option."""
        self.failure: WinnowError | None = None
        all_side_paths = [path for listed_paths in side_paths.values() for path in listed_paths]
        self._files = {str(path): _describe_file(path) for path in paths + all_side_paths}
        # A copy or a rewrite can keep the size and the modification time, but not the change time.
        self._change_times = {str(path): path.stat().st_ctime_ns for path in paths + all_side_paths}
        self._paths, self._side_paths, self._marker, self._has_conditions = paths, side_paths, marker, has_conditions
        # Only the workers can read more files, and the sum shows whether they see these.
        files = [self._files[str(path)] for path in paths + all_side_paths]
        offered = _fits_request(files, marker)
        self.offer: dict[str, object] = {
            "files": [self._files[str(path)] for path in paths] if offered else [],
            "side_files": [self._files[str(path)] for path in all_side_paths],
            "forced": False,
            "change_time_sum": self._sum_change_times(paths),
            "side_change_time_sum": self._sum_change_times(all_side_paths),
            "marker": marker if offered or marker is None else marker | {"part_checksums": None},
        }
        if has_conditions and offered:
            # The cluster sums the change times of the partitions that the conditions select.
            change_times = [self._sum_change_times([path]) for path in paths]
            if len(json.dumps([files, marker, change_times])) <= MAX_OFFER_BYTES:
                self.offer["change_times"] = change_times
        if len(side_paths) > 1:
            self.offer["side_ranges"] = dict(self._list_side_ranges())

    def _list_side_ranges(self) -> Iterator[tuple[str, dict[str, int]]]:
        first_index = 0
        for name, paths in self._side_paths.items():
            yield name, {"first_index": first_index, "file_count": len(paths), "change_time_sum": self._sum_change_times(paths)}
            first_index += len(paths)

    def renew_offer(self) -> Upload | None:
        """Returns an upload that starts again if only change times differ, and otherwise None."""
        try:
            current = Upload(self._paths, self._side_paths, self._marker, self._has_conditions)
        except OSError:
            return None
        return current if current._files == self._files and current._change_times != self._change_times else None

    def _sum_change_times(self, paths: list[Path]) -> int:
        return sum(self._change_times[str(path)] for path in paths) % (1 << 53)

    def send_chunks(self, transport: Transport, chunks: list[dict[str, Any]], timeout: float) -> None:
        """Raises TransientError only if every chunk fails; the driver lists the failed ones again."""
        failures: list[TransientError] = []
        executor = ThreadPoolExecutor(MAX_CONCURRENT_CHUNKS)
        try:
            futures = [executor.submit(self._send_chunk, transport, chunk, timeout) for chunk in chunks]
            for future in futures:
                try:
                    future.result()
                except TransientError as error:
                    failures.append(error)
        finally:
            executor.shutdown(cancel_futures=True)
        if len(failures) == len(chunks):
            raise failures[-1]

    def _send_chunk(self, transport: Transport, chunk: dict[str, Any], timeout: float) -> None:
        location = chunk["location"]
        if location not in self._files or chunk["file"] != self._files[location]:
            raise WinnowError(
                "INPUT_CHANGED",
                f"The cluster requested {location}, but the input has no file of that name, size and version",
            )
        body = RequestBody(chunk["length"], partial(self._read_blocks, location, chunk["offset"], chunk["length"]))
        transport.upload_chunk(chunk["url"], body, timeout)

    def _read_blocks(self, location: str, offset: int, byte_count: int) -> Iterator[bytes]:
        """Withholds the last block if the file has changed, so that the worker discards the chunk."""
        try:
            with open(location, "rb") as file:
                file.seek(offset)
                while True:
                    block = file.read(min(byte_count, SEND_BLOCK_BYTES))
                    byte_count -= len(block)
                    if byte_count == 0 or not block:
                        break
                    yield block
            description = _describe_file(Path(location))
            change_time = os.stat(location).st_ctime_ns
        except OSError as error:
            # A copy of a sealed export may delete a part before it writes it.
            replaced = isinstance(error, FileNotFoundError) and "seal" in (self._marker or {}) and Path(location) in self._paths
            raise LocalInputError("INPUT_CHANGED" if replaced else "INPUT_UNREADABLE", f"Cannot read input file {location}: {error}") from error
        if byte_count > 0 or description != self._files[location] or change_time != self._change_times[location]:
            raise LocalInputError("INPUT_CHANGED", f"Input file {location} changed during the upload")
        yield block


@dataclass
class LocalInput:
    """The locations of a job, which are absolute."""

    location: str
    side_locations: Mapping[str, str]
    waiting: bool
    input_version: str | None = None
    has_conditions: bool = False

    def find_upload(self) -> Upload | None:
        """Returns None if there is nothing to offer. Until an awaited export is complete, only side files are offered."""
        marker = self._find_awaited_marker()
        try:
            return self._create_upload(self._list_export)
        except WinnowError as error:
            if marker is None:
                raise
            # An export that starts again replaces its marker before its parts. A sealed one may be copied in any order.
            if marker != self._find_awaited_marker() or (self.input_version is not None and not self._repeats_failure(error)):
                return self._create_upload(lambda: ([], None))
            # The cluster ignores the failure of an export that cannot end the wait.
            upload = Upload([], {}, marker)
            upload.failure = error
            upload.offer["failure"] = describe_failure(error)
            return upload

    def _repeats_failure(self, failure: WinnowError) -> bool:
        """Lists again. The failure for a part that is deleted during a listing does not repeat."""
        try:
            self._create_upload(self._list_export)
        except WinnowError as error:
            return str(error) == str(failure)
        return False

    def _find_awaited_marker(self) -> dict[str, object] | None:
        try:
            marker = _describe_marker(self.location) if self.waiting and self.location.startswith("/") else None
            return marker | check_seal(self.location, self.input_version) if marker and self.input_version is not None else marker
        except (OSError, WinnowError):
            return None

    def _create_upload(self, list_export: Callable[[], tuple[list[Path], dict[str, object] | None]]) -> Upload | None:
        try:
            paths, marker = list_export()
            try:
                side_paths = {name: _list_visible_parts(location) for name, location in self.side_locations.items()}
                upload = Upload(paths, side_paths, marker, self.has_conditions)
            except (OSError, WinnowError):
                # While the job waits for its main input, a side input may be in any state of its writing.
                if paths or not self.waiting:
                    raise
                side_paths = {name: [] for name in self.side_locations}
                upload = Upload(paths, side_paths, marker)
            # An empty offer gives this client time for side files that appear with the marker.
            awaits_side_files = self.waiting and any(location.startswith("/") for location in self.side_locations.values())
            return upload if paths or any(side_paths.values()) or awaits_side_files else None
        except OSError as error:
            # Without an offer, the workers would read whatever they have at that path.
            raise WinnowError("INPUT_UNREADABLE", f"Cannot list input {self.location}: {error}") from error

    def _list_export(self) -> tuple[list[Path], dict[str, object] | None]:
        """Returns no parts for an export that is still awaited, or that only the workers can see."""
        if not _is_visible(self.location):
            return [], None
        marker = _describe_marker(self.location)
        if self.waiting and (marker is None or (self.input_version is None and not has_marker(self.location))):
            return [], None
        try:
            paths = self._list_declared_parts(marker)
        except IncompleteExportError:
            if self.waiting:
                return [], None
            raise
        # An export that starts again replaces its marker.
        current_marker = _describe_marker(self.location) or {}
        if self.waiting and marker and (not paths or current_marker.get("version") != marker["version"]):
            return [], None
        if marker and not paths:
            raise WinnowError("INPUT_NOT_FOUND", f"Input {self.location} has _SUCCESS but no files")
        return paths, marker

    def _list_declared_parts(self, marker: dict[str, object] | None) -> list[Path]:
        """Adds a required seal to marker."""
        if self.input_version is None:
            return _list_visible_parts(self.location)
        if marker is None:
            if _list_visible_parts(self.location):
                raise IncompleteExportError(f"the _SUCCESS of {self.location}")
            return []
        check_seal(self.location, self.input_version)
        try:
            paths = _list_visible_parts(self.location)
        except AmbiguousPartsError as error:
            if self.waiting:
                # A file that the seal does not list may be a temporary one of a running copy.
                check_seal(self.location, self.input_version, error.parts)
            raise
        except WinnowError as error:
            if error.code in ("INPUT_INCOMPLETE", "INPUT_CHANGED"):
                raise IncompleteExportError(f"the end of the export ({error})") from error
            raise
        marker.update(check_seal(self.location, self.input_version, paths))
        return paths


def _describe_marker(location: str) -> dict[str, object] | None:
    path = find_marker(location)
    if path is None:
        return None
    try:
        file = _describe_file(path)
    except FileNotFoundError:
        return None
    return {
        "version": f"{file['size_bytes']}:{file['version']}",
        "real_location": os.path.realpath(path),
        "modification_millis": int(str(file["version"]), 36) // 10**6,
    }


def _is_visible(location: str) -> bool:
    """Returns False for a URL, a table, and a path in a directory that this user may not list."""
    if not location.startswith("/") or is_readable_table(Path(location)):
        return False
    nearest = next(path for path in (Path(location), *Path(location).parents) if os.path.exists(path))
    return not nearest.is_dir() or os.access(nearest, os.R_OK | os.X_OK)


def describe_failure(error: WinnowError) -> dict[str, str]:
    return {"code": error.code, "message": str(error).removeprefix(f"{error.code}: ")}


def _list_visible_parts(location: str) -> list[Path]:
    paths = list_parts(location) if _is_visible(location) else []
    for path in paths:
        if not path.is_file():
            raise WinnowError("INPUT_UNREADABLE", f"Input {path} is not a regular file")
    return paths


def resolve_location(location: object, base_directory: Path) -> str:
    """Makes a path absolute, and returns a URL unchanged."""
    text = str(location)
    if "://" in text or not text:
        return text
    return str((base_directory / text).absolute()) + ("/" if DIRECTORY_GLOB.search(text) else "")


def _describe_file(path: Path) -> dict[str, object]:
    """The version is the modification time in nanoseconds, in base 36, as workers compute it."""
    metadata = path.stat()
    remainder, version = metadata.st_mtime_ns, ""
    while remainder > 0:
        remainder, digit = divmod(remainder, 36)
        version = BASE_36_DIGITS[digit] + version
    return {"location": str(path), "size_bytes": metadata.st_size, "version": version or "0"}
