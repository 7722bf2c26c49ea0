# K422. A waiter makes a handover fail, and takes the image

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_waiter_for_the_whole_does_not_stop_a_parts_handover`, `test_nor_a_take_back_on_another_host`, `test_a_presenter_of_a_share_overtakes_only_for_its_givers_image` in `tests/test_bundles.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A partition was on offer while a third host waited for its LUN. The presenter queued behind that waiter, which waited for the giver, until the offer ran out.

## Cause

A presenter asked for its shares of the LUN and of its marks as any new reader does.

## Fix

Those shares *overtake*: they yield to holders, but to no writer that only waits. That is safe, as only fairness rests on the queue. Offering the shares too was weighed and dropped: leases of one call have one share between them, and a share's offer has room for only two users.

## Cost

A chain of handovers can keep a writer of the whole waiting, as a running guest does.
