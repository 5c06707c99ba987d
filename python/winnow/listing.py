"""The parts of a local directory, selected by the same rules as on the workers."""

from __future__ import annotations

import re
from pathlib import Path

from .model import WinnowError

TABLE_LOG_NAMES = ("_delta_log", ".hoodie", "_spark_metadata")
COMPRESSION_SUFFIX = re.compile(r"\.(gz|gzip|zst|zstd)$", re.IGNORECASE)
COMPANION = re.compile(r"^readme|manifest$|sums$")
EXTENSION = re.compile(r".*(\.[a-z]+~?)[0-9._-]*")


def list_parts(directory: Path) -> list[Path]:
    """Returns the entries in name order, each file once, and refuses what is not one complete export."""
    if log_names := [name for name in TABLE_LOG_NAMES if (directory / name).exists()]:
        raise WinnowError(
            "INPUT_AMBIGUOUS",
            f"Input {directory} has the transaction log {log_names[0]}, so some of its files may be obsolete. "
            "Export the table, or select its files with a glob such as **/*.parquet",
        )
    if (directory / "_temporary").exists() and not (directory / "_SUCCESS").exists():
        raise WinnowError(
            "INPUT_INCOMPLETE",
            f"{directory} has _temporary and no _SUCCESS, so its export is running or has failed. "
            "Submit the job once the export is complete; if it is, delete _temporary",
        )
    entries = [entry for entry in directory.iterdir() if not entry.name.startswith(("_", "."))]
    parts_by_real_path: dict[Path, Path] = {}
    for entry in sorted(entries, key=lambda entry: (entry.is_symlink(), entry)):
        parts_by_real_path.setdefault(entry.resolve(), entry)
    parts = sorted(parts_by_real_path.values())
    _check_names(directory, [part.name for part in parts if part.is_file() and part.stat().st_size > 0])
    return parts


def _check_names(directory: Path, names: list[str]) -> None:
    examples = {_get_kind(name): name for name in reversed(names)}
    if len(examples) > 1:
        raise WinnowError(
            "INPUT_AMBIGUOUS",
            f"Input {directory} has files of {len(examples)} kinds, such as {' and '.join(examples.values())}. "
            "Remove those that are not parts, or select the parts with a glob such as *.csv",
        )
    originals = {COMPRESSION_SUFFIX.sub("", name) for name in names if COMPRESSION_SUFFIX.search(name)}
    if copies := sorted(originals.intersection(names)):
        raise WinnowError(
            "INPUT_AMBIGUOUS",
            f"Input {directory} has {copies[0]} both compressed and uncompressed. Remove or rename one of them",
        )


def _get_kind(name: str) -> str:
    name = COMPRESSION_SUFFIX.sub("", name).lower()
    if companion := COMPANION.search(name):
        return companion[0]
    extension = EXTENSION.fullmatch(name)
    return extension[1] if extension else ""
