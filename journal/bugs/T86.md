# T86. Calls go unanswered during a long drain, while status says healthy

- **Status:** fixed
- **Rank:** 3
- **Test:** `Answers.ComeAndNameTheCauseDuringALongDrain` in `tools/sim/stories/answers_test.cc`
- **Found by:** tests of the core

## How it showed

With `--drain 60`, a daemon crashed with a write in flight. Acquires and a release on that host ended in the library's "tenured has not answered after 30 s", and nothing named the cause.

## Cause

A host may not write its record or area again until the failed write has drained. A request knew of no such obstacle, and nor did the status.

## Fix

An acquire ends as unavailable 12 s after its wait, and names the disks and the drain. With a drain of over 2 s, those disks show as `degraded` meanwhile, and say why.

A release or an offer cannot be confirmed before the drain, which safety needs. So it still times out in the library after 30 s and takes effect later, as it does while the disks are down.

## Cost

With a drain of 12 to 30 s, an acquire that does not wait may be refused, where it used to be granted late.
