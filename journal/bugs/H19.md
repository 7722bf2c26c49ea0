# H19. A disk that is restored while another is down lets a generation fall

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `SilentDisks.LetNoGenerationFall`, `SilentDisks.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/open_bugs/unseen_hosts_test.cc`
- **Found by:** the work on H15
- **Known issue:** If one array is restored while a second answers nobody, and no host runs throughout, a lease can be granted with a lower generation than a dead holder's. There is still only one holder. Restore an array only while the others answer.

## How it showed

In the simulator, D joins on A and B while C is down, is granted generation 1,799,011,443, and dies. B is restored to before that, C returns, and Y joins without A.
Y is granted the same lease with generation 46,132,282. It can also repeat D's epoch, which [H15](H15.md) made harmless.

## Why no fix is possible

Two of three disks have failed, and neither B nor C has a trace of D. Y reads exactly what it would if D had never started, A were dead and B had only restarted. There it must grant, or no
cluster would start after a power loss with one array dead. So whatever generation it picks there, it picks here. D may have started from the same contents, and run for any time, so its generation can be higher.

Only a clock that hosts share across a power loss could order the two, and [promise S20](../../docs/promises.md) is that a wrong wall clock breaks nothing. A refusal to start was built for H15: no host can then declare the array gone.

## Cost

None.
