"""The _SUCCESS of a local input: its identity, and the comparison of a seal with the parts."""

from __future__ import annotations

import re
from pathlib import Path
from typing import BinaryIO

from .globs import GlobState
from .listing import resolve_marker
from .model import WinnowError

HEADER = re.compile(r"winnow-seal-[12](?: shard=(\d{1,9})/([1-9]\d{0,8}))? parts=(\d{1,18}) bytes=(\d{1,18}) input-version=(.+)\n", re.ASCII)
PART_LINE = re.compile(r"(\d{1,18}) ()(.+)\n", re.ASCII)
CHECKSUMMED_PART_LINE = re.compile(r"(\d{1,18}) ([0-9a-fA-F]{8}) (.+)\n", re.ASCII)
MAX_LINE_BYTES = 16 * 1024


class IncompleteExportError(WinnowError):
    """An export that a job may wait for."""

    def __init__(self, subject: str) -> None:
        super().__init__("INPUT_INCOMPLETE", f"The listing did not find {subject}; check the export and input_version, or use wait_for_input")


def check_seal(location: str, input_version: str, parts: list[Path] | None = None) -> dict[str, object]:
    """Returns the members that the seal adds to an offer's marker. parts, if given, must be the sealed parts that location selects."""
    marker = resolve_marker(Path(location))
    members: dict[str, object] = {}
    try:
        with open(marker, "rb") as file:
            header = HEADER.fullmatch(_read_line(file))
            if not header or header[5] != input_version:
                found = f"has '{header[5]}'" if header else "'winnow seal' did not write"
                raise IncompleteExportError(f"a seal with input_version '{input_version}' in {marker}, which {found}")
            shard_index, shard_count, part_count, byte_count = (int(field or 0) for field in header.groups()[:4])
            if parts is not None:
                checksummed = header[0].startswith("winnow-seal-2 ")
                parts_by_name = _read_parts(file, CHECKSUMMED_PART_LINE if checksummed else PART_LINE, marker, part_count, byte_count)
                _compare_parts(location, marker.parent, {name: size for name, (size, _) in parts_by_name.items()}, parts)
                if checksummed:
                    members["part_checksums"] = "".join(parts_by_name[str(part.relative_to(marker.parent))][1] for part in parts)
    except FileNotFoundError as error:
        raise IncompleteExportError(str(error.filename)) from error
    if shard_count > 1:
        raise WinnowError(
            "INPUT_INCOMPLETE",
            f"{location} is sealed as shard {shard_index}/{shard_count} of an export; read all shards with "
            f"worker://{location}, or seal it without --shard",
        )
    members["seal"] = {
        "input_version": input_version,
        "shard_index": shard_index,
        "shard_count": shard_count,
        "part_count": part_count,
        "byte_count": byte_count,
    }
    return members


def _read_line(file: BinaryIO) -> str:
    return file.readline(MAX_LINE_BYTES).decode(errors="replace")


def _read_parts(file: BinaryIO, line_pattern: re.Pattern[str], marker: Path, part_count: int, byte_count: int) -> dict[str, tuple[int, str]]:
    """Returns the size and the checksum of each part."""
    parts_by_name: dict[str, tuple[int, str]] = {}
    while len(parts_by_name) < part_count and (fields := line_pattern.fullmatch(_read_line(file))):
        parts_by_name[fields[3].replace("%0A", "\n").replace("%25", "%")] = (int(fields[1]), fields[2])
    if len(parts_by_name) != part_count or sum(size for size, _ in parts_by_name.values()) != byte_count or file.read(1):
        raise IncompleteExportError(f"an intact seal in {marker}, whose lines differ from its {part_count} parts of {byte_count} bytes")
    return parts_by_name


def _compare_parts(location: str, directory: Path, sizes_by_name: dict[str, int], parts: list[Path]) -> None:
    for part in parts:
        sealed_size = sizes_by_name.pop(str(part.relative_to(directory)), None)
        if sealed_size is None:
            raise IncompleteExportError(f"a seal that lists {part}")
        size = part.stat().st_size
        if size != sealed_size:
            raise IncompleteExportError(f"the sealed {sealed_size} bytes of {part}, which has {size}")
    path = Path(location)
    if path.is_file():
        return
    selection = GlobState.parse_glob("" if path == directory else str(path.relative_to(directory)) + ("/" if location.endswith("/") else ""))
    for name in sizes_by_name:
        *directory_names, file_name = name.split("/")
        state = selection
        for directory_name in directory_names:
            state = state.enter_directory(directory_name)
        if any(pattern.matches_name(file_name) for pattern in state.list_file_patterns()):
            raise IncompleteExportError(f"the sealed part {directory / name}")
