# Packaging

## Keeping tests away from the machine's settings

Once the programs read `/etc/tenure/tenure.toml`, a test on a real host could pick up its disks.

| Option | Finding |
| --- | --- |
| Set `TENURE_CONFIG` in every harness | pytest, ctest, the lab, the black-box check and the benchmarks would each need it, and so would the next script. Not built. |
| An empty file beside the programs in a build folder | Chosen: no harness can forget it. The lab sets the variable too, because it is installed. |

## Stopping a daemon that refuses to stop

`tenured` refuses SIGTERM while leases are held. At shutdown a holder's release may come just after
the signal, so one signal is not enough. These were weighed by reasoning, and only the last was built.

| Option | Finding |
| --- | --- |
| A stop timeout, with no SIGKILL | The unit fails and the daemon runs on unsupervised. At shutdown its disks would then be taken away. |
| `RefuseManualStop` | An operator could not end a loop of failing starts. |
| Repeat the signal, with no timeout | Chosen. Its cost is that `systemctl restart` hangs on a host with guests. |

## Man pages

help2man ran the examples together into one paragraph, and knows nothing of subcommands, so a short
script reads CLI11's help instead. Its first version wrote `tenure-disk.1` for both `tenure disk` and the
program `tenure-disk`, in two packages.

## What only a real installation showed

- The CMake package worked under `/usr` and nowhere else: `find_dependency(fmt)` overwrote its prefix.
- Purging the package left the metrics service running.
- ccache never hit, because debhelper gives the build a temporary home. A second build took as long as
  the first, about 3 minutes. With the cache's folder passed in, a rebuild took 39 s.

## Writes on stock disks

The checker needs the order in which image writes land, and only the stand-in disk records that. Leaving
the images on a stand-in would have tested the drain check against the wrong disk. So the images lie on
the stock disk, and the lab samples them every 2 ms through a mapping of its file.
