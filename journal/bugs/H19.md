# H19. A disk that is restored while another is down lets a generation fall

- **Status:** open
- **Rank:** 2
- **Test:** `SilentDisks.LetNoGenerationFall`, `SilentDisks.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/open_bugs/unseen_hosts_test.cc`
- **Found by:** the work on H15
- **Known issue:** If one array is restored while a second answers nobody, and no host runs throughout, a lease can be granted with a lower generation than a dead holder's. There is still only one holder. Restore an array only while the others answer.

## How it showed

In the simulator, D joins on A and B while C is down, is granted generation 1,799,011,443, and dies. B is restored to before that, C returns, and Y joins without A.
Y is granted the same lease with generation 46,132,282. It can also repeat D's epoch, which [H15](H15.md) made harmless.

## Why it is hard

Two of three disks have failed, and neither B nor C has a trace of D. Y reads exactly what it would if D had never started, A were dead and B had only restarted. Whatever generation it picks there, it picks here.
D may have started from the same contents, and run for any time, so its generation can be higher.

So there is no fix for a host that must grant there unattended, and that acts only on the disks, its own monotonic clock and chance. It must, by [promise A2](../../docs/promises.md): a cluster that loses power with one array dead starts by itself.
The argument says nothing of a fix that gives up either condition.

## Attempts

- **A plain refusal to start** was built for H15, and dropped: no host can then declare the array gone.
- **A floor from the wall clock** was built in the simulator, and dropped. Each pulse had its wall time, and a blind joiner with no running peer moved its generation clock on by the time since the last pulse.
  With clocks within 40 s of each other no generation fell in the story. It passed 274 stories of blind hosts, and 5,000 seeds each with right clocks and with clocks an hour off.
  But with D's clock two hours ahead of Y's, the generation still fell. It then also fell where it does not today: when Y has run for longer than D had. That breaks [promise S20](../../docs/promises.md).
  The epoch was repeated in any case, and disks with no pulse yet, or only those of 0.2.0, gave no floor.

Left to try: a refusal that an operator can override. Y would grant nothing until somebody says that no array was restored, or gives a floor. That closes the bug wherever the operator knows.
But Y cannot tell a restore from a restart, so every power loss with an array down would keep all guests off until then, which breaks promise A2.

## Cost

None.
