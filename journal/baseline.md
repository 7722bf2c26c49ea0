# The baseline: textbook Disk Paxos at full size

Later versions are timed against commit `2d8670db7c29702e77a87253aa9357fa04572228`.

**Set-up.** Real processes: 800 hosts, default timers, and three `tenure-disk` arrays at 0.5 ms (0.2 ms
of jitter), 50,000 IOPS and 1,000 MiB/s, over loopback and without `--sync`. One VM with 32 Xeon cores
at 2.3 GHz, 126 GiB, Linux 6.18, clang 19 at `-O2`. Each figure is one run. The machine also ran a
second such cluster and other builds, so the tables give the range of its one-minute load average,
and figures in milliseconds may be high. Every run passed the checker, with no late writes. The only
reset was that of the host that `five` cuts off.

## The main job

| Run | Result | Load |
| --- | --- | --- |
| `stall15` | No reset. All 3,406 leases changed hands, the slowest in 17.2 s. | 33-81 |
| `stall25` | No reset. All 4,420 changed hands, the slowest in 28.8 s. | 13-40 |
| `pause` | One array paused for 120 s: all 11,976 acquires granted, p50 6.8 ms, p99 17 ms. | 13-48 |
| `storm` | Each of 150 leases got one new holder, from 48.2 s to **49.1 s** after the death: 44 s of fence time and 5.1 s above it. From the death to the run's end 95 s later, **83 GiB** read per array. No racer won more than 2. | 24-81 |
| `boot` | 500 hosts, 50 as clones, got distinct IDs: p50 0.38 s, worst 44.6 s. Only 267 IDs are spare, so the rest wait a fence time. | 31-66 |
| `cold` | 60,000 leases in **72.1 s**, reading 70 GiB per array. | 22-37 |
| `churn` | 1,000 a second is an overload: 18,240 granted (p50 5.2 s, p99 13.6 s), 4,716 busy, and 7,029 still unanswered when the run ended. | 22-37 |
| `five` | A host cut off from two arrays was reset after 36.2 s, and its lease moved after 44.5 s. A dead leader of term 1 was replaced in term 2 after 44.3 s. With two arrays down, all 798 acquires failed, naming the disks. | 15-48 |

## Other figures

| Run | Work | Result | Load |
| --- | --- | --- | --- |
| `storm-fast` | The storm with `fast` timers | 45.5 s | 21-33 |
| `storm40` | 40 hosts with 3,500 leases die, and one peer asks for each host's | 46.2 s | 41-71 |
| `five` | A lease first asked for 66 s after its holder died | 7.9 ms (one request) | 15-48 |
| `boot-all` | All 800 hosts boot and ask for their leases again | 114.9 s | 30-124 |
| `join` | 500 hosts join at once, with IDs free | worst 1.6 s | 43-46 |
| `lone` | Lone acquire | p50 7.5 ms, p99 15.5 ms | 43-71 |
| `churn-steps` | Highest rate with p99 under 50 ms | 500 a second (p99 25 ms; at 600, 10.8 s) | 22-32 |
| `churn-pause` | 1,000 a second, one array paused | p99 19.3 s, and 41% unanswered | 30-68 |
| `churn-slow` | 1,000 a second, one array slow | p99 19.5 s, and 41% unanswered | 18-31 |
| `hot` | 200 hot leases | 1,960 of 28,890 granted, and the rest timed out after 20 s. Release to next grant p99 15.7 s. | 34-115 |
| `idle` | Idle, from 95 s on | 2.4 to 2.7 MiB/s per array. A daemon uses 0.006% of a core (mean over 45 s, from `/proc`) and 10 MiB resident (most: 13). | 41-83 |
| `idle` | Space | 61 GiB per array | |
| `storm-tenth` | The storm on arrays at a tenth of the speed | No reset. Only 25 of 150 leases were held again when the run ended, 92 s after the death. | 26-65 |

Not measured: handover, which this version lacks; 2,000 hosts; and 40 deaths with every peer asking
for every lease, where one read for each of 2.66 million requests would take 15 minutes.

**What limits it.** An area is 1,067 sectors, read from two arrays, so the cluster can read about 2,900
areas a second. An acquire takes three reads, and one more for each area that another name has taken.
The cold start runs at that limit. In the storm, each of 119,850 requests first reads its area once,
which takes 42 s. The default fence time hides that, and the `fast` one does not. On hot names, every
waiter reads the area after each release, so once the arrays are saturated the queues feed themselves.

