# T1040. Status and refusals show a generation that a file's holder was never granted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_status_and_refusals_show_the_generation_that_a_files_holder_has` in `tests/test_image_paths.py`
- **Found by:** a tester, who wrote none of the code

## How it showed

A command held a file in a named folder. Each refusal on another host gave a lower generation than the command's, and so did half of the statuses. A `--take` of that number was refused.

## Cause

Since [K206](K206.md) a file has an alias, whose lease has the same label and a generation of its own. A rival meets it first, and status kept whichever came first.

## Fix

A refusal by an alias gives the identity lease's generation, if the same host has that under the same label. Status keeps the row with the highest, as an image is taken after its aliases.

## Cost

Such a refusal reads two leases in the place of one.
