# S180. A silent rollback that erases a silent host's return makes its verdict early

- **Status:** open
- **Rank:** 2
- **Test:** `LyingDisks.AHolderOutlivesARollbackOfItsReturn` in `tools/sim/open_bugs/lying_disks_test.cc`
- **Found by:** the Spin model of [R524](R524.md)'s fix
- **Known issue:** A lease can be granted twice if its holder is cut off, renews for a moment unseen, and is cut off again, and the only disk that it shares with its rival loses those renewals with no connection broken. Mend lost paths promptly.

## How it showed

`scripts/model --trace returns_are_not_erased` has the run. A holder H reaches A and B, and its rival R reaches A and C. No third host that reaches B is watching H.

## Cause

R dates H's death from the last pulse that it has seen. A ripe claim covers a rollback of up to 3 s of pulses, and R waits longer for a host that was renewing when its own pulses paused. Neither helps if H had long been silent before the erased pulses.

## What is forced, and what is not

| Time | First run | Second run |
| --- | --- | --- |
| 0 s | H and B die. | H is cut off from A. |
| 29 s | R hangs for 2 s. | So it does. H reaches A again, and renews. |
| 31 s | R wakes. | A goes back to 29 s, and H is cut off again. R wakes. |
| 61 s | R must have H's leases (F4). | H must still be running, as it rides out 30 s (R2). |

R reads the same in both, as none of its own writes is lost. H reads what it would if A were honest and R had hung, and then its renewal must count. R need not hang, if the renewal and the rollback both fall between two of its reads.

To be safe R would wait until 67 s, in every failover with a disk down. It could do so only after a pause of 3 s in its own pulses, which would leave the shorter windows. That would put a failover at up to 73 s whenever the arrays stall while one is down, and at more on slow arrays.

## Checked

Somebody who did not write this agreed that R reads the same in both runs, and kept it open. Only a time stands against the fix: a wait of two fence times is safe against one rollback, and [Q1](Q1.md)'s fix has paid as much.
So it is a choice between two holders and a late failover, and not forced.

H could pay instead: after a silence on a bare majority, its renewal would count only once it had stood for 3 s. H would then ride out 27 s, and the same outage that is ridden out today would reset it. R would still have to wait longer after its own gaps.

## Cost

None.
