# Z21. A host that dies just after taking a lost guest's lease leaves the old definition listed

- **Status:** fixed
- **Rank:** 3
- **Test:** `LateReceipt.ThatIsNeverWrittenLeavesNoOldDefinition` in `tools/sim/stories/late_receipts_test.cc`
- **Found by:** the seeds

## How it showed

A seed listed a guest with a definition that was older than its last holder.

## Cause

Since the fix of [T331](T331.md), a receipt follows its grant. If the host died between them, its trial looked like a failed rescue's. So the guest could be restarted from a definition that was older than its last holder. No release had this.

## Fix

The trial of an ordinary grant ends the definition, unless it is given back. Later trials carry that on. The lease stays listed. [Z22](Z22.md) is the price.
