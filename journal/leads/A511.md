# A511. One host's grants waited 0.8 s, five seconds after two slow arrays had recovered

- **Seen:** in the simulator, with `scripts/bench --sim --queue random --seed 3 two-slow/100`. The row's p99 afterwards was 0.4 s, against 0.1.

It showed on 1 seed of 14, and on none of 14 in 0.5.0, or without [A507](../bugs/A507.md)'s second write of wills. That is too few to tell a regression from a draw.

One host of 100 was still taking check-ins that it had begun during the trouble, and sent nothing of them to one disk. Its two claims in that time waited for them. Why it went without that disk was not traced.
