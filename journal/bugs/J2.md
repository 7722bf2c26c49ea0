# J2. After a take-back or a second share, a scope forgets its processes

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_from_before_a_take_back`, `test_so_does_one_from_before_a_second_share` in `tests/test_scopes.py`
- **Found by:** tests of K1's fix

## How it showed

A block started a guest, offered its lease for a migration, and took it back. The end of the block then freed the lease while the guest ran.
So did the end of a share's block, if the program had taken and released another share meanwhile.

## Cause

The wait was for processes that are younger than the grant. A take-back is a new grant, and of several shares the daemon ends the oldest.

## Fix

Such a grant inherits the earlier one's place among the processes, also across a restart of the daemon. In the library it inherits the knowledge that there may be any.

## Cost

While a program's shares of one lease overlap, each scope lays claim to what was started since the first.
