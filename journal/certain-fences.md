# A fence that another cluster manager can rely on

Under a real Pacemaker, `tenure fence` failed for a host that had lost power, which is the case that matters. It exited with 75, and later as it does for a misspelt name.

## What can be certain

A manager wants to know that a node's work has stopped. The disks show only that one boot has. Take a host that died and stays off, and one that died, booted, and started its manager without joining.
Neither writes a sector, so no peer can tell them apart. The second must therefore be prevented on the host, by a lease that the manager's unit requires.

| Option | |
| --- | --- |
| Succeed if the last record of that name is dead and drained | Not built. It is wrong for the second host above. The record goes with its ID, and a host that leaves while it is cut off looks dead. |
| Succeed once the node's lease can be taken | The first prototype: 7 s for a running host and 24 s for a dead one, on `fast` timers. But a misspelt name is free too, and so is the lease of a host that left with its containers running. |
| Rescue the lease, which wins only if it is lost | Not built. A rescue that is given back renames the listing after the fencer, writes to the dead host's will, and makes two fencers wait for each other. |
| Take a share, and then see that the lease is listed as lost | Chosen. The share gives the drain and keeps the next boot out. The list tells a reset from a release, and outlasts the ID. Nothing on the disks changes, so a fencer may die at any step. |
| Have every daemon hold such a lease | Not built. It would make hosts that nothing holds back look fenceable, and put a line for each death in every cluster's list. |

The logic could have lived in the command, over today's calls. It is in the daemon so that the simulator runs it, and so that an order names an incarnation and not a name or an ID.

| Case | Answer |
| --- | --- |
| It left, or gave its lease up | The lease is not listed, so the fence is refused. |
| It gives the lease up and leaves while it is cut off | **A hole, found on paper.** A leave did not wait for a release to reach the disks, so the host disarmed and ran on, with its lease listed. Now it cannot leave until then. The price is a reset for a node that shuts down while it is cut off. |
| It booted and joined, without the lease | Refused, also after that boot has died or left, for as long as its record stays. The price: a node that dies between its join and its grant needs an operator. |
| Two hosts of one name | Only one can have the lease. While both run, neither is reset. |
| Its ID has a new holder | The will keeps the listing, and orders name the old incarnation. |
| An array is down | The host is reset, and the fence fails until the array is back or gone. Nothing says which arrays a manager writes to. |
| A restored disk | Ballots and the list already distrust it. [R443](bugs/R443.md)'s old list needs a disk that is away, whose drain then stops the share. |
| A stand-in watchdog, or softdog | The lease is refused, but for a flag that labs need. |

## What failed

- The look for a namesake used the roster as it stood, which lacked a host that had just joined. Its story reset the holder for nothing. It now reads the table.
- The order went to the first holder that a refusal named, which could be the next boot: [S902](bugs/S902.md).
- The random story first failed on 5 seeds of 30, because its own record counted a killed host as running.

## Kubernetes needs more than a moment

Pacemaker asks only that the node was down at some moment, as with a power switch. The out-of-service taint is a standing claim: while it is on, pods are deleted by force.

| Option | |
| --- | --- |
| Hold the lease from the fence until the taint is lifted | Not built. When the controller dies the lease is free, and its write may still be on the way to the API server. |
| Write with the Node's version as a condition | Not enough alone. Nothing makes a kubelet change its Node before it starts a pod. |
| Keep the node from its lease until a controller lets it back | Not built. That needs a mark on the disks that outlives the controller, and a power loss would leave nobody to clear it. |
| The node labels itself at each boot, and waits out any taint. The taint is written only on the label that was fenced. | Chosen, and checked in `model/certain_fence.pml`. Controllers keep no state and elect nobody. The price: a worker's kubelet needs the API server once at each boot, so nodes that start that server are not fenced. |

The first controller counted a node's silence also while most nodes were silent. It would have reset the last half to return from an outage, all at once. Reading it found that, before any run did.
It also ran a fence for every silent node every 2 s. Now one `tenure who` covers them all.

## Times

Simulated, on the default timers, from the command to its answer:

| Hosts | It obeys | It lost power just after a renewal | It was dead already |
| --: | --: | --: | --: |
| 4 | 7.8 s | 38.1 s | 0.02 s |
| 200 | 6.6 s | 38.2 s | 0.02 s |
| 800 | 6.5 s | 38.2 s | 0.02 s |

On real processes and `fast` timers, from the fault to the first write elsewhere. These are five runs each, on a busy 32-core machine.

| Fault | Pacemaker | Kubernetes |
| --- | --: | --: |
| Killed | 23.8 to 25.4 s | 34.1 to 35.1 s |
| Frozen | 24.0 to 25.7 s | 33.2 to 36.2 s |
| No network | 20.3 to 21.7 s | 32.5 to 36.0 s |
| No network and no disks | 23.3 to 24.3 s | 33.7 to 52.8 s |

Kubernetes took 15 s to miss a node, and deletes its pods in a sweep every 20 s, which hides the differences. If the node that runs Pacemaker's agent dies, Pacemaker waits out its timeout of 120 s.
Under systemd in QEMU, on an emulated i6300esb and the default timers, a fence took 18.5 s for a host that obeyed, and 43.8 s for one whose daemon was frozen. Both include the guest agent's calls, on a machine with a load of 70.

With 800 more Nodes that were silent and could not be fenced, the controller used 141 MiB and 1.1 cores, its commands included, and moved a pod in 43 s. With three it used 53 MiB and next to no CPU.
