# O10. A guest's backlog on an array that serves hosts by turns resets its host

- **Status:** open
- **Rank:** 4
- **Test:** `GuestBacklogs.ResetNoHost` in `tools/sim/open_bugs/guest_backlog_test.cc`; `test_a_short_backlog_does_not_reset_its_host` in `tests/slow/test_guest_backlog.py`
- **Found by:** the history does not say
- **Known issue:** While one array is down and another is narrow and serves hosts by turns, a host can be reset if its guests keep over ten seconds of requests queued there. Limit the guests' queues until the lost array is back.

## How it showed

Real `one-away` under the fair queue reset just the hosts that wrote images. After an error, the lab's client checked its own drain with rounds of probes, gave a round up after 5 s, and sent another.
Those filled its host's turn at the array.

## Cause

A pulse waits behind all that its host has queued, and after an error a host needs several round trips before it has renewed.

## Attempts

`0541cdf` made the lab client's rounds start at 4 (`tools/lab/client/own_drain.cc`), and the manual now counts an array's capacity "beyond what its guests use".
A language model that did not write that change checked it:

- **It is as strict for safety.** The client's check needs the same score, span and number of probes before it reports a write as drained.
- **It is a lighter load, and no fix.** With the old client and the daemons of `1df6dfe`, one of two runs at 100 hosts reset a host. With the new client neither did.
- **The old client was wrong in one way.** It offered more than its host's share for ever, and no protocol can renew behind a queue that grows without bound. So the change stays.
- **A bounded backlog was lost with it,** and the release's limits for slow disks allow one. The new test puts it back, on every host. On 20 real hosts with 2.5 IOPS each, a backlog of 4 reads resets nobody. One of 33, which is 13 s, reset hosts in both of two runs.

After an error a host replaces its NBD connection, and uses the new one only once a read on its idle connection has succeeded, so it needs three turns.
Taking an error there for an answer saved two. The test still reset a host, and that change gave two holders ([T79](T79.md)), so it was undone.
[R321](R321.md) saves one turn. But two turns of 13 s leave only 8 s of the expiry, so an error may cost none.
A spare connection would not do, as the first retry in a bout uses it up. The host would have to go on with the failed connection until its replacement is proved, and begin its drain check only then.
Having the fleet give way to a host whose pulse is stuck was built for [R345](R345.md), and saved one host of six. It cannot help where the backlogs are all the guests'.

## Cost

None so far.
