"""Derives the messages of a generated night under the design in journal/engine.md. It measures nothing.

Usage: message_budget.py NIGHT_JSON RECORD_MULTIPLIER WORKER_COUNT shared|worker NIGHT_SECONDS
The manifest supplies each job's type and min_records.
"""

import json
import math
import sys
from collections import Counter
from pathlib import Path

CAP_FLOOR_RECORDS = 4096
MIN_PART_RECORDS = 20_000
RECORDS_PER_SLOT = 800_000
RECORDS_PER_BLOCK = 1_000_000
RECORDS_PER_WINDOW = 250_000
MAX_DIRECT_WORKERS = 64
GROUP_SIZE = 32
SCAN_COUNTS = {"msf": 2, "matching": 3, "kmeans": 6}
# Open, grant, data and confirmation; open with credit, and data.
WRITE_MESSAGES = 4
READ_MESSAGES = 2
# A descriptor and a report.
STAGE_MESSAGES = 2
# A heartbeat, and a ping with its reply, per worker and second.
IDLE_MESSAGES = 3


def count_stage_messages(worker_count: int) -> int:
    relay_count = math.ceil(worker_count / GROUP_SIZE) if worker_count > MAX_DIRECT_WORKERS else 0
    return STAGE_MESSAGES * (worker_count + 2 * relay_count)


def count_job_messages(job_type: str, record_count: int, worker_count: int, worker_parts: bool) -> Counter[str]:
    cap = max(CAP_FLOOR_RECORDS, 20 * record_count // worker_count)
    width = min(worker_count, math.ceil(record_count / RECORDS_PER_SLOT))
    loader_count = max(width, min(worker_count, record_count // MIN_PART_RECORDS)) if worker_parts else width
    block_count = max(loader_count, math.ceil(record_count / min(cap // 2, RECORDS_PER_BLOCK)))
    remote_share = 1 - min(1.0, width * cap / 2 / record_count)
    remote_block_count = round(remote_share * block_count)
    reducer_count = math.ceil(width / GROUP_SIZE) if job_type == "msf" else 1
    scan_count = SCAN_COUNTS[job_type]
    return Counter(
        {
            "stages": 2 * count_stage_messages(loader_count)
            + scan_count * (count_stage_messages(width) + count_stage_messages(reducer_count)),
            "input copies": WRITE_MESSAGES * (2 * block_count + remote_block_count),
            "credits": 4 * record_count // RECORDS_PER_WINDOW,
            "remote scans": READ_MESSAGES * scan_count * remote_block_count,
            "shuffles and broadcasts": scan_count * width * (WRITE_MESSAGES + READ_MESSAGES),
            # A graph's result has a tenth of its input's records here, 3 replicas, a digest and a download.
            "results and commits": 20
            + (3 * WRITE_MESSAGES + 2 * READ_MESSAGES)
            * (1 if job_type == "kmeans" else math.ceil(record_count / 10 / (cap / 2))),
        }
    )


def print_budget(manifest: Path, multiplier: float, worker_count: int, worker_parts: bool, seconds: float) -> None:
    total: Counter[str] = Counter({"idle": round(IDLE_MESSAGES * worker_count * seconds)})
    total["listing"] = count_stage_messages(worker_count if worker_parts else 1)
    for job in json.loads(manifest.read_text())["jobs"]:
        total += count_job_messages(job["type"], round(job["min_records"] * multiplier), worker_count, worker_parts)
    for name, count in [*total.items(), ("total", total.total())]:
        print(f"{name:26}{count:10,}")


if __name__ == "__main__":
    print_budget(Path(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3]), sys.argv[4] == "worker", float(sys.argv[5]))
