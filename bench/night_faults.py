"""The fault schedule of `night --faults`. Times are fractions of the fault-free makespan."""

import os
import random
import signal
import time

from harness import Cluster, Json

KILL_WORKER_AT = 0.15
PAUSE_AT = 0.3
THROTTLE_AT = 0.5
KILL_LEADER_AT = 0.75
THROTTLE_PERIOD_SECONDS = 0.1
THROTTLE_DUTY_CYCLE = 0.1


def kill_node(cluster: Cluster, node: Json) -> None:
    cluster.record_peak_memory(node)
    os.kill(node["pid"], signal.SIGKILL)


def pause_node(node: Json, seconds: float) -> None:
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        os.kill(node["pid"], signal.SIGCONT)


def inject_faults(cluster: Cluster, makespan_seconds: float, seed: int) -> None:
    """Kills a worker, pauses a second, throttles a third and kills the leader, one after another."""
    start_time = time.monotonic()

    def get_seconds_until(fraction: float) -> float:
        return max(0, start_time + fraction * makespan_seconds - time.monotonic())

    def log_fault(action: str, node: Json) -> None:
        print(f"  {time.monotonic() - start_time:.1f} s: {action} {node['id']}", flush=True)

    workers = [node for node in cluster.list_nodes() if node["role"] == "worker"]
    killed, paused, throttled = random.Random(seed).sample(workers, 3)

    time.sleep(get_seconds_until(KILL_WORKER_AT))
    log_fault("kill", killed)
    kill_node(cluster, killed)

    time.sleep(get_seconds_until(PAUSE_AT))
    log_fault("pause", paused)
    pause_node(paused, get_seconds_until(THROTTLE_AT))

    log_fault("throttle", throttled)
    while get_seconds_until(KILL_LEADER_AT) > 0:
        pause_node(throttled, THROTTLE_PERIOD_SECONDS * (1 - THROTTLE_DUTY_CYCLE))
        time.sleep(THROTTLE_PERIOD_SECONDS * THROTTLE_DUTY_CYCLE)

    leader = next(node for node in cluster.list_nodes() if node["leader"])
    log_fault("kill leader", leader)
    kill_node(cluster, leader)
