"""The parts of a local input, selected by the same rules as on the workers."""

from __future__ import annotations

import errno
import heapq
import os
import re
import stat
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from . import table_formats
from .globs import GLOB_CHARACTER, WHOLE_DIRECTORY, GlobState
from .model import WinnowError

MARKER_NAME = "_SUCCESS"
TEMPORARY_NAME = "_temporary"
# A copy of a directory may write the marker before the parts, and clocks differ.
MAX_PART_DELAY_NANOS = 60 * 10**9
MAX_SCAN_COUNT = 5
PARTITION_NAME = re.compile(r"[^=]+=")
# Spark replaces partitions one at a time from this directory, and keeps the old marker.
STAGING_PREFIX = ".spark-staging-"
COMPRESSION_SUFFIX = re.compile(r"\.(gz|gzip|zst|zstd)$", re.IGNORECASE)
COMPANION = re.compile(r"^readme|manifest$|sums$")
# A random hexadecimal id, as at the end of the name of a CDN log, is no extension.
RANDOM_SUFFIX = re.compile(r"\.(?=[0-9]*[a-f])[0-9a-f]{8,}$")
EXTENSION = re.compile(r".*(\.[a-z]+~?)[0-9._-]*")


class AmbiguousPartsError(WinnowError):
    """The names of the listed files, which are in parts, are not those of one export."""

    parts: list[Path]


def has_marker(location: str) -> bool:
    """Returns whether the input has a _SUCCESS that is not an earlier export's."""
    marker = resolve_marker(Path(location))
    if _find_metadata(marker) is None:
        return False
    try:
        listing = _Listing(location)
        return _is_current(marker, _find_parts(location, listing.scan_parts)) and not listing.has_running_export()
    except FileNotFoundError as error:
        if os.path.lexists(error.filename):
            raise
        # A running export has renamed an entry.
        return False


def find_marker(location: str) -> Path | None:
    """Returns the input's _SUCCESS, whatever its age."""
    marker = resolve_marker(Path(location))
    return marker if _find_metadata(marker) else None


def _is_current(marker: Path, parts: list[Path]) -> bool:
    """Beside _temporary an export may be appending, so no part may be newer than the marker."""
    metadata = _find_metadata(marker)
    temporary = _find_metadata(marker.with_name(TEMPORARY_NAME), follow_symlinks=False)
    if metadata is None or (temporary and temporary.st_mtime_ns > metadata.st_mtime_ns + MAX_PART_DELAY_NANOS):
        return False
    max_nanos = metadata.st_mtime_ns + (0 if temporary else MAX_PART_DELAY_NANOS)
    return all(part.st_mtime_ns <= max_nanos for part in map(_find_metadata, parts) if part)


def list_parts(location: str) -> list[Path]:
    """Returns the files of a file, directory or glob in name order, and refuses what is not one complete export."""
    parts = _find_parts(location, _Listing(location).collect_parts)
    if parts == [Path(location).absolute()]:
        table_formats.check_directories(location, table_formats.list_enclosing_directories(parts[0]))
        table_formats.check_hive_files(location, parts)
    return parts


def _find_metadata(path: Path, follow_symlinks: bool = True) -> os.stat_result | None:
    """Returns None only if path is proven absent. Path.exists also hides other errors."""
    try:
        return os.stat(path, follow_symlinks=follow_symlinks)
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG):
            return None
        raise


def _is_directory(path: Path) -> bool:
    metadata = _find_metadata(path)
    return metadata is not None and stat.S_ISDIR(metadata.st_mode)


def resolve_marker(path: Path) -> Path:
    """_SUCCESS is in the directory of a file, in a directory, or where a glob starts."""
    if _find_metadata(path) and not _is_directory(path):
        return path.with_name(MARKER_NAME)
    directory = Path()
    for name in path.parts:
        if GLOB_CHARACTER.search(name) and not _find_metadata(directory / name):
            break
        directory /= name
    return directory / MARKER_NAME


def _find_parts(location: str, list_directory: Callable[[Path, GlobState], list[Path]]) -> list[Path]:
    path = Path(location).absolute()
    base = next(candidate for candidate in (path, *path.parents) if _find_metadata(candidate))
    if not _is_directory(base):
        return [path] if base == path else []
    glob = "" if base == path else str(path.relative_to(base)) + ("/" if location.endswith("/") else "")
    return list_directory(base, GlobState.parse_glob(glob))


