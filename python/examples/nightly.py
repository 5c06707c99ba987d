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
from pathlib import Path
from typing import Any

from winnow import Client, WinnowError

MAX_CONCURRENT_JOBS = 128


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
    with ThreadPoolExecutor(MAX_CONCURRENT_JOBS) as executor:
        futures = [
            executor.submit(run_job, client, entry, manifest_file.parent, output_directory, date)
            for entry in json.loads(manifest_file.read_bytes())["jobs"]
        ]
    return all([future.result() for future in futures])


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    sys.exit(0 if run_night(Path(sys.argv[1]), sys.argv[2], sys.argv[3]) else 1)
