# T330. The audit of pages skips an unpaged host's, and the cache later hides that holder

- **Status:** fixed
- **Rank:** 1
- **Test:** `PageAudit.FindsTheLostPageOfAHostThatIsUnpagedForNow` in `tools/sim/stories/page_audits_test.cc`
- **Found by:** a reading of the code against its model

## How it showed

A holder on A and B was unpaged, as one of its rows was full. B restarted without its page of another row, and the audit vouched for B's cache.
The holder then released a lease of the full row, and left the table's note. A rival on B and C was granted a lease that it held. No release had this.

## Cause

The audit checked no page of a record that says `unpaged`. But such a host keeps the pages that it has, and does not write them again before it relies on them.

## Fix

The audit checks every page that a record names, as the model always did.
