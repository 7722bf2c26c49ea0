# Mutations, before 0.5.0

The code at `66bfd809` has 1,224 [mutations](../../docs/dev/testing.md#mutations). Of those, 1,047 ran to a verdict, and 177 did not.

| At `66bfd809` | Mutations |
| --- | --: |
| Caught by its story | 677 |
| Caught by its unit test or pytest case | 280 |
| Caught by a seed | 20 |
| Survived its test | 70 |
| Not run: its test is in `tests/alone` | 83 |
| Not run: it edits a header, which means a long build | 31 |
| Not run, or timed out, for lack of processors | 63 |

## How it ran

It ran on a shared 32-core machine, mostly at a load of 100 to 300. So it was not `scripts/mutate` itself, but its tables and its judge under a cheaper driver:

- It compiled only the edited files, mostly without optimisation, and linked them with one finished build.
- It ran a mutation's test, and seeds only if there was none: 500, where `scripts/mutate` tries 50,000.
- It ran each pytest case with the defence too, and each failed seed, but no story or unit test. CI runs those.
- At such a load a pytest case can fail for want of time, which counts as caught. Six failed with the defence in place, and passed so on a second run, which is the one that counts here.

## The survivors

Most had lost their case to a later defence. Above all, a claim now ripens, so a story of one disk that lies passes without the older rule that it was written for.
Such a mutation now turns that backup off too, and its story must pass with only the backup off. Four name another story, and two stories have more seeds.
A story for another found [F300](../bugs/F300.md).

| Of the 70 that survived their tests | Mutations |
| --- | --: |
| Mended, and then caught once. Most ran at `66bfd809`, and none on the final code. | 50 |
| Still survive | 20 |

These still survive. Eight have a pytest case on real processes, and may be no true survivors: most of those look for a wrong grant for a few seconds, and a starved host may make none in that time.

| Mutation | Test | Defence |
| --- | --- | --- |
| `a-takeover-beside-a-far-disk-reads-the-table` | A story | A takeover waits for a far disk once, and not at each step of a search of the cache. |
| `an-unanswered-pulse-ends-leave` | A story | Nor while a peer's pulse is unanswered on another, which it may take for slow. |
| `area-older-needs-every-disk` | A story | An area that is older than its record clears nobody, unless no disk has a newer one. |
| `audit-starts-after-reconnect` | A story | A read that began before a disk reconnected is no audit of it. |
| `ballot-distrusts-partial-area` | A story | An area that could not be read in full does not clear its host. |
| `batch-follows-its-holder` | A story | With a cache, the waiters for one host's leases do not all read the table as they ask. |
| `copies-of-a-pulse-keep-the-disks-pace` | A fixed seed | Copies of a late pulse must not fill its host's share of a narrow array. |
| `few-hosts-look-for-a-survivor` | A story | A few hosts that reboot find the one that did not, however many IDs there are. |
| `holder-census-repeats` | pytest | A process can fork and exit while the daemon looks, so it looks again. |
| `holder-includes-cgroup` | pytest | A descendant that has dropped its mark is still in its holder's cgroup. |
| `holder-includes-descendants` | pytest | A lease stays held while anything that its holder started runs. |
| `holder-outlives-socket` | pytest | A closed socket does not show that a holder has stopped writing. |
| `leaders-drain-by-default` | pytest | A campaign that names no image disks waits for every disk. |
| `lent-socket-holds-the-real-one` | pytest | That service keeps the lease if the run and its keeper are killed. |
| `lone-request-claims-at-once` | A story | It claims at once again when it has met none. |
| `losers-outwait-the-drain` | A story | A takeover's losers leave crowded disks to its drain check. |
| `reload-probes-for-a-copy` | pytest | A copy can have the last renewal, but not a write that is made during the reload. |
| `restart-awaits-old-sockets` | pytest | Whoever has a holder's socket to an earlier daemon is still a holder. |
| `storm-front-stands-in-line` | A story | The first in rank shows that it waits, as its claim may be slow to land. |
| `verdict-read-starts-late` | A story | Silence counts only in a read that started after the deadline. |

## Newer mutations

12 were added after `66bfd809`, and were not part of this run:
`a-clone-replaces-nothing`, `a-growth-answers-for-its-own`, `a-missed-host-is-outwaited`, `a-pulse-names-a-far-disk`, `a-silent-host-may-predate-a-gap`,
`a-start-ends-a-gap`, `a-witness-closes-a-start`, `leave-is-never-forgotten`, `one-slow-answer-skips-no-read-back`, `status-doubts-an-old-area`,
`the-notebook-dates-a-proved-expiry`, `the-slack-grows-with-the-interval`.

The fixes since `66bfd809` make a new host wait in more cases, so they may hide other defences that were caught there.

## Not run

For lack of processors. Most have no test but the seeds, and several guard the ballot and the verdict themselves:
`area-cache-follows-record`, `audit-after-reconnect`, `audit-ends-in-blind-trust`, `ballot-closes-on-cancel`, `ballot-reads-a-majority`, `ballot-reads-after-writing`,
`ballot-yields-to-claims`, `blind-joiners-spare-a-needed-disk`, `board-is-mended`, `claim-backs-off`, `claim-checks-door`, `claim-closes-half-closed-door`,
`claim-needs-a-majority`, `claim-reads-nonce-back`, `claim-roll-call`, `drain-before-takeover`, `drain-duty-is-inherited`, `drain-for-inherited-filter`,
`drain-is-adopted`, `drain-starts-after-the-death`, `drain-starts-anew-per-epoch`, `expiry-is-reported`, `failing-disks-give-way-for-longer`,
`feeder-leaves-running-device`, `feeder-reads-clock-after-feed`, `feeder-shrinks-timeout`, `generation-floor-in-record`, `generation-guess-is-checked`,
`grant-checks-expiry`, `image-disks-are-in-the-claim`, `image-disks-before-maintenance`, `label-names-the-cluster`, `label-read-on-reconnect`,
`leaders-name-their-image-disks`, `offer-debt-is-settled`, `offer-debt-outlasts-the-offer`, `offer-is-taken-once`, `read-takes-newest-copy`, `renewal-stops-at-expiry`,
`renewal-zero-dated-from-arming`, `repair-drains-first`, `repair-holds-a-lease`, `restart-keeps-unended-writes`, `restart-notes-a-write-before-sending`,
`run-strays-in-the-cgroup`, `share-does-not-starve-writers`, `share-drains-for-a-dead-reader`, `share-keeps-its-own-host-out`, `share-needs-a-majority`,
`share-raises-the-floor`, `share-yields-to-writers`, `snapshots-are-noticed`, `status-shows-a-drain`, `status-shows-no-waiter-as-holder`, `verdict-clock-restarts`,
`verdict-needs-a-majority`, `verdict-on-failed-claim`, `verdict-skips-only-a-minority`, `verdict-skips-only-one-renewal`, `witnesses-overrule-a-judge`,
`write-error-is-aborted`, `write-needs-a-majority`, `write-one-in-flight`.

Those that edit a header:
`a-read-begins-under-its-rules`, `a-standby-disk-is-in-use`, `absent-disks-count`, `an-unaudited-heir-heeds-the-board`, `area-reads-are-limited`,
`audit-posts-generations`, `blank-disk-completes-no-audit`, `commands-stop-when-interrupted`, `date-allows-for-drift`, `date-allows-for-unseen-pulses`,
`date-follows-the-interval`, `drain-for-hidden-record`, `generation-above-the-dead`, `generation-floor-on-board`, `gone-but-answering-is-not-waived`,
`gone-ends-with-a-repair`, `gone-is-not-waived-while-connecting`, `idle-waiter-is-passed`, `image-disks-keep-disputes`, `image-disks-of-predecessors`,
`image-disks-that-disagree`, `late-pulse-delays-no-verdict`, `libvirt-a-copy-takes-leases-first`, `newcomers-compare-the-disks-again`, `newcomers-follow-the-wall-clock`,
`only-voters-make-a-majority`, `own-verdict-expires`, `queued-writes-hold-up-a-disarm`, `second-pulse-undoes-the-expiry`, `share-has-two-users`,
`unshared-disk-has-no-vote`.

Those whose test is in `tests/alone`:
`a-copied-bookmark-dates-nothing`, `a-journal-keeps-its-lease`, `a-mount-is-asked-about-once`, `a-name-takes-over-no-mount`, `a-name-that-leads-nowhere-names-nothing`,
`a-remount-shows-in-any-table`, `a-services-mount-keeps-leases`, `a-token-outlasts-its-deputy`, `a-wait-names-its-grant`, `a-write-carries-its-token`,
`aborted-release-may-run-on`, `aborted-release-waits-for-the-kernel`, `adopted-holder-gets-a-ledger`, `an-image-waits-for-its-writes`, `an-open-takes-over-no-mount`,
`an-unseen-state-may-have-changed`, `any-share-has-the-image`, `bookmarks-tell-mounts-apart`, `closing-drains-unless-counts-stand`, `closing-searches-again`,
`closing-sets-the-flag`, `closing-spares-lock-disks`, `closing-spares-other-writers`, `command-becomes-another`, `daemon-waits-for-a-mount`,
`failed-writeback-outlives-the-daemon`, `guest-writes-outlive-it`, `holder-aio-is-awaited-by-another`, `holder-busy-reader-is-excused`, `holder-busy-stranger-is-excused`,
`holder-dirty-pages`, `holder-enters-a-network`, `holder-failed-writeback-is-drained`, `holder-has-other-nodes`, `holder-io-uring`, `holder-memory-is-borrowed`,
`holder-memory-is-copied`, `holder-mounts-a-file-system`, `holder-network-is-kept`, `holder-socket-goes-on`, `holder-success-is-no-flush`, `holder-sync-in-a-process`,
`holder-uncounted-children`, `holder-writes-outlive-it`, `ledger-notes-reads`, `ledger-outlives-the-daemon`, `ledger-outlives-the-unit`, `ledger-shows-other-nodes`,
`ledger-shows-uncounted-children`, `ledger-tells-mounts-apart`, `libvirt-all-of-a-btrfs-is-adopted`, `libvirt-an-older-mount-keeps-a-pools-lease`,
`local-looks-can-deceive`, `mount-ids-tell-mounts-apart`, `mount-outlives-the-table`, `mount-through-a-loop-device`, `mounts-are-remembered`,
`named-device-keeps-its-lease`, `no-bookmark-means-new`, `offer-waits-for-the-kernel`, `orphans-hold-up-only-their-own-disk`, `plain-release-waits-for-the-kernel`,
`quotactl-shows-a-state`, `release-awaits-closed-rings`, `release-awaits-writes-in-flight`, `release-counts-running-children`, `resent-offer-is-checked`,
`restart-stays-armed-for-orphans`, `resumed-offer-may-run-on`, `resumed-release-may-have-a-ring`, `resumed-release-may-run-on`, `run-waits-for-its-mounts`,
`spent-bookmarks-go`, `stall-holds-its-own-array`, `stall-spares-grants`, `stall-spares-killed-holders`, `stall-spares-leaders`, `stall-spares-other-arrays`,
`stall-spares-other-writers`, `undated-mounts-may-be-new`, `unlisted-mounts-are-found`, `unmounts-are-noted`, `unnamed-pages-are-dropped`.
