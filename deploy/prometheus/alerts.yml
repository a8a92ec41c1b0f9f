# `page` is for what clients feel now, and `ticket` for what the next failure would turn into that.
groups:
  - name: understudy-services
    rules:
      - alert: ServiceHolding
        expr: max by (service) (understudy_service_state{state="holding"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.service }} has no majority, and its clients wait"
          next_step: "Bring back a node that `understudy status {{ $labels.service }}` names."
      - alert: ServiceDegraded
        expr: max by (service) (understudy_service_state{state="degraded"})
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.service }} has only two current copies"
          next_step: "`understudy status {{ $labels.service }}` says why the third is not made."
      - alert: ServiceExited
        expr: max by (service) (understudy_service_state{state="exited"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The program of {{ $labels.service }} has ended"
          next_step: "Read `understudy logs {{ $labels.service }}`."
      - alert: ServiceUnhealthy
        expr: max by (service) (understudy_service_health{health="unhealthy"}) unless on (service) understudy_service_state{state="exited"}
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The program of {{ $labels.service }} runs, and does not serve its clients"
          next_step: "`understudy status {{ $labels.service }}` says how it fails. `understudy dump` it before a restart, which loses its memory."
      - alert: ServiceThrottled
        expr: max by (service) (avg_over_time(understudy_throttled[5m])) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.service }} changes memory faster than its backups, or its share of the machine, can take it"
          next_step: "`understudy status` says what it waits for, and `understudy top` what shares its machines."
      - alert: OutputHeldLong
        expr: histogram_quantile(0.99, sum by (service, le) (rate(understudy_hold_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The answers of {{ $labels.service }} wait up to {{ $value | humanizeDuration }} to be committed"
          next_step: "Look at the links and disks of its nodes, with `understudy doctor`."
      - alert: FailoversRepeat
        expr: sum by (service) (increase(understudy_failovers_total[15m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.service }} keeps failing over"
          next_step: "`understudy events {{ $labels.service }}` shows between which nodes."
      - alert: ServiceMemoryLow
        expr: max by (service) (understudy_replica_memory_bytes / understudy_replica_memory_limit_bytes) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.service }} uses {{ $value | humanizePercentage }} of its `--memory`, and is killed at 100%"
          next_step: "Raise the limit with `understudy update {{ $labels.service }} --memory`, which restarts nothing."
      - alert: ServiceDiskLow
        expr: max by (service) (understudy_replica_file_bytes / understudy_replica_file_limit_bytes) > 0.8
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The files of {{ $labels.service }} take {{ $value | humanizePercentage }} of its `--disk`"
          next_step: Remove some, or raise the limit.
      - alert: BackupOverdue
        expr: max by (service) (understudy_service_backup_age_seconds > 2 * understudy_service_backup_interval_seconds)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The last backup of {{ $labels.service }} is {{ $value | humanizeDuration }} old"
          next_step: "See whether `understudy backup` still runs, and what it says."
      - alert: ArchiveBehind
        expr: max by (service) (understudy_service_archive_behind) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.service }} is missing from the archive's latest history"
          next_step: "`understudy status {{ $labels.service }}` says why. The service itself is not affected."
      - alert: StandbyBehind
        expr: max by (service) (understudy_service_standby_behind) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The standby site's copy of {{ $labels.service }} is getting no newer"
          next_step: "`understudy status {{ $labels.service }}` says why, and how much a takeover would lose."
      - alert: CopiesDiffered
        expr: sum by (service) (increase(understudy_scrub_differences_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A copy of {{ $labels.service }} was wrong, and a failover before its repair would have shown that"
          next_step: "`understudy events {{ $labels.service }}` names the nodes. If it is always one, test its memory; if not, report a bug."

  - name: understudy-machines
    rules:
      - alert: NodeDown
        expr: max by (node) (understudy_node_state{state="down"}) unless on (node) understudy_node_cordoned == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is down, and was neither drained nor in maintenance"
          next_step: "Start it, or run `understudy forget node {{ $labels.node }}`."
      - alert: NodeMemoryShort
        expr: max by (node) (understudy_node_memory_used_bytes / understudy_node_memory_offered_bytes) > 0.85
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizePercentage }} full"
          next_step: Add nodes.
      - alert: GatewayDown
        expr: up{job="understudy-gateway"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.gateway }} is not forwarding"
          next_step: Check that no route leads to it, and start it.
      - alert: GatewayWithoutBfd
        expr: understudy_gateway_bfd_down == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A router would take 9 s to miss {{ $labels.gateway }}, since BFD is down"
          next_step: "`journalctl -u understudy-announce` on its machine names the router."
      - alert: ZombieOutputFenced
        expr: rate(understudy_gateway_drops_total{reason="fenced"}[1m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.gateway }} keeps dropping the output of a deposed primary"
          next_step: Clients see none of it. Look for a node that reaches the gateways and not its peers.
      - alert: ControlPlaneDown
        expr: absent(understudy_control_elected == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No controller is elected, so lost replicas are not replaced and services are not watched
          next_step: Start a control daemon and two etcd members.
      - alert: ManyRejections
        expr: rate(understudy_rejections_total[5m]) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps turning something away"
          next_step: Its log says who, and why.
      - alert: CertificateExpiring
        expr: understudy_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left"
          next_step: Run `understudy renew`.
