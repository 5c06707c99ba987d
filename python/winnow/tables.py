"""Replaces the files of one result, so that those that exist at any time come from one job."""

from __future__ import annotations

import itertools
import json
import os
import sys
import threading
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from .download import resolve_target, sync_directory
from .model import EARLIER_RESULT_KEYS, Job, WinnowError
from .selection import InputMatcher, list_aliases

EXTRA_TABLE_NAMES = ["components", "unmatched", "assignments", "changes"]
# A file lock does not exclude the threads of its own process.
_RENAME_LOCK = threading.Lock()


def replace_tables(job: Job, primary_file: Path, download_table: Callable[[Path, str], None]) -> None:
    """Downloads every table to a hidden file, and then renames them, the primary table last."""
    names = [*(name for name in job.tables if name != "result"), "result"]
    suffix = ".parquet" if primary_file.name.lower().endswith(".parquet") else ""
    files = [_get_file(primary_file, name) for name in names]
    targets = [resolve_target(file) for file in files]
    # A job may start from its own earlier result, which stays in place until it is replaced.
    earlier_results = [location for key, location in job.side_inputs.items() if key in EARLIER_RESULT_KEYS]
    matchers = [*require_outside_inputs(job, files), *(_require_unselected(job, files[:-1], location) for location in earlier_results)]

    def is_movable(file: Path) -> bool:
        return file.is_file() and not any(matcher.can_select(list_aliases(file)) for matcher in matchers)

    staged_files = [target.with_name(f".winnow-{uuid.uuid4().hex}.tmp{suffix}") for target in targets]
    try:
        for staged_file, name in zip(staged_files, names):
            download_table(staged_file, name)
        with _RENAME_LOCK, _lock_renames(primary_file.parent):
            for name, file, target in zip(names, files, targets):
                _save_manifest(file, job.tables[name].digest)
                _save_manifest(target, job.tables[name].digest)
            # The target of a symbolic link has other files beside it.
            for file in (primary_file, targets[-1]):
                # Without a primary table, a file with the name of an extra table is no earlier result.
                for name in EXTRA_TABLE_NAMES if file.exists() else names[:-1]:
                    extra_file = _get_file(file, name)
                    if not is_movable(extra_file):
                        continue
                    if extra_file.resolve() not in targets:
                        _save_manifest(extra_file, None)
                        _save_file(extra_file)
                    elif not file.exists():
                        _save_file(extra_file)
            saved_files = [_save_file(target) for target in reversed(targets) if len(names) > 1 and is_movable(target)]
            for staged_file, target in zip(staged_files, targets):
                staged_file.replace(target)
            for directory in {target.parent for target in targets}:
                sync_directory(directory)
            for saved_file in saved_files:
                saved_file.unlink()
                with suppress(OSError):
                    saved_file.parent.rmdir()
    finally:
        for staged_file in staged_files:
            staged_file.unlink(missing_ok=True)


def _get_file(primary_file: Path, table_name: str) -> Path:
    return primary_file if table_name == "result" else primary_file.with_suffix(f".{table_name}{primary_file.suffix}")


def require_outside_inputs(job: Job, files: list[Path], primary: bool = True) -> list[InputMatcher]:
    """Raises WinnowError if an input would select one of files, and returns their matchers. With primary, earlier results are exempt."""
    location = job.document["input_location"]
    main_input = _require_unselected(job, files, location)
    for file in files:
        if _may_be_former_target(job, main_input, file):
            message = f"{file} may have been an input of job {job.id}, because a link of {location} was replaced after that job started"
            raise WinnowError("INVALID_PARAMETER", f"{message}; choose another output_file, or delete the file")
    side_locations = [location for key, location in job.side_inputs.items() if not primary or key not in EARLIER_RESULT_KEYS]
    return [main_input, *(_require_unselected(job, files, location) for location in side_locations)]


