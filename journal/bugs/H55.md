# H55. A peer that watches other hosts is too late if a host's watchers have only just lost a disk

- **Status:** open
- **Rank:** 2
- **Test:** `LoneWitnessesOfAFleet.HearFromAPeerThatWatchesOthersAtOnce` in `tools/sim/open_bugs/mute_witnesses_test.cc`
- **Found by:** the work on H43
- **Known issue:** In a fleet of 64 hosts or more, a lease can be granted twice if its holder has lost one path, a second disk hides its renewals, and within about a minute the few dozen hosts that watch it all lose the third. Mend lost paths promptly, and map no snapshot of Tenure's LUNs.

## How it showed

In [H43](H43.md)'s story, all but one of the holder's 139 peers lose B at the moment when the holder is shown the snapshot. The rival was granted the lease with all 8 seeds.

## Cause

The one peer must read of the loss in their pulses, see that it lasts, read the holder's pulse and write its own. That takes up to a minute, and the verdict is due within 44 s.

## Attempts

H43's fix covers paths that were lost earlier. Without its wait, every host would read every pulse each time an array returns, as some find it before others.

Left to try: a lone judge could wait a minute more if the host's watchers have only just lost that disk. A dead host's leases would then be that late whenever it had lost one array and a second fails.

## Cost

None.
