# Telling an ID's holders apart

## The problem

A host that joins while an array is down can win an epoch which that array shows as another's ([H15](bugs/H15.md)). Tags and disputes made that safe, but a verdict named a host only by repeating a number from one version of its record.
So each late write, overtaking verdict and restart needed a patch: a list in each pulse, a note in the notebook, renamed verdicts, generations posted one too low, and epochs left unused.
Any doubt stopped every grant for a fence time ([H35](bugs/H35.md), [H54](bugs/H54.md)), and a real one was settled by resetting the healthy host.

## Options

| Option | For | Against |
| --- | --- | --- |
| No epochs: 64 random bits, one door that ages, and a verdict for each incarnation | No special case for blind hosts. Closes [I1](bugs/I1.md) and [I3](bugs/I3.md). | A notice has room for one verdict, so any older record on a returning array holds up its leases for each new daemon. Stamps have no order, which every read relies on. Eight more bytes in each sector leave no room for the longest name with the longest value. |
| Epochs with a salt, and every verdict must name its host | Closes I1 | The same waits, with no assumption broken, whenever a verdict is lost or an heir dies in its first write. Nobody could believe the board's drains for an inherited filter. |
| **Epochs with a salt, and a verdict must name a blind host** | The claim and its proof stay. A fleet that joined with every array up pays nothing. | One bit says who was blind. I1 and I3 stay. |

The first two were weighed on paper only. Two holders of one epoch draw the same salt once in 8 million times, and it takes a broken assumption for there to be two.

Verdicts and doors were then given dates, which closed [I1](bugs/I1.md) and [I3](bugs/I3.md), but [moved every sector of the released format](bugs/T640.md). So the second option was taken after all. It needs no new field.
The Spin model cannot lose a record from every disk and bring it back, so only stories check that.

## What failed

- **Posting a stray's verdict under a new epoch.** A host that cannot see the stray may be claiming that very epoch. So a notice has a round.
- **Taking any record with no verdict for the ID's holder.** Status would show long-dead holders after a rolling restart of the arrays. A stray must be seen to renew first.
- **Dropping the pulses' list with nothing in its place.** Other leases were free, but the old host's leases and its ID waited a fence time in [T96](bugs/T96.md)'s story, where they had not. So the board names one stranded record for each ID.
- **A majority with a later epoch as proof of an heir.** A restore that is undone forges that. The heir's generations must be higher too, which they are not unless a wall clock is wrong as well.
- **A model in which a claim is one step.** It missed that claimants of two epochs can overlap, once a blind host no longer obeys every verdict. Stories that freeze a claim at each step found it.

## Cost

A notice grew from 17 bytes to 25, so the board of 800 hosts has 57 sectors in place of 39. A pulse shrank by 132 bytes.
On a disk that takes 2 s, a comparison's post then took 39 s, where it had taken up to 38. Other block sizes and merged writes of pages gained nothing. Reading 16 pages of notices at once brought it to 37 s.
