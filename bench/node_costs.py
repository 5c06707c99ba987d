"""Measures what a local cluster spends: CPU seconds from /proc, and the counters of /metrics."""

import os
import re
import resource
import ssl
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster, Json

Costs = dict[str, float]

COUNTER_PATTERN = re.compile(r"^winnow_(\w+)_total(\{.*\})? (\S+)$", re.MULTILINE)
# The nodes use the serial collector, which runs on the VM thread. The kernel truncates names to 15 characters.
THREAD_KINDS = {"C1 CompilerThre": "jit", "C2 CompilerThre": "jit", "VM Thread": "gc"}


def parse_counters(page: str) -> Costs:
    """Returns the counters of a /metrics page. A counter with labels also gets their sum, under its bare name."""
    counters: Costs = defaultdict(float)
    for name, labels, value in COUNTER_PATTERN.findall(page):
        counters[name] += float(value)
        if labels:
            counters[name + labels] += float(value)
    return counters


def parse_cpu_seconds(stat_line: str) -> tuple[str, float]:
    """Returns the name and the user and system time in a process's or thread's stat file."""
    name, fields = stat_line.split("(", 1)[1].rsplit(")", 1)
    return name, sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")


def read_cpu_seconds(pid: int) -> Costs:
    costs: Costs = defaultdict(float, cpu_seconds=parse_cpu_seconds(Path(f"/proc/{pid}/stat").read_text())[1])
    for stat_file in Path(f"/proc/{pid}/task").glob("*/stat"):
        try:
            name, seconds = parse_cpu_seconds(stat_file.read_text())
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has exited.
        if name in THREAD_KINDS:
            costs[f"cpu_seconds_{THREAD_KINDS[name]}"] += seconds
    return costs


def read_child_cpu_seconds() -> float:
    """Returns the CPU time of the commands that have exited, which excludes the nodes."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass(frozen=True)
class Sample:
    """Totals of one node since its start."""

    role: str
    costs: Costs
    time_seconds: float


def sum_increases(before: list[Sample], after: list[Sample], per_second: bool) -> Costs:
    """Returns the increases between corresponding samples, summed by role and named ROLEs.NAME.

    Nodes are sampled one after another, so each rate uses its own sample's interval.
    """
    totals: Costs = defaultdict(float)
    for first, last in zip(before, after, strict=True):
        divisor = last.time_seconds - first.time_seconds if per_second else 1
        for name, value in last.costs.items():
            totals[f"{last.role}s.{name}"] += (value - first.costs.get(name, 0)) / divisor
    return totals


class CostMeter:
    """Samples the processes that a cluster has when the meter is created. None of them may restart."""

    def __init__(self, cluster: Cluster) -> None:
        self.nodes = cluster.list_nodes()
        self.cluster = cluster
        credentials = cluster.directory / "credentials"
        self.headers = {"Authorization": "Bearer " + (credentials / "client.token").read_text().strip()}
        tls_context = ssl.create_default_context(cafile=credentials / "ca.pem") if cluster.tls else None
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
        )
        self.urls = {node["pid"]: self.find_url(node) for node in self.nodes}

    def find_url(self, node: Json) -> str:
        if node["role"] == "coordinator":
            host, node_port = node["address"].rsplit(":", 1)
            return f"{'https' if self.cluster.tls else 'http'}://{host}:{int(node_port) - 1}"
        log = (self.cluster.directory / "logs" / f"{node['id']}.log").read_text()
        return str(re.findall(r"listens on \S+ and (http\S+),", log)[-1])

    def fetch_counters(self, pid: int) -> Costs:
        request = urllib.request.Request(self.urls[pid] + "/metrics", headers=self.headers)
        with self.opener.open(request, timeout=60) as response:
            return parse_counters(response.read().decode())

    def sample_nodes(self, read_costs: Callable[[int], Costs]) -> list[Sample]:
        return [Sample(node["role"], read_costs(node["pid"]), time.monotonic()) for node in self.nodes]

    @contextmanager
    def measure_costs(self, per_second: bool = False) -> Iterator[Costs]:
        """Yields a dictionary that receives the costs of the block. CPU times exclude the requests for /metrics."""
        costs: Costs = {}
        counters_before = self.sample_nodes(self.fetch_counters)
        cpu_before = self.sample_nodes(read_cpu_seconds)
        client_seconds = read_child_cpu_seconds()
        yield costs
        if not per_second:
            costs["client.cpu_seconds"] = read_child_cpu_seconds() - client_seconds
        costs |= sum_increases(cpu_before, self.sample_nodes(read_cpu_seconds), per_second)
        costs |= sum_increases(counters_before, self.sample_nodes(self.fetch_counters), per_second)


def format_table(columns: dict[str, Costs]) -> str:
    """Returns a row per name with a nonzero value. A version that lacks a counter has "-" there."""
    names = sorted({name for costs in columns.values() for name, value in costs.items() if value})
    rows = [["", *columns]]
    rows += [[name, *(format_value(costs.get(name)) for costs in columns.values())] for name in names]
    widths = [max(map(len, cells)) for cells in zip(*rows)]
    return "\n".join(
        "  ".join([row[0].ljust(widths[0]), *(cell.rjust(width) for cell, width in zip(row[1:], widths[1:]))])
        for row in rows
    )


def format_value(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if value >= 100 or value == int(value) else f"{value:.2f}"
