# Results of checking the promises, at 0.3.0

The rows are those of docs/promises.md.

The results are from real processes under faults and load, on one busy 32-core virtual machine. They count the cases in which a promise could have broken.
They are of the programs of `107b685`, by a checker that a language model wrote, and that is not part of the project. It made 97 random and directed runs of up to 70 hosts.
Five were of the black-box check, without the traps that need block devices. The others had 100,863 grants and 997 faults. Some of the directed runs are meant to show an open bug.

| Promise | Result |
| --- | --- |
| S1 | **Broken** by G6b, H59. It was checked in 113,398. |
| S2 | **Broken** by H19. It was checked in 158,497. |
| S3 | **Broken** by G6b, G6a, W20, H19. It was checked in 312,057. |
| S4 | **Broken** by G6b, H59. It was checked in 5,648. |
| S5 | Held in 31,877. |
| S6 | Held in 4,201. |
| S7 | Held in 36,418. |
| S8 | Held in 16,885. |
| S9 | Held in 238. Not checked with 500 hosts. |
| S10 | Held in 11,175. |
| S11 | Held in 5,281. |
| S12 | Held in 4,174. |
| S13 | Held in 112. |
| S14 | Held in 3,121. Writes left in the kernel were not checked. |
| S15 | **Broken** by G6b. It was checked in 3. |
| S16 | **Broken** by G6b, G6h. It was checked in 836. |
| S17 | **Broken** by H39. It was checked in 42. |
| S18 | Held in 22. |
| S19 | Held in 1,447. |
| S20 | Held in 65,450. |
| F1 | Held in 48. |
| F2 | Held in 11. |
| F3 | Held in 79. It had 11 racers. |
| F4 | **Broken** by P3. It was checked in 1. |
| F5 | Held in 1. |
| F6 | **Broken** by T32. It was checked in 7. |
| F7 | Held in 1. Its 40 hosts did not fill the arrays. |
| F8 | Held in 6. |
| F9 | **Broken** by W26. It was checked in 2. |
| F10 | Held in 2. |
| F11 | **Broken** by P5. It was checked in 5. |
| R1 | Held in 34. |
| R2 | Held in 24. |
| R3 | Held in 36. |
| R4 | Held in 102. |
| R5 | Held in 17. It had 12 hosts. |
| R6 | Held in 3,873. |
| R7 | Held in 111. |
| R8 | Held in 2. Thin pools were not checked. |
| A1 | **Broken** by P5. It was checked in 2,093. |
| A2 | Held in 2. |
| A3 | Held in 24. |
| A4 | Held in 249. |
| A5 | **Broken** by O11. It was checked in 16. |
| A6 | Held in 3. It had 60 hosts, with limits of 15 s and 60 s. |
| A7 | Held in 29,476. |
| A8 | Held in 1. Not checked at 800 hosts. |
| A9 | **Broken** by O11. It was checked in 1. |
| C1 | Held in 2,766. |
| C2 | Held in 5,018. |
| C3 | Held in 11,629. |
| C4 | Held in 70,016. |
| C5 | Held in 47. |
| C6 | Held in 4,442. |
| C7 | Held in 156,938. |
| C8 | Held in 6,355. |
| C9 | Held in 105,091. |
| C10 | Held in 3,857. |
| C11 | Held in 109. |
| C12 | Held in 72,383. |
| C13 | Held in 10. |
| Q1 | **Broken** by T89. It was checked in 94,793. |
| Q2 | Held in 1,535. |
| Q3 | Held in 30,727. |
| Q4 | Held in 42,013. |
| Q5 | Held in 137,418. |
| Q6 | Held in 6,683. |
| Q7 | Held in 8,548. |
| X1 | Not checked here: see libvirt. |
| X2 | Not checked here: see QEMU. |
| X3 | Not checked here: see SAN. |
| X4 | Not checked here: see `tests/test_users.py`. |
| X5 | Not checked here: see testing. |
| X6 | Not checked here, but for Q6. |
| X7 | Not checked here: see performance. |
| X8 | Held in 84,226. |
