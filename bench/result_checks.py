"""Compares the jobs of batch reports with the reference checkers and with another version's jobs."""

import json
import math
import statistics
import sys
from collections.abc import Callable, Collection
from pathlib import Path

from harness import Json, read_jobs, verify_results, write_manifest

# The verifier's sums are not exact, and geographic centers are rounded after their cost is computed.
TOTAL_TOLERANCE = 1e-6


def list_changed_jobs(old_jobs: list[Json], new_jobs: list[Json]) -> list[str]:
    """Returns the names of the jobs with a table whose digest differs."""
    return [
        new_job["name"]
        for old_job, new_job in zip(old_jobs, new_jobs, strict=True)
        if _list_digests(old_job) != _list_digests(new_job)
    ]


def verify_new_results(
    manifest: Path,
    result_directory: Path,
    jobs: list[Json],
    verify: Callable[[Path, Path], dict[str, Json]] = verify_results,
) -> dict[str, Json]:
    """Returns the checkers' statistics by job name. They run only for digests that they have not accepted before.

    The accepted digests are recorded beside `manifest`, so its inputs must not change.
    """
    record_file = manifest.with_name("verified.json")
    statistics_by_key: dict[str, Json] = json.loads(record_file.read_text()) if record_file.exists() else {}
    keys_by_name = {job["name"]: " ".join([job["name"], *_list_digests(job)]) for job in jobs}
    if new_jobs := [job for job in read_jobs(manifest) if keys_by_name[job["name"]] not in statistics_by_key]:
        new_manifest = write_manifest(result_directory.with_name("unverified.json"), new_jobs)
        statistics_by_key |= {keys_by_name[name]: job for name, job in verify(new_manifest, result_directory).items()}
        record_file.write_text(json.dumps(statistics_by_key))
    return {name: statistics_by_key[key] for name, key in keys_by_name.items()}


def check_reported_totals(jobs: list[Json], statistics_by_name: dict[str, Json]) -> None:
    """Exits unless each job's total weight or cost is the one that the reference checker computed."""
    for job in jobs:
        key = "cost" if job["type"] == "kmeans" else "total_weight"
        reported, expected = float(job["result"][key]), float(statistics_by_name[job["name"]][key])
        if not math.isclose(reported, expected, rel_tol=TOTAL_TOLERANCE):
            sys.exit(f"{job['name']} reports {key} {reported}, but its result has {expected}")


def compare_versions(
    old_jobs: list[Json], new_jobs: list[Json], changed_types: Collection[str], max_cost_ratio: float
) -> dict[str, list[float]]:
    """Returns, by job type, the new cost divided by the old for each changed result.

    Exits if a result changed whose type is not in changed_types, or if a type's ratios have a geometric mean
    above max_cost_ratio. A single job's ratio varies with the sample that its version draws.
    """
    changed_names = list_changed_jobs(old_jobs, new_jobs)
    cost_ratios: dict[str, list[float]] = {}
    for old_job, new_job in zip(old_jobs, new_jobs, strict=True):
        if new_job["name"] in changed_names:
            if new_job["type"] not in changed_types:
                sys.exit(f"The digest of {new_job['name']} differs from the baseline's; see --changed-types")
            ratio = max(_get_cost(new_job), sys.float_info.min) / max(_get_cost(old_job), sys.float_info.min)
            cost_ratios.setdefault(new_job["type"], []).append(ratio)
    for job_type, ratios in cost_ratios.items():
        if (mean_ratio := statistics.geometric_mean(ratios)) > max_cost_ratio:
            sys.exit(f"{job_type} costs {mean_ratio:.3f} times the baseline's, but --max-cost-ratio is {max_cost_ratio}")
    return cost_ratios


def _list_digests(job: Json) -> list[str]:
    return [table["digest"] for table in job["result"]["tables"]]


def _get_cost(job: Json) -> float:
    """A matching costs the vertices per pair, which falls as it matches more of them."""
    result = job["result"]
    return float(result["cost"] if job["type"] == "kmeans" else result["vertex_count"] / result["record_count"])
