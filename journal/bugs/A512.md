# A512. With a cache, hosts that reboot beside one survivor can take over 5 s to join

- **Status:** open
- **Rank:** 4
- **Test:** `UnluckyDraws.LetEveryHostJoinBesideASurvivorInFiveSeconds` in `tools/sim/open_bugs/unlucky_draws_test.cc`
- **Found by:** a run of the stories on other seeds
- **Known issue:** In a cluster that was formatted for over 960 hosts, a host that reboots with most of the others can take up to 7 s to join, where 5 s are promised.

## How it showed

19 of 20 hosts rebooted together. On 10 seeds of 24, some had not joined after 5 s, against promise A6.

## Cause

It depends on when the survivor's next pulse is due. Just before one, the last join took 4.2 to 4.3 s. A quarter or half a second after one, it took up to 5.7 s, and one run of 32 took 7 s. A newcomer that begins to listen late seems to need one more pulse, but that was not traced.

## Fix

None was tried. Newcomers could begin to listen to all live hosts at their first read.
