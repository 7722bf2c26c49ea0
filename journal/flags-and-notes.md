# Flags and notes

This is the design, which is built. Every figure is from a model unless it says otherwise. [Searching the cache](searching-the-cache.md) and [Writing the cache](writing-the-cache.md) have what changed on the way, and what it then measured.

## The problem

A ballot reads one sector for each host ID, from every array. Pages take away the cost of density, but not that. At 2,000 hosts it is 1.3 MiB, which allows 600 acquires a second.
The targets, with 300,000 leases on those hosts, are 100 KiB and 3,000 a second, a batch of 150 in 30 ms, and a cold start in 20 s. The cold start of 60,000 leases on 800 hosts must stay under 3 s.

While each sector has one writer, a ballot must read a sector of each host, or wait for some other host to answer. So a cheaper ballot needs sectors that many hosts write, and must survive their late writes.

## The design

IDs form *groups* of 64. In each of the 48 rows, a group has a *cell* of two sectors that anybody may write: a *flag* with a random nonce, and a *note* that sums up the group's 64 pages.
A note is *fresh* while the flag has its nonce. A claim is *announced* on a disk once a flag has landed after its page. A ballot reads a row's flags and notes, and then the pages of only those groups whose notes are stale or match.

**The cache only picks the suspects, and gives a floor.** Their records are then read from a majority, and judged as today. The table always has the whole truth, so any ballot may read that instead.

It is safe because of one fact. A note's pages were read after its nonce had landed for the last time. So if a flag has that nonce, the note covers every page that was announced on that disk. A late write can only make a cell stale.

Three things go with it:

- **Calls.** A large batch writes no flags. It *calls* for a *sweep*, in which one host refreshes the group's 48 cells. Of hosts that call together, the last sweeps for all.
- **Unpaged hosts.** A record may say that its host has no pages. The table has one more cell, whose note lists those IDs, and they are always suspects. That is for small fleets, slow disks, full rows and heirs.
- **Gates.** Spare IDs lie behind sectors whose only written value is "open". Nobody reads them until then. The gates and the table's cell are the *head*, which each ballot reads in one request.

## Options

`build/bin/tenure-cost-model` has one array's queue, at 0.5 ms, 50,000 IOPS and 1,000 MiB/s, with each host's window and its pulses. Processors cost nothing, and no two hosts race for a name.
For release 0.3.0 at 800 hosts it gives 1,652 acquires a second and 541 KiB, where the simulator gave 1,550 and 535.

| Design | A ballot |
| --- | --- |
| `filters` | Reads the table, and the areas that match, as 0.3.0 does |
| `pages` | Reads its row of every ID |
| `paced` | Uses flags and notes, and has fewer rows in flight when many notes are stale |
| `last-flag` | The same with no pacing. In a crowd, only the last host to flag a cell writes its note. |
| `table` | As `paced`, but a large batch writes its flags and reads the table. It needs no further rule. |
| **`calls`** | As `paced`, but a large batch calls for a sweep. **Chosen.** |

| 2,000 hosts, 300,000 leases, uneven | `filters` | `pages` | `paced` | `last-flag` | `table` | **`calls`** |
| --- | --: | --: | --: | --: | --: | --: |
| A lone acquire, ms | 5.72 | 2.48 | 1.29 | 1.30 | 1.29 | 1.29 |
| Its requests | 24.3 | 6.00 | 11.0 | 11.0 | 11.0 | 11.0 |
| Its KiB | 2,695 | 1,336 | 82.6 | 82.6 | 82.5 | 82.5 |
| Acquires a second | 254 | 604 | 3,550 | 3,622 | 3,550 | 3,550 |
| KiB for each, at 3,000 a second | 685 | 942 | 87.9 | 87.2 | 88.8 | 88.8 |
| Hot names, ms | 48.0 | 20.6 | 1.37 | 1.38 | 1.37 | 1.37 |
| The same with 20 waiters each, ms | 48.9 | 21.2 | 8.47 | 8.18 | 8.26 | 8.26 |
| A batch of 150, ms | 20.8 | 86.8 | 11.6 | 12.2 | 23.4 | 23.2 |
| Taking over from 40 hosts, s | 0.44 | 2.42 | 0.45 | 0.38 | 0.63 | 0.45 |
| From half of all, s | 10.7 | 53.4 | 13.9 | 9.16 | 14.7 | 8.70 |
| Cold start, s | 21.2 | 105 | 20.2 | 16.2 | 27.5 | 8.21 |
| The same, asked over 1 s | 21.3 | 105 | 20.5 | 19.7 | 27.6 | 11.6 |
| The same, with every name in a dead host's page | 21.2 | 105 | 55.0 | 23.7 | 27.6 | 18.9 |
| Recovery from an overload, s | Never | Never | 22.0 | 46.0 | Never | 23.0 |
| From a stall, s | Never | Never | 32.0 | 35.0 | Never | 30.0 |

