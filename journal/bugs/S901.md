# S901. A host can go back to 0.4.1 after that release is shut out

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_the_last_release_cannot_resume_once_the_level_has_risen` in `tests/test_voted_out.py`; `test_a_program_that_knows_of_no_steps_is_refused` in `tests/test_voted_out.py`
- **Found by:** a tester, who wrote none of the code

## How it showed

On disks that 0.4.1 formatted, `tenure timers limit fast` succeeded, and one host then reloaded into 0.4.1. That daemon took a fence time of 76 s under a limit of 43.
After a power loss and a restore, another host was granted its lease at 45 s: two holders. After a vote the reload was refused, but 0.4.1 resumed from a crash, and counted the disk that was out.

## Cause

That release looks at the cluster's level only when it joins. The question that a reload asks named only steps, and the notebook had the same format in both releases.

## Fix

Once a member knows of level 2, its notebook bears a number that 0.4.1 refuses. That is noted before the pulse in which it promises anything, and the reload's question goes by the same number.
A host whose daemon is then replaced by 0.4.1 without a reload is reset, unless this release is started again in time.
