# H50. In a large fleet, a lone judge does not find the only witness

- **Status:** fixed
- **Rank:** 2
- **Test:** `LoneWitnessesOfAFleet.FindTheOnlyPeerThatHearsMore`, `LoneWitnessesOfAFleet.AreToldOfAHostThatHasJustJoined`, `LoneWitnessesOfAFleet.GoByNoOldWordOfThatPeer` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** a review of H33's fix

## How it showed

In [H21](H21.md)'s story with 140 hosts, one host reaches both of the holder's disks, and names the holder. The rival was granted the lease with 3 of 4 seeds.

## Cause

A judge read every peer's pulse only if it already knew of a running peer that was better placed, and it samples only one block. A witness also named no host until it had read its record, which it does by turns.

## Fix

A judge that hears one of a host's disks reads every pulse if it has not lately seen some peer's. It reads an objector's again once that is a renewal interval old. A witness names a host by its pulses.

## Cost

Such a judge makes that read more often.
