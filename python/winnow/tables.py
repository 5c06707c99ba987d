"""Replaces the files of one result, so that those that exist at any time come from one job."""

from __future__ import annotations

import itertools
import json
import os
import sys
import threading
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .download import resolve_target
from .listing import list_parts
from .model import Job, WinnowError

EXTRA_TABLE_NAMES = ["components", "unmatched", "assignments"]
# A file lock does not exclude the threads of its own process.
_RENAME_LOCK = threading.Lock()


def replace_tables(job: Job, primary_file: Path, download_table: Callable[[Path, str], None]) -> None:
    """Downloads every table to a hidden file, and then renames them, the primary table last."""
    names = [*(name for name in job.tables if name != "result"), "result"]
    suffix = ".parquet" if primary_file.name.lower().endswith(".parquet") else ""
    targets = [resolve_target(_get_file(primary_file, name)) for name in names]
    input_files = _list_input_files(job)
    if conflicts := input_files.intersection(targets):
        raise WinnowError("INVALID_PARAMETER", f"{min(conflicts)} is an input of job {job.id}; choose another output_file")
    staged_files = [target.with_name(f".winnow-{uuid.uuid4().hex}.tmp{suffix}") for target in targets]
    try:
        for staged_file, name in zip(staged_files, names):
            download_table(staged_file, name)
        with _RENAME_LOCK, _lock_renames(primary_file.parent):
            # The target of a symbolic link has other files beside it.
            for file in (primary_file, targets[-1]):
                _save_manifest(file, job.tables["result"].digest)
                # Without a primary table, a file with the name of an extra table is no earlier result.
                kept_files = input_files.union(targets if file.exists() else [])
                for name in EXTRA_TABLE_NAMES if file.exists() else names[:-1]:
                    extra_file = _get_file(file, name)
                    if extra_file.is_file() and extra_file.resolve() not in kept_files:
                        _save_file(extra_file)
            saved_files = [_save_file(target) for target in reversed(targets) if len(names) > 1 and target.exists()]
            for staged_file, target in zip(staged_files, targets):
                staged_file.replace(target)
            for saved_file in saved_files:
                saved_file.unlink()
                with suppress(OSError):
                    saved_file.parent.rmdir()
    finally:
        for staged_file in staged_files:
            staged_file.unlink(missing_ok=True)


def _get_file(primary_file: Path, table_name: str) -> Path:
    return primary_file if table_name == "result" else primary_file.with_suffix(f".{table_name}{primary_file.suffix}")


def _list_input_files(job: Job) -> set[Path]:
    """The client may run on a worker's machine, so a worker:// path counts as local."""
    location = job.document.get("input_location", "").removeprefix("worker://")
    with suppress(OSError, WinnowError):
        if location.startswith("/"):
            return {part.resolve() for part in list_parts(location)}
    return set()


def _save_manifest(primary_file: Path, digest: str) -> None:
    """Moves a batch's manifest that gives primary_file another digest."""
    manifest_file = primary_file.with_name("_MANIFEST.json")
    with suppress(FileNotFoundError, ValueError, KeyError, TypeError):
        entries = json.loads(manifest_file.read_bytes())["jobs"]
        if any(entry["file"] == primary_file.name and entry["digest"] != digest for entry in entries):
            _save_file(manifest_file)


def _save_file(file: Path) -> Path:
    """Moves file to _previous, and an older file of that name to a numbered subdirectory."""
    directory = file.parent / "_previous"
    directory.mkdir(exist_ok=True)
    if os.path.lexists(directory / file.name):
        candidates = (directory / str(number) / file.name for number in itertools.count(1))
        older_file = next(path for path in candidates if not os.path.lexists(path))
        older_file.parent.mkdir(exist_ok=True)
        (directory / file.name).rename(older_file)
    return file.rename(directory / file.name)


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
