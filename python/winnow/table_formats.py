"""Refuses files that a table may no longer contain, by the rules of the workers' TableFormats and ParquetSummary."""

from __future__ import annotations

import itertools
import mmap
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .model import WinnowError


class _Format(NamedTuple):
    """The root of a table has entry_name and, if directory is not empty, a file there that matches file_regex."""

    display_name: str
    entry_name: str
    directory: str = ""
    file_regex: str = ""


UUID = r"[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}"
ICEBERG_FILE = rf"(v\d+|(\d+-)?{UUID})(\.gz)?\.metadata\.json(\.gz)?|version-hint\.text|{UUID}-m\d+\.avro|snap-\d+-\d+-{UUID}\.avro"
ICEBERG_METADATA_SUFFIX = re.compile(r"\.metadata\.json(\.gz)?$")
FORMATS = (
    _Format("Delta Lake", "_delta_log"),
    _Format("Hudi", ".hoodie"),
    _Format("Spark streaming", "_spark_metadata"),
    _Format("Iceberg", "metadata", "metadata", ICEBERG_FILE),
    _Format("Paimon", "manifest", "schema", r"schema-\d+"),
)
SUMMARY_NAME = "_metadata"
METADATA_NAMES = {SUMMARY_NAME, *(table_format.entry_name for table_format in FORMATS)}
MAX_NAME_COUNT = 500
# Hive pads write ids to 7 digits, which distinguishes them from dates.
ACID_DIRECTORY = re.compile(r"/(base_\d{7}|(delete_)?delta_\d{7}_\d{7}(_\d{4})?)(_v\d{7,})?/")
# A file that a Hive table had before it became transactional.
HIVE_FILE = re.compile(r"\d{6}_\d+(_copy_\d+)?")
PARQUET_EXTENSIONS = (".parquet", ".parq", ".pq")
# The Thrift header of a column chunk's file_path, and its varint length.
FILE_PATH_HEADER = re.compile(rb"\x18(?=([\x01-\x7f]|[\x80-\xff][\x01-\x08]))")


def list_names(directory: Path, prefix: str = "") -> list[str]:
    """Returns the first names in directory that start with prefix; none if it is absent or access is denied."""
    try:
        with os.scandir(directory) as entries:
            return sorted(itertools.islice((entry.name for entry in entries if entry.name.startswith(prefix)), MAX_NAME_COUNT))
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return []


def list_enclosing_directories(path: Path) -> list[Path]:
    """Both the directories above a symbolic link and those above its target contain a file."""
    starts = [path, *(entry.parent for entry in (path, *path.parents) if entry.is_symlink())]
    real_paths = [start.resolve() for start in starts]
    return list(dict.fromkeys(entry for real_path in real_paths for entry in (real_path, *real_path.parents) if entry.is_dir()))


def is_readable_table(path: Path) -> bool:
    """Returns whether path is the root of a Delta or Iceberg table, or an Iceberg metadata file. Only the workers read those."""
    return (
        (ICEBERG_METADATA_SUFFIX.search(path.name) is not None and path.is_file())
        or os.path.lexists(path / "_delta_log")
        or any(re.fullmatch(ICEBERG_FILE, name) for name in list_names(path / "metadata"))
    )


def check_directories(location: str, directories: list[Path]) -> None:
    """Refuses the input at location if one of directories is the root of a table, or in a Hive table."""
    for root in directories:
        _check_acid_path(location, f"{root}/")
        for table_format in FORMATS:
            if not os.path.lexists(root / table_format.entry_name):
                continue
            if not table_format.directory:
                raise _create_refusal(location, table_format.display_name, str(root), str(root / table_format.entry_name))
            for name in list_names(root / table_format.directory):
                if re.fullmatch(table_format.file_regex, name):
                    raise _create_refusal(location, table_format.display_name, str(root), str(root / table_format.directory / name))


def check_hive_files(location: str, parts: list[Path]) -> None:
    """Refuses parts, which are in name order, if they are of a Hive ACID table."""
    for part in reversed(parts):
        _check_acid_path(location, str(part))
    if HIVE_FILE.fullmatch(parts[0].name):
        for prefix in ("base_", "delta_", "delete_delta_"):
            for name in list_names(parts[0].parent, prefix):
                _check_acid_path(location, f"{parts[0].parent}/{name}/")


def check_summary(directory: Path, parts: list[Path]) -> None:
    """Refuses a part in directory, in its KEY=VALUE directories or as deep as a listed part, that its _metadata lacks."""
    summary = directory / SUMMARY_NAME
    if not os.path.isfile(summary) or not os.access(summary, os.R_OK) or summary.stat().st_size == 0:
        return
    summary_paths = set(_list_summary_paths(summary))
    paths = {
        part.relative_to(directory)
        for part in parts
        if part.is_relative_to(directory) and part.name.endswith(PARQUET_EXTENSIONS) and part.stat().st_size > 0
    }
    listed_paths = {path for summary_path in summary_paths if (path := _find_longest_suffix(summary_path, paths))}
    part_depths = {len(path.parts) for path in listed_paths}
    unlisted_paths = sorted(
        str(path)
        for path in paths - listed_paths
        if len(path.parts) in part_depths or all(name.find("=") > 0 for name in path.parent.parts)
    )
    if summary_paths and (unlisted_paths := [path for path in unlisted_paths if not _has_only_footer(directory / path)]):
        raise WinnowError(
            "INPUT_AMBIGUOUS",
            f"{summary} does not list {len(unlisted_paths)} of the input's files, such as {unlisted_paths[0]}, which may "
            f"remain from an earlier export. Delete those files or, if they are current, {SUMMARY_NAME}",
        )


def _has_only_footer(part: Path) -> bool:
    """Returns whether a part has no page, and so no row group by which a summary could list it."""
    footer_bytes = part.stat().st_size - 12  # The signature, the footer's length and the signature again surround it.
    return 0 < footer_bytes < (256 << 10) - 12 and int.from_bytes(part.read_bytes()[-8:-4], "little") == footer_bytes


def _find_longest_suffix(summary_path: str, paths: set[Path]) -> Path | None:
    """Some writers record absolute paths."""
    suffixes = (Path(summary_path.split("/", index)[-1]) for index in range(summary_path.count("/") + 1))
    return next((suffix for suffix in suffixes if suffix in paths), None)


def _list_summary_paths(summary: Path) -> Iterator[str]:
    with summary.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        for header in FILE_PATH_HEADER.finditer(content):
            length = sum((byte & 0x7F) << (7 * index) for index, byte in enumerate(header[1]))
            path = content[header.end(1) : header.end(1) + length].decode(errors="replace")
            if path.endswith(PARQUET_EXTENSIONS):
                yield path


def _check_acid_path(location: str, path: str) -> None:
    if directory := ACID_DIRECTORY.search(path):
        raise _create_refusal(location, "Hive ACID", path[: directory.start()], path[: directory.end() - 1])


def _create_refusal(location: str, format_name: str, root: str, evidence: str) -> WinnowError:
    remedy = (
        "Pass that directory as --input, and select rows with --where"
        if format_name in ("Delta Lake", "Iceberg")
        else "Query the table with its engine, and export the result as Parquet or CSV to a directory outside it"
    )
    return WinnowError(
        "INPUT_AMBIGUOUS",
        f"Input {location} has files of the {format_name} table {root}, as {evidence} shows. Such a table keeps deleted, "
        f"replaced and uncommitted rows in its files, so no path or glob in it is read. {remedy}",
    )
