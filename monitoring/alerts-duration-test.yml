# Run by "promtool test rules". An alert must last as long as its fault, and no longer.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a site with every fault cannot be scraped from 10m to 4h, and then is healthy
    interval: 1m
    input_series:
      - {series: 'up{job="edgebid-a",instance="a0"}', values: 1x9 0x229 1x20}
      - {series: 'edgebid_leader{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x9 stale _x229 1x20}
      - {series: 'edgebid_ready{job="edgebid-a",instance="a0",site="a",node="0"}', values: 0x9 stale _x229 1x20}
      - {series: 'edgebid_config_refused{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x9 stale _x229 0x20}
      - {series: 'edgebid_certificate_expiry_timestamp_seconds{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1000x9 stale _x229 9000000x20}
      - {series: 'edgebid_site_max_reserved_ratio{job="edgebid-a",instance="a0",site="a",node="0",resource="memory"}', values: 1.25x9 stale _x229 1x20}
      - {series: 'edgebid_site_oldest_hold_age_seconds{job="edgebid-a",instance="a0",site="a",node="0"}', values: 4x9 stale _x229 0x20}
      - {series: 'edgebid_site_failure_tolerance{job="edgebid-a",instance="a0",site="a",node="0"}', values: 0x9 stale _x229 1x20}
      - {series: 'edgebid_site_tasks{job="edgebid-a",instance="a0",site="a",node="0",state="placed"}', values: 2x9 stale _x229 2x20}
      - {series: 'edgebid_site_assigned_tasks{job="edgebid-a",instance="a0",site="a",node="0"}', values: 2x9 stale _x229 2x20}
      - {series: 'edgebid_executions{job="edgebid-a",instance="a0",site="a",node="0",origin="a"}', values: 9x9 stale _x229 2x20}
      - {series: 'edgebid_site_failing_tasks{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x9 stale _x229 0x20}
      - {series: 'edgebid_site_quarantined_machines{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x9 stale _x229 0x20}
      - {series: 'edgebid_site_quarantined_slots{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x9 stale _x229 0x20}
      - {series: 'edgebid_site_unreachable_tasks{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x9 stale _x229 0x20}
      - {series: 'edgebid_site_delayed_moves{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x9 stale _x229 0x20}
      - {series: 'edgebid_site_ledger_index{job="edgebid-a",instance="a0",site="a",node="0"}', values: 100 90x8 stale _x229 100x20}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h55m
        exp_samples:
          - {labels: '{alertname="EdgebidCertificateExpiring"}', value: 1}
          - {labels: '{alertname="EdgebidConfigRefused"}', value: 1}
          - {labels: '{alertname="EdgebidDuplicateExecutions"}', value: 1}
          - {labels: '{alertname="EdgebidFaultToleranceLost"}', value: 1}
          - {labels: '{alertname="EdgebidHoldOverdue"}', value: 1}
          - {labels: '{alertname="EdgebidHostsUnreachable"}', value: 1}
          - {labels: '{alertname="EdgebidLedgerRolledBack"}', value: 1}
          - {labels: '{alertname="EdgebidMachinesQuarantined"}', value: 1}
          - {labels: '{alertname="EdgebidMovesDelayed"}', value: 1}
          - {labels: '{alertname="EdgebidNodeDown"}', value: 1}
          - {labels: '{alertname="EdgebidNodeNotReady"}', value: 1}
          - {labels: '{alertname="EdgebidOvercommitted"}', value: 1}
          - {labels: '{alertname="EdgebidSiteWithoutLeader"}', value: 1}
          - {labels: '{alertname="EdgebidSlotsQuarantined"}', value: 1}
          - {labels: '{alertname="EdgebidTasksFailing"}', value: 1}
          - {labels: '{alertname="EdgebidTasksNotRunning"}', value: 1}
      - {expr: ALERTS, eval_time: 4h10m, exp_samples: []}
      # None resolved in between.
      - expr: min(count_over_time(ALERTS{alertstate="firing"}[209m30s]))
        eval_time: 3h55m
        exp_samples: [{labels: '{}', value: 210}]

  - name: the node with a duplicate cannot be scraped from 10m to 4h, and then is healthy
    interval: 1m
    input_series:
      - {series: 'up{job="edgebid-a",instance="a0"}', values: 1x260}
      - {series: 'up{job="edgebid-a",instance="a1"}', values: 1x9 0x229 1x20}
      - {series: 'edgebid_leader{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x260}
      - {series: 'edgebid_site_assigned_tasks{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x260}
      - {series: 'edgebid_executions{job="edgebid-a",instance="a0",site="a",node="0",origin="a"}', values: 1x260}
      - {series: 'edgebid_executions{job="edgebid-a",instance="a1",site="a",node="1",origin="a"}', values: 1x9 stale}
      - {series: 'edgebid_task_executions{job="edgebid-a",instance="a0",site="a",node="0",origin="a",task="t"}', values: 1x260}
      - {series: 'edgebid_task_executions{job="edgebid-a",instance="a1",site="a",node="1",origin="a",task="t"}', values: 1x9 stale}
    promql_expr_test:
      - expr: sum by (alertname) (count_over_time(ALERTS{promise="P2",alertstate="firing"}[229m30s]))
        eval_time: 3h55m
        exp_samples:
          - {labels: '{alertname="EdgebidDuplicateExecutions"}', value: 230}
          - {labels: '{alertname="EdgebidTaskRunsTwice"}', value: 230}
      - {expr: ALERTS, eval_time: 4h1m, exp_samples: []}

  - name: a duplicate ends at 10m, while a node without executions is down, and its own node goes down at 15m
    interval: 1m
    input_series:
      - {series: 'up{job="edgebid-a",instance="a0"}', values: 1x20}
      - {series: 'up{job="edgebid-a",instance="a1"}', values: 1x14 0x5}
      - {series: 'up{job="edgebid-a",instance="a2"}', values: 1x5 0x14}
      - {series: 'edgebid_leader{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x20}
      - {series: 'edgebid_site_assigned_tasks{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x20}
      - {series: 'edgebid_executions{job="edgebid-a",instance="a0",site="a",node="0",origin="a"}', values: 1x20}
      - {series: 'edgebid_executions{job="edgebid-a",instance="a1",site="a",node="1",origin="a"}', values: 1x9 stale}
      - {series: 'edgebid_task_executions{job="edgebid-a",instance="a0",site="a",node="0",origin="a",task="t"}', values: 1x20}
      - {series: 'edgebid_task_executions{job="edgebid-a",instance="a1",site="a",node="1",origin="a",task="t"}', values: 1x9 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{promise="P2",alertstate="firing"})', eval_time: 9m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'count_over_time(ALERTS{promise="P2"}[9m30s])', eval_time: 20m, exp_samples: []}

  - name: the first scrapes count short tasks twice at site a, and miss some at site b
    interval: 15s
    input_series:
      - {series: 'edgebid_site_assigned_tasks{site="a"}', values: 40x20}
      - {series: 'edgebid_executions{site="a",origin="a"}', values: 41 45 42 43 41 37x15}
      - {series: 'edgebid_site_tasks{site="b",state="placed"}', values: 40x20}
      - {series: 'edgebid_executions{site="b",origin="b"}', values: 37 35 38 34 39 41x15}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[6m])', eval_time: 5m, exp_samples: []}

  - name: one scrape of the node with a duplicate fails
    interval: 1m
    input_series:
      - {series: 'up{job="edgebid-a",instance="a0"}', values: 1x20}
      - {series: 'up{job="edgebid-a",instance="a1"}', values: 1x9 0 1x9}
      - {series: 'edgebid_leader{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x20}
      - {series: 'edgebid_site_assigned_tasks{job="edgebid-a",instance="a0",site="a",node="0"}', values: 1x20}
      - {series: 'edgebid_executions{job="edgebid-a",instance="a0",site="a",node="0",origin="a"}', values: 1x20}
      - {series: 'edgebid_executions{job="edgebid-a",instance="a1",site="a",node="1",origin="a"}', values: 1x9 stale 1x9}
    promql_expr_test:
      - expr: sum(count_over_time(ALERTS{alertname="EdgebidDuplicateExecutions",alertstate="firing"}[14m30s]))
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 15}]

  - name: a node is counted in a move, dies at 10m, and has no part in a duplicate from 15m to 20m
    interval: 1m
    input_series:
      - {series: 'up{job="edgebid-a",instance="a0"}', values: 1x30}
      - {series: 'up{job="edgebid-a",instance="a1"}', values: 1x30}
      - {series: 'up{job="edgebid-a",instance="a2"}', values: 1x9 0x20}
      - {series: 'edgebid_task_executions{job="edgebid-a",instance="a0",site="a",node="0",origin="a",task="t"}', values: _ 1x29}
      - {series: 'edgebid_task_executions{job="edgebid-a",instance="a1",site="a",node="1",origin="a",task="t"}', values: _x15 1x4 stale}
      - {series: 'edgebid_task_executions{job="edgebid-a",instance="a2",site="a",node="2",origin="a",task="t"}', values: 1x2 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{promise="P2",alertstate="firing"})', eval_time: 19m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'ALERTS{promise="P2"}', eval_time: 21m, exp_samples: []}

  - name: a dead site leaves the configuration at 2h
    interval: 1m
    input_series:
      - {series: 'up{job="edgebid",instance="a0"}', values: 1 0x118 stale}
      - {series: 'edgebid_leader{job="edgebid",instance="a0",site="a",node="0"}', values: 1 stale}
      - {series: 'edgebid_site_failure_tolerance{job="edgebid",instance="a0",site="a",node="0"}', values: 0 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{site="a"})', eval_time: 1h59m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'count_over_time(ALERTS[3h])', eval_time: 5h2m, exp_samples: []}

  - name: a site has never been scraped
    interval: 1m
    input_series:
      - {series: 'up{job="edgebid-a",instance="a0"}', values: 0x9}
      - {series: 'up{job="edgebid-other-name",instance="b0"}', values: 1x9}
      - {series: 'up{job="edgebid-other-name",instance="b1"}', values: 0x9}
      - {series: 'edgebid_leader{job="edgebid-other-name",instance="b0",site="b",node="0"}', values: 1x9}
    alert_rule_test:
      - alertname: EdgebidSiteWithoutLeader
        eval_time: 9m
        exp_alerts:
          - exp_labels: {site: a, severity: critical}
            exp_annotations: {summary: "Site a has no leader, so it places nothing."}

  - name: a ledger stays behind what it had committed
    interval: 1m
    input_series:
      - {series: 'edgebid_site_ledger_index{site="a",node="0"}', values: 100 90x180}
    alert_rule_test:
      - alertname: EdgebidLedgerRolledBack
        eval_time: 3h
        exp_alerts:
          - exp_labels: {site: a, severity: critical, promise: P3}
            exp_annotations: {summary: "The ledger of site a lacks changes that it had committed."}
