# L27. On slow disks, a reader beside early presenters gets no answer

- **Status:** fixed
- **Rank:** 3
- **Test:** `ShareHandover.EarlyPresentersCutNoFirstBallotShort` in `tools/sim/stories/shares_test.cc`
- **Found by:** tests of L23's fix

## How it showed

A host had presenters that waited for other hosts' shares. With one of them at 400 ms, or four at 100 ms, a reader that asked with no wait was neither granted nor refused in 30 s.

## Cause

[L23](L23.md)'s fix promised that reader a turn in place of a refusal. But each presenter looked again each second, and cut its ballot short.

## Fix

A reader, or a presenter of another share, has one whole attempt before early presenters look again. If that fails, it is refused at its deadline as any other request is.

## Cost

An early presenter can see its offer later, by one attempt for each new reader.
