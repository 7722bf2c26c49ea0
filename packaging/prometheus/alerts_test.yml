# Run with: scripts/promtool test rules packaging/prometheus/alerts_test.yml
# Host a has the trouble, and host b comes as near as it can without.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - {series: 'tenure_renewal_age_seconds{instance="a"}', values: '0+5x8'}
      - {series: 'tenure_renewal_age_seconds{instance="b"}', values: '0 5 10 15 20 23 0 5'}
      - {series: 'tenure_renew_interval_seconds{instance="a"}', values: '10x8'}
      - {series: 'tenure_expiry_time_seconds{instance="a"}', values: '38x8'}
      - {series: 'tenure_renew_interval_seconds{instance="b"}', values: '10x8'}
      - {series: 'tenure_expiry_time_seconds{instance="b"}', values: '38x8'}
    alert_rule_test:
      - {alertname: TenureHostAboutToExpire, eval_time: 20s}
      - alertname: TenureHostAboutToExpire
        eval_time: 25s
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "a cannot renew, and is about to kill its holders and be reset."
              action: "Run `journalctl -u tenured -p warning` there. It says which disks it waits for."

  - interval: 5s
    input_series:
      - {series: 'tenure_up{instance="a"}', values: '1 0 0 0 0'}
      - {series: 'tenure_up{instance="b"}', values: '1 0 1 0 1'}
    alert_rule_test:
      - {alertname: TenureDaemonDown, eval_time: 10s}
      - alertname: TenureDaemonDown
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "tenured on a does not answer."
              action: "Unless it left the cluster, start it before the fence time, or the host is reset."

  - interval: 1m
    input_series:
      - {series: 'up{job="tenure",instance="a"}', values: '1 0x5'}
      - {series: 'up{job="other",instance="b"}', values: '0x6'}
    alert_rule_test:
      - {alertname: TenureNotScraped, eval_time: 2m}
      - alertname: TenureNotScraped
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: tenure}
            exp_annotations:
              summary: "a is down, serves no metrics, or is scraped too seldom to warn of a reset."

  - interval: 1m
    input_series:
      - {series: 'tenure_host_state{instance="a",state="joining"}', values: '1x9'}
      - {series: 'tenure_host_state{instance="b",state="joining"}', values: '1 1 0x7'}
      - {series: 'tenure_host_state{instance="b",state="joined"}', values: '0 0 1x7'}
    alert_rule_test:
      - {alertname: TenureHostNotJoined, eval_time: 4m}
      - alertname: TenureHostNotJoined
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, state: joining}
            exp_annotations:
              summary: "a has no host ID, so it can take no lease."
              action: "`tenure status` there says why."

  - interval: 1m
    input_series:
      - {series: 'tenure_host_was_reset{instance="a"}', values: '0 0 1x90'}
      - {series: 'tenure_host_was_reset{instance="b"}', values: '0x92'}
    alert_rule_test:
      - {alertname: TenureHostWasReset, eval_time: 1m}
      - {alertname: TenureHostWasReset, eval_time: 70m}
      - alertname: TenureHostWasReset
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "Tenure had a reset."
              action: "`tenure status` there says why."

  # It is reset again at minute 181.
  - interval: 1m
    input_series:
      - {series: 'tenure_host_was_reset{instance="a"}', values: '1x180 stale _x3 1x90'}
      - {series: 'tenure_host_uptime_seconds{instance="a"}', values: '60+60x180 stale _x3 60+60x90'}
    alert_rule_test:
      - {alertname: TenureHostWasReset, eval_time: 170m}
      - {alertname: TenureHostWasReset, eval_time: 260m}
      - alertname: TenureHostWasReset
        eval_time: 190m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "Tenure had a reset."
              action: "`tenure status` there says why."

  - interval: 1m
    input_series:
      - {series: 'tenure_late_renewals_total{instance="a"}', values: '0x15 1 2 3 4'}
      - {series: 'tenure_late_renewals_total{instance="b"}', values: '0x15 1 1 2 2'}
    alert_rule_test:
      - {alertname: TenureRenewalsLate, eval_time: 17m}
      - alertname: TenureRenewalsLate
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "Renewals on a are often late."
              action: "The log says whether they waited for the disks or for the daemon."

  - interval: 1m
    input_series:
      - {series: 'tenure_lease_entries{instance="a"}', values: '3800x9'}
      - {series: 'tenure_lease_entries{instance="b"}', values: '3600x9'}
      - {series: 'tenure_lease_entries_limit{instance="a"}', values: '4096x9'}
      - {series: 'tenure_lease_entries_limit{instance="b"}', values: '4096x9'}
    alert_rule_test:
      - {alertname: TenureLeaseRoomLow, eval_time: 4m}
      - alertname: TenureLeaseRoomLow
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "a is near its limit of leases."

  - interval: 1m
    input_series:
      - {series: 'tenure_acquire_duration_seconds_count{instance="a",outcome="unavailable"}', values: '0 0 1x9'}
      - {series: 'tenure_acquire_duration_seconds_count{instance="b",outcome="busy"}', values: '0+9x11'}
    alert_rule_test:
      - {alertname: TenureAcquiresUnavailable, eval_time: 1m}
      - {alertname: TenureAcquiresUnavailable, eval_time: 10m}
      - alertname: TenureAcquiresUnavailable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, outcome: unavailable}
            exp_annotations:
              summary: "Acquires on a fail for want of disks or of a host ID."

  - interval: 5s
    input_series:
      - {series: 'tenure_disk_state{instance="a",disk="0",state="ok"}', values: '1x6'}
      - {series: 'tenure_disk_state{instance="a",disk="1",state="ok"}', values: '1 0x5'}
      - {series: 'tenure_disk_state{instance="a",disk="2",state="ok"}', values: '1 0x5'}
      - {series: 'tenure_disk_state{instance="b",disk="0",state="ok"}', values: '1x6'}
      - {series: 'tenure_disk_state{instance="b",disk="1",state="ok"}', values: '1 0x5'}
      - {series: 'tenure_disk_state{instance="b",disk="2",state="ok"}', values: '1x6'}
    alert_rule_test:
      - {alertname: TenureNoDiskMajority, eval_time: 10s}
      - alertname: TenureNoDiskMajority
        eval_time: 15s
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "a cannot use a majority of the disks."

  - interval: 1m
    input_series:
      - {series: 'tenure_disk_state{instance="a",disk="1",state="ok"}', values: '0x9'}
      - {series: 'tenure_disk_state{instance="b",disk="1",state="ok"}', values: '0x9'}
      - {series: 'tenure_disk_state{instance="b",disk="2",state="ok"}', values: '0 0 1x7'}
    alert_rule_test:
      - {alertname: TenureDiskNotOk, eval_time: 2m}
      - alertname: TenureDiskNotOk
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, disk: "1"}
            exp_annotations:
              summary: "Disk 1 is not ok for 2 of the hosts."
              action: "Take no other disk down. `tenure status` says what is wrong with it."

  - interval: 1m
    input_series:
      - {series: 'tenure_disk_state{instance="a",disk="0",state="ok"}', values: '0x9'}
      - {series: 'tenure_disk_state{instance="a",disk="0",state="unreachable"}', values: '1x9'}
      - {series: 'tenure_disk_state{instance="b",disk="0",state="ok"}', values: '1x4 0x4'}
      - {series: 'tenure_disk_state{instance="b",disk="0",state="unreachable"}', values: '0x4 1x4'}
    alert_rule_test:
      - {alertname: TenureHostLacksDisk, eval_time: 8m}
      - alertname: TenureHostLacksDisk
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, disk: "0", state: unreachable}
            exp_annotations:
              summary: "a lacks disk 0, which other hosts have."
              action: "Mend its path. To take another disk down now would reset it."

  - interval: 1m
    input_series:
      - {series: 'tenure_disk_latency_seconds{instance="a",disk="1"}', values: '0.3x9'}
      - {series: 'tenure_disk_latency_seconds{instance="b",disk="1"}', values: '0.3x9'}
      - {series: 'tenure_disk_latency_seconds{instance="c",disk="1"}', values: '0.01x9'}
      - {series: 'tenure_disk_latency_seconds{instance="a",disk="2"}', values: '5x9'}
      - {series: 'tenure_disk_latency_seconds{instance="b",disk="2"}', values: '0.01x9'}
      - {series: 'tenure_disk_latency_seconds{instance="c",disk="2"}', values: '0.01x9'}
    alert_rule_test:
      - {alertname: TenureDiskSlow, eval_time: 1m}
      - alertname: TenureDiskSlow
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, disk: "1"}
            exp_annotations:
              summary: "Disk 1 is slow, which delays takeovers."

  - interval: 1m
    input_series:
      - {series: 'tenure_disk_bad_sectors{instance="a",disk="1"}', values: '1x20'}
      - {series: 'tenure_disk_bad_sectors{instance="b",disk="1"}', values: '0x20'}
      - {series: 'tenure_disk_bad_sectors{instance="b",disk="2"}', values: '1 1 0x18'}
    alert_rule_test:
      - {alertname: TenureBadSectors, eval_time: 14m}
      - alertname: TenureBadSectors
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, disk: "1"}
            exp_annotations:
              summary: "Disk 1 has bad sectors."
              action: "`tenure dump --disagree` lists them."

  - interval: 1m
    input_series:
      - {series: 'tenure_dead_host{instance="a",job="tenure",name="c"}', values: '_ _ 1 stale'}
      - {series: 'tenure_dead_host{instance="b",job="tenure",name="c"}', values: '_ _ 1 stale'}
    alert_rule_test:
      - {alertname: TenureHostDeclaredDead, eval_time: 1m}
      - {alertname: TenureHostDeclaredDead, eval_time: 15m}
      - alertname: TenureHostDeclaredDead
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: tenure, name: c}
            exp_annotations:
              summary: "c was found dead, and its leases may move."
              action: "`tenure lost` lists those that no other host has taken."

  - interval: 1m
    input_series:
      - {series: 'tenure_hosts{instance="a",job="tenure",state="live"}', values: '80 95x20'}
      - {series: 'tenure_hosts{instance="a",job="tenure",state="dead"}', values: '0x21'}
      - {series: 'tenure_host_ids{instance="a",job="tenure"}', values: '100x21'}
    alert_rule_test:
      - {alertname: TenureHostIdsLow, eval_time: 15m}
      - alertname: TenureHostIdsLow
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, job: tenure}
            exp_annotations:
              summary: "Few host IDs are spare, so a host that reboots must wait for its old one."

  - interval: 1m
    input_series:
      - {series: 'tenure_lease_kept_seconds{instance="a",job="tenure"}', values: '0 2 62 0'}
    alert_rule_test:
      - {alertname: TenureLeaseKept, eval_time: 1m}
      - {alertname: TenureLeaseKept, eval_time: 3m}
      - alertname: TenureLeaseKept
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: tenure}
            exp_annotations:
              summary: "a keeps a lease whose holder has ended."
              action: "`tenure status` on that host says what it waits for."

  - interval: 15s
    input_series:
      - {series: 'tenure_disk_state{instance="a",disk="0",state="failing"}', values: '1x9'}
      - {series: 'tenure_disk_state{instance="b",disk="0",state="failing"}', values: '0 0 1x7'}
      - {series: 'tenure_disk_state{instance="c",disk="0",state="failing"}', values: '0x9'}
      - {series: 'tenure_disk_state{instance="a",disk="1",state="unshared"}', values: '1 1 1 0x6'}
      - {series: 'tenure_disk_state{instance="b",disk="1",state="unshared"}', values: '1x9'}
    alert_rule_test:
      - {alertname: TenureDiskFailing, eval_time: 45s}
      - alertname: TenureDiskFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, disk: "0"}
            exp_annotations:
              summary: "Disk 0 fails the writes or reads of 2 of the hosts."
              action: "It may be read-only or out of space. `tenure status` gives the error."
      - {alertname: TenureDiskUnshared, eval_time: 45s}
      - alertname: TenureDiskUnshared
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: b, disk: "1", state: unshared}
            exp_annotations:
              summary: "b does not share disk 1 with some host."
              action: "One of them has a snapshot or a copy of the LUN. `tenure status` there says which."

  # A degraded disk still counts towards the majority.
  - interval: 15s
    input_series:
      - {series: 'tenure_disk_state{instance="a",disk="0",state="ok"}', values: '1x9'}
      - {series: 'tenure_disk_state{instance="a",disk="1",state="ok"}', values: '0x9'}
      - {series: 'tenure_disk_state{instance="a",disk="1",state="degraded"}', values: '1x9'}
      - {series: 'tenure_disk_state{instance="a",disk="2",state="ok"}', values: '0x9'}
    alert_rule_test:
      - {alertname: TenureNoDiskMajority, eval_time: 2m}

  - interval: 1m
    input_series:
      - {series: 'tenure_disk_failures_total{instance="a",disk="0",op="read"}', values: '0+1x20'}
      - {series: 'tenure_disk_failures_total{instance="a",disk="1",op="read"}', values: '0 90x19'}
    alert_rule_test:
      - {alertname: TenureDiskErrors, eval_time: 10m}
      - alertname: TenureDiskErrors
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, disk: "0"}
            exp_annotations:
              summary: "Requests to disk 0 keep failing."

  # A failover that ends raises nothing. A guest that is tried again and again still does.
  - interval: 1m
    input_series:
      - {series: 'tenure_guests_down{instance="a"}', values: '0 75 0x9 1 1 0 1 1 0 1 1'}
      - {series: 'tenure_guests_down{instance="b"}', values: '0 75 0x9'}
    alert_rule_test:
      - {alertname: TenureGuestsDown, eval_time: 7m}
      - alertname: TenureGuestsDown
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "1 of the guests that were lost with their hosts have not come back."
              action: "`tenure guests --problems` says why. Start each by hand, make room, or forget it."

  - interval: 1m
    input_series:
      - {series: 'tenure_disk_votes{instance="a",disk="0"}', values: '1x40 0x30'}
      - {series: 'tenure_disk_votes{instance="a",disk="2"}', values: '0x70'}
      - {series: 'tenure_disk_votes{instance="b",disk="2"}', values: '0x70'}
    alert_rule_test:
      - alertname: TenureDiskVotedOut
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, disk: "2"}
            exp_annotations:
              summary: "Disk 2 has had no vote for an hour."
              action: "`tenure status` says how it comes to vote again."

  # A snapshot raises nothing, and nor does a guest that asks not to be restarted.
  - interval: 1m
    input_series:
      - {series: 'tenure_guests{instance="a",restart="no"}', values: '2x70'}
      - {series: 'tenure_guests{instance="b",restart="no"}', values: '0x40 1x30'}
      - {series: 'tenure_guests{instance="b",restart="off"}', values: '1x70'}
    alert_rule_test:
      - alertname: TenureGuestsAtRisk
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, restart: "no"}
            exp_annotations:
              summary: "2 of the guests on a would stay down if it died."
              action: "`tenure guests --problems` says why. Mend that, or give the guest restart='no'."

  # On a, the trials of a new libvirt pass. On b they fail.
  - interval: 1m
    input_series:
      - {series: 'tenure_libvirt_blocked{instance="a"}', values: '0x4 1x1 0x4'}
      - {series: 'tenure_libvirt_blocked{instance="b"}', values: '1x10'}
    alert_rule_test:
      - alertname: TenureLibvirtBlocked
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, instance: b}
            exp_annotations:
              summary: "libvirt on b can start no guest, so none is restarted there."
              action: "`tenure doctor` there says why. After an upgrade, run `tenure libvirt qualify`."
