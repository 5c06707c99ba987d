#!/usr/bin/env python3
"""Runs a night from a scheduler such as cron or Airflow.

    WINNOW_CLUSTER=URL,URL,URL WINNOW_CREDENTIALS=DIRECTORY nightly.py MANIFEST OUTPUT_ROOT DATE

Results go to OUTPUT_ROOT/DATE. With a root s3://BUCKET/PREFIX, the workers write them.
Request ids contain the date, so a rerun after a crash attaches to the same jobs.
"""

import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Any

from winnow import Client, WinnowError
from winnow.selection import InputMatcher, list_aliases
from winnow.tables import EXTRA_TABLE_NAMES
from winnow.upload import resolve_location

MAX_CONCURRENT_JOBS = 128


def require_separate_outputs(entries: list[dict[str, Any]], input_directory: Path, output_directory: str) -> None:
    """Exits if a job would write what another job writes or reads. A job may start from its own result."""
    get_matcher = cache(InputMatcher)
    readers = [
        (entry, get_matcher(resolve_location(entry[key], input_directory)))
        for entry in entries
        for key in ("input", "initial_centers", "initial-centers")
        if entry.get(key)
    ]
    locations = set()
    for entry in entries:
        name = entry.get("name")
        stem, suffix = os.path.splitext(entry.get("output") or f"{output_directory}/{name}.csv")
        for location in (stem + suffix, *(f"{stem}.{table_name}{suffix}" for table_name in EXTRA_TABLE_NAMES)):
            if location in locations:
                sys.exit(f"Two jobs would write {location}; rename job '{name}'")
            locations.add(location)
            aliases = list_aliases(location)
            for reader, matcher in readers:
                if reader is not entry and matcher.can_select(aliases):
                    sys.exit(f"Job '{reader.get('name')}' reads {location} of job '{name}'; give it a copy")


def run_job(client: Client, entry: dict[str, Any], input_directory: Path, output_directory: str, date: str) -> bool:
    name = entry.get("name")
    output = f"{output_directory}/{name}.csv"
    if output.startswith("s3://") and entry.get("output") is None:
        entry = dict(entry, output=output)
    try:
        job = client.submit_manifest_entry(entry, input_directory, request_id=f"night-{date}/{name}")
        job = client.wait_for_job(job.id)
        if job.state == "SUCCEEDED" and job.tables["result"].location is None:
            Path(output_directory).mkdir(parents=True, exist_ok=True)
            client.download_tables(job, output)
    except (WinnowError, OSError) as error:
        sys.stdout.write(f"{name}: ERROR {error}\n")
        return False
    sys.stdout.write(f"{name}: {job.state} {job.reason.message if job.reason else ''}\n")
    return job.state == "SUCCEEDED"


def run_night(manifest_file: Path, output_root: str, date: str) -> bool:
    client = Client(os.environ["WINNOW_CLUSTER"], os.environ["WINNOW_CREDENTIALS"])
    output_directory = f"{output_root.rstrip('/')}/{date}"
    entries = json.loads(manifest_file.read_bytes())["jobs"]
    require_separate_outputs(entries, manifest_file.parent, output_directory)
    try:
        client.start_batch(f"night-{date}", [entry["name"] for entry in entries if entry.get("name")])
    except WinnowError as error:
        sys.exit(str(error))
    with ThreadPoolExecutor(MAX_CONCURRENT_JOBS) as executor:
        futures = [executor.submit(run_job, client, entry, manifest_file.parent, output_directory, date) for entry in entries]
    return all([future.result() for future in futures])


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    sys.exit(0 if run_night(Path(sys.argv[1]), sys.argv[2], sys.argv[3]) else 1)
