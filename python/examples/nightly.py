#!/usr/bin/env python3
"""Runs a night from a scheduler such as cron or Airflow.

    WINNOW_CLUSTER=URL,URL,URL WINNOW_CREDENTIALS=DIRECTORY nightly.py MANIFEST OUTPUT_ROOT DATE [--retry-failed]

Results go to OUTPUT_ROOT/DATE. With a root s3://BUCKET/PREFIX, the workers write them.
Request ids contain the date, so a rerun after a crash attaches to the same jobs. --retry-failed
replaces those that did not succeed or whose input has changed.
"""

import json
import os
import sys
from concurrent.futures import Future, ThreadPoolExecutor, as_completed
from functools import cache
from pathlib import Path
from typing import Any

from winnow import Client, Job, WinnowError
from winnow.model import EARLIER_RESULT_KEYS, SIDE_INPUT_KEYS
from winnow.selection import InputMatcher, list_aliases
from winnow.tables import EXTRA_TABLE_NAMES, delete_renamed_tables, is_renamed_file_an_input, rename_earlier_tables, restore_earlier_tables
from winnow.upload import resolve_location

MAX_CONCURRENT_DOWNLOADS = 128


def require_separate_outputs(entries: list[dict[str, Any]], input_directory: Path, output_directory: str) -> list[InputMatcher]:
    """Returns the inputs. Exits if a job would write what another job writes or reads. A job may start from its own result."""
    get_matcher = cache(InputMatcher)
    readers = [
        (entry, key.replace("-", "_"), get_matcher(resolve_location(value, input_directory)))
        for entry in entries
        for key, value in entry.items()
        if value and key.replace("-", "_") in ("input", *SIDE_INPUT_KEYS)
    ]
    inputs = [matcher for _, _, matcher in readers]
    locations = set()
    for entry in entries:
        name = entry.get("name")
        stem, suffix = os.path.splitext(entry.get("output") or f"{output_directory}/{name}.csv")
        for location in (stem + suffix, *(f"{stem}.{table_name}{suffix}" for table_name in EXTRA_TABLE_NAMES)):
            if location in locations:
                sys.exit(f"Two jobs would write {location}; rename job '{name}'")
            locations.add(location)
            aliases = list_aliases(location)
            for reader, key, matcher in readers:
                if (reader is not entry or key not in EARLIER_RESULT_KEYS) and matcher.can_select(aliases):
                    sys.exit(f"Job '{reader.get('name')}' reads {location} of job '{name}'; give it a copy")
        output = stem + suffix
        if "://" not in output and starts_from_output(entry, input_directory, output) and is_renamed_file_an_input(Path(output), inputs, default=False):
            sys.exit(f"A job reads {output}.previous, which a failure of job '{name}' would replace; rename that file")
    return inputs


def starts_from_output(entry: dict[str, Any], input_directory: Path, output: str) -> bool:
    locations = [resolve_location(value, input_directory) for key, value in entry.items() if value and key.replace("-", "_") in EARLIER_RESULT_KEYS]
    return any(InputMatcher(location).can_select(list_aliases(output)) for location in locations)


def prepare_entry(entry: dict[str, Any], input_directory: Path, output_directory: str, restored_files: set[Path]) -> dict[str, Any] | None:
    """Returns the entry to submit, or None if the earlier result from which it starts cannot be restored."""
    output = f"{output_directory}/{entry.get('name')}.csv"
    if entry.get("output") is not None:
        return entry
    if output.startswith("s3://"):
        return dict(entry, output=output)
    try:
        if starts_from_output(entry, input_directory, output) and restore_earlier_tables(Path(output)):
            restored_files.add(Path(output))
        return entry
    except (WinnowError, OSError) as error:
        sys.stdout.write(f"{entry.get('name')}: ERROR {error}\n")
        return None


def deliver_result(client: Client, entry: dict[str, Any], future: Future[Job], output_directory: str, restored_files: set[Path], inputs: list[InputMatcher]) -> bool:
    name = entry.get("name")
    output = f"{output_directory}/{name}.csv"
    local_output = entry.get("output") is None
    try:
        job = future.result()
        if job.state == "SUCCEEDED" and local_output:
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            superseded = not os.path.lexists(output)
            client.download_tables(job, output)
            if superseded:
                delete_renamed_tables(Path(output), inputs)
        sys.stdout.write(f"{name}: {job.state} {job.reason.message if job.reason else ''}\n")
        succeeded = job.state == "SUCCEEDED"
    except (WinnowError, OSError) as error:
        sys.stdout.write(f"{name}: ERROR {error}\n")
        if not (isinstance(error, WinnowError) and error.code.startswith(("INPUT_", "CANCELLED"))) and Path(output) not in restored_files:
            # The job may be active, and still need its earlier result as initial centers.
            return False
        succeeded = False
    if local_output and not succeeded:
        rename_earlier_tables(Path(output), inputs)
    return succeeded


def run_night(manifest_file: Path, output_root: str, date: str, retry_failed: bool = False) -> bool:
    client = Client(os.environ["WINNOW_CLUSTER"], os.environ["WINNOW_CREDENTIALS"])
    output_directory = f"{output_root.rstrip('/')}/{date}"
    entries = json.loads(manifest_file.read_bytes())["jobs"]
    inputs = require_separate_outputs(entries, manifest_file.parent, output_directory)
    restored_files: set[Path] = set()
    prepared = [prepare_entry(entry, manifest_file.parent, output_directory, restored_files) for entry in entries]
    submitted = [entry for entry in prepared if entry is not None]
    omitted_names = [entry["name"] for entry, result in zip(entries, prepared) if result is None and entry.get("name")]
    try:
        jobs = client.submit_batch(f"night-{date}", submitted, manifest_file.parent, retry_failed=retry_failed, further_job_names=omitted_names)
    except WinnowError as error:
        for file in restored_files:
            rename_earlier_tables(file)
        sys.exit(str(error))
    entries_by_job = dict(zip(jobs, submitted))
    with ThreadPoolExecutor(MAX_CONCURRENT_DOWNLOADS) as executor:
        results = [executor.submit(deliver_result, client, entries_by_job[job], job, output_directory, restored_files, inputs) for job in as_completed(jobs)]
    return all([result.result() for result in results]) and len(submitted) == len(entries)


if __name__ == "__main__":
    if len(sys.argv) < 4 or sys.argv[4:] not in ([], ["--retry-failed"]):
        sys.exit(__doc__)
    sys.exit(0 if run_night(Path(sys.argv[1]), sys.argv[2], sys.argv[3], len(sys.argv) > 4) else 1)
