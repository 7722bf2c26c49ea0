# R428. A guest whose host dies at the switch of a migration, or during a snapshot, is not listed

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_that_is_stopped_to_migrate_is_listed_until_it_arrives` in `tests/test_libvirt_pauses.py`; `Migrations.ButNotIfItHasArrivedAndBeenStopped`, `Migrations.OneThatIsTakenBackIsListedAtEveryStep` in `tools/sim/stories/migrations_test.cc`
- **Found by:** a tester of guests, who wrote none of the code, as part of [T769](T769.md)

## How it showed

Once, under real libvirt: the source died at the switch, and the guest ran nowhere.

## Cause

A lease leaves the will before its offer opens, since whoever takes an offer writes no receipt.

## Fix

In a migration or a snapshot, the guest's own lease stays listed while it is on offer. Once the destination has every lease, it writes a receipt in the giver's will. The guest runs meanwhile, and only its definition, offer and release wait.
A take-back lists a second item before it drops the first. If the guest stays paused after the job, the hook's watcher takes it off the list.

A daemon of 0.4.0 writes no such receipt, so no offer stays listed while one is seen to run. A stop that libvirt has no job for is [R442](R442.md).

## Cost

Two reads and a write after each switch. A destination that dies before its hook has published lists the guest with no definition, as after any start: the source's could name images that the migration has left behind.
