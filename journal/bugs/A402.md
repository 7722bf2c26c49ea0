# A402. An offer that a hidden host took can be taken again once its ID has an heir

- **Status:** open
- **Rank:** 2
- **Test:** `HiddenTakers.KeepAnOfferTakenThoughTheirIdHasAnHeir` in `tools/sim/open_bugs/hidden_takers_test.cc`
- **Found by:** the work on [K706](K706.md)
- **Known issue:** If an array goes back with no connection broken just as a guest migrates, and the destination then dies and rejoins while another array is down, the source can later resume the guest on an image that the destination has written. There is one writer at a time. After a destination has died, close the offer and start the guest afresh.

## How it showed

In the simulator, as in K706. But H boots again with its old ID while A is stalled. Once A is back and has drained, R takes its offer back.

## Cause

Only H's entry on A says that the offer was taken. The heir could not read that, and writes over it.

## Attempts

A first version refused every offer that was older than such a verdict, even with every disk. No fault ends that refusal, and 3 of 3,250 seeds then left a source that could never resume, with no rollback at all.
A whole fix has the heir read its predecessor's area on each disk that it missed before it writes there, and has presenters wait for that. It was not built.
