# R344. Copies of a pulse fill a host's share of a narrow array

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_copies_of_a_pulse_leave_room_for_the_next` in `tests/test_past_seeds.py`
- **Found by:** the seeds

## How it showed

In seed 11057, one array stalls, and the others serve each host 2 requests a second. After a bout of errors, two pulses in a row each waited about 14 s behind a round of drain probes. The host was reset after the next bout.

## Cause

Near its expiry, a host sent a copy of its pulse to two slots every 0.5 s. That is more than its share.

## Fix

While a disk keeps answering, copies are at least its latency apart. Narrower rounds of probes were tried first, and the host was still reset.

The evidence is that one seed, which any change may shift. No story shows it yet. With the fix, 14,000 sickly seeds ran clean at d90d5453.

## Cost

On a slow disk that answers other requests, a lost pulse is sent again later.
