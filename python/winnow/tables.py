"""Replaces the files of one result, so that those that exist at any time come from one job."""

from __future__ import annotations

import itertools
import os
import sys
import threading
import uuid
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

from .download import resolve_target

EXTRA_TABLES_BY_TYPE = {"msf": ["components"], "matching": ["unmatched"], "kmeans": ["assignments"]}
# A file lock does not exclude the threads of its own process.
_RENAME_LOCK = threading.Lock()


def replace_tables(
    job_type: str, table_names: Collection[str], primary_file: Path, download_table: Callable[[Path, str], None]
) -> None:
    """Downloads every table to a hidden file, and then renames them, the primary table last."""

    def get_file(name: str) -> Path:
        return primary_file if name == "result" else primary_file.with_suffix(f".{name}{primary_file.suffix}")

    names = [*(name for name in table_names if name != "result"), "result"]
    suffix = ".parquet" if primary_file.name.lower().endswith(".parquet") else ""
    targets = [resolve_target(get_file(name)) for name in names]
    staged_files = [target.with_name(f".winnow-{uuid.uuid4().hex}.tmp{suffix}") for target in targets]
    try:
        for staged_file, name in zip(staged_files, names):
            download_table(staged_file, name)
        with _RENAME_LOCK, _lock_renames(primary_file.parent):
            for name in EXTRA_TABLES_BY_TYPE.get(job_type, []):
                if get_file(name).is_file() and (name not in names or not primary_file.exists()):
                    _save_file(get_file(name))
            # The first rename replaces the last of the earlier tables.
            for target in reversed(targets[1:]):
                target.unlink(missing_ok=True)
            for staged_file, target in zip(staged_files, targets):
                staged_file.replace(target)
    finally:
        for staged_file in staged_files:
            staged_file.unlink(missing_ok=True)


def _save_file(file: Path) -> None:
    """Moves file to _previous, and an older file of that name to a numbered subdirectory."""
    directory = file.parent / "_previous"
    directory.mkdir(exist_ok=True)
    if os.path.lexists(directory / file.name):
        candidates = (directory / str(number) / file.name for number in itertools.count(1))
        older_file = next(path for path in candidates if not os.path.lexists(path))
        older_file.parent.mkdir(exist_ok=True)
        (directory / file.name).rename(older_file)
    file.rename(directory / file.name)


@contextmanager
def _lock_renames(directory: Path) -> Iterator[None]:
    """Takes the lock of the winnow commands. Its holder deletes the file, and then writes a byte to it."""
    if sys.platform == "win32":
        yield
        return
    path = directory / ".winnow-rename.lock"
    while True:
        with open(os.open(path, os.O_CREAT | os.O_WRONLY | os.O_NOFOLLOW, 0o666), "wb", buffering=0) as file:
            os.lockf(file.fileno(), os.F_LOCK, 0)
            if os.fstat(file.fileno()).st_size == 0:
                try:
                    yield
                    return
                finally:
                    path.unlink(missing_ok=True)
                    file.write(b"\0")
        try:
            if path.stat().st_size > 0:
                raise OSError(f"The lock file {path} is not empty; delete it")
        except FileNotFoundError:
            continue