def _require_unselected(job: Job, files: list[Path], location: str) -> InputMatcher:
    matcher = InputMatcher(location)
    for file in files:
        if matcher.can_select(list_aliases(file)):
            message = f"{file} is an input of job {job.id}, which reads {location}; choose another output_file"
            raise WinnowError("INVALID_PARAMETER", message)
    return matcher


def _may_be_former_target(job: Job, job_input: InputMatcher, file: Path) -> bool:
    """The cluster records no link targets, so any file of a possible age and size counts."""
    status, report = job.document, job.document["input"]
    if not report or not file.is_file():
        return False
    start_millis = status["submitted_at_millis"] + 1000 * status["input_wait_seconds"]
    end_millis = status["submitted_at_millis"] + 1000 * (status["load_seconds"] + status["compute_seconds"])
    metadata = file.stat()
    size_possible = metadata.st_size == report["byte_count"] or (report["file_count"] > 1 and metadata.st_size < report["byte_count"])
    return bool(job_input.newest_link_millis >= start_millis and size_possible and 1000 * metadata.st_mtime <= end_millis)


def rename_earlier_tables(primary_file: Path, inputs: Sequence[InputMatcher] = ()) -> None:
    """Renames NAME.csv and its extra tables to NAME.csv.previous and so on, after a job without a result. No file of inputs is replaced."""
    if not primary_file.is_file():
        return
    with _RENAME_LOCK, _lock_renames(primary_file.parent):
        _save_manifest(primary_file, None)
        for file in filter(Path.is_file, _list_files(primary_file)):
            if is_renamed_file_an_input(file, inputs):
                _save_file(file)
                continue
            if os.path.lexists(_get_renamed_file(file)):
                _save_file(_get_renamed_file(file))
            file.rename(_get_renamed_file(file))


def restore_earlier_tables(primary_file: Path) -> bool:
    """Undoes rename_earlier_tables for a job that starts from that result, and returns whether it had to."""
    if os.path.lexists(primary_file) or not _get_renamed_file(primary_file).is_file():
        return False
    with _RENAME_LOCK, _lock_renames(primary_file.parent):
        for file in reversed(_list_files(primary_file)):
            if _get_renamed_file(file).is_file() and not os.path.lexists(file):
                _get_renamed_file(file).rename(file)
    return True


def delete_renamed_tables(primary_file: Path, inputs: Sequence[InputMatcher]) -> None:
    """Deletes what rename_earlier_tables has kept, once a new result has taken its place. The files of inputs stay."""
    for file in _list_files(primary_file):
        if _get_renamed_file(file).is_file() and not is_renamed_file_an_input(file, inputs):
            _get_renamed_file(file).unlink(missing_ok=True)


def is_renamed_file_an_input(file: Path, inputs: Sequence[InputMatcher], default: bool = True) -> bool:
    """Returns whether an input selects the renamed name, but not file itself. default applies to an input with unknown links."""
    aliases, renamed_aliases = list_aliases(file), list_aliases(_get_renamed_file(file))

    def is_selected(matcher: InputMatcher) -> bool:
        try:
            return matcher.can_select(renamed_aliases) and not matcher.can_select(aliases)
        except WinnowError:
            return default

    return any(map(is_selected, inputs))


def _list_files(primary_file: Path) -> list[Path]:
    return [_get_file(primary_file, name) for name in ("result", *EXTRA_TABLE_NAMES)]


def _get_renamed_file(file: Path) -> Path:
    return file.with_name(f"{file.name}.previous")


def _save_manifest(file: Path, digest: str | None) -> None:
    """Moves a batch's manifest that lists file with another digest; None is a removal."""
    manifest_file = file.with_name("_MANIFEST.json")
    with suppress(FileNotFoundError, ValueError, KeyError, TypeError, AttributeError):
        entries = json.loads(manifest_file.read_bytes())["jobs"]
        # Releases before 3.0.0 wrote no tables.
        tables = (table for entry in entries for table in entry.get("tables") or [entry])
        if any(table["file"] == file.name and table["digest"] != digest for table in tables):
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
