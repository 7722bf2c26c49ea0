# Two design reviews

Each was by a model that had not seen the code before. The first left no notes, so its list comes from its
commits. The second read the product's code in `src/`, and followed [ARCHITECTURE.md](../ARCHITECTURE.md) call by
call. It searched `tools/` only for dead, repeated and long code.

## The first

| Found | Done |
| --- | --- |
| The product and the programs that test it shared `src/`, and two folders included each other. | `src/` is the product and `tools/` the rest. A test keeps the order of the folders. |
| Reading a clock, a socket's peer, an argument list and the like were each written in up to six folders. | They are in `base` and `platform`. |
| The daemon's `main.cc` had the options, the start-up, and signals and restarts. | The last are `Daemon`. |
| `Session` had the watches too, and two containers of offers to keep in step at seven places. | `Watching`, and one map |
| `Courtesy` and `Scout` each ranked the hosts. | `rank_of` |
| The lab's `Array` asked at seven places which kind of disk it was. | A class for each kind |

It noted that `Roster` and `Disks` had several jobs, and left them.

## The second

| Found | Done |
| --- | --- |
| `Roster` kept records, proved silence, posted drain checks and tracked hidden records. Half of the proof was in the lookout's file. | `verdicts`, `Drains` and `HiddenRecords` |
| `Disks` also identified the cluster, worded each disk's state and measured overload. | `identify`, `disk_status` and `Congestion` |
| `Node` read the status itself. | `protocol/status` |
| `Successor` had both the question before a restart and, as static methods, the answer. | `restart/vetting` |
| `Session` counted its user's room for leases. | `Places` |
| The daemon's `holders/` and `wards/` included `sessions/`, which includes them. | `Turns` and `OldSockets` moved. |
| `Share` meant a quota in the daemon, and a readers' lease everywhere else. | The quota is a `Charge`. |
| The daemon's limits had 94 and 4 as bare numbers, which follow from the disk format. | They are derived from it. |
| Awaiting a callback or several tasks, printing JSON, searching the filters, listing a set of disks and finding a notice were each written two to five times. | One function for each |
| ARCHITECTURE.md used `Roster`, `Vigil` and `Ledger` without saying what they are. It skipped `Handovers::enter`, through which every claim goes, and said that `release` drops an entry, which another task does. | A table of a node's parts, and the missing steps |

It found no dead function in `src/`, by the symbols that no object file uses, by names that occur once, and by
cppcheck's `unusedFunction`, most of whose reports were false. It removed two unused includes.

### Showing that nothing changed

A seed fixes every disk request and log line. So each change to the protocol had to give the same output as its
base for `tenure-sim seed N --trace-io`, from 1 to 2,000. It then had to pass 20,000 seeds and the stories, and
the 25 mutations in or beside the moved code were all still caught.

Three faults of the review's own were stopped before they landed:

- With the new `await_callback`, `RawDisk` read its deadline before it sent a request, and not after. A freeze in
  between then counted against the disk. Every seed passed, and 10 traces differed. `RawDisk` and `DiskCopy` keep
  their own three lines.
- A coroutine lambda outlived the copy that `std::ranges::transform` made of it. The seeds missed that, and
  a story crashed.
- `drain_for` would have scanned the roster before its cheap tests, once for each ID of a joining host. No test
  shows that, since it costs only time. It was found by reading the diff.

## Left alone

| What | Why |
| --- | --- |
| `Session` and `Leases` are large classes, in six and four files. | Their parts share the held leases and their order in the notebook. A split would move that state behind callbacks, and only tests on real processes cover `Session`. |
| `Link` has sessions, probes and failed writes, in 310 lines. | All three turn on its one table of requests in flight. |
| `Handovers` writes every entry, and not only a handover's. | An entry carries the offer that its host took, so one writer must know both. The name still surprises. |
| `inspect` works out holders again, beside `protocol/status`. | It has no `Roster` and must read disks that no host could use. They share `Directory`. |
| `Board` and `Bells` each have a loop that writes what is due. | They differ in what waits for a renewal, and are ten lines each. |
| Our own `Task` and `Scheduler` | See [coroutines](coroutines.md). |
| The client's own `NameTable`, and a second decoder for grants | Each [answered a profile](library-cost.md) of calls on 1,000 leases. |
| Prometheus's text format, in 64 lines, and `sd_notify`, in 10 | Debian has libraries for both, but the daemon locks what it links into memory. Neither was tried. |
| "Claim", "place" and "session" each have two meanings. | The first is in the manual and the dump's output. ARCHITECTURE.md lists all three. |
