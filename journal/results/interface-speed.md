# Results of `scripts/bench-interfaces`, up to 0.2.0

These are as the manual of release 0.3.0 gave them, so "today" means that release.

In ms: a call's median cost, of its median elapsed time, over 50 rounds. Each is the median of three runs on the 32-core machine
of the other results, with stand-in disks that add no latency. The machine was busy, with a load of 27 to 48.
The last row is from 100 rounds, with version 0.1.0. Every miss is at 1,000 leases.

| Interface | Call | 1 lease | 8 leases | 1,000 leases | Adds at most (range) | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Bare socket | `acquire_all` | 0.014 of 0.40 | 0.015 of 0.51 | 0.071 of 23.23 | | |
| Bare socket | `release` | 0.012 of 0.15 | 0.013 of 0.20 | 0.075 of 7.71 | | |
| Bare socket | `acquire_each` | 0.013 of 0.39 | 0.015 of 0.50 | 0.080 of 19.60 | | |
| C++ | `acquire_all` | 0.032 of 0.45 | 0.050 of 0.57 | 0.318 of 20.87 | 0.248 (0.243 to 0.255) | **missed** |
| C++ | `release` | 0.026 of 0.18 | 0.048 of 0.25 | 0.322 of 7.56 | 0.253 (0.247 to 0.253) | **missed** |
| C++ | `acquire_each` | 0.030 of 0.42 | 0.048 of 0.56 | 0.337 of 18.36 | 0.244 (0.233 to 0.257) | **missed** |
| C | `acquire_all` | 0.030 of 0.39 | 0.030 of 0.57 | 0.344 of 20.45 | 0.251 (0.240 to 0.284) | **missed** |
| C | `release` | 0.027 of 0.17 | 0.027 of 0.20 | 0.346 of 7.80 | 0.266 (0.261 to 0.271) | **missed** |
| C | `acquire_each` | 0.027 of 0.38 | 0.029 of 0.53 | 0.344 of 19.29 | 0.250 (0.229 to 0.264) | **missed** |
| Python | `acquire_all` | 0.079 of 0.51 | 0.085 of 0.60 | 0.566 of 22.48 | 0.476 (0.454 to 0.495) | **missed** |
| Python | `release` | 0.060 of 0.22 | 0.053 of 0.24 | 0.505 of 9.12 | 0.430 (0.425 to 0.431) | **missed** |
| Python | `acquire_each` | 0.075 of 0.48 | 0.081 of 0.64 | 0.549 of 21.56 | 0.477 (0.448 to 0.481) | **missed** |
| tenure | `run` | 7.7 of 10.0 | 8.0 of 10.8 | 12.8 of 33.9 | 12.8 (11.0 to 13.3) | **missed** |