def list_links(location: str, report_progress: Callable[[], None]) -> list[Path]:
    """Returns the symbolic links that a listing of location encounters before it ends or fails. Raises I/O errors."""
    listing = _Listing(location, report_progress, links_only=True)
    with suppress(FileNotFoundError, PermissionError, WinnowError):
        _find_parts(location, listing.scan_parts)
    return listing.links


class _Listing:
    """Lists a file that symbolic links give several paths once, under a path without links if there is one."""

    def __init__(self, location: str, report_progress: Callable[[], None] = lambda: None, links_only: bool = False) -> None:
        self._location = location
        self._links_only = links_only
        self._report_progress = report_progress
        self._parts_by_real_path: dict[Path, Path] = {}
        # The non-empty files whose extension the glob does not state.
        self._implicit_parts: list[Path] = []
        self._temporary_directories: dict[Path, GlobState] = {}
        # The directories with an entry that a table's root or a Parquet summary has, and whether they are read whole.
        self._metadata_directories: dict[Path, bool] = {}
        # The Spark staging directories, and whether the glob selects files directly beside them.
        self._staging_directories: dict[Path, bool] = {}
        self._link_targets: set[Path] = set()
        self._pending_links: list[tuple[str, int, Path, GlobState]] = []
        self.links: list[Path] = []
        self._visited_targets: set[tuple[Path, GlobState]] = set()

    def collect_parts(self, base: Path, state: GlobState) -> list[Path]:
        # A table has its metadata above its KEY=VALUE directories.
        table_roots = [base]
        while PARTITION_NAME.match(table_roots[-1].name):
            table_roots.append(table_roots[-1].parent)
        table_formats.check_directories(self._location, table_formats.list_enclosing_directories(base))
        self._check_no_staging([root / name for root in table_roots for name in table_formats.list_names(root, STAGING_PREFIX)])
        # An export that commits during a scan may hide its last parts, so the next scan must find the same names.
        previous_names = None
        for _ in range(MAX_SCAN_COUNT):
            for directory in table_roots[1:]:
                self._probe_directory(directory, state)
            parts = self.scan_parts(base, state)
            for target in self._link_targets:
                table_formats.check_directories(self._location, table_formats.list_enclosing_directories(target))
            self._check_commits(parts, table_roots)
            names = (parts, set(self._temporary_directories))
            if names == previous_names:
                break
            previous_names = names
        else:
            raise WinnowError(
                "INPUT_CHANGED",
                f"Input {self._location} had other files in each of {MAX_SCAN_COUNT} listings; submit the job once the "
                "export is complete, or select its finished parts with a glob",
            )
        self._check_current_parts(parts, table_roots)
        try:
            _check_same_kind(self._location, sorted(self._implicit_parts))
            _check_no_compressed_copy(self._location, [str(part) for part in parts])
        except AmbiguousPartsError as error:
            error.parts = parts
            raise
        return parts

    def scan_parts(self, base: Path, state: GlobState) -> list[Path]:
        self._parts_by_real_path.clear()
        self._implicit_parts.clear()
        self._visited_targets.clear()
        self._visit_directory(base, base.resolve(), state)
        self._staging_directories.update({path: True for path in self._staging_directories if path.parent == base})
        while self._pending_links:
            name, _, real_directory, state = heapq.heappop(self._pending_links)
            link = Path(name)
            real_path = link.resolve() if _find_metadata(link) else link
            if not real_directory.is_relative_to(real_path):
                selected_count = len(self._parts_by_real_path) + len(self._visited_targets)
                self._visit_entry(link, real_path, state, is_link=True)
                if len(self._parts_by_real_path) + len(self._visited_targets) > selected_count:
                    self._link_targets.add(real_path if _is_directory(real_path) else real_path.parent)
        # Workers compare names by their UTF-16 code units.
        return sorted(self._parts_by_real_path.values(), key=lambda part: str(part).encode("utf-16-be", "replace"))

    def has_running_export(self) -> bool:
        """Returns whether a scanned directory that may hold parts has _temporary and no current marker, or is staged."""
        if any(self._staging_directories.values()):
            return True
        directories = (directory for directory, state in self._temporary_directories.items() if state.list_file_patterns())
        return not all(_is_current(directory / MARKER_NAME, []) for directory in directories)

    def _check_no_staging(self, staging_directories: list[Path]) -> None:
        if staging_directories:
            raise WinnowError(
                "INPUT_INCOMPLETE",
                f"Input {self._location} has the staging directory {staging_directories[0]}, so a Spark overwrite is running "
                "or was interrupted, and partitions may be old or missing. Submit the job once the export is complete; if "
                "a later export has completed, delete that directory",
            )

    def _check_current_parts(self, parts: list[Path], table_roots: list[Path]) -> None:
        """Refuses parts that an overwrite may replace, or that a table or a summary may no longer contain."""
        ancestors = {ancestor for directory in {part.parent for part in parts} for ancestor in (directory, *directory.parents)}
        self._check_no_staging([path for path, selected in self._staging_directories.items() if selected or path.parent in ancestors])
        if parts:
            directories = sorted(path for path, read_whole in self._metadata_directories.items() if read_whole or path in ancestors)
            table_formats.check_directories(self._location, [directory for directory in directories if directory != table_roots[0]])
            table_formats.check_hive_files(self._location, parts)
            for directory in sorted({*directories, *table_roots}):
                table_formats.check_summary(directory, parts)

    def _check_commits(self, parts: list[Path], table_roots: list[Path]) -> None:
        for directory, state in self._temporary_directories.items():
            own_parts = [part for part in parts if part.is_relative_to(directory)]
            if not own_parts and not state.list_file_patterns():
                continue
            # The export has added nothing to a partition whose own marker is as new as its parts.
            partitions = table_roots[: table_roots.index(directory)] if directory in table_roots else []
            markers = filter(None, (_find_metadata(partition / MARKER_NAME) for partition in partitions))
            if any(all(part.stat().st_mtime_ns <= marker.st_mtime_ns for part in parts) for marker in markers):
                continue
            if not _is_current(directory / MARKER_NAME, own_parts):
                raise WinnowError(
                    "INPUT_INCOMPLETE",
                    f"{directory} has _temporary and no _SUCCESS that is as new as its parts, so its export is running "
                    "or has failed. Submit the job with wait_for_input, or once the export is complete; if it is, "
                    "delete _temporary",
                )

    def _probe_directory(self, directory: Path, state: GlobState) -> None:
        """Runs before directory is read, because an export that commits meanwhile deletes _temporary."""
        if _find_metadata(directory / TEMPORARY_NAME, follow_symlinks=False):
            self._temporary_directories[directory] = state

    def _visit_directory(self, directory: Path, real_directory: Path, state: GlobState) -> None:
        self._probe_directory(directory, state)
        with os.scandir(directory) as entries:
            names = [entry.name for entry in entries if not (self._links_only and entry.is_file(follow_symlinks=False))]
        for entry in map(directory.joinpath, names):
            if entry.name in table_formats.METADATA_NAMES:
                self._metadata_directories[directory] = WHOLE_DIRECTORY in state.segments
            elif entry.name.startswith(STAGING_PREFIX):
                self._staging_directories[entry] = bool(state.list_file_patterns())
            selected = any(pattern.matches_name(entry.name) for pattern in state.list_file_patterns())
            if not selected and not state.enter_directory(entry.name).segments:
                continue
            if entry.is_symlink():
                self.links.append(entry)
                heapq.heappush(self._pending_links, (str(entry), len(self.links), real_directory, state))
            else:
                self._visit_entry(entry, real_directory / entry.name, state, is_link=False)

    def _visit_entry(self, entry: Path, real_path: Path, state: GlobState, is_link: bool) -> None:
        self._report_progress()
        if _is_directory(entry):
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
        elif is_link and state.enter_directory(entry.name).segments and _find_metadata(entry) is None:
            raise WinnowError("INPUT_UNREADABLE", f"The symbolic link {entry} has no target, and may lead to parts")


def _check_same_kind(location: str, parts: list[Path]) -> None:
    examples = {_get_kind(part.name): str(part) for part in reversed(parts)}
    if len(examples) > 1:
        raise AmbiguousPartsError(
            "INPUT_AMBIGUOUS",
            f"Input {location} has files of {len(examples)} kinds, such as {' and '.join(examples.values())}. "
            "Remove those that are not parts, or select the parts with a glob such as *.csv",
        )


def _check_no_compressed_copy(location: str, names: list[str]) -> None:
    names_by_part: dict[str, str] = {}
    for name in names:
        original = names_by_part.setdefault(COMPRESSION_SUFFIX.sub("", name), name)
        if original != name:
            raise AmbiguousPartsError(
                "INPUT_AMBIGUOUS",
                f"Input {location} has both {original} and its compressed copy {name}. Remove or rename one of them",
            )


def _get_kind(name: str) -> str:
    name = COMPRESSION_SUFFIX.sub("", name).lower()
    if companion := COMPANION.search(name):
        return companion[0]
    extension = EXTENSION.fullmatch(name)
    return extension[1] if extension and not RANDOM_SUFFIX.search(name) else ""
