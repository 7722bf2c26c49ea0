# Tests that were changed after they failed

Someone who did not make these changes checked each against the promises. Where the first version
was never committed, the check rests on its author's account and on the test as it stands.

| Test | Was the old one wrong? | Is the new one strict enough? |
| --- | --- | --- |
| `AMixedLoadUsesUpTheScarcerLimitAndSharesItByTime` | Yes. With equal time for both queues, the bytes run out at 48,800 requests of 50,000. | Yes. It pins the bytes to 0.4%, the shares, and the ceiling on requests. |
| `ASilentRebootIsAReconnection` | Yes. The restarted server inherited the test's sockets and kept them open. | Yes. The fix is in the fixture. |
| `EveryRequestEndsOnceAmidAbortsAndBreaks` | Yes. nbdkit crashed on its own assertion. | Yes. Every request must still end exactly once. It would also restart a server that died of anything else. |
| `RidesOutAStallUntilPastTheExpiry` | It was too weak: it passed with the worst phase. | Stricter. The limits are the same, and a timer that is on time is still among the cases. |
| The mock device in `small_cluster.py` accepts a reopen | Yes. A host that loses a claim disarms and arms again, and a real device allows that. | Yes. `feeder_test.cc` checks that a running device is never reopened. |
| `test_open_requests_are_bounded` | It was too weak: a blocked loop did not reach the default expiry. | Stricter. The same bounds hold with a 10 s fence time. |
| `test_a_cold_start_grants_every_lease` counts bytes | Yes. Grants now share writes. | As strict. Neither version proves promise 5, which the checker judges. |
| `AnEventOfAClosedDescriptorIsNoExit` | Yes. It passed without the fix. | It now forces the order that the fix handles. |
| Simulator: corruption beyond a minority waives checks | Yes, with both headers of the only disk corrupt. | **No, and now tightened.** Any outage at the time counted as beyond a minority: 141 of 252 seeds with corruption lost their progress checks, and their disk excused resets. Now only the sole disk or a second damaged one waives progress, and only a header excuses resets. That is 278 of 874, and 14,000 seeds pass. |
| Simulator: an abandoned write ends with the earliest drain check | Yes. It landed after another host's check had passed, which the Drain assumption forbids. | Yes. It still lands at the last moment allowed. |
| Simulator: a dead host's write that a cut holds is lost unless it lingers | No, only unlike the stand-in disk. The assumptions allow it to land. | Yes for safety: three seeds in four let writes linger. Replays do not, so their failover times leave that case out. |
| `AHostCutOffFromTwoArraysIsResetBeforeItsLeaseMoves` allows 57 s | **No.** See below. | **No, and now restored.** At 47 s it failed with 56.2 s, until the protocol was changed. |
| Simulator: a disk counts as caught up only on an unbroken connection | Yes. After each break the disk may have forgotten again, so the hosts rightly kept it stale. | Yes. It only delays the next fault, and the disk must still catch up once faults end. |
| `AnAreaThatASuccessorRewroteDoesNotExcuseTheDrain` tries 80 seeds | Yes. It passed with its defence removed. | It asserts the same, at five points of freezing instead of 32. `scripts/mutate` checks that it can fail. |
| `forget_ballot.pml` reads before blind trust | Yes. `Recovery::audit` trusts a disk only after a read that began once the wait was over. | Yes. Removing the read is a search that must fail. |

**47 s or 57 s.** The 57 s are for a host whose renewal may be on a majority without its knowing. A
host cut off from two arrays writes its next renewal to the third alone, and the other two prove that
it has no majority. The watcher restarted its wait on one disk's word all the same. The
failover took 56.1 to 56.4 s in each of three kinds of cut, and 46.1 s with all three arrays cut.
`Roster::proves_silence` now keeps the earlier renewal's deadline, and gives the verdict then if a
settled majority shows nothing newer.
