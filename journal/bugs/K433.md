# K433. Numbers are misread, a long question gets no reply, an upgrade can hang, and two WWIDs are missed

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_flag_that_is_false_is_off_and_numbers_are_decimal` in `tests/test_misread_words.py`; `test_a_question_with_many_names_gets_an_answer` in `tests/test_serve.py`; `test_an_upgrade_restarts_nothing_while_a_stop_waits` in `tests/test_shutdowns.py`; `Designators.EveryKindTellsALunFromItsNeighbour` in `src/platform/disks/designators_test.cc`
- **Found by:** a tester who compared the code with what it assumes of other programs, and wrote none of it

## How it showed

`--priority 010` was 8, and `--memory -1` was taken. `tenure serve` closed the connection on 500 names. By reading, an upgrade would hang while a stop of `tenured` waited, and the paths of a LUN with only a SCSI name were never confirmed.

## Cause

CLI11 reads numbers as C does. libmicrohttpd has 32 KiB for a request. systemd starts no unit that is ordered with one that is stopping. udev and multipath each treat a SCSI name's prefix in their own way.

## Fix

Those numbers are decimal. A question may have 1,000 names, and more get status 400, or 414 before the library parses over 10,000. The packages restart nothing while such a stop waits, and `tenure-mounts` now stops after the daemon. A WWID is compared without that prefix. The packages' part is tested against a stand-in for `systemctl`.

## Cost

A connection to `tenure serve` may take 2 MiB.
