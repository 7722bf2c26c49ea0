# Who needs to know that an offer was taken

In the first design a third host could pass an open offer if it saw a receiver's entry that had taken
it. Reading the code turned up several ways to present a generation after the lease had moved on.
None gave two holders, but each resumed a guest on a changed image.

| Problem | Fix |
| --- | --- |
| A third host passes an offer on the word of an entry that is on one disk. | An open offer keeps out every third host. Only presenters read what was taken. |
| The offer's removal lands on one disk. A third host reads that disk, and a presenter the other two. | The giver first turns the offer back into a holding, on a majority. Whoever then sees the entry gone knows that no majority shows the offer. That also let the receiver drop its list of givers and their versions. |
| A presenter reads the offer, waits for a rival, and finds no trace of it. | The presenter reads the giver again, last. It costs one small read. |
| The giver is dead, the lease has moved on, and the presenter has not seen the verdict. | Generations after a death are a fence time past the dead host's last renewal. A presenter whose generation clock has passed that mark waits. |

The price of the first fix: if a giver hangs just after a handover and the receiver then releases,
third hosts wait until the giver wakes or is fenced. A holder that hangs before its release does the same.

For the last problem, waiting until the verdict is on a majority of the board was rejected, because a
late write of the page can hide it again. The mark was first taken from the clock as it stood at the
renewal. Clocks jump forward when a host that has just booted reads the others, so a live giver
looked dead: 11 of 10,000 seeds had a handover that stalled, against 4 once the mark moved with the clock.

The demand that a handover finish promptly also found faults in ordinary acquires, which the more
patient demands had let through. A ballot whose read had waited minutes for the disks waited as long
again for its roll call. A presenter in a cluster that had lost a disk waited for a drain that the giver
had already waited for, so presenters now wait for none.

## When a dead receiver's sectors cannot be read

The next holder of an ID copies the entries that say which offers were taken. A gap had been admitted, for
a torn write, a disk that forgot and another that was missing. A story showed that it needs no torn write:
a hidden record is enough. The giver then took back a lease that had run elsewhere, and waited for no drain.

| Option | Cost |
| --- | --- |
| Treat every older offer as taken. | Paused guests could never resume, though the missing disk returns. |
| Never use an ID whose sectors are in doubt. | A host with a fixed ID could not join until that disk returns. |
| Read every live host's area for offers. | 800 reads, and a take-back's claim hides its offer. |
| Show offers in the filter, and use such an ID only while none is open. Chosen. | The same wait, but only while a guest is paused. 3 of 20,000 seeds meet it. |
