# K402. With numeric host names, a fence of a dead host resets a healthy one

- **Status:** fixed
- **Rank:** 3
- **Test:** `OrderOutcomes.ADeadHostsNameIsNotTakenForAnId` in `tools/sim/stories/order_outcomes_test.cc`
- **Found by:** a tester of other testers' leads, who wrote none of the code

## How it showed

Host "3" had died. `tenure fence 3` reset host "2", which had ID 3.

## Cause

A name that no live host had was tried as an ID.

## Fix

If any record's name is a number, a number is an ID only for a host that shares its name with another, and only if no record has it as a name.

## Cost

In such a cluster, hosts are fenced by name. The refusal gives the name.
