# Prometheus alert rules. Scrape /metrics of every coordinator, with the client token as the bearer token:
#
#   rule_files: [/opt/winnow/conf/alerts.yml]
#   scrape_configs:
#     - job_name: winnow
#       scheme: https
#       authorization: {credentials_file: /etc/winnow/client/client.token}
#       tls_config: {ca_file: /etc/winnow/client/ca.pem, server_name: winnow-node}
#       static_configs:
#         - targets: [c0.example.com:7400, c1.example.com:7400, c2.example.com:7400]
groups:
  - name: winnow
    rules:
      - alert: WinnowJobLate
        expr: winnow_jobs_late > 0
        for: 5m
        annotations:
          summary: "{{ $value }} jobs take much longer than their previous run"
          runbook: /opt/winnow/docs/runbooks.md#winnowjoblate
      # The deadline is the first 06:00 UTC after the oldest unfinished job's submission. Change both 6s to move it.
      - alert: WinnowNightMissesDeadline
        expr: >
          floor(((max(winnow_estimated_finish_timestamp_seconds) or vector(time())) - 6 * 3600) / 86400)
          > floor((time() - max(winnow_job_age_seconds) - 6 * 3600) / 86400)
        for: 2m
        annotations:
          summary: The night is expected to finish after its deadline
          runbook: /opt/winnow/docs/runbooks.md#winnownightmissesdeadline
      # The metric exists only while a succeeded job is retained.
      - alert: WinnowNightMissing
        expr: >
          time() - max(last_over_time(winnow_job_last_success_timestamp_seconds[26h])) > 26 * 3600
          or absent_over_time(winnow_job_last_success_timestamp_seconds[26h]) and on() winnow_coordinator_leader offset 26h
        annotations:
          summary: No job has succeeded for 26 hours
          runbook: /opt/winnow/docs/runbooks.md#winnownightmissing
      - alert: WinnowNodeDegraded
        expr: winnow_degraded_worker == 1 or winnow_coordinator_degraded == 1
        for: 5m
        annotations:
          summary: "{{ or $labels.worker $labels.instance }} is degraded; 'winnow cluster status' has the reason"
          runbook: /opt/winnow/docs/runbooks.md#winnownodedegraded
      - alert: WinnowNodeDown
        expr: winnow_workers{state="DOWN"} > 0 or winnow_coordinator_ready == 0 or up{job="winnow"} == 0
        for: 15m
        annotations:
          summary: "Nodes are down or not ready; 'winnow cluster status' lists them"
          runbook: /opt/winnow/docs/runbooks.md#winnownodedown
      - alert: WinnowReplicasMissing
        expr: winnow_under_replicated_blocks > 0
        for: 30m
        annotations:
          summary: "{{ $value }} blocks have had too few replicas for 30 minutes"
          runbook: /opt/winnow/docs/runbooks.md#winnowreplicasmissing
      - alert: WinnowResultLost
        expr: winnow_results_lost > 0
        annotations:
          summary: "{{ $value }} retained results have lost every replica of a block"
          runbook: /opt/winnow/docs/runbooks.md#winnowresultlost
      - alert: WinnowDiskChanged
        expr: winnow_workers_with_changed_disks > 0
        for: 5m
        annotations:
          summary: "{{ $value }} workers may have lost worker:// parts; check them, then run 'winnow cluster confirm-workers'"
          runbook: /opt/winnow/docs/runbooks.md#winnowdiskchanged
      - alert: WinnowCatalogLost
        expr: max(winnow_catalog_loss_detected) == 1
        for: 2m
        annotations:
          summary: "The cluster rejects workers and submissions, because its catalog has lost data; 'winnow cluster check' has the remedy"
          runbook: /opt/winnow/docs/runbooks.md#winnowcataloglost
      - alert: WinnowNoLeader
        expr: absent(winnow_coordinator_leader == 1)
        for: 2m
        annotations:
          summary: No coordinator leads
          runbook: /opt/winnow/docs/runbooks.md#winnownoleader
      - alert: WinnowWaitingForResume
        expr: max(winnow_coordinator_waiting_for_resume) == 1
        for: 2m
        annotations:
          summary: "The coordinators elect no leader until a missing one returns; 'winnow cluster status' prints the command that continues without it"
          runbook: /opt/winnow/docs/runbooks.md#winnowwaitingforresume
      - alert: WinnowCoordinatorMissing
        expr: max(winnow_coordinator_missing_members) > 0
        for: 10m
        annotations:
          summary: "{{ $value }} coordinators are missing, so the next restart may need 'winnow cluster resume'; start or replace them"
          runbook: /opt/winnow/docs/runbooks.md#winnowcoordinatormissing
      - alert: WinnowCertificateExpiring
        expr: winnow_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days; see 'winnow credentials rotate'"
          runbook: /opt/winnow/docs/runbooks.md#winnowcertificateexpiring
