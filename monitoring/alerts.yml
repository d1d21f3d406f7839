# Prometheus alert rules for a city. They assume job names that start with edgebid, and a scrape interval of at most 30 s.
groups:
  # One group, so that each rule sees what those above it have just recorded.
  - name: edgebid
    rules:
      # A failed scrape ends a node's series, which would resolve their alerts just when the fault gets worse. So these
      # rules carry the last values forward, with the metric in the label "name". Each reads its own result, so the
      # window of 1h limits only how long Prometheus itself may be down.

      # A node's values last until its target is scraped again or leaves the configuration.
      - record: edgebid:node:last
        expr: |
          max by (job, instance, site, node, name) (label_replace(
              {__name__=~"edgebid_(leader|ready|config_refused|certificate_expiry_timestamp_seconds)"},
              "name", "$1", "__name__", "(.*)"))
            or (last_over_time(edgebid:node:last[1h])
              unless on (job, instance) (last_over_time(up{job=~"edgebid.*"}[2h]) unless up == 0))

      # The job's name stands in for a site none of whose nodes has been scraped.
      - record: edgebid:site:known
        expr: |
          group by (site) (edgebid:node:last or label_replace(
            up{job=~"edgebid-.+"} unless on (job) edgebid:node:last, "site", "$1", "job", "edgebid-(.+)"))

      - record: edgebid:site:leaderless
        expr: edgebid:site:known unless on (site) edgebid_leader == 1

      # A site's values last until a leader reports again.
      - record: edgebid:site:last
        expr: |
          max by (site, name, resource, state) (
              label_replace({__name__=~"edgebid_(site_.+)"}, "name", "$1", "__name__", "(.*)"))
            or (last_over_time(edgebid:site:last[1h]) and on (site) edgebid:site:known)

      - record: edgebid:site_ledger_index:max
        expr: |
          max by (site) (edgebid_site_ledger_index
            or (last_over_time(edgebid:site_ledger_index:max[1h]) and on (site) edgebid:site:last))

      # The nodes that run what an alert on duplicates counts. While one cannot be scraped, the alert keeps its state.
      - record: edgebid:duplicate_node:last
        expr: |
          group by (job, instance, site, task) (
              label_replace(group by (job, instance, origin) (edgebid_executions), "site", "$1", "origin", "(.*)")
                and on (site) ALERTS{alertname="EdgebidDuplicateExecutions"}
              or label_replace(group by (job, instance, origin, task) (edgebid_task_executions), "site", "$1", "origin", "(.*)")
                and on (site, task) ALERTS{alertname="EdgebidTaskRunsTwice"})
            or (edgebid:duplicate_node:last and on (job, instance) up == 0)

      - alert: EdgebidOvercommitted
        expr: max by (site, resource) (edgebid:site:last{name="edgebid_site_max_reserved_ratio"}) > 1
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "Site {{ $labels.site }} or one of its machines has reserved more {{ $labels.resource }} than it declares."

      # Nodes are scraped at different moments, so a moving task can be counted twice. The windows discard that, once they are full.
      # An origin without executions has no series, so its 0 is filled in.
      # Old counts would raise false alerts, so without a leader the alert only keeps its state.
      # So it does until the low count of a failed scrape has left the window.
      - alert: EdgebidDuplicateExecutions
        expr: |
          min_over_time((sum by (site) (label_replace(sum by (origin) (edgebid_executions), "site", "$1", "origin", "(.*)"))
              or 0 * edgebid:site:known)[2m:15s])
            > on (site) max by (site) (max_over_time(edgebid_site_assigned_tasks[3m]))
            and on (site) edgebid:site:last offset 2m
            or on (site) (
              (edgebid:site:leaderless or on (site)
                group by (site) (edgebid:duplicate_node:last{task=""} and on (job, instance) min_over_time(up[150s]) == 0))
              and on (site) ALERTS{alertname="EdgebidDuplicateExecutions", alertstate="firing"})
        for: 1m
        labels: {severity: critical, promise: P2}
        annotations:
          summary: "Workers run more tasks of site {{ $labels.site }} than it has placed."

      # In the counts above, a task that runs nowhere hides a duplicate.
      - alert: EdgebidTaskRunsTwice
        expr: |
          sum by (site, task) (
            label_replace(sum by (origin, task) (edgebid_task_executions), "site", "$1", "origin", "(.*)")) > 1
            or on (site, task) (group by (site, task) (edgebid:duplicate_node:last and on (job, instance) up == 0)
              and on (site, task) ALERTS{alertname="EdgebidTaskRunsTwice", alertstate="firing"})
        for: 1m
        labels: {severity: critical, promise: P2}
        annotations:
          summary: "Task {{ $labels.task }} of site {{ $labels.site }} has more than one execution."

      # Tasks that come and go hide a difference of the counts, so pending tasks also count by themselves.
      - alert: EdgebidTasksNotRunning
        expr: |
          min_over_time(sum by (site) (edgebid:site:last{name="edgebid_site_tasks"})[2m:15s])
            > on (site) (
              label_replace(max_over_time(sum by (origin) (edgebid_executions)[2m:15s]), "site", "$1", "origin", "(.*)")
                or on (site) 0 * max by (site) (edgebid:site:last{name="edgebid_site_tasks"}))
            and on (site) edgebid:site:last offset 2m
            or max by (site) (min_over_time(edgebid:site:last{name="edgebid_site_tasks",state="pending"}[2m])) > 0
        for: 1m
        labels: {severity: warning, promise: P2}
        annotations:
          summary: "Some tasks of site {{ $labels.site }} run nowhere."

      - alert: EdgebidLedgerRolledBack
        expr: max by (site) (edgebid:site:last{name="edgebid_site_ledger_index"}) < edgebid:site_ledger_index:max
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "The ledger of site {{ $labels.site }} lacks changes that it had committed."

      # New changes can overtake a loss between two scrapes, so that the index above never falls.
      - alert: EdgebidLedgerReplaced
        expr: max by (site) (changes(edgebid:site:last{name="edgebid_site_history_id"}[5m])) > 0
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "Site {{ $labels.site }} was restored, forcibly recovered or rolled back, and may lack changes that it had committed."

      - alert: EdgebidAnswersLate
        expr: |
          sum by (site) (increase((edgebid_request_duration_seconds_count
            - ignoring (le) edgebid_request_duration_seconds_bucket{le="2.0"})[5m:15s])) > 0
        labels: {severity: critical, promise: P4}
        annotations:
          summary: "Site {{ $labels.site }} took more than 2 s to answer a placement request."

      - alert: EdgebidOutcomesUnknown
        expr: sum by (site) (increase(edgebid_request_duration_seconds_count{outcome="unknown"}[5m])) > 0
        labels: {severity: warning, promise: P4}
        annotations:
          summary: "A node of site {{ $labels.site }} got no answer from its leader to a placement request."

      - alert: EdgebidHoldOverdue
        expr: max by (site) (edgebid:site:last{name="edgebid_site_oldest_hold_age_seconds"}) > 3
        labels: {severity: critical, promise: P5}
        annotations:
          summary: "Site {{ $labels.site }} has an unconfirmed hold that is older than 3 s."

      - alert: EdgebidSiteWithoutLeader
        expr: edgebid:site:leaderless
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has no leader, so it places nothing."

      - alert: EdgebidFaultToleranceLost
        expr: max by (site) (edgebid:site:last{name="edgebid_site_failure_tolerance"}) < 1
        for: 1m
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "Site {{ $labels.site }} loses its quorum if one more voter fails."

      - alert: EdgebidNodeDown
        expr: up{job=~"edgebid.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: EdgebidNodeNotReady
        expr: max by (site, node) (edgebid:node:last{name="edgebid_ready"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.site }}/{{ $labels.node }} is not ready; /readyz has the reason."

      - alert: EdgebidCertificateExpiring
        expr: |
          min by (site, node) (edgebid:node:last{name="edgebid_certificate_expiry_timestamp_seconds"})
            - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.site }}/{{ $labels.node }}, or its authority's, expires within 30 days."

      - alert: EdgebidConfigRefused
        expr: max by (site, node) (edgebid:node:last{name="edgebid_config_refused"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.site }}/{{ $labels.node }} refused its new files; /v1/node has the cause."

      # The window bridges the moments in which a task in a crash loop is ready.
      - alert: EdgebidTasksFailing
        expr: max by (site) (max_over_time(edgebid:site:last{name="edgebid_site_failing_tasks"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Executions of tasks of site {{ $labels.site }} keep failing."

      - alert: EdgebidMachinesQuarantined
        expr: max by (site) (edgebid:site:last{name="edgebid_site_quarantined_machines"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has quarantined machines, on which executions fail."

      - alert: EdgebidSlotsQuarantined
        expr: max by (site) (edgebid:site:last{name="edgebid_site_quarantined_slots"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has quarantined accelerator slots, on which executions fail."

      - alert: EdgebidHostsUnreachable
        expr: max by (site) (edgebid:site:last{name="edgebid_site_unreachable_tasks"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} cannot reach the host of some of its tasks."

      - alert: EdgebidMovesDelayed
        expr: max by (site) (edgebid:site:last{name="edgebid_site_delayed_moves"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A fault is delaying moves that site {{ $labels.site }} has acknowledged."

      - alert: EdgebidOriginTakenOver
        expr: max by (site, origin) (edgebid_site_acting_origin{role="witness"}) == 1
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} acts for the failover tasks of site {{ $labels.origin }}."

      - alert: EdgebidNoActingOrigin
        expr: max by (origin) (edgebid_site_acting_origin) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No site acts for the failover tasks of site {{ $labels.origin }}, so they have stopped."

      - alert: EdgebidFailoverWitnessLost
        expr: max by (origin) (edgebid_site_failover_witnesses) < 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The failover tasks of site {{ $labels.origin }} stop if another of its witnesses fails."

      - alert: EdgebidFailoverTasksPending
        expr: max by (origin) (edgebid_site_failover_pending_tasks) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Failover tasks of site {{ $labels.origin }} run nowhere."

      # The process survives, so NodeDown does not show it.
      - alert: EdgebidLeaderFailed
        expr: sum by (site, node) (increase(edgebid_failed_terms_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A defect ended a term of {{ $labels.site }}/{{ $labels.node }} as leader; its log has the stack trace."

      # They are expected during a rolling upgrade.
      - alert: EdgebidFramesInvalid
        expr: sum by (site) (increase(edgebid_invalid_frames_total[5m])) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} keeps receiving invalid frames; its logs name the sender."
