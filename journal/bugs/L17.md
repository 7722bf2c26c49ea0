# L17. A host that goes blind during its claim wins an epoch that has been won

- **Status:** fixed
- **Rank:** 2
- **Test:** `LatePosts.AreAwaitedByAHostThatGoesBlindDuringItsClaim` in `tools/sim/stories/late_posts_test.cc`
- **Found by:** adding N1's rule to the Spin models

## How it showed

It is [N1](N1.md)'s story, but the second claimant has long been waiting for the ID, and sleeps through the first one's short life. It joined with the dead host's epoch, at 1 of the story's 10 moments.
Before [H15](H15.md)'s fix that could end in two holders, as it still can with a daemon of 0.2.0. `scripts/model --trace leave_after_the_look` shows the shortest run.

## Cause

N1's fix had a blind host wait before it claims. But a host that was not blind yet went straight on, and its look at the doors then waited for a majority, which blind trust gave it.

## Fix

A claim is given up after its look, and before any write, if its host has trusted a disk blind since it last waited. The next try waits as N1 demands.
A disk that is trusted blind after the look does no harm, as the look had a majority without it.

## Cost

Such a join takes one more try.
