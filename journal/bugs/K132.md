# K132. The manual and the ledger disagree

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_the_contract_and_the_promises_call_no_fixed_bug_open` in `tests/test_docs.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code

## How it showed

The contract called fixed bugs open. Pages gave two thresholds for the cache, and a failover of 39 s with no word of hosts that take longer.

## Cause

Those pages were kept by hand.

## Fix

They now agree, and a test compares the bugs that the contract and the promises cite with the ledger.

## Cost

None.
