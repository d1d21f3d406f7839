# Run by "promtool test rules". In each test the alert must fire for site a and must not for site b.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 1m
    input_series:
      - {series: 'edgebid_site_max_reserved_ratio{site="a",resource="memory"}', values: 1 1.25}
      - {series: 'edgebid_site_max_reserved_ratio{site="b",resource="memory"}', values: 1 1}
    alert_rule_test:
      - alertname: EdgebidOvercommitted
        eval_time: 1m
        exp_alerts:
          - exp_labels: {site: a, resource: memory, severity: critical, promise: P1}
            exp_annotations: {summary: "Site a or one of its machines has reserved more memory than it declares."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_assigned_tasks{site="a"}', values: 5x9}
      - {series: 'edgebid_executions{site="a",origin="a"}', values: 4x9}
      - {series: 'edgebid_executions{site="b",origin="a"}', values: 1 1 2x7}
      - {series: 'edgebid_site_assigned_tasks{site="b"}', values: 5x9}
      - {series: 'edgebid_executions{site="b",origin="b"}', values: 5 6 5 6 5 6 5 6 6 5}
    alert_rule_test:
      - alertname: EdgebidDuplicateExecutions
        eval_time: 8m
        exp_alerts:
          - exp_labels: {site: a, severity: critical, promise: P2}
            exp_annotations: {summary: "Workers run more tasks of site a than it has placed."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_tasks{site="a",state="placed"}', values: 4x9}
      - {series: 'edgebid_site_tasks{site="a",state="pending"}', values: 1x9}
      - {series: 'edgebid_executions{site="b",origin="a"}', values: 4x9}
      - {series: 'edgebid_site_tasks{site="b",state="placed"}', values: 5x9}
      - {series: 'edgebid_executions{site="b",origin="b"}', values: 5 4 5 4 5 4 5 4 4 5}
      - {series: 'edgebid_site_tasks{site="c",state="placed"}', values: 1x9}
      - {series: 'edgebid_site_tasks{site="d",state="placed"}', values: 0x9}
    alert_rule_test:
      - alertname: EdgebidTasksNotRunning
        eval_time: 8m
        exp_alerts:
          - exp_labels: {site: a, severity: warning, promise: P2}
            exp_annotations: {summary: "Some tasks of site a run nowhere."}
          - exp_labels: {site: c, severity: warning, promise: P2}
            exp_annotations: {summary: "Some tasks of site c run nowhere."}

  # Short tasks come and go at both sites. A task of site a stays pending, and those of site b are pending only briefly.
  - interval: 1m
    input_series:
      - {series: 'edgebid_site_tasks{site="a",state="placed"}', values: 4 5 4 5 4 5 4 5 4 5}
      - {series: 'edgebid_site_tasks{site="a",state="pending"}', values: 1x9}
      - {series: 'edgebid_executions{site="a",origin="a"}', values: 4 5 4 5 4 5 4 5 4 5}
      - {series: 'edgebid_site_tasks{site="b",state="placed"}', values: 4 5 4 5 4 5 4 5 4 5}
      - {series: 'edgebid_site_tasks{site="b",state="pending"}', values: 1 0 1 0 1 0 1 0 1 0}
      - {series: 'edgebid_executions{site="b",origin="b"}', values: 4 5 4 5 4 5 4 5 4 5}
    alert_rule_test:
      - alertname: EdgebidTasksNotRunning
        eval_time: 8m
        exp_alerts:
          - exp_labels: {site: a, severity: warning, promise: P2}
            exp_annotations: {summary: "Some tasks of site a run nowhere."}

  # The only task of an idle origin runs at one scrape of its node, and between two of the leader.
  - interval: 15s
    input_series:
      - {series: 'edgebid_leader{site="a",node="0"}', values: 1x40}
      - {series: 'edgebid_site_assigned_tasks{site="a",node="0"}', values: 0x40}
      - {series: 'edgebid_executions{site="a",node="1",origin="a"}', values: _x19 1 stale}
    alert_rule_test:
      - {alertname: EdgebidDuplicateExecutions, eval_time: 6m, exp_alerts: []}

  # Task "twice" has two executions and another has none, so the counts agree. Task "moved" is counted twice at one scrape.
  - interval: 1m
    input_series:
      - {series: 'edgebid_site_assigned_tasks{site="a"}', values: 3x9}
      - {series: 'edgebid_executions{site="a",origin="a"}', values: 2x9}
      - {series: 'edgebid_executions{site="b",origin="a"}', values: 1x9}
      - {series: 'edgebid_task_executions{site="a",origin="a",task="twice"}', values: 1x9}
      - {series: 'edgebid_task_executions{site="b",origin="a",task="twice"}', values: 1x9}
      - {series: 'edgebid_task_executions{site="b",origin="b",task="twice"}', values: 1x9}
      - {series: 'edgebid_task_executions{site="b",origin="a",task="moved"}', values: 1x8 stale}
      - {series: 'edgebid_task_executions{site="a",origin="a",task="moved"}', values: _x8 1 1}
    alert_rule_test:
      - alertname: EdgebidTaskRunsTwice
        eval_time: 8m
        exp_alerts:
          - exp_labels: {site: a, task: twice, severity: critical, promise: P2}
            exp_annotations: {summary: "Task twice of site a has more than one execution."}

  # Site a has no leader for 7 minutes before its recovery, and site b only changes its leader.
  - interval: 1m
    input_series:
      - {series: 'edgebid_leader{site="a",node="0"}', values: 1 0x9}
      - {series: 'edgebid_site_history_id{site="a",node="0"}', values: 0 stale}
      - {series: 'edgebid_site_history_id{site="a",node="1"}', values: _x8 7 7}
      - {series: 'edgebid_site_history_id{site="b",node="0"}', values: 7x7 stale}
      - {series: 'edgebid_site_history_id{site="b",node="1"}', values: _x8 7 7}
    alert_rule_test:
      - alertname: EdgebidLedgerReplaced
        eval_time: 9m
        exp_alerts:
          - exp_labels: {site: a, severity: critical, promise: P3}
            exp_annotations: {summary: "Site a was restored, forcibly recovered or rolled back, and may lack changes that it had committed."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_ledger_index{site="a",node="0"}', values: 90 100 stale}
      - {series: 'edgebid_site_ledger_index{site="a",node="1"}', values: _ _ _ 95}
      - {series: 'edgebid_site_ledger_index{site="b",node="0"}', values: 90 100 stale}
      - {series: 'edgebid_site_ledger_index{site="b",node="1"}', values: _ _ _ 100}
    alert_rule_test:
      - alertname: EdgebidLedgerRolledBack
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, severity: critical, promise: P3}
            exp_annotations: {summary: "The ledger of site a lacks changes that it had committed."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_request_duration_seconds_count{site="a"}', values: 0+100x8}
      - {series: 'edgebid_request_duration_seconds_bucket{site="a",le="2.0"}', values: 0+100x7 799}
      - {series: 'edgebid_request_duration_seconds_count{site="b"}', values: 1+100x8}
      - {series: 'edgebid_request_duration_seconds_bucket{site="b",le="2.0"}', values: 0+100x8}
    alert_rule_test:
      - alertname: EdgebidAnswersLate
        eval_time: 8m
        exp_alerts:
          - exp_labels: {site: a, severity: critical, promise: P4}
            exp_annotations: {summary: "Site a took more than 2 s to answer a placement request."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_request_duration_seconds_count{site="a",outcome="unknown"}', values: 0 0 1}
      - {series: 'edgebid_request_duration_seconds_count{site="b",outcome="unknown"}', values: 3 3 3}
      - {series: 'edgebid_request_duration_seconds_count{site="b",outcome="refused"}', values: 0 5 9}
    alert_rule_test:
      - alertname: EdgebidOutcomesUnknown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {site: a, severity: warning, promise: P4}
            exp_annotations: {summary: "A node of site a got no answer from its leader to a placement request."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_oldest_hold_age_seconds{site="a"}', values: 0 3.1}
      - {series: 'edgebid_site_oldest_hold_age_seconds{site="b"}', values: 2.2 2.2}
    alert_rule_test:
      - alertname: EdgebidHoldOverdue
        eval_time: 1m
        exp_alerts:
          - exp_labels: {site: a, severity: critical, promise: P5}
            exp_annotations: {summary: "Site a has an unconfirmed hold that is older than 3 s."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_leader{site="a",node="0"}', values: 1 0x8}
      - {series: 'edgebid_leader{site="b",node="0"}', values: 1 0x8}
      - {series: 'edgebid_leader{site="b",node="1"}', values: 0 1x8}
      - {series: 'edgebid_leader{site="c",node="0"}', values: 1 stale}
    alert_rule_test:
      - alertname: EdgebidSiteWithoutLeader
        eval_time: 9m
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "Site a has no leader, so it places nothing."}
          - exp_labels: {site: c, severity: critical}
            exp_annotations: {summary: "Site c has no leader, so it places nothing."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_failure_tolerance{site="a"}', values: 1 0 0 0}
      - {series: 'edgebid_site_failure_tolerance{site="b"}', values: 1 1 1 0}
    alert_rule_test:
      - alertname: EdgebidFaultToleranceLost
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, severity: critical, promise: P3}
            exp_annotations: {summary: "Site a loses its quorum if one more voter fails."}

  - interval: 1m
    input_series:
      - {series: 'up{job="edgebid",instance="a"}', values: 1 0 0 0}
      - {series: 'up{job="edgebid",instance="b"}', values: 1 1 1 0}
    alert_rule_test:
      - alertname: EdgebidNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: edgebid, instance: a, severity: warning}
            exp_annotations: {summary: "a cannot be scraped."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_ready{site="a",node="0"}', values: 1 0 0 0}
      - {series: 'edgebid_ready{site="b",node="0"}', values: 1 1 1 0}
    alert_rule_test:
      - alertname: EdgebidNodeNotReady
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, node: "0", severity: warning}
            exp_annotations: {summary: "Node a/0 is not ready; /readyz has the reason."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_certificate_expiry_timestamp_seconds{site="a",node="0"}', values: 2500000x1}
      - {series: 'edgebid_certificate_expiry_timestamp_seconds{site="b",node="0"}', values: 2700000x1}
    alert_rule_test:
      - alertname: EdgebidCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {site: a, node: "0", severity: warning}
            exp_annotations: {summary: "The certificate of a/0, or its authority's, expires within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_config_refused{site="a",node="0"}', values: 0 1 1 1}
      - {series: 'edgebid_config_refused{site="b",node="0"}', values: 0 0 0 1}
    alert_rule_test:
      - alertname: EdgebidConfigRefused
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, node: "0", severity: warning}
            exp_annotations: {summary: "Node a/0 refused its new files; /v1/node has the cause."}

  # One task of site b hangs while it starts, so it has an execution but is pending.
  - interval: 1m
    input_series:
      - {series: 'edgebid_site_tasks{site="b",state="placed"}', values: 4x9}
      - {series: 'edgebid_site_assigned_tasks{site="b"}', values: 5x9}
      - {series: 'edgebid_executions{site="b",origin="b"}', values: 5x9}
    alert_rule_test:
      - {alertname: EdgebidDuplicateExecutions, eval_time: 8m, exp_alerts: []}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_failing_tasks{site="a"}', values: 1 0 1 1 0 1 0 1 0}
      - {series: 'edgebid_site_failing_tasks{site="b"}', values: 0 0 0 0 1 0 0 0 0}
    alert_rule_test:
      - alertname: EdgebidTasksFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Executions of tasks of site a keep failing."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_quarantined_machines{site="a"}', values: 0 1 1 1}
      - {series: 'edgebid_site_quarantined_machines{site="b"}', values: 0 0 0 1}
    alert_rule_test:
      - alertname: EdgebidMachinesQuarantined
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a has quarantined machines, on which executions fail."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_quarantined_slots{site="a"}', values: 0 1 1 1}
      - {series: 'edgebid_site_quarantined_slots{site="b"}', values: 0 0 0 1}
    alert_rule_test:
      - alertname: EdgebidSlotsQuarantined
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a has quarantined accelerator slots, on which executions fail."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_unreachable_tasks{site="a"}', values: 0 1 1 1}
      - {series: 'edgebid_site_unreachable_tasks{site="b"}', values: 0 0 0 1}
    alert_rule_test:
      - alertname: EdgebidHostsUnreachable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a cannot reach the host of some of its tasks."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_delayed_moves{site="a"}', values: 0 1 1 1}
      - {series: 'edgebid_site_delayed_moves{site="b"}', values: 0 0 0 1}
    alert_rule_test:
      - alertname: EdgebidMovesDelayed
        eval_time: 3m
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "A fault is delaying moves that site a has acknowledged."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_site_acting_origin{site="a",origin="a",role="home"}', values: 1x8}
      - {series: 'edgebid_site_acting_origin{site="b",origin="a",role="witness"}', values: 0x8}
      - {series: 'edgebid_site_acting_origin{site="b",origin="c",role="witness"}', values: 0 1x7}
      - {series: 'edgebid_site_acting_origin{site="b",origin="d",role="witness"}', values: 0x8}
      - {series: 'edgebid_site_failover_witnesses{site="a",origin="a"}', values: 3x8}
      - {series: 'edgebid_site_failover_witnesses{site="b",origin="c"}', values: _ 2x7}
      - {series: 'edgebid_site_failover_pending_tasks{site="a",origin="a"}', values: 0x6 1 1}
      - {series: 'edgebid_site_failover_pending_tasks{site="b",origin="c"}', values: _ 4x7}
    alert_rule_test:
      - alertname: EdgebidOriginTakenOver
        eval_time: 8m
        exp_alerts:
          - exp_labels: {site: b, origin: c, severity: warning}
            exp_annotations: {summary: "Site b acts for the failover tasks of site c."}
      - alertname: EdgebidNoActingOrigin
        eval_time: 8m
        exp_alerts:
          - exp_labels: {origin: d, severity: critical}
            exp_annotations: {summary: "No site acts for the failover tasks of site d, so they have stopped."}
      - alertname: EdgebidFailoverWitnessLost
        eval_time: 8m
        exp_alerts:
          - exp_labels: {origin: c, severity: warning}
            exp_annotations: {summary: "The failover tasks of site c stop if another of its witnesses fails."}
      - alertname: EdgebidFailoverTasksPending
        eval_time: 8m
        exp_alerts:
          - exp_labels: {origin: c, severity: warning}
            exp_annotations: {summary: "Failover tasks of site c run nowhere."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_failed_terms_total{site="a",node="0"}', values: 0 0 1}
      - {series: 'edgebid_failed_terms_total{site="b",node="0"}', values: 3 3 3}
    alert_rule_test:
      - alertname: EdgebidLeaderFailed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {site: a, node: "0", severity: warning}
            exp_annotations: {summary: "A defect ended a term of a/0 as leader; its log has the stack trace."}

  - interval: 1m
    input_series:
      - {series: 'edgebid_invalid_frames_total{site="a"}', values: 0+1x70}
      - {series: 'edgebid_invalid_frames_total{site="b"}', values: 0x30 0+1x40}
    alert_rule_test:
      - alertname: EdgebidFramesInvalid
        eval_time: 70m
        exp_alerts:
          - exp_labels: {site: a, severity: warning}
            exp_annotations: {summary: "Site a keeps receiving invalid frames; its logs name the sender."}
