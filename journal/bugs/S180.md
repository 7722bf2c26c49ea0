# S180. A silent rollback that erases a silent host's return makes its verdict early

- **Status:** fixed
- **Rank:** 2
- **Test:** `ErasedReturn.OnTheUsualDisksIsOutwaitedByAJudgeThatHearsOne`, `ErasedReturn.OnOtherDisksHasEarnedOnlyTheSlack`, `ErasedReturn.ThatHadRipenedIsOutwaitedByAJudgeWithAGap`, `ErasedReturn.OfOnePulseIsNotTakenForOneThatCameTooLate` in `tools/sim/stories/returns_test.cc`
- **Found by:** the Spin model of [R524](R524.md)'s fix

## How it showed

`scripts/model --trace a_return_ripens` has such a run. A holder H reaches A and B, and its rival R reaches A and C. No third host that reaches B is watching H.

## Cause

R dates H's death from the last pulse that it has seen. A ripe claim covers a rollback of up to 3 s of pulses, and R waits longer for a host that was renewing when its own pulses paused. Neither helps if H had long been silent before the erased pulses.

## Why somebody must pay

| Time | First run | Second run |
| --- | --- | --- |
| 0 s | H and B die. | H is cut off from A. |
| 29 s | R hangs for 2 s. | So it does. H reaches A again, and renews. |
| 31 s | R wakes. | A goes back to 29 s, and H is cut off again. R wakes. |
| 61 s | R must have H's leases (F4). | H must still be running, as it rides out 30 s (R2). |

R reads the same in both, as none of its own writes is lost. H reads what it would if A were honest and R had hung, and then its renewal must count. R need not hang, if the renewal and the rollback both fall between two of its reads.

So either R waits until 67 s, or H's renewal earns less.

## Fix

Each does where that is cheap. A pulse names the disks that its host renews on, and a renewal on others earns only 2 or 4 s until it has stood for 3 s. A judge that hears two of the named disks, and has had no gap, waits that much longer. Any other waits as if H had renewed until its expiry.
[The design](../verdicts-on-a-bare-majority.md) has the options and the measurements.

A judge that heard every disk also ignored a last pulse that only one of them had. It no longer does if that pulse was late. One that was on time can still make a verdict 1 s early, which is within the drain check, and after the holders are killed.

## Cost

A failover beside a dead array takes 2 s more than it did, or 4 s if the array died with the host. It takes 73 s if H and its judges share one disk, or they all have gaps. Promises F1, F4, F6 and A2 say so.
