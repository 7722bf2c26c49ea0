# K603. `env -S`, `runuser` and `setpriv` get a service's command past its refusal

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py`
- **Found by:** a tester of restarts, who wrote none of the code

## How it showed

`tenure run vm -- env -S "systemctl start guest"` ran, and freed the lease under the service.

## Cause

The list of wrappers lacked the other two, and took no option's value for a command line.

## Fix

It has 20 more, and reads the command line of `env -S`, `su -c`, `flock -c` and `sh -c` if that is one plain command. A pipeline is let through, as `ssh a cat b | dd` does its writing here.
No list is whole. For an image it is [the wait for its writers](../image-writers.md) that guards, and a bare name is [R100](R100.md).

## Cost

Such a command that did no harm now needs `--allow-service`.
