# An order to reset is answered on the disks first

Testers got `tenure fence` to give every wrong answer: [K404](bugs/K404.md) and [K405](bugs/K405.md) are two. The host acted first and told its peers afterwards, so silence could mean either outcome.

| Option | |
| --- | --- |
| Call every silence unknown | Not built. It is true, but a frozen host is the commonest target, and operators would lose the answer that it keeps its leases. |
| Wait for a later pulse, or the verdict | Not built. A command for a frozen host would take a fence time. |
| The host answers in its record, and obeys only if a majority acknowledges that by a deadline | Chosen. The host wrote its record at that point already. A majority read after the deadline that lacks the answer proves that it never obeys. |

The deadline is by the host's own generation clock. The command bounds that from the host's last pulse, and not from its own clock, which may have leapt.

An answer that lands too late is withdrawn. The host cannot leave until a majority has the withdrawal, so a verdict on a record that still has the answer proves a reset.

## Early verdicts and the doors

A fence ends an epoch before the losers of earlier claims have been reset: [K203](bugs/K203.md).

| Option | |
| --- | --- |
| A young host puts off its reset | Not built. Its leases would move after up to 36 s. |
| The judge marks the notice | Not built. A host of 0.4.0 that rewrites the page would drop the mark. |
| The holder writes the time in its door | Not built. A late rival of the same epoch overwrites that. |
| The holder writes the time in its record | Chosen. That record is on a majority before the span is cut. |

The record has no spare byte, so the time takes the place of `vouched`, which such a host had set to 0. An earlier release reads it as a deadline that is long past.
