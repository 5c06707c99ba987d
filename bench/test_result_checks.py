"""Runs the comparisons of bench/night on small reports."""

import unittest

from harness import Json
from result_checks import check_reported_totals, compare_versions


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
