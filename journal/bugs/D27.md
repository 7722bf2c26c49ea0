# D27. Two classes are named `tenure::Channel`

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_two_headers_define_the_same_class` in `tests/test_architecture.py`
- **Found by:** the history does not say

## How it showed

In `tenure`, a disk's `Link` called the destructor of the client's connection. A `tenured` that was linked with the
client's file crashed as it vetted a reload, and as it left. The test failed before the fix.

## Cause

The client and the protocol each had a class `tenure::Channel`. Their destructors had one symbol, and the linker kept
either.

## Fix

The client's class is `DaemonLink`. The test looks for any class that two headers define in one namespace.

## Cost

None.
