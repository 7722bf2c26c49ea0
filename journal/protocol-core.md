# A core that can be read alone

## The problem

The protocol had 22,000 lines in folders by subject: `hosts/` and `leases/` each mixed the proof with pacing. `Ballots::attempt` had 65 lines, called itself from two
places, and decided priorities and fairness between the steps of the proof. There was no assertion. 495 mutations were literal text, so a rename broke them.

## Folders

The folders are now by what a mistake costs. `core/`, and those that it includes, can break a promise. `policy/` and `requests/` can cost time. `tests/test_architecture.py` keeps the includes in that order.

Only three includes broke the rule after the move. `trust/` and `core/` still include each other: `Roster` owns the disputes and the divergence, and both read `Roster`. Incarnations remove the disputes, so that knot was left.

## The ballot

| Option | Why, or why not |
| --- | --- |
| The core offers its steps, and the policy calls them | The order of the steps is the proof, and it would lie outside the core. |
| **The core runs the steps, and asks a `BallotPolicy` at each open choice** | Chosen. It costs a few virtual calls and coroutine frames for each ballot, which were not timed. |

`--trace-io` of 401 seeds was the same before and after, byte for byte. A first comparison of 2,000 seeds was worthless: the build had failed, so it compared the old program with itself.

## Invariants

`Scheduler::check` logs a line that starts with `bug:`. The simulator fails the run on such a line. The daemon must not crash, as that resets its host, so it refuses the grant. `Ballots::may_grant` has the first four.

## Switches

| Option | Why, or why not |
| --- | --- |
| A macro, and a second build of the protocol for the simulator | The simulator would no longer run the daemon's object code, and every build would compile the protocol twice. |
| **`Env::defends(name)`, which only the simulator overrides** | Chosen. The daemon's answer is always true. A mutation is then a run with `TENURE_SIM_WITHOUT`, and needs no build. |

Sixteen of the ballot's nineteen mutations became switches. The other three add code where a switch can only skip some, so they stay as text.
