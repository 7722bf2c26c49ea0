# K126. Some expected failures are not strict, and the SAN suite has not had a whole run

- **Status:** open
- **Rank:** 5
- **Test:** `test_every_expected_failure_is_strict` in `tests/test_strictness.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Nine stories of the QEMU and SAN suites failed in their last run, five of them for causes that were not traced, and two bugs of the soak show only now and then.

## How it showed

Expected failures in `tests/slow` may pass unnoticed. Two stories of shared LVM under faults were never finished under QEMU.

## Cause

Those bugs show only in some runs. The stories need a core for each guest, and the SAN suite about four hours of them.

## Fix

In part. The four LVM stories that check something have passed. On a full machine, one of those and two of the SAN's first failed, as a guest took over 180 s to boot.

Of the SAN's 53 stories, 23 have run and passed. `cut_iscsi` and `cut_nvme` had first to be mended, as they waited for renewals at least 2 s apart. Three of its takeovers took 76, 82 and 112 s on that machine, which those stories allow. They were not traced.

The other 30 have since run, and so has all of `scripts/test-qemu`, at `2517d857` on a machine with a load of about 100 on 32 cores. These stories failed, and none is mended:

| Story | How |
| --- | --- |
| `refusals` | A daemon refuses softdog only when it arms, a fence time after its start, and has written to the disks by then. |
| `pressure` | An idle daemon has 17.9 MiB, against 16. The load was never applied. |
| `page_out` | The rig's 4Kn disk is too small for 40 hosts. |
| `upgrade_from_the_first_release` | The rig gives `--allow-no-wwid` to 0.1.0. |
| `inert_chip` | The guest did not boot within 180 s of its reset, which was on time. Not traced. |
| `full_thin_pool` | The format took over 180 s. Not traced. |
| `direct_write_to_nfs_4_0` | The lease moved 6.6 s after the write, against 5. Not traced. |
| `migrations_on_nvme` | A guest did not arrive within 180 s. Not traced. |
| `refused_query` | [T33](T33.md), which it expects, did not show. Not traced. |

Of seven expected failures that were not strict, three are left, all in the hour-long soaks. Z1 has a story beside its own. N7 and N8 have none, and a strict mark on them would only make a flaky test.
K22's is simulated, and so is now strict. O10, T501 and R920 each have a story in place of theirs.

## Cost

None so far.
