# Example alerts for Tenure. Scrape `tenure metrics --listen` on every host, as the job "tenure",
# every 5 s, or every second if the fence time is under 20 s.
#
# With several clusters, give each one's targets a label of their own, and add it to every `by`.
groups:
  - name: tenure-resets
    interval: 1s
    rules:
      - alert: TenureHostAboutToExpire
        expr: >
          tenure_renewal_age_seconds
          > (tenure_renew_interval_seconds + tenure_expiry_time_seconds) / 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot renew, and is about to kill its holders and be reset."
          action: "Run `journalctl -u tenured -p warning` there. It says which disks it waits for."

      # A hung daemon makes the scrape time out. It is spared for 14 s, or for half a short expiry.
      - alert: TenureDaemonDown
        expr: >
          (tenure_up == 0 or up{job="tenure"} == 0 and last_over_time(tenure_renewal_age_seconds[2m]))
          unless (
            max_over_time(tenure_up[14s]) == 1
            unless time() - max_over_time(timestamp(tenure_renewal_age_seconds)[15s:1s])
            > last_over_time(tenure_expiry_time_seconds[15s]) / 2)
        labels: {severity: critical}
        annotations:
          summary: "tenured on {{ $labels.instance }} does not answer."
          action: "Unless it left the cluster, start it before the fence time, or the host is reset."

  - name: tenure-hosts
    interval: 5s
    rules:
      - alert: TenureNotScraped
        expr: >
          up{job="tenure"} == 0
          or 60 / count_over_time(up{job="tenure"}[1m]) > 0.3 * tenure_expiry_time_seconds
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, serves no metrics, or is scraped too seldom to warn of a reset."

      - alert: TenureHostNotJoined
        expr: tenure_host_state{state="joining"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no host ID, so it can take no lease."
          action: "`tenure status` there says why."

      - alert: TenureHostWasReset
        expr: >-
          tenure_host_was_reset == 1
          unless (tenure_host_was_reset offset 1h == 1 unless tenure_host_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "Tenure had {{ $labels.instance }} reset."
          action: "`tenure status` there says why."

      # An upgrade of libvirt shows here for the half minute that its trials take.
      - alert: TenureLibvirtBlocked
        expr: tenure_libvirt_blocked == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "libvirt on {{ $labels.instance }} can start no guest, so none is restarted there."
          action: "`tenure doctor` there says why. After an upgrade, run `tenure libvirt qualify`."

      - alert: TenureRenewalsLate
        expr: increase(tenure_late_renewals_total[15m]) > 2.5
        labels: {severity: warning}
        annotations:
          summary: "Renewals on {{ $labels.instance }} are often late."
          action: "The log says whether they waited for the disks or for the daemon."

      - alert: TenureLeaseRoomLow
        expr: tenure_lease_entries / tenure_lease_entries_limit > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near its limit of leases."

      - alert: TenureAcquiresUnavailable
        expr: increase(tenure_acquire_duration_seconds_count{outcome="unavailable"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Acquires on {{ $labels.instance }} fail for want of disks or of a host ID."

      - alert: TenureNoDiskMajority
        expr: avg without (disk) (sum without (state) (tenure_disk_state{state=~"ok|degraded"})) < 0.5
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use a majority of the disks."

      - alert: TenureDiskUnshared
        expr: tenure_disk_state{state="unshared"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not share disk {{ $labels.disk }} with some host."
          action: "One of them has a snapshot or a copy of the LUN. `tenure status` there says which."

  # One alert for the cluster, however many hosts see the trouble.
  - name: tenure-cluster
    rules:
      - alert: TenureDiskNotOk
        expr: count by (job, disk) (tenure_disk_state{state="ok"} == 0)
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} is not ok for {{ $value }} of the hosts."
          action: "Take no other disk down. `tenure status` says what is wrong with it."

      # Most hosts have the disk, so the trouble is with these hosts' paths to it.
      - alert: TenureHostLacksDisk
        expr: >
          tenure_disk_state{state=~"unreachable|failing|foreign|empty"} == 1
          and on (job, disk) avg by (job, disk) (tenure_disk_state{state="ok"}) >= 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks disk {{ $labels.disk }}, which other hosts have."
          action: "Mend its path. To take another disk down now would reset it."

      - alert: TenureDiskFailing
        expr: count by (job, disk) (tenure_disk_state{state="failing"} == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} fails the writes or reads of {{ $value }} of the hosts."
          action: "It may be read-only or out of space. `tenure status` gives the error."

      # Errors that are too rare for any host to call the disk degraded.
      - alert: TenureDiskErrors
        expr: sum by (job, disk) (increase(tenure_disk_failures_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Requests to disk {{ $labels.disk }} keep failing."

      # A takeover needs about 25 requests one after another.
      - alert: TenureDiskSlow
        expr: quantile by (job, disk) (0.5, tenure_disk_latency_seconds) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} is slow, which delays takeovers."

      - alert: TenureBadSectors
        expr: max by (job, disk) (tenure_disk_bad_sectors) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} has bad sectors."
          action: "`tenure dump --disagree` lists them."

      - alert: TenureHostDeclaredDead
        expr: max by (job, name) (max_over_time(tenure_dead_host[5m]))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} was found dead, and its leases may move."
          action: "`tenure lost` lists those that no other host has taken."

      # A host leaves the metric out while the disks are slow to answer.
      - alert: TenureGuestsDown
        expr: max by (job) (max_over_time(tenure_guests_down[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} of the guests that were lost with their hosts have not come back."
          action: "`tenure guests --problems` says why. Start each by hand, make room, or forget it."

      # A definition is marked as changing for as long as a snapshot or a block job takes.
      - alert: TenureGuestsAtRisk
        expr: tenure_guests{restart="no"} > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the guests on {{ $labels.instance }} would stay down if it died."
          action: "`tenure guests --problems` says why. Mend that, or give the guest restart='no'."

      - alert: TenureDiskVotedOut
        expr: min by (job, disk) (tenure_disk_votes) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} has had no vote for an hour."
          action: "`tenure status` says how it comes to vote again."

      - alert: TenureLeaseKept
        expr: tenure_lease_kept_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps a lease whose holder has ended."
          action: "`tenure status` on that host says what it waits for."

      - alert: TenureHostIdsLow
        expr: max by (job) (tenure_hosts{state="live"} / ignoring (state) tenure_host_ids) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Few host IDs are spare, so a host that reboots must wait for its old one."
