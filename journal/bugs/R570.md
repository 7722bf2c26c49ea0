# R570. A file that is on offer, draining or replaced can show its alias's generation

- **Status:** open
- **Rank:** 3
- **Test:** `test_and_the_status_of_a_file_that_is_on_offer` in `tests/test_image_paths.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code
- **Known issue:** `tenure status` has two rows, with two generations, for a file that is on offer or draining. `tenure who` and refusals can give the lower one once another file has taken the held one's path. Go by the higher one, which its holder was granted.

## How it showed

It is the rest of [T1101](T1101.md). Release 0.4.0 has one row for an offered file.

## Cause

Only their labels show that two leases stand for one image, and an offer or a dead holder's lease has none. A new file at the path has only the alias in common with the held one.

## Fix

None was built. An offer's tie links its leases, but a status does not pass that on to clients.
