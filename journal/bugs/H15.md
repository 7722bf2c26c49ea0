# H15. A disk that is restored while another is down lets an epoch be won twice

- **Status:** open
- **Rank:** 2
- **Test:** `SilentDisks.LetNoBlindHostClaimAnEpochAgain`, `SilentDisks.BringBackNoRecordThatHidesALiveHostsLeases` in `tools/sim/open_bugs/unseen_hosts_test.cc`
- **Found by:** the work on N1
- **Known issue:** If one array is restored while a second has answered no running host for 82 s, a host that starts then can repeat a dead host's ID and epoch, which can end in two writers once some host reaches the second. Restore an array only while the others answer. If you could not, zero the second and repair it before hosts see it again.

## How it showed

It is [N1](N1.md)'s story with A silent for everybody: D joins on A and B alone and dies, B is restored to before that, and Y joins on B and C with D's epoch.
Two of three disks have failed, which breaks the Minority assumption. The first story shows the repeated epoch.

The second shows two holders. D joins while C is down and writes its record often. Y, the only running host, cannot reach A, and takes a lease. A third host then starts and reads all three disks.
D's record on A has the higher stamp, so it stands for Y's, and the third host is granted Y's lease at once.

## Cause

Y reads exactly what it would if D had never started, A were dead and B had only restarted. It must join then, or no cluster would start after a power loss with one array dead.

## Attempts

**No choice of ID or epoch is always safe.** D may have joined blind too, with C down, from the very contents of B that Y now sees. Then the two had the same inputs but for chance.
Any rule gives D an ID that Y may take, and makes D's epoch the higher as often as Y's. Only a shared clock could order them, and Tenure assumes none.

**So the readers would have to tell the two apart.** In format 2 they cannot: a verdict covers every epoch up to its own, the higher stamp of two records wins, and neither a notice nor a record
has room for a mark of its incarnation. Daemons of 0.2.0 would go on reading that way. A new format could do it, by keeping two records for an ID while their verdicts differ.

A leap to an epoch drawn from the generation clock was worked through and not built. It would help while some host has run throughout. But a claimant that died with its far door on
one disk would leave a verdict on whichever daemon of 0.2.0 won the next epoch on the others. That would be two writers with no disk at fault.

Winning two epochs in a row would pass this story, but not one in which D was blind too. It was not built, as a join on arrays that take 2 s has no time for a second claim.

**Claiming no ID while a disk is unread** was built, with an exception for a disk that is declared gone. Y then stays out in both stories. But no host joins after a power loss with one array dead, and only a host
that has joined can declare it gone. That breaks [promise A1](../../docs/promises.md) with one fault, to mend a case of two. Of 75 stories about blind hosts, 5 failed, such as `LatePosts.AreNotAwaitedForLongFromADiskThatHangsForEveryone`.

**Marking the unread disk** was built too. Before it claims, a blind host raises that disk's copy number on the others, so that nobody uses it until it has been repaired. Y joins, and the second story has no second holder. But:

- D marks C and Y marks A. Once the marks meet, one disk of three is left: Y was reset, and nobody could join. By reading, two hosts that each lack another path would do that with no array at fault.
- An array that is merely late after a power loss is lost until it is repaired, so the next single fault stops the cluster. `AfterAStall.AHostThatStartedDuringItUsesTheDisk` failed, as did 7 more of the 751 stories.

**Giving each majority its own IDs** was worked through and not built. D and Y do differ in one input, which is the disk that each lacks. If a host that lacks a disk took only the IDs set aside for that disk, they could not meet.
But a third of the IDs is under half the hosts, and an ID in a host's configuration could be used only with some majorities.

Left to try is a mark for one ID and not for the whole disk: "this epoch was claimed without reading A". Readers would take nothing about that ID from A until its holder had read A and, if it found its own epoch there, moved to a new one.
A would go on voting. The board now believes any one disk's copy, so every read of one disk would have to wait for that mark, and daemons of 0.2.0 would not heed it.

## Cost

None so far: neither attempt was kept.
