"""Runs the comparisons of bench/night on small reports."""

import tempfile
import unittest
from pathlib import Path

from harness import Json, read_jobs, write_manifest
from result_checks import check_reported_totals, compare_versions, verify_new_results


def create_job(job_type: str, digest: str, **result: float) -> Json:
    return {"name": job_type, "type": job_type, "result": {"tables": [{"digest": digest}], **result}}


class ResultChecksTest(unittest.TestCase):
    def test_rejects_changed_forest(self) -> None:
        self.assertEqual(compare_versions([create_job("msf", "a")], [create_job("msf", "a")], ["kmeans"], 1), {})
        with self.assertRaisesRegex(SystemExit, "digest of msf differs"):
            compare_versions([create_job("msf", "a")], [create_job("msf", "b")], ["kmeans"], 1)

    def test_compares_cost_of_changed_centers(self) -> None:
        old_jobs, new_jobs = [create_job("kmeans", "a", cost=4)], [create_job("kmeans", "b", cost=5)]
        self.assertEqual(compare_versions(old_jobs, new_jobs, ["kmeans"], 1.3), {"kmeans": [1.25]})
        with self.assertRaisesRegex(SystemExit, "1.250 times"):
            compare_versions(old_jobs, new_jobs, ["kmeans"], 1.03)
        with self.assertRaisesRegex(SystemExit, "differs"):
            compare_versions(old_jobs, new_jobs, [], 1.3)

    def test_rejects_wrong_reported_total(self) -> None:
        jobs = [create_job("msf", "a", total_weight=3)]
        check_reported_totals(jobs, {"msf": {"total_weight": 3.0}})
        with self.assertRaisesRegex(SystemExit, "reports total_weight 3.0"):
            check_reported_totals(jobs, {"msf": {"total_weight": 3.1}})

    def test_verifies_only_new_digests(self) -> None:
        verified_names: list[str] = []

        def verify(manifest: Path, _: Path) -> dict[str, Json]:
            names = [job["name"] for job in read_jobs(manifest)]
            verified_names.extend(names)
            return {name: {"check_count": len(verified_names)} for name in names}

        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        manifest = write_manifest(directory / "night.json", [{"name": name, "input": name} for name in ("msf", "kmeans")])
        for digest in ("b", "c", "b"):
            jobs = [create_job("msf", "a"), create_job("kmeans", digest)]
            statistics_by_name = verify_new_results(manifest, directory / "results", jobs, verify)
        self.assertEqual(verified_names, ["msf", "kmeans", "kmeans"])
        self.assertEqual(statistics_by_name, {"msf": {"check_count": 2}, "kmeans": {"check_count": 2}})
