# T300. A batch waits for seconds once guests have slowed the arrays

- **Status:** fixed
- **Rank:** 4
- **Test:** `Crowds.AreNotSuspectedOfADelayThatGuestsCause` in `tools/sim/stories/crowds_test.cc`
- **Found by:** testing

## How it showed

Idle arrays went from 0.5 ms to 40 ms. Eight names then took 7.4 s to acquire, and not 0.2. No release had this.

## Cause

A batch took any delay above the least that its host had seen for a crowd of claims, and waited it out.

## Fix

The delay counts only while some cell shows a claim under way, or just after a stall.
