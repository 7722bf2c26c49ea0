# K126. Some expected failures are not strict, and the SAN suite has not passed whole

- **Status:** open
- **Rank:** 5
- **Test:** `test_every_expected_failure_is_strict` in `tests/test_strictness.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** One story of the SAN suite misses its time on a busy machine, and two bugs of the soak show only now and then.

## How it showed

Expected failures in `tests/slow` may pass unnoticed. Two stories of shared LVM under faults were never finished under QEMU.

## Cause

Those bugs show only in some runs. The stories need a core for each guest, and the SAN suite about four hours of them.

## Fix

In part. The four LVM stories that check something have passed. On a full machine, one of those and two of the SAN's first failed, as a guest took over 180 s to boot.

Of the SAN's 53 stories, 23 have run and passed. `cut_iscsi` and `cut_nvme` had first to be mended, as they waited for renewals at least 2 s apart. Three of its takeovers took 76, 82 and 112 s on that machine, which those stories allow. They were not traced.

The other 30 have since run, and so has all of `scripts/test-qemu`, at `2517d857` on a machine with a load of about 100 on 32 cores. Eleven stories failed. Each was run again at a load of 100 to 200, with no limit changed:

| Story | Cause | Now |
| --- | --- | --- |
| `migrations_on_iscsi`, `_nvme`, `_nfs` | The stand-in destination asked for the leases before the last fault was staged, so its wait of 66 s ended before both drains had. libvirt asks only after the switch, and so does the stand-in now, for that fault. | They pass. |
| `migrations_on_nvme`, again | The source's reconnection hung for 60 s, so the destination rightly gave up. The target's log suggests that it kept the new connection waiting for the held write, beyond the keep-alive. The array now refuses connections until that write has landed. | It passes. |
| `refusals` | [R370](R370.md) | It passes. |
| `pressure` | [R372](R372.md). That check is now `idle_size`, which is expected to fail. | It passes under its load. |
| `page_out` | The rig's 4Kn disk was too small for 40 hosts. | It passes. |
| `upgrade_from_the_first_release` | The rig gave `--allow-no-wwid` to 0.1.0. | It passes. |
| `full_thin_pool` | A format now writes 93 MiB, and the pool had 60. Multipath sent the refused writes again for ever. The pool now has 120. | It passes. |
| `refused_query` | Probably a renewal came between the two paths' queries. They are now sent together, ten times. | It shows [T33](T33.md). |
| `inert_chip` | The guest did not boot within 180 s of its reset, which was on time. Starved guests missed that limit at their first boot too. | It passes, unchanged. |
| `direct_write_to_nfs_4_0` | [W26](W26.md): the drain check is slow in busy emulated guests. | It fails, with 8.4 and 9.2 s against 5. |

Each that passes did so once in its present form.

Of seven expected failures that were not strict, three are left, all in the hour-long soaks. Z1 has a story beside its own. N7 and N8 have none, and a strict mark on them would only make a flaky test.
K22's is simulated, and so is now strict. O10, T501 and R920 each have a story in place of theirs.

## Cost

None so far.
