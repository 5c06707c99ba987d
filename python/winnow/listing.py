"""The parts of a local input, selected by the same rules as on the workers."""

from __future__ import annotations

import heapq
import re
from pathlib import Path

from .globs import GLOB_CHARACTER, WHOLE_DIRECTORY, GlobState
from .model import WinnowError

MARKER_NAME = "_SUCCESS"
TABLE_LOG_NAMES = ("_delta_log", ".hoodie", "_spark_metadata")
COMPRESSION_SUFFIX = re.compile(r"\.(gz|gzip|zst|zstd)$", re.IGNORECASE)
COMPANION = re.compile(r"^readme|manifest$|sums$")
EXTENSION = re.compile(r".*(\.[a-z]+~?)[0-9._-]*")


def has_marker(location: str) -> bool:
    """Returns whether _SUCCESS is in the directory of a file, in a directory, or where a glob starts."""
    path = Path(location)
    if path.is_file():
        return path.with_name(MARKER_NAME).exists()
    directory = Path()
    for name in path.parts:
        if GLOB_CHARACTER.search(name) and not (directory / name).exists():
            break
        directory /= name
    return (directory / MARKER_NAME).exists()


def list_parts(location: str) -> list[Path]:
    """Returns the files of a file, directory or glob in name order, and refuses what is not one complete export."""
    path = Path(location).absolute()
    base = next(candidate for candidate in (path, *path.parents) if candidate.exists())
    if not base.is_dir():
        return [path] if base == path else []
    glob = "" if base == path else str(path.relative_to(base)) + ("/" if location.endswith("/") else "")
    return _Listing(location).collect_parts(base, GlobState.parse_glob(glob))


class _Listing:
    """Lists a file that symbolic links give several paths once, under a path without links if there is one."""

    def __init__(self, location: str) -> None:
        self._location = location
        self._parts_by_real_path: dict[Path, Path] = {}
        # The non-empty files whose extension the glob does not state.
        self._implicit_parts: list[Path] = []
        self._temporary_directories: list[tuple[Path, GlobState]] = []
        self._pending_links: list[tuple[str, int, Path, GlobState]] = []
        self._link_count = 0
        self._visited_targets: set[tuple[Path, GlobState]] = set()

    def collect_parts(self, base: Path, state: GlobState) -> list[Path]:
        self._visit_directory(base, base.resolve(), state)
        while self._pending_links:
            name, _, real_directory, state = heapq.heappop(self._pending_links)
            link = Path(name)
            real_path = link.resolve() if link.exists() else link
            if not real_directory.is_relative_to(real_path):
                self._visit_entry(link, real_path, state, is_link=True)
        # Workers compare names by their UTF-16 code units.
        parts = sorted(self._parts_by_real_path.values(), key=lambda part: str(part).encode("utf-16-be", "replace"))
        for directory, state in self._temporary_directories:
            selected = state.list_file_patterns() or any(part.is_relative_to(directory) for part in parts)
            if selected and not (directory / MARKER_NAME).exists():
                raise WinnowError(
                    "INPUT_INCOMPLETE",
                    f"{directory} has _temporary and no _SUCCESS, so its export is running or has failed. "
                    "Submit the job with wait_for_input, or once the export is complete; if it is, delete _temporary",
                )
        _check_same_kind(self._location, sorted(self._implicit_parts))
        _check_no_compressed_copy(self._location, [str(part) for part in parts])
        return parts

    def _visit_directory(self, directory: Path, real_directory: Path, state: GlobState) -> None:
        for entry in directory.iterdir():
            if entry.name in TABLE_LOG_NAMES and WHOLE_DIRECTORY in state.segments:
                raise WinnowError(
                    "INPUT_AMBIGUOUS",
                    f"Input {self._location} has the transaction log {entry}, so some of its files may be obsolete. "
                    "Export the table, or select its files with a glob such as **/*.parquet",
                )
            if entry.name == "_temporary":
                self._temporary_directories.append((directory, state))
            if entry.is_symlink():
                self._link_count += 1
                heapq.heappush(self._pending_links, (str(entry), self._link_count, real_directory, state))
            else:
                self._visit_entry(entry, real_directory / entry.name, state, is_link=False)

    def _visit_entry(self, entry: Path, real_path: Path, state: GlobState, is_link: bool) -> None:
        if entry.is_dir():
            next_state = state.enter_directory(entry.name)
            if next_state.segments and not (is_link and (real_path, next_state) in self._visited_targets):
                if is_link:
                    self._visited_targets.add((real_path, next_state))
                self._visit_directory(entry, real_path, next_state)
            return
        patterns = [pattern for pattern in state.list_file_patterns() if pattern.matches_name(entry.name)]
        if patterns and real_path not in self._parts_by_real_path:
            self._parts_by_real_path[real_path] = entry
            if entry.stat().st_size > 0 and all(pattern.matches_any_ending for pattern in patterns):
                self._implicit_parts.append(entry)


def _check_same_kind(location: str, parts: list[Path]) -> None:
    examples = {_get_kind(part.name): str(part) for part in reversed(parts)}
    if len(examples) > 1:
        raise WinnowError(
            "INPUT_AMBIGUOUS",
            f"Input {location} has files of {len(examples)} kinds, such as {' and '.join(examples.values())}. "
            "Remove those that are not parts, or select the parts with a glob such as *.csv",
        )


def _check_no_compressed_copy(location: str, names: list[str]) -> None:
    originals = {COMPRESSION_SUFFIX.sub("", name) for name in names if COMPRESSION_SUFFIX.search(name)}
    if copies := sorted(originals.intersection(names)):
        raise WinnowError(
            "INPUT_AMBIGUOUS",
            f"Input {location} has {copies[0]} both compressed and uncompressed. Remove or rename one of them",
        )


def _get_kind(name: str) -> str:
    name = COMPRESSION_SUFFIX.sub("", name).lower()
    if companion := COMPANION.search(name):
        return companion[0]
    extension = EXTENSION.fullmatch(name)
    return extension[1] if extension else ""
