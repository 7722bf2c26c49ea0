# K356. A guest whose host dies just after it resumes is never listed

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_whose_host_dies_as_it_resumes_is_listed` in `tests/test_rescues.py`; `TakeBacks.OneThatIsRelistedOutlastsItsHostThoughTheDaemonDiedAtAnyStep` in `tools/sim/stories/starts_test.cc`
- **Found by:** a tester who checked a record of clients' requests, and wrote none of the code

## How it showed

A guest with a definition was offered and taken back. Its host died 0.15 s later, on disks of 300 ms.

## Cause

The grant returned before the two versions of the will that list the guest again. A daemon that died just then also dropped the definition.

## Fix

The answer waits for those versions. The grant itself does not, since a crash between the two would cost a paused guest its lease. A new daemon sees from the offer that the grant took whose definition it is.
The same report shows a lease with no definition, which is [R401](R401.md).

## Cost

A resume takes three more writes. It waits for as long as the will cannot be written.
