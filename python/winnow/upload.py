"""The upload of local input files that the workers cannot read."""

from __future__ import annotations

import string
from pathlib import Path
from typing import Any

from .listing import list_parts
from .model import WinnowError
from .transport import TransientError, Transport, read_body

BASE_36_DIGITS = string.digits + string.ascii_lowercase


class Upload:
    """The files that a client offers, with the sizes and versions that they must keep."""

    def __init__(self, paths: list[Path], side_paths: list[Path]) -> None:
        self._files = {str(path): _describe_file(path) for path in paths + side_paths}
        self.offer: dict[str, object] = {
            "files": [self._files[str(path)] for path in paths],
            "side_files": [self._files[str(path)] for path in side_paths],
            "forced": False,
        }

    @classmethod
    def from_locations(cls, base_directory: Path, location: object, side_location: object) -> Upload | None:
        """Returns None unless location is a local file or a directory without subdirectories of parts."""
        paths = _list_files(base_directory, location)
        return cls(paths, _list_files(base_directory, side_location)) if paths else None

    def send_chunk(self, transport: Transport, chunk: dict[str, Any], timeout: float) -> None:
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


def _list_files(base_directory: Path, location: object) -> list[Path]:
    if not isinstance(location, str) or not location or "://" in location:
        return []
    path = base_directory / location
    paths = list_parts(path) if path.is_dir() else [path]
    return paths if all(part.is_file() for part in paths) else []


def _describe_file(path: Path) -> dict[str, object]:
    """The version is the modification time in nanoseconds, in base 36, as workers compute it."""
    metadata = path.stat()
    remainder, version = metadata.st_mtime_ns, ""
    while remainder > 0:
        remainder, digit = divmod(remainder, 36)
        version = BASE_36_DIGITS[digit] + version
    return {"location": str(path), "size_bytes": metadata.st_size, "version": version or "0"}