| `--hosts 800 --leases 75 --even` | `filters` | `pages` | `paced` | `last-flag` | `table` | **`calls`** |
| --- | --: | --: | --: | --: | --: | --: |
| A lone acquire, ms | 1.67 | 1.69 | 1.29 | 1.29 | 1.29 | 1.29 |
| Its KiB | 541 | 536 | 57.5 | 57.5 | 57.5 | 57.5 |
| Acquires a second | 1,652 | 1,524 | 3,926 | 4,087 | 3,926 | 3,926 |
| Hot names, ms | 2.74 | 3.05 | 1.36 | 1.36 | 1.37 | 1.37 |
| A batch of 150, ms | 1.69 | 50.9 | 9.78 | 9.53 | 4.16 | 20.4 |
| Taking over from 40 hosts, s | 0.03 | 0.87 | 0.38 | 0.24 | 0.09 | 0.29 |
| Cold start, s | 0.48 | 17.2 | 8.05 | 2.74 | 1.75 | 1.80 |
| The same, asked over 1 s | 1.00 | 17.2 | 8.47 | 4.11 | 1.76 | 2.78 |
| The same, with every name in a dead host's page | 0.48 | 17.3 | 11.1 | 4.58 | 1.76 | 3.59 |
| Recovery from an overload, s | Never | Never | 15.0 | 7.01 | Never | 13.0 |
| From a stall, s | Never | Never | 18.0 | 14.0 | Never | 14.0 |

| 100 hosts, 75 each | `filters` | `pages` | `paced` | `last-flag` | `table` | **`calls`** |
| --- | --: | --: | --: | --: | --: | --: |
| A lone acquire, ms | 1.21 | 1.23 | 1.29 | 1.29 | 1.29 | 1.29 |
| Its KiB | 74.5 | 69.0 | 43.5 | 43.5 | 43.5 | 43.5 |
| Acquires a second | 24,529 | 7,039 | 4,087 | 4,430 | 4,087 | 4,087 |
| A batch of 150, ms | 1.23 | 7.58 | 9.76 | 8.94 | 3.66 | 19.9 |
| Cold start, s | 0.01 | 0.33 | 0.84 | 0.35 | 0.17 | 0.33 |

| 200 hosts, 1,000 each | `filters` | `pages` | `paced` | `last-flag` | `table` | **`calls`** |
| --- | --: | --: | --: | --: | --: | --: |
| A lone acquire, ms | 19.4 | 1.30 | 1.30 | 1.30 | 1.31 | 1.31 |
| Its KiB | 9,316 | 136 | 61.9 | 60.6 | 60.2 | 60.2 |
| Acquires a second | 55.0 | 4,520 | 3,848 | 4,170 | 3,848 | 3,848 |
| A batch of 150, ms | 33.6 | 12.5 | 13.8 | 13.0 | 36.0 | 24.8 |
| Cold start, s | 3.34 | 1.47 | 4.38 | 2.11 | 3.73 | 1.91 |

| 800 hosts, 1,000 each | `filters` | `pages` | `paced` | `last-flag` | `table` | **`calls`** |
| --- | --: | --: | --: | --: | --: | --: |
| A lone acquire, ms | 73.0 | 1.69 | 1.37 | 1.37 | 1.37 | 1.37 |
| Its KiB | 37,031 | 536 | 140 | 140 | 140 | 140 |
| Acquires a second | 1.00 | 1,524 | 2,903 | 3,022 | 2,903 | 2,903 |
| A batch of 150, ms | 130 | 50.9 | 30.9 | 30.5 | 132 | 42.5 |
| Cold start, s | 54.9 | 21.7 | 51.0 | 61.8 | 56.5 | 22.6 |

Requests and KiB are for each array, and include the release. Rates have a p99 under 50 ms, with hosts chosen by Zipf's law. Hot names are 20 that pass from host to host.
An overload is three times the highest rate for 10 s. After it, or a stall of 30 s, acquires go on at 3,000 a second. "Never" is over 60 s.

