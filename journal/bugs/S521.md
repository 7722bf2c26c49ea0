# S521. A guest stays down though `tenure capacity` said that it would come back

- **Status:** fixed
- **Rank:** 3
- **Test:** `Forecast.ForeseesWhatADeathDoesInRandomFleets`, `Forecast.CountsTheRoomOfAPausedGuestAndOfAClaimThatHangs` in `src/ha/placement_test.cc`
- **Found by:** a tester who wrote none of the code, in 3 of about 140 kills with tight fits

## How it showed

Survivors took a dead host's guests by turns, and not by shares. Other guests stayed down than the forecast had named.

## Cause

The forecast, the team and the host itself each counted a host's room differently.

| What took room | Forecast | Team | The host |
| --- | --- | --- | --- |
| A guest that was stopped. Its will names it as resting until the next index is written. | No | Yes | No |
| One that has ended, and whose lease waits for a drain | No | Yes | Yes |
| A claim that hangs | No | No | Yes |

## Fix

The forecast and the team count only guests that run. The host takes all else off the memory that it offers: paused guests, those that have ended and are kept, and claims that are late.

## Cost

A pause shows in a forecast up to 5 s late, and has the will written once more. A packing does not know a paused guest's group.
