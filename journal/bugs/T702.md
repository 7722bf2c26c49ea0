# T702. With an array down, the first grant after a power loss takes up to 100 s

- **Status:** open
- **Rank:** 4
- **Test:** `LoneNewcomer.IsGrantedOnTimeAfterAPowerLossWithAnArrayDown` in `tools/sim/open_bugs/lone_newcomers_test.cc`; `VotedOut.AColdStartTakesASecondLongerThanWithEveryArray` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** a tester of the fixes to probation and fencing, who wrote none of the code
- **Known issue:** If every host loses power while an array is down, a host that needs a dead one's ID or lease is granted after about 100 s, and not 59. Ask with a wait of two minutes. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

It took 41 to 42 s in 4 of 4 runs, where the manual allowed 38 s. Since the fixes of [T800](T800.md) and [S180](S180.md), its story takes 99.7 s.

## Cause

A host that lacks an array trusts the others only after a fence time and a drain. Its verdicts, their drain checks and its claim of an ID all come after that. With every array they overlap the wait.

## Fix

A joiner that judged while it waited for trust had its verdicts after 37.2 s, but was still granted only after 41.4 s. That was undone. Its claim waits for a drain check that begins with blind trust, and it spends its first second waiting for the missing disk's label.
Without that check it would still miss by the second. Safety forces the fence time itself.

## Once the disk is voted out

After [the vote](../following-steps.md), the first grant comes a second later than with every array, which is the wait for the last label. No host runs during a cold start, so the vote must have come before the power failed.

## Cost

None.