Those are for seed 1. Over three seeds, `calls` on the large fleet gave 3,550 to 3,696 a second, cold starts of 7.5 to 11.6 s, and 8.7 to 10.9 s for half of all hosts.

| `calls` on the large fleet | KiB | A second | Batch, ms | Cold start, s |
| --- | --: | --: | --: | --: |
| As chosen | 83 | 3,550 | 23 | 8.2 |
| Groups of 32 | 108 | 3,146 | 25 | 13.0 |
| Groups of 128 | 96 | 3,022 | 25 | 10.1 |
| 24 rows, which cannot hold 4,096 leases | 87 | 3,410 | 20 | 12.8 |
| `--eager`: a grant writes the record too, and a release the record and the entry | 84 | **2,903** | 23 | 8.2 |
| 5,000 hosts | 146 | 2,326 | 30 | 52 |

So marking an entry as held must write only its sector, and a release only its page.

These were ruled out on paper:

| Option | Why not |
| --- | --- |
| One host keeps each row's index, so that every sector has one writer | A claim waits for that host's poll, and its death stops the row for a fence time. |
| A batch turns the cache off, and all read pages | That is the `pages` column. |
| A claimant adds its name to the last note, and reads no pages | It must know that nobody flagged in between, which takes a mutex and two more round trips. |
| A high-water mark for the IDs in use | A late write lowers it. |

### What it costs

- **Recovery misses its 15 s** at 3,000 acquires a second, which leave little to spare: 23 to 24 s after an overload, and 30 to 31 s after a stall. At 2,000 a second both take 16 s, and at 1,000 they take 12 s and 8 s.
- **The cold start of 800 hosts has little slack:** 1.8 to 2.8 s, against 0.5 s with filters. If dead hosts' pages still have every name, it misses, at 3.6 s. Should that bear out, a large batch in such a fleet can go unpaged, with no new rule.
- **Small fleets and slow disks do better by the table.** 100 hosts get six times the rate, and a takeover on a disk that takes 1 s is 20 times as quick. So they keep to it.
- **Latency keeps notes stale for longer.** At 5 ms the large fleet gets 2,326 acquires a second, and a batch takes 185 ms. At 10 ms, 1,500 a second on 800 hosts have a p99 of 125 ms, against 48 ms with filters.
- **Nothing is deleted.** The table stays, and 42 rules come on top of it.

## Sectors

