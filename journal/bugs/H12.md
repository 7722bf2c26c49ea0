# H12. A host stays blind after a stalled array answers again

- **Status:** open
- **Rank:** 4
- **Test:** `StalledDisks.EndBlindTrustWhenTheyAnswerAgain` in `tools/sim/open_bugs/stalled_disks_test.cc`
- **Found by:** the seeds
- **Known issue:** If one array restarts while another is stalled, hosts can stay blind after the stall. Should that array then fail, they grant no lease that names it until it returns or is declared gone.

## How it showed

A seed had a late handover during the trial for [N1](N1.md), after such a stall. In the story, A stalls for 2 minutes and B restarts.
A answers for 5 minutes and then dies. A new lease on A is not granted in a minute, as it is in a fleet that is not blind.

## Cause

Only a new connection starts an audit, and a stalled disk returns on its old one.

## Attempts

The trial for N1 audited again once a disk that had been missed answered, and this story passes with it. That part was not tried alone.

## Cost

None so far.
