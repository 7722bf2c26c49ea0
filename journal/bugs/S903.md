# S903. A disk that was dead when it was replaced counts again beside one restored disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `Replacing.ADiskThatWasDeadIsToldOnceItAnswers` in `tools/sim/stories/replacing_test.cc`
- **Found by:** a tester, who wrote none of the code

## How it showed

Array A died, was replaced, and was powered on again. 40 s later Y lost its path to B, and B was restored to before the replacement.
X, which had been off, booted with the old list and without C. It joined on A and B, and was granted the lease that Y held. 3 of 3, on real daemons.

## Cause

Nothing told A that it was retired, and hosts forgot its address at once.

## Fix

The address stays on the disks. The three hosts with the lowest IDs keep trying it, and give the disk the marks within seconds of its answering.

What is left is [R501](R501.md), whose two runs hold here too: if A answers no running host before X boots, X reads just what it would in a sound cluster that lacks C.
The same holds for a disk that `disk repair` replaced, whose address no host knows, and for one whose place is replaced again before it answers. So the contract demands that such a LUN is unmapped before its array returns.
