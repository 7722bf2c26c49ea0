# Listing a guest as it arrives

## The problem

For about a second after a migration's switch, a guest ran at its destination with no definition on the disks, and its source had already forgotten it ([T1028](bugs/T1028.md)).

## When the destination lists it

| Option | Outcome |
| --- | --- |
| Before it claims the offer, as the bug's file proposed | Not built. Suppose that it dies after the listing and before its claim. The source takes the offer back and runs on, before any verdict, so it writes no receipt. The guest is then listed as lost while it runs, and would be booted from an old definition after its next shutdown. That is a worse answer, in a window of the same size. |
| After it has won the ballot, and before the grant | Not built, as it gains nothing: a dead host's claim already counts as having taken the offer. |
| After the grant, by a call from the library | Not built. The daemon would write the source's receipt first, so a power cut between the two would leave the guest on no list. |
| After the grant, within the same request, and before the receipt | Built. It changes nothing in the protocol, or on the disks. |

So the guest is always in one of three states: on the source's list, on the destination's, or both. If the destination dies between its claim and its listing, the guest has never run there, and libvirt keeps it paused at the source.

The source cannot then resume it by itself. Its offer is spent, and by the time that it could see the destination's will to be empty, a rescuer may have run the guest and ended it.

## Where the definition comes from

The lock driver is called with the guest locked, so `virsh dumpxml` would wait for ever.

| Source | Outcome |
| --- | --- |
| The source's definition | It can name images that the migration leaves behind. |
| A `virsh dumpxml` that the hook starts as the migration begins | A small guest arrives first. |
| The XML of the hook's `prepare` or `started` | libvirt leaves the passwords out, so a rescued guest's console would be open. |
| The XML of the hook's `migrate` | Built. It is migratable, has the passwords, and is what the destination was asked to run. A later hook may still edit it, so its images are compared with the status, and it is listed as changing if they differ. |

## Cost

The guest stands still for two versions of the will. Two sites migrated a guest with clean offers 20 times each, by turns, under libvirt 9.0. In one, a hook removed the note, so that the switch brought no definition. The machine's 32 cores had a load of about 90, so the difference is within the noise.

| The switch | Median downtime | Range |
| --- | --: | --: |
| Lists the guest | 80 ms | 52 to 116 |
| Does not | 75.5 ms | 51 to 109 |

The target of 20 ms for all that a clean offer adds is missed by that much more. A right list comes before speed.
