# Tied offers

A lease with a name and an image is two leases on the disks, and its presenter has only the name's generation. The daemon took the image's offer if it was
on the same host, and otherwise took the image afresh. Both guesses gave wrong grants: [K216](bugs/K216.md) and [K217](bugs/K217.md).

| Option | Why not |
| --- | --- |
| Compare process IDs too | An entry has none for the first seconds after a handover, one process can make unrelated offers, and it does not show an image that has moved on. |
| Put the image's name and generation in a value | It is exact. But it takes a second entry, so an offer could fail on a full host, and a host of 0.4.0 would show it as the leader's value. |
| Give the two leases one generation | Each has a ballot of its own, which may have to raise it. |

An offer's ticket has 15 spare bits, so each offer now has a *tie*. The name's is a digest of the image's lease, which says that the image must come from the giver
or not at all. The image's is a digest of the name and its generation, which says whose presenter may take it.

A digest can match by chance, once in 32,767. For the name's, that refuses a presenter that has another image. For the image's, the other offer must also be open on the same host
at that moment, be tied, and be that user's or be taken by root.

An offer with no tie is a guest's, or comes from a host of 0.4.0. There the image is taken from the giver only if one process offers both.
