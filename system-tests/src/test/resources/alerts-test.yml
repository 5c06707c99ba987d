# promtool test rules alerts-test.yml. Time starts at 00:00 UTC.
rule_files: [../../../../packaging/conf/alerts.yml]
tests:
  # A night that starts at 22:00 and is expected to end at 05:00, then at 07:00, and ends at 07:30.
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x2000'}
      - {series: 'winnow_job_last_success_timestamp_seconds{name="a"}', values: '25200x2000'}
      - {series: 'winnow_job_age_seconds{id="1"}', values: '_x1320 0+60x570 stale'}
      - {series: 'winnow_estimated_finish_timestamp_seconds', values: '_x1320 104400x60 111600x479 111660+60x29 stale'}
    promql_expr_test:
      - {expr: &firing 'group by (alertname) (ALERTS{alertstate="firing"})', eval_time: 22h30m, exp_samples: []}
      - {expr: *firing, eval_time: 23h10m, exp_samples: [{labels: '{alertname="WinnowNightMissesDeadline"}', value: 1}]}
      - {expr: *firing, eval_time: 31h15m, exp_samples: [{labels: '{alertname="WinnowNightMissesDeadline"}', value: 1}]}
      - {expr: *firing, eval_time: 31h40m, exp_samples: []}
  # A job without an estimate, such as one that waits for its first export, passes the deadline.
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x2000'}
      - {series: 'winnow_job_age_seconds{id="1"}', values: '0+60x400'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5h55m, exp_samples: []}
      - {expr: *firing, eval_time: 6h5m, exp_samples: [{labels: '{alertname="WinnowNightMissesDeadline"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x2000'}
      - {series: 'winnow_job_last_success_timestamp_seconds{name="a"}', values: '0x2000'}
    promql_expr_test:
      - {expr: *firing, eval_time: 25h, exp_samples: []}
      - {expr: *firing, eval_time: 27h, exp_samples: [{labels: '{alertname="WinnowNightMissing"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x2000'}
      - {series: 'winnow_jobs_late', values: '0 1x9 0'}
      - {series: 'winnow_degraded_worker{worker="w"}', values: '1x9 stale'}
      - {series: 'winnow_coordinator_degraded{reason="disk"}', values: '0x11 1x8 0'}
      - {series: 'winnow_workers{state="DOWN"}', values: '0x10 1x20 0'}
      - {series: 'winnow_under_replicated_blocks', values: '3x35 0'}
      - {series: 'winnow_results_lost', values: '0x39 1'}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="WinnowJobLate"}', value: 1}, {labels: '{alertname="WinnowNodeDegraded"}', value: 1}]}
      - {expr: *firing, eval_time: 19m, exp_samples: [{labels: '{alertname="WinnowNodeDegraded"}', value: 1}]}
      - {expr: *firing, eval_time: 31m, exp_samples: [{labels: '{alertname="WinnowNodeDown"}', value: 1}, {labels: '{alertname="WinnowReplicasMissing"}', value: 1}]}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="WinnowResultLost"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x5 0x5'}
      - {series: 'winnow_certificate_expiry_timestamp_seconds', values: '2592400x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 10m, exp_samples: [{labels: '{alertname="WinnowNoLeader"}', value: 1}, {labels: '{alertname="WinnowCertificateExpiring"}', value: 1}]}
  # The coordinators start on empty directories, and the operator then recovers.
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x30'}
      - {series: 'winnow_catalog_loss_detected', values: '0x5 1x10 0x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: [{labels: '{alertname="WinnowCatalogLost"}', value: 1}]}
      - {expr: *firing, eval_time: 20m, exp_samples: []}
  # A dead coordinator has no metrics of its own.
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x30'}
      - {series: 'up{job="winnow",instance="c2"}', values: '1x5 0x25'}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m, exp_samples: []}
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="WinnowNodeDown"}', value: 1}]}
  # Four of five coordinators return after a power cut. The operator resumes, and later replaces the fifth.
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x5 0x4 1x30'}
      - {series: 'winnow_coordinator_waiting_for_resume{instance="c0"}', values: '0x5 1x4 0x30'}
      - {series: 'winnow_coordinator_waiting_for_resume{instance="c1"}', values: '0x5 1x4 0x30'}
      - {series: 'winnow_coordinator_missing_members{instance="c0"}', values: '0x5 1x19 0x15'}
    promql_expr_test:
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - {expr: *firing, eval_time: 9m, exp_samples: [{labels: '{alertname="WinnowWaitingForResume"}', value: 1}, {labels: '{alertname="WinnowNoLeader"}', value: 1}]}
      - {expr: *firing, eval_time: 13m, exp_samples: []}
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="WinnowCoordinatorMissing"}', value: 1}]}
      - {expr: *firing, eval_time: 30m, exp_samples: []}
  # A replaced disk is confirmed after 20 minutes.
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x40'}
      - {series: 'winnow_workers_with_changed_disks', values: '0x5 1x19 0x15'}
    promql_expr_test:
      - {expr: *firing, eval_time: 8m, exp_samples: []}
      - {expr: *firing, eval_time: 12m, exp_samples: [{labels: '{alertname="WinnowDiskChanged"}', value: 1}]}
      - {expr: *firing, eval_time: 30m, exp_samples: []}
  # The only succeeded job is deleted after an hour.
  - interval: 1m
    input_series:
      - {series: 'winnow_coordinator_leader', values: '1x2000'}
      - {series: 'winnow_job_last_success_timestamp_seconds{name="a"}', values: '0x60 stale'}
    promql_expr_test:
      - {expr: *firing, eval_time: 25h, exp_samples: []}
      - {expr: *firing, eval_time: 26h30m, exp_samples: [{labels: '{alertname="WinnowNightMissing"}', value: 1}]}
      - {expr: *firing, eval_time: 30h, exp_samples: [{labels: '{alertname="WinnowNightMissing"}', value: 1}]}
