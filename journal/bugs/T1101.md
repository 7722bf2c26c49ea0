# T1101. A refusal by a file's sharer shows a generation that it was never granted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_does_a_refusal_by_its_sharer` in `tests/test_image_paths.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

It is the rest of [T1040](T1040.md). A command shared a file in a named folder, and a writer's refusal gave a lower generation than the command's.

## Cause

A rival meets the file's alias first, and T1040's fix left shares out.

## Fix

Such a refusal gives the generation of that host's share of the identity lease. The tester's other cases are [R570](R570.md).

## Cost

Such a refusal reads one more lease.
