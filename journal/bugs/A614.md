# A614. Two bad sectors of a free host ID stop every grant

- **Status:** open
- **Rank:** 3
- **Test:** `BadRecords.OfAFreeIdHoldUpNoAcquireBesideABadDoor` in `tools/sim/open_bugs/bad_records_test.cc`
- **Found by:** a tester of 0.5.0, on real processes
- **Known issue:** If a free ID's record and one of its doors are bad on one disk, while another array is down or there is no other, every request fails with "too few disks have a good copy". Boot a host with that `host_id`, which mends them.

## How it showed

A host died and had its verdict. Array C went down, and that ID's record and a door went bad on A. No request was granted from then on.

## Cause

`is_harmless` in `record_proof.cc` needs both doors intact on a majority. An audit and a claimant let the ID's nonce stand in for one bad door.

## Left to try

One function for all three.
