# The runs before release 0.5.0

These ran on one 32-core virtual machine beside other work, with a load mostly of 100 to 350. None ran on the release's last commit.

## Guests under libvirt

Each is all of `scripts/test-libvirt`, with the 16 cases of guests on protected devices.

| libvirt | Commit | Passed | Skipped | Failed |
| --- | --- | --: | --: | --- |
| 9.0 | `66bfd809` | 514 | 6 | `test_a_compressed_save_is_checked`: its new loop device was read-only. |
| 11.3 | `66bfd809` | 518 | 1 | `test_a_guest_is_copied_back_and_forth_at_once`: the same, 30 s later. And `test_an_interrupted_drain…`: [S800](../bugs/S800.md). |
| 12.9, by qualifying | `a80b74aa`, with the changes of `4aac2861` and `c438d367` | 523 | 1 | `test_parked_guests_come_back_after_a_maintenance`: [F500](../leads/F500.md), **not traced**. |

So no release has had a whole run without a failure. A loop device's number keeps a flag that its last user left, and the rig now clears it. Who left that one is not known.
A first run on 12.9 was stopped after three minutes, to take in that change. The second mounted a file system beside `.ci/run`, which seems to have failed one test there.

| After the fixes | Passed, of as many |
| --- | --- |
| S800's new story, whose long case fails without the fix | 4 on each release |
| The case of `test_an_interrupted_drain…` that had failed | 2 on 11.3, and 2 on 12.9 |
| The two stories that had a read-only device | 4 on each release |
| A guest that runs on under a build that is not qualified, which is new | 6 on 9.0, and 3 on 11.3 |

## Installing

| Run | Commit | Result |
| --- | --- | --- |
| `scripts/test-install deb`, with lintian | `66bfd809` | Passed |
| `scripts/test-install deb13` | `b4397a0d` | Passed |
| `scripts/test-install clone` | `79411f61` | Passed |
| `life_of_the_package` | The packages of `66bfd809` | Passed |
| `upgrade_of_libvirt` | The same | **Failed.** systemd ended the trials after 5 minutes. They now get 15. |
| | The same, with that unit | **Failed.** The trials passed in 266 s. The story then destroyed its guest while libvirtd was connecting to it. |
| | The same, and the story first checks that the guest answers | Passed |

The programs, their man pages and the packages all say 0.5.0. No licence has been chosen.

## Disks of earlier releases

`tests/test_upgrade.py` upgrades disks that `4b89b19` and `8d02686` wrote. `tests/test_released_disks.py` opens those of `462efb08`, and now of `9ee57ad1`, as they are and after a maintenance.
All 17 cases passed with the programs of `66bfd809` and of `8b1d2eee`. The two new ones also passed 20 times.

## The examples of `9ee57ad1`

These ran on the programs of `66bfd809`. [The changelog](../../CHANGELOG.md) has a step for each difference that an operator would meet.

| What | Result |
| --- | --- |
| Every option in that manual's samples | Each still exists. |
| 47 of its commands, on two hosts of each release | 45 have the same exit status, refusals included. `timers set patient` and `maintain --timers patient` are now refused on a new default cluster. Those with `--image` named a local file, which both refuse. |
| The library's six C++ samples | They compile against the new headers. |
| Its sample `tenure.toml`, with every setting on | It parses. The name that it gives to `/dev/vdb` is no longer allowed, by the changelog. |
| Its tests of commands, usage, settings, packaging, `examples/`, C and Python, built from its headers against the new library | 67 of 71 passed. One waited only 30 s after a lone host's restart, which now takes 59 s. The others expect an old version, an old list of commands, and that flag 4 is unused. |
| Its C and Python tests, with its own library and command against the new daemon | 26 of 27 passed. The other has that wait of 30 s. |

The quickstart's steps that need real hosts were not played, nor were the runbook's whole procedures. No C++ program with the old static library ran, other than that command.

## Other suites

| Run | Commit | Result |
| --- | --- | --- |
| `scripts/test-pacemaker` | `b4397a0d`; `8b1d2eee` | All 7 passed, each time. |
| `scripts/test-kubernetes` | The same | All 9 passed, each time. |
| The part `cache` | `8b1d2eee` | 180,000 of its 200,000 runs held. It was then stopped, to free the machine. |
| The part `fuzz` | | **Not run** |
