# R951. A far array, a short freeze and a silent rollback can hide a grant

- **Status:** fixed
- **Rank:** 2
- **Test:** `FarArray.IsReadOnceAPeerHasLostAnotherThatItsFreezeMadeLookSlow` in `tools/sim/stories/laggards_test.cc`; `test_a_far_array_is_read_after_a_short_freeze_whatever_the_draw` in `tests/test_shifted_stories.py`
- **Found by:** the sweep of the stories on other seeds

## How it showed

[Y3](Y3.md)'s story, with a freeze of 3 s, had two holders with `TENURE_SEED_SHIFT=900`. It has not been tried on real processes.

## Cause

B answered a pulse just as the holder froze and lost it. On waking, the holder took B for a disk that needs half a second. So a second later, its pulse did not yet name B as lost.
A survey believed that pulse, and the rival still had leave to pass over C 6.1 s after the loss.

## Fix

A survey no longer relies on a host's estimate. It also counts as skipped each disk that had not acknowledged the pulse before the last, which pulses have said since 0.4.0.
That earlier pulse must be under 3 s old, where two short freezes could make it 3.5 s. So any leave ends within 6 s of a loss.

The search for the same mistake found [R270](R270.md) and [R271](R271.md). The model already took a pulse's word on lost disks to be exact.

## Cost

Ballots wait for a far array for 3 s after a survey that meets a daemon's first pulse. They also do while any host sends a near disk fewer pulses, up to a minute after that disk was slow.
