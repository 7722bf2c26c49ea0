# T201. A subreaper's scope does not wait for an orphan that begins after its end

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_an_adopted_orphan_that_began_after_the_block` in `tests/test_scopes.py`
- **Found by:** tests of [J3](J3.md)'s fix

## How it showed

A program that adopts orphans started a script in a block. After the block, the script started its writer and exited. The lease was freed while the writer ran.

## Cause

The writer had become the program's child, and looked as if the program had started it after the scope.

## Fix

The library says whether the program is a subreaper. Each child that is younger than the grant then counts.

## Cost

While such a scope waits, it also comes to wait for the processes that the program starts later.
