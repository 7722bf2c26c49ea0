# H33. Judges leave a verdict to each other, and a dead host's leases never move

- **Status:** fixed
- **Rank:** 1
- **Test:** `SlowSecondDisk.KeepsNoDeadHostsLease`, `LoneWitnessesOfAFleet.TakeADeadHostsLease`, `LoneWitnessesOfAFleet.GiveNoVerdictWhileAPeerHearsMore` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** tests of H21's fix

## How it showed

A host that has lost its path to C dies while B takes 2 to 3 s for a request. On real processes its lease had not moved after 150 s, in 3 runs of 3. Release 0.2.0 took 48 s.

With 140 simulated hosts, of which only one reached both of the dead host's disks, the lease had not moved after a minute in one run of six.

## Cause

[H21](H21.md)'s fix left the verdict to any peer that *uses* two of the host's disks. A verdict waits only 1.5 s for a slow disk, so each judge heard one, and each said that it used two.
In a large fleet, that peer may not watch the host at all.

## Fix

A judge no longer waits for another's verdict. Each pulse names the hosts that its writer has itself seen renew within a fence time, and a judge that hears one disk holds back only while a better placed peer names that host.
A dead host is named by nobody's next pulse, whatever that peer watches or can write. A judge in a large fleet first reads every peer's pulse.

A disk that answered the proof of the expiry, which waits for a slow one, counts as heard. So the first story has no wait at all: on real processes the lease moved in 46 s.

## Cost

A pulse has 256 more bytes in the same sector, which 0.2.0 ignores. A lone judge's verdict can be one renewal interval late, or the expiry if that peer stops too.
A better placed peer that does not watch the host no longer holds up the verdict, so it did not protect it either: see [H43](H43.md). Nor does one that runs 0.2.0: [H42](H42.md).
