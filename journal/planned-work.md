# Draining a host, and parking guests

## The problem

To empty a host, an operator chose destinations and migrated each guest by hand. After the runbook's maintenance no guest came back, since a guest that is stopped leaves its host's will.

## Parking

An estate grows only with a verdict: a grant looks for a lost item only in wills that it has read since their hosts' verdicts. So a stopped guest cannot simply be listed on a live host.
Another host could be granted its lease, write no receipt, take a snapshot and stop it, and the old definition would boot later.

| Option | Why not |
| --- | --- |
| Keep the XML in a folder on the host | The same stale boot. And no other host knows of the guest if this one does not return. |
| List the item as inherited, and release the lease | Every grant would have to read every will again. |
| Have the host leave and join again, to get a verdict | It cannot while anything holds a lease, as lvmlockd always does. So one guest could not be brought back beside others. |
| Use the cordon as the mark | The first host's guests would start on those that are yet to be cordoned, and every host would need an uncordon afterwards. |
| **The host keeps the lease, and the item gets a mark** | Chosen. Nobody else can be granted it until the verdict, which is all that the wills assume. |

The protocol gains one mark in the index, which 0.4.1 passes over, and one branch in a release. No ballot, receipt or sector changes.
The daemon notes nothing new: a successor releases each grant that has no holder, and that parks it again.

**When the mark lapses.** The test that tells a power cut from a death looked as if it would do, but it forgets after ten minutes, and a guest that had found no room by then would be parked again. So the mark has its date,
and lapses once the guest's host or two thirds of the running hosts have joined since. Any trial also ends it, which gives `tenure unpark` a way to let a dead host's guest go with no new write.

**A failed start leaves it parked.** To try again for ever would need the placer's pauses, and the guest would be down on a live host, where status does not look.

**`--force` is off,** since a guest that is powered off loses what it has not written.

## Draining

It is all in the command line, with `tenure-ha`'s packing. Two drains are kept from filling one host by a lease for each destination, under which the room is read again.
One lease for the whole fleet would be simpler, but twenty hosts of a rack would then migrate one guest at a time.

I killed the command, and `tenured`, libvirtd or the host at either end, at three moments of a migration under libvirt 11.3. With a plain `virsh migrate --live --p2p`, 4 of those 21 cases failed:

| Killed | Moment | What was left | Cure |
| --- | --- | --- | --- |
| The source's libvirtd | After the offer, or after the take | The guest at its destination, and a paused copy at its source | The drain destroys the copy. |
| The destination host | After the take | The guest restarted elsewhere, and that copy | The same |
| The destination's libvirtd | After the take | **Only that copy.** The new libvirtd killed the guest, which so ended on a live host, and was not lost. | The drain boots it from its definition. |

The copy cannot be resumed in the last case, as nothing proves that the guest did not write at its destination. And the wills are not enough to destroy it: they show the doomed guest as running until its libvirtd is back. So the drain asks that libvirtd.

The lab's chaos once sent a guest to a host that lacked its label: a clone bore that host's name, and the drain had packed for the clone. A name that two hosts bear is now no destination.

## Times

From one run each on 24 lab hosts, beside a load average of 100 on 32 cores. The guests and `virsh` are stand-ins, a start takes 1 s, and eight start at once.

| | 1 guest | 150 guests |
| --- | --: | --: |
| `tenure park --all` | 0.6 s | 10.7 s |
| `tenure unpark --all` | 3.6 s | 22.6 s |
| `tenure drain --dry-run` | 0.1 s | 0.2 s |
| `tenure drain`, of which the cordon is 3 s | 4.1 s | 18.7 s for 75 |

A drain lists the fleet's guests once for each migration, which takes 0.5 s at 800 hosts. It has not been run at that size.

[Following each guest](following-each-guest.md) has since replaced the rounds, and the boot.

## Left open

- A change of `--hosts` or `--will-size` empties the wills, and parked guests with them. `tenure maintain` refuses it without `--forget-lost`.
- In one of seven runs that killed the destination's libvirtd after the take (libvirt 12.9, on a busy machine), the ended QEMU's image stayed `ending` there for over 60 s. Both boots were refused, and the guest stayed down, with its paused copy kept and named.
  What the lease waited for is not known. The story now prints that host's status.
- `tenure-ha` does not know of a guest that is on its way, and can give its room away.
- A guest with no definition has no size in any will, so only drains count it.
