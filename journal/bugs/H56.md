# H56. A dead host gets no verdict if a disk that it needs cannot read one of its slots

- **Status:** open
- **Rank:** 3
- **Test:** `UnreadableSlots.KeepNoLeaseFromMovingWhileAnArrayIsDown` in `tools/sim/open_bugs/unreadable_slots_test.cc`
- **Found by:** the work on H39
- **Known issue:** While only a bare majority of the disks votes, a dead host gets no verdict if one of them cannot read one of its pulses, has two of them corrupt, or has its record bad. Its leases do not move, no host can join with its ID, and a replaced disk goes on waiting. Bring the other disk back.

## How it showed

It is [H39](H39.md)'s story with a sector that gives read errors, where that one has wrong bytes.

## Cause

The judge sees the same if the errors are on its own path, and the host lives and renews in that slot. Nothing that it can read tells the two apart.

## Attempts

Counting such a slot after a fence time, as a corrupt one is, gave a live host a verdict: see the mutation `still-slot-must-be-readable`. Excusing two corrupt slots did too, if both drop their writes.

Two more were weighed and not built. A judge's write that mends the slot could land late, on a live host's only pulse. A host could count a renewal only once two slots have it,
but each write error would then use up its ring twice as fast, and reset hosts that now ride it out.

## Cost

None.
