# F905. A rollback that erases only a flag might hide a grant

This is a lead, from reading. It would be of rank 2, but **it did not show** in 8 runs on real daemons.

With the cache, a claim under ripe leave is announced once. Its host reads back its pulses, record, area and pages, but not its flag once the ballot has ended.
Let H lack C, and let B go back a few milliseconds with no connection broken: to just after H's page, and just before H writes its record again. The old flag and its note are then fresh on B, and lack the name.
H finds nothing lost, and checks in. A rival on B and C would pass over H's group, until some host next raises that flag.

In the runs, a proxy chose those two moments, and B's flag stayed old. The rival still named H as the holder, whether it asked at once or 20 s later. Why was not traced.
They had two hosts and `TENURE_GROUPING=2,2,0`, where each host soon reads every record anyway. A story with over 1,280 open IDs would settle it.
