# Ballots stored by host, in one phase

## The problem

Textbook Disk Paxos (commit `2d8670d`) keeps a sector for each host and lease. At 800 hosts that took
61 GiB an array, a cold start took 72 s, and one storm read 83 GiB ([baseline.md](baseline.md)).

What forced the change first was safety, not speed. A disk that comes back old must catch up, and under
that layout dead hosts' blocks are scattered over the whole disk. Copying them means a second writer
for single-writer sectors, whose late write could roll back the ID's next holder.

## Options

| Option | Why not |
| --- | --- |
| Textbook, with a quarantine in which one host copies the disk | On paper only. Nothing tells "lost" from "never written", so every death in mid-write would quarantine a disk, and scan 61 GiB. |
| Textbook, with one global generation floor in place of the copy | On paper only. A block at instance n + 1 must prove that n is over, and a floor lets two hosts run different instances at once. |
| By host, two phases plus a fast ballot, as first designed | Not built: see below. |
| By host, one phase | Chosen. |

Once a host never adopts a rival's value, phase 1 has nothing to collect. What is left is mutual
exclusion by flags: write, read, and win if no live flag is seen. A guess that is too low needs one more
write and no read, because the flag already excludes everybody. That removed ballot numbers, and with
them the worry that floors could rise faster than a slow host can ballot.

Two further simplifications came from the same view:

- **Each write covers all of a host's sectors.** 75 leases are 3 KiB, beside a 550 KiB read. There is no
  dirty tracking, a renewal is the catch-up, and a reader can tell from one disk that an area is whole.
- **The renewal and the filter share a sector,** so a waiter's one small read shows both a release and
  a sign of life.

## What went wrong

- The first collisions were settled by a hash, and losers all read the table again at each release. On
  200 hot leases at 1,000 requests a second, 44% were granted, and release to grant had a p99 of 2.9 s.
  Settling by seniority, with losers keeping a place in line, gave 100% and 78 ms.
- A queue that holds its flags, as in the bakery algorithm, would save the second table read. It was not
  built: a hung waiter would block the lease until it was fenced, and the queue would become part of
  the safety argument. Today's queue is only a courtesy.
- Ballots alone were right the first time, by Spin and by seeds. Every safety bug involved a disk that
  forgets ([disks-that-forget.md](disks-that-forget.md)), or a handover.
