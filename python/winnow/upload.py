"""The upload of local input files that the workers cannot read."""

from __future__ import annotations

import string
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .listing import has_marker, list_parts
from .model import WinnowError
from .transport import TransientError, Transport, read_body

BASE_36_DIGITS = string.digits + string.ascii_lowercase
MAX_OFFERED_FILES = 50_000
# Each holds a chunk of up to 8 MiB in memory.
MAX_CONCURRENT_CHUNKS = 4


class Upload:
    """The files that a client offers, with the sizes and versions that they must keep."""

    def __init__(self, paths: list[Path], side_paths: list[Path]) -> None:
        self._files = {str(path): _describe_file(path) for path in paths + side_paths}
        self.offer: dict[str, object] = {
            "files": [self._files[str(path)] for path in paths],
            "side_files": [self._files[str(path)] for path in side_paths],
            "forced": False,
        }

    def send_chunks(self, transport: Transport, chunks: list[dict[str, Any]], timeout: float) -> None:
        """Raises TransientError only if every chunk fails; the driver lists the failed ones again."""
        failures: list[TransientError] = []
        executor = ThreadPoolExecutor(MAX_CONCURRENT_CHUNKS)
        try:
            for future in [executor.submit(self._send_chunk, transport, chunk, timeout) for chunk in chunks]:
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
        if location not in self._files:
            raise WinnowError("INPUT_CHANGED", f"The cluster requested {location}, which is not an input file")
        with open(location, "rb") as file:
            file.seek(chunk["offset"])
            data = file.read(chunk["length"])
        if _describe_file(Path(location)) != self._files[location]:
            raise WinnowError("INPUT_CHANGED", f"Input file {location} changed during the upload")
        try:
            transport.send_request("PUT", chunk["url"], data, read_body, timeout)
        except WinnowError as error:
            # A new driver has replaced the chunk's URL; the next listing has the current one.
            raise TransientError(str(error)) from error


@dataclass(frozen=True)
class LocalInput:
    """The locations of a job, which are absolute."""

    location: str
    side_location: str | None
    marker_required: bool

    def find_upload(self) -> Upload | None:
        """Returns None if the client cannot read the input, or must still wait for its _SUCCESS."""
        try:
            if not self.location.startswith("/") or (self.marker_required and not has_marker(self.location)):
                return None
            paths = list_parts(self.location)
            side_paths = list_parts(self.side_location) if self.side_location and "://" not in self.side_location else []
            offered = paths and len(paths + side_paths) <= MAX_OFFERED_FILES
            return Upload(paths, side_paths) if offered and all(map(Path.is_file, paths + side_paths)) else None
        except OSError:
            # The workers may see the input; otherwise the driver refuses the job with the reason.
            return None


def resolve_location(location: object, base_directory: Path) -> str:
    """Makes a path absolute, and returns a URL unchanged."""
    text = str(location)
    if "://" in text or not text:
        return text
    # A trailing slash restricts a glob to directories.
    return str((base_directory / text).absolute()) + ("/" if text.endswith(("*/", "?/", "]/", "}/")) else "")


def _describe_file(path: Path) -> dict[str, object]:
    """The version is the modification time in nanoseconds, in base 36, as workers compute it."""
    metadata = path.stat()
    remainder, version = metadata.st_mtime_ns, ""
    while remainder > 0:
        remainder, digit = divmod(remainder, 36)
        version = BASE_36_DIGITS[digit] + version
    return {"location": str(path), "size_bytes": metadata.st_size, "version": version or "0"}