## What had to be fixed

| Problem, and how it showed | Fix | Before | After |
| --- | --- | --- | --- |
| In `boot`, the last hosts joined one by one. A loser learned only of the ID that it had lost, and went on to try those that its rivals had taken. | Read the table again after a loss. | worst join 97.3 s | 44.6 s |
| In `boot`, each array took about 600 writes a second for 44 s after the verdicts. Hosts that were off duty judged from an old view of the board, and posted every verdict again. | Judge only after a sample. | 1,020 writes a second over the run | 799 |
| Setting up was slower than the bandwidth allowed. Under overload every read took over 250 ms, and so went to the third array as well. | A majority read that has no answer yet hedges after 3 s. | about 650 leases a second | about 830 |
| A cold start's last leases came 12 s after the arrays fell idle. Collisions and time in earlier areas lengthened the back-off. | Count only the current area and generation. | 86.0 s | 72.1 s |
| In the simulator, hosts with one configured ID all lost each epoch, since their claims overlapped. | Spread the next claim by the time that claims took, and double it. | 3 of 60,000 seeds | none |

The first storm took 61.2 s, before all of these, and with its set-up still running at the death.

## Commands

In a checkout of that commit, after `scripts/build`, with `build/bin` on the `PATH`:

```sh
g() { name=$1; shift; tenure-lab generate "$@" --out $name.jsonl; }
g stall15 stall --settle 90
g stall25 stall --settle 90 --stall 25
g pause stall --settle 90 --pause-disk 1
g storm storm --settle 90
g boot boot
g cold cold-start --length 100
g churn churn --settle 90 --wait 0
g lone lone --settle 90
g idle idle --settle 90
g storm-fast storm --settle 90 --timers fast
g storm40 storm --settle 90 --victims 40 --victim-leases 3500 --racers 1
g boot-all boot --settle 90 --victims 800 --reacquire --length 170
g churn-pause churn --settle 90 --pause-disk 1
g churn-slow churn --settle 90 --slow-disk 1
g hot hot --settle 90
# Fencing, a dead leader, a late request and two arrays down, in one run.
g five idle --settle 90 --length 110
cat >> five.jsonl <<'W'
{"at":90,"do":"acquire","hosts":[0],"leases":["cut"],"wait":2,"write_every":0.2}
{"at":90,"do":"campaign","hosts":[1],"election":"leader","tag":"first"}
{"at":92,"do":"cut","hosts":[0],"disks":[0,1],"for":70}
{"at":92,"do":"acquire","hosts":[2,3,4],"leases":["cut"],"wait":65,"write_every":0.2,"tag":"fenced"}
{"at":92,"do":"campaign","hosts":[2,3,4],"election":"leader","tag":"successor"}
{"at":93,"do":"kill_host","hosts":[1],"after_renewal":true}
{"at":165,"do":"acquire","hosts":[5],"leases":["vm-1"],"tag":"late"}
{"at":170,"do":"kill_disk","disks":[0,2]}
{"at":171,"do":"acquire","hosts":"all","leases":["down"],"wait":1,"tag":"down"}
{"at":180,"do":"start_disk","disks":[0,2]}
{"at":180,"do":"acquire","hosts":[6],"leases":["down"],"wait":15,"tag":"back"}
W
{ head -1 boot.jsonl | jq -c '.duration=20 | .down=[range(300;800)]'
  jq -nc '{at:1,do:"start_host",hosts:[range(300;800)]}'; } > join.jsonl
# Churn at rising rates, 15 s each, tagged by rate.
{ tenure-lab generate idle --settle 90 --length 80; at=90
  for rate in 200 400 500 600 700; do
    tenure-lab generate churn --leases 0 --settle $at --length 15 --rate $rate --seed $rate |
      jq -c --arg r $rate 'select(.do) | .tag=$r'; at=$((at + 15))
  done; } > churn-steps.jsonl
# The storm, on arrays that drop to a tenth of their speed as it starts.
{ cat storm.jsonl
  echo '{"at":90,"do":"slow","disks":"all","for":100,"latency_ms":0.5,"jitter_ms":0.2,"iops":5000,"mib_s":100}'; } > storm-tenth.jsonl
for file in *.jsonl; do tenure-lab run $file --out ${file%.jsonl}; done
```

Taking the 60,000 background leases needs up to 76 s, hence `--settle 90`.
