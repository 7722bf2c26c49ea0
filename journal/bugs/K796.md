# K796. The controller's account can change more than its taint

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_controller_may_change_nothing_but_its_taint` in `tests/managers/kubernetes_stories.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

It could set a Node's `providerID` and `podCIDR` where those were empty.

## Cause

The admission policy listed the fields that must stay.

## Fix

It lists those that may change: the one taint, and the server's own record of who wrote what.
