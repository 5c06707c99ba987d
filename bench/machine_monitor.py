"""Samples one machine's CPU, network and disk counters, and the CPU time of its nodes by kind of thread."""

import json
import os
import re
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

INTERVAL_SECONDS = 0.25
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512

# The first match names a thread's kind. A thread that runs an attempt has "@" in its name.
THREAD_KINDS = {
    "tasks": re.compile(r".*@|task-(short-|helper-)?\d|ForkJoinPool\.co|digest|input-|local-store"),
    "compilers": re.compile(r"C[12] Compiler"),
    "collector": re.compile(r"VM Thread|GC Thread|G1 "),
    "transfers": re.compile(r"block-(copy|read|cache)|rpc-bulk|output-replicat|ForkJoinPool-|HTTP-"),
    "fsyncs": re.compile(r"block-sync|directory-sync"),
    "control": re.compile(r""),
}


def classify_thread(name: str) -> str:
    return next(kind for kind, pattern in THREAD_KINDS.items() if pattern.match(name))


def read_machine_counters() -> dict[str, float]:
    """Returns CPU seconds by state, and the bytes of the busiest network interface and disk."""
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "busy": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
        "idle": idle / TICKS_PER_SECOND,
        "iowait": iowait / TICKS_PER_SECOND,
        "steal": steal / TICKS_PER_SECOND,
        "sent_bytes": max(int(fields[9]) for fields in interfaces if fields[0] != "lo"),
        "read_bytes": max(int(fields[5]) for fields in disks) * SECTOR_BYTES,
        "written_bytes": max(int(fields[9]) for fields in disks) * SECTOR_BYTES,
    }


class ThreadMeter:
    """Sums the CPU seconds of processes by thread kind. A thread's time after its last sample is in "nodes" only."""

    def __init__(self) -> None:
        self.totals: Counter[str] = Counter()
        self.nanos_by_id: dict[str, int] = {}
        self.kinds_by_id: dict[str, str] = {}

    def add_time(self, key: str, kind: str, nanos: int) -> None:
        self.totals[kind] += max(0, nanos - self.nanos_by_id.get(key, 0))
        self.nanos_by_id[key] = nanos

    def sample_thread(self, directory: str) -> None:
        with open(f"{directory}/schedstat", "rb", buffering=0) as file:
            nanos = int(file.read(64).split()[0])
        if nanos == self.nanos_by_id.get(directory):
            return
        # A new thread has its parent's name at first, so the name is read again in its first 20 ms.
        if directory not in self.kinds_by_id or self.nanos_by_id[directory] < 20e6:
            self.kinds_by_id[directory] = classify_thread(Path(f"{directory}/comm").read_text())
        self.add_time(directory, self.kinds_by_id[directory], nanos)

    def sample_process(self, process_id: int) -> None:
        fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
        self.add_time(str(process_id), "nodes", (int(fields[11]) + int(fields[12])) * 10**9 // TICKS_PER_SECOND)
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            try:
                self.sample_thread(f"/proc/{process_id}/task/{thread_id}")
            except (OSError, IndexError):
                continue  # The thread has ended.


def write_samples(output_file: Path, list_process_ids: Callable[[], list[int]]) -> NoReturn:
    """Appends one JSON line of cumulative counters per interval."""
    meter = ThreadMeter()
    with output_file.open("a", buffering=1) as output:
        while True:
            sample = {"time": time.time(), **read_machine_counters()}
            for process_id in list_process_ids():
                try:
                    meter.sample_process(process_id)
                except OSError:
                    continue  # The node has ended.
            sample |= {kind: nanos / 1e9 for kind, nanos in meter.totals.items()}
            sample["monitor"] = time.process_time()
            print(json.dumps({name: round(value, 3) for name, value in sample.items()}), file=output)
            time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
