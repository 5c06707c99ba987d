"""Checks the parsing and arithmetic behind the cost table of bench/night."""

import os
import time
import unittest

from node_costs import Sample, format_table, parse_counters, parse_cpu_seconds, read_cpu_seconds, sum_increases


class NodeCostsTest(unittest.TestCase):
    def test_sums_labels_and_ignores_gauges(self) -> None:
        page = (
            "# TYPE winnow_fsyncs_total counter\n"
            'winnow_fsyncs_total{purpose="BLOCK"} 5\n'
            'winnow_fsyncs_total{purpose="PROBE"} 2\n'
            "winnow_driver_starts_total 1\n"
            "winnow_worker_drivers 3\n"
        )
        expected = {"fsyncs": 7, 'fsyncs{purpose="BLOCK"}': 5, 'fsyncs{purpose="PROBE"}': 2, "driver_starts": 1}
        self.assertEqual(parse_counters(page), expected)

    def test_parses_thread_name_with_parentheses(self) -> None:
        ticks = os.sysconf("SC_CLK_TCK")
        stat_line = f"7 (a) (b) S 1 1 1 0 -1 0 0 0 0 0 {2 * ticks} {ticks} 900 900 20 0"
        self.assertEqual(parse_cpu_seconds(stat_line), ("a) (b", 3))

    def test_reads_cpu_time_of_this_process(self) -> None:
        while time.process_time() < 0.5:
            pass
        self.assertAlmostEqual(read_cpu_seconds(os.getpid())["cpu_seconds"], time.process_time(), delta=0.2)

    def test_sums_increases_by_role(self) -> None:
        before = [Sample("worker", {"a": 1}, 0), Sample("worker", {}, 1), Sample("coordinator", {"a": 4}, 2)]
        after = [Sample("worker", {"a": 5}, 2), Sample("worker", {"a": 8}, 5), Sample("coordinator", {"a": 9}, 7)]
        self.assertEqual(sum_increases(before, after, per_second=False), {"workers.a": 12, "coordinators.a": 5})
        self.assertEqual(sum_increases(before, after, per_second=True), {"workers.a": 4, "coordinators.a": 1})

    def test_marks_counters_that_a_version_lacks(self) -> None:
        table = format_table({"new": {"bytes": 1234, "files": 0.5, "zero": 0}, "old": {"bytes": 0}})
        self.assertEqual(table.splitlines(), ["         new  old", "bytes  1,234    0", "files   0.50    -"])
