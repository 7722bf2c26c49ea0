# Floors that outrun a slow host

A grant's generation must be above every floor, and each release anywhere raises one. A host picks its
generation before its ballot, so under churn a slow host's pick is always too low. If it then had to
ballot again, it might never win.

It need not. Nobody else can win while its claim stands, so it writes a higher generation and is done.
The other way was tried as a patch on `2ad22ca`, in the simulator. Of 800 hosts, 10 had 20 ms added to
each request, and made 40 acquires while the others churned for 20 s.

| Churn a second | On a low guess | Low guesses | Slow hosts' wait: p50, worst |
| --- | --- | --- | --- |
| 100 | Ballot again | 526 | 0.5 s, 2.5 s |
| 100 | Write again | 39 | 83 ms, 96 ms |
| 1,000 | Ballot again | 8,624 | 9 s, 18 s: until the churn stopped |
| 1,000 | Write again | 40 | 84 ms, 99 ms |

The starvation is real, and one more write removes it at any rate of churn, so that stays. The figures
for writing again include the fix in [guessing-generations.md](guessing-generations.md).
