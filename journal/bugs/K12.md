# K12. With every host off, status from the disks calls them live and the cluster healthy

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_with_every_host_off_the_disks_show_no_age` in `tests/test_cluster_health.py`
- **Found by:** the history does not say

## How it showed

30 s after every host had lost power, status said `healthy`, and that each was `live` and had renewed 5 s ago.

## Cause

Ages count back from the newest write, which nothing on the disks dates. Status knew that it had seen no renewal, but said so only on stderr, and not under `--watch` or to the doctor.

## Fix

Until the observer has seen a renewal, its hosts are `unknown` and it gives no age. Every look waits for one, or until all hosts are late. A cluster in which no host renews is `unavailable`.

## Cost

The first frame of `--watch`, and a doctor with no daemon, wait up to a renewal interval and 3 s. A host that boots after all were off still shows its dead peers' ages as too small, which is why a silence is given as "at least".
