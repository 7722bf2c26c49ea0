# Stories that could not fail

A story that passes proves little until it has failed. So defences were removed from the protocol, one
at a time, and the stories were run against each. Five passed with their own defence gone.

| Story | Why it still passed | Change |
| --- | --- | --- |
| A rival that sees only B and C, on real processes | The holder was cut from C with errors, and such a cut lets some writes land. | A silent cut. Four of the five cases then failed without the defence, where one had. |
| B comes back old, and a first connection to it | A third host, or the rival's own read-back, could mark B stale before the rival asked. | Only the rival reaches B, and the copy is from just before the grant. |
| A bad record | The rival had read the record before it was damaged. | Damage it 2 ms after the grant. |
| Leaving with a stalled disk | A renewal reads back first, so no write was in flight. | An acquire puts one in flight. |

Generations also tick with time, so any host that sees A carries them past what B forgot. The stories
in which a witness survives therefore pass even when no generation is read from disk. The one in which
every host dies lets B and C fall 20 s behind first, and does fail.

No story fails without the limit on large reads, the cache of areas, the batching of rounds, or the
posting of what a majority lacks.
