# Z90. One slow read of the pulses starts an inquiry into every host

- **Status:** fixed
- **Rank:** 4
- **Test:** `PulseCosts.AReadThatTheDisksAnswerSecondsApartStartsNoInquiryIntoEachHost` in `tools/sim/stories/pulse_costs_test.cc`
- **Found by:** traces of 2,000 real hosts

## How it showed

A busy fleet kept its arrays full with 45,000 small reads a second, for half a minute after the work had ended.
A host had read all pulses from two disks, and one answered 2 s after the other. Its pulses then claimed what the first did not yet have, as if that were a snapshot.
The host asked after each of 800 such witnesses by itself, with 24 requests. About one host in forty did so at a time.

## Cause

Each false witness was asked after by itself.

## Fix

Once one witness proves false, one more read of that disk clears the rest. The story's 100 hosts cost about 750 further reads without that, and at most 130 with it.