[The disk format](../docs/dev/disk-format.md#the-cache) has them.

## Rules

Each name is a switch in `tools/model/cache/rules.h`.

### A ballot

1. On each disk, write the record, the entries, and for each row the page and a new nonce to the own group's flag. Read the row's notes meanwhile.
2. Once a majority has acknowledged all that, *search*. On each disk, read the head, the row's flags, the own group's pages, and those of each group whose note matches.
3. If the own flag stands, send its note, and do not wait for that.
4. Pass a group if a note that does not match has a nonce that its flag has had during this search, and take its floor. Read every other group's pages, and take their floors. An ID whose page has a key that is sought is a suspect.
5. The claim *holds* on each disk that had acknowledged step 1 when the search began, and answered the search on the same connection. The search counts if it holds on a majority, and a majority with vouched caches answered. If not, flag and search again.
6. Unite the suspects and floors of all disks that answered. Prove each suspect's record by a read that begins after step 1, and go on as today. A higher generation or a taken offer needs no flag, as the slot stays.

| Rule | It says |
| --- | --- |
| `claim-opens-gate` | A host writes its gate with its first record on each connection. Neither counts without the other. |
| `claim-raises-flag` | Every ballot announces, even if it had the slot before. |
| `flag-must-stand` | A flag that was sent before its page was acknowledged counts only if the search finds it unchanged. |
| `look-after-second-flag` | The second flag follows the page, and so need not stand. But the whole search is made again. |
| `nonce-is-sent-once` | A flag or call that failed is never sent again, and gets no note or reply. This is unlike a pulse. Nobody drains for it. |
| `page-on-each-connection` | A page that is yet to be announced is written again on each new connection. |
| `flags-after-claim`, `head-after-claim` | Only reads that begin after step 1 count. A row's note may be of any age. |
| `bad-cell-is-stale`, `bad-gate-is-open`, `bad-page-matches` | A bad sector is never taken for a blank one. A note over a bad page matches every key. |
| `writer-seeks-readers` | A writer seeks the keys of both roles. So does a reader that has image disks or presents, though the model has neither. Other readers skip readers' keys. |

### Notes and pages

To *refresh* a cell is to write a flag, read the pages and send the note. Anybody may, at any time.

| Rule | It says |
| --- | --- |
| `pages-after-flag` | A note's pages are read from that disk, after its flag was acknowledged. |
| `note-has-own-nonce` | Only a flag's writer sends its note. |
| `note-has-floor` | A note's floor is the highest of its pages'. |
| `note-keeps-the-dead` | A note has every slot's key, and knows of no verdict. |
| `page-has-floor` | A page has its record's floor, so one that drops a slot covers that generation. |
| `debt-has-slot`, `bequest-has-slot` | A taken offer and a bequest each keep a slot, in a role that every ballot seeks. |
| `heir-raises-floor` | An heir's floor starts at its generation clock, which is past its predecessor's fence deadline. |
| `dead-giver-raises-floor` | Before a host forgets a taken offer, it raises its floor to its clock and to every floor that it read. A presenter doubts its giver by the floors that it found. |

### Calls

On each disk: write a nonce to the group's call, rest, and poll the call and the reply. If the call is still the host's own, it sweeps and then replies. Otherwise it waits for a reply. Either takes the place of the flags in step 1.

| Rule | It says |
| --- | --- |
| `call-after-pages` | The call is sent once the pages are acknowledged. |
| `sweep-after-call` | A sweep begins once its call is acknowledged. |
| `reply-after-flags` | The reply is sent once the flags of all rows are acknowledged. |
| `reply-names-later-call` | A reply counts only if the host has read its nonce in the call, after its own was acknowledged. |
| `call-times-out` | After eight polls, the host writes its own flags. |

### Hosts without pages

A host may drop its pages, and say `unpaged`, whenever it has no ballot under way. The old pages stay on the disks. Its claims are then announced by the table's flag, once for each connection and each such spell.

A search assumes the gates and table notes that the host knew before it began. If a disk's table flag differs from that note, every open ID is a suspect. So is each ID behind a gate that is newly open. The host may search again instead.

| Rule | It says |
| --- | --- |
| `table-flag-after-record` | That flag is sent once the record is acknowledged. |
| `records-after-flag`, `bad-record-is-listed` | The table's note is made as a row's is, from the gates and the records. |
| `table-note-first` | It counts only if it was read before the search began on any disk. A later one may leave out a host whose pages came after the row was read. |
| `sweep-before-paged` | To clear `unpaged`, a host writes all its pages, and then has its group swept on a majority, with a roll call. |
| `heir-starts-unpaged` | So does each later holder of an ID. The first may start with its blank pages. |

### Disks that forget

Trust in a disk's records stays as it is. Its cache needs a second voucher, which is passed on in pulses in the same way. While fewer than a majority have one, ballots read the table. One host *audits the pages* for all:

1. It proves every ID's record, on connections that must last to the end.
2. It reads every disk's gates, records and pages. An ID is *whole* on a disk that has that record or a later one, each page that it names, and an open gate.
3. It refreshes every cell of every disk.
4. It vouches once each ID is whole on a majority of those disks, or is dead and posted.

At 2,000 hosts that reads 126 MiB of each array, and makes 4,000 writes. It goes row by row, so that few cells are stale at once.

| Rule | It says |
| --- | --- |
| `untrusted-reads-all` | With no trusted majority, a read of records counts only if every disk answers with intact copies. That never holds for the cache, which a majority may have lost one after another. |
| `audit-opens-gates` | An audit of records heeds no gate, and opens those of the IDs that it finds. |
| `cache-needs-voucher` | Trust in the records is not enough. |
| `audit-checks-pages`, `audit-checks-gates` | As in step 2. |
| `dead-laggard-is-posted` | A dead host that is whole on too few disks is posted as a laggard. Its ID is then always a suspect, but while it has a paged holder with no verdict. Nothing is copied. |
| `audit-sweeps-last`, `audit-sweeps-every-disk`, `audit-refreshes-table` | A page that step 2 saw may never have had a flag, even on a disk that lost nothing. |

### Pace

These cost only time. The cost model has the first four, though its calls never time out. The rest are first guesses.

| Choice | Setting |
| --- | --- |
| Rows in flight | 24 at first, and at most. With `s` stale groups in the mean row, double it if `s < 2`, and divide it by `(s / 2)²` if `s >= 4`. Below one row, rest `1.5 ms * (1 / window - 1)`, up to 1 s. |
| Looking again | If several groups are stale, and cost more to read than the row's cells, rest 2, 4, 8 and 16 round trips and read the cells again. |
| A large batch | 24 rows or more. It first polls after 16 round trips, and doubles that, up to 250 ms. |
| `readers-mend` | Refresh a cell that was read because its flag has had no note for 1 s, or because its note has a key that its pages have dropped. |
| Going unpaged | While at most 192 IDs are open, a row is full, or the filter covers what no bequest lists. And for a batch, if a majority needs a slow disk. |
| Reading the table | In the same fleets and on the same disks. |
| The table's cell | Whoever raises its flag or clears `unpaged` refreshes it, except in those fleets. |
| Waiters and watchers | Each has a slot in a role of its own, and refreshes its cell. Nothing waits for that. |

## Joining

Each joiner audits every ID today. By `untrusted-reads-all` it need not:

1. It reads the head, and one group's doors, notices, records and pulses, from every disk. A hash of its name picks the group, so a host that comes back finds its own old ID.
2. It claims a free ID there, and prefers one that has been used, whose pages it will clear. After three lost claims, or with none free, it tries another group.
3. It opens the next gate only if no open group has a free ID, and it has seen the hosts of one renew. So a power loss does not double the IDs in use.
4. It takes both vouchers from peers. Only the first three hosts in rank audit, and any other that has heard none after eight renewals and a random wait.
5. If a disk does not answer, it waits for vouchers or for blind trust, as today.

If all boot in one second, 2,000 hosts join in 4.0 s, against 19.5 s if each reads every ID. For 800 it is 1.4 s against 3.9, and for 5,000 it is 12 s against 102.
The simulator took 4.9 s for 800 that read every ID, and 27 s for 2,000 that booted over 8 s, so the model is hopeful.

## Checks

[The manual](../docs/dev/model.md#the-cache) says how to run them.

- **The random model** has 1, 3 or 5 disks, 6 IDs in 3 groups, 2 rows and 4 names. Each sector is read at its own moment, and failed writes land late and often. It has deaths, heirs, shares, offers, bad sectors, cut paths and torn restores.
  None of 210,000 runs broke. Without any one of the 42 rules, a run breaks. `page-on-each-connection` needed a scripted story for that, as 40,000 random runs did not show it. `audit-checks-gates` needed 20,574.
- Most of those runs break an invariant, that no majority which counts would hide a holder, a generation or a taken offer from a rival that read at that instant. Judged only by grants, 18 of 41 rules broke nothing in 3,000 runs of an earlier draft.
- **Spin** searches every order of two claimants and up to two neighbours on one disk, in 14.7 million states. Without any of 15 rules, it finds two holders.

Neither has these, so they are left to the simulator. [Auditing the pages](auditing-the-pages.md) says which rules its seeds defend.

| Not modelled | Covered by |
| --- | --- |
| The claim of an ID with no audit | The `BootingCrowd` stories |
| Stray incarnations, a single disk that forgets, and losses that break no connection | Lost histories and hazards, half of which have a cache. Only their grants are judged. |
| Readers that write, offers of shares, abandoned entries, take-backs, waiters, watches, restarts and repairs | Seeds, under the instant rival |
| How vouchers and posts travel | `page_audits_test.cc`. Seeds demand that every host gets its vouchers. |
| A late flag or note after `maintain` has moved the layout | A seed fails if a host sends one while it is not armed. |

## Wrong guesses

- **Every host could have pages.** A takeover on a disk that takes 1 s then took 68 s, and not 3 (`67ef1a66`). That led to unpaged hosts, which also replaced a page that matched every name, and a fixed range of IDs with no cache.
- **A crowd could share sweeps at fixed intervals,** with no pacing (`089776ba`). It never recovered from an overload at 2,000 hosts: a host has few names at a time, and polls cost as much as flags.
- **A host should start with one row in flight,** and narrow at two stale groups. On arrays at 10 ms, 1,500 acquires a second then had a p99 of 9 s.
- **A note could drop a dead host once every disk had drained.** That host may have taken an offer which is still open.
- **Floors need only cover generations.** Today a presenter also learns of its giver's death from the clocks in other hosts' records, which it would no longer read. Hence two rules on floors.
- **The audit of pages could leave gates to the audit of records.** The model found a cache that was vouched for while its gate was still lost.
