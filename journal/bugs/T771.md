# T771. A scope ends under a worker of a fork server that is in the background

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_from_a_fork_server_in_the_background` in `tests/test_scopes.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A program's fork server had called `daemon()`. It started a writer inside a `Guard`, whose end freed the lease while that wrote on.

## Cause

The library asked the daemon to look only if the program itself had had a child since the grant.

## Fix

It asks if the program has ever had one. That also replaces the rule by which a take-back or a further share inherited an earlier grant's children.

## Cost

In a program that has ever had a child, the end of each scope costs one walk of `/proc`.
