# One owner of a protected device's flags

## The problem

In 0.5.0 the daemon set a protected image's flag at a lease's end, and `tenure-protect` did the rest. Each had to guess which flags were the other's.
That left a LUN writable beside its partition ([K722](bugs/K722.md)), a device writable for good ([K725](bugs/K725.md)), and one read-only under its holder ([K726](bugs/K726.md)).

## The rule

Only `tenure-protect` changes a protected device's flags, from the notes alone. For each member of the family:

| The notes have, for its identity or one that overlaps it | It is |
| --- | --- |
| A permit | Writable |
| Else a closing | Read-only, unless another partition has a writer |
| Neither | Read-only, once it has no writer |

The daemon turns a permit into a closing when the count or the search has found no opener. It waits for `tenure-protect`, and then counts or searches again.
So no flag is ever set while its permit stands, and any run may clear one that is. A second run changes nothing.

## The options

| Option | Outcome |
| --- | --- |
| The daemon flags the whole family itself | Not built. It would still race with a sibling's grant, which it does not order against this end. |
| `tenure-protect` also sets the flag that an unprotected device has during its drain | Not built. Every release on every host would start two processes. That flag stays the daemon's, and passes to `tenure-protect` if the device becomes protected. |
| An option that tells `tenure-protect` to spare no writer | Not built. udev's run in the same moment would have decided otherwise. |
| A closing in the notes | Built. It has a folder of its own, as a program of 0.5.0 takes any unknown permit for a right to write. |

A permit of 0.5.0's has no identity. The new daemon adds that at the reload.
