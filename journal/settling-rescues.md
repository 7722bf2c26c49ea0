# Who says that a guest runs

A lost guest left the list at an ordinary grant, or after either of two timers of 10 s. Testers lost guests in each of those ways: [K351](bugs/K351.md) to [K355](bugs/K355.md), and [K105](bugs/K105.md).

| Option | What it costs |
| --- | --- |
| Every exclusive grant of a lost guest is a rescue, which its holder must settle. | 0.4.0 promises that a grant ends the listing. A program that starts a guest by hand and stops it would see it come back. |
| Delete the timer in `tenure run`. | [T231](bugs/T231.md): with no rescuer left, a guest that is stopped after a week comes back. |
| The daemon settles a holder that outlives its rescuer. | It cannot tell a command that runs from one that has ended and awaits its writes. It would also settle the rescues of programs that were promised otherwise. |
| The daemon gives back any rescue that is untaken for a minute. | It breaks a program whose starts take longer, and `start_timeout`. |
| **Whoever can say that the guest runs does, and a timer counts only if nobody can.** | One more call, `attend_rescues`. |

| Started by | Says that it runs |
| --- | --- |
| `tenure-ha` | The start command, by exiting with 0 |
| libvirt, for `tenure-ha` or by hand | The hook too, by marking or publishing the definition |
| A rescuer that has died, hangs or does not attend | `tenure run` or the next `tenure-ha`, after 10 s |
| `tenure run --definition`, by hand | Its definition, once that is saved |
| An ordinary client | The client, by not disowning its grant |

In the third row, a guest that fails after those 10 s counts as one that ran and crashed. Nothing is left that knows better.
