# K510. When many holders end together, their leases move late

- **Status:** fixed
- **Rank:** 4
- **Test:** `SharedWait.ServesAllThatAskedBeforeItBeganAndNoOthers` in `src/daemon/holders/shared_wait_test.cc`
- **Found by:** a tester of limits under load, who wrote none of the code

## How it showed

600 of `tenure run` got SIGTERM together. Their leases moved after 20 s, and the daemon was silent for 8.8 s.

## Cause

Each holder's thread searched every task of the host, at least twice, for one that had borrowed an ended process's memory. So it did the kernel's workers, and every network namespace's sockets.

## Fix

Those searches are the same whoever asks. One thread makes each for all that asked before it began.

## Cost

A holder that ends during a search waits for the rest of that one too.
