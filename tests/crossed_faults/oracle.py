"""Judges a run by its workload and its history alone."""

import collections
import itertools

from .replay import GOOD, INF, image_disk
from .run import Run


def judge(workload, code, output, history):
    """Returns (class, what, figure) for each failure."""
    if code not in (0, 1) or not history:
        return [("abort", output.strip()[-200:], 0)]
    run = Run(workload, history)
    F, end, failures = run.F, run.end, []
    inside = run.keeps_the_minority_assumption()
    if code == 1:
        said = [line for line in output.splitlines() if "FAILED" in line] or output.splitlines()[
            -3:
        ]
        return [("promise", " ".join(said)[:300], 0)] * inside
    for down in run.records["down"]:
        if (
            down["why"] == "reset"
            and down["t"] > 0
            and inside
            and run.rides_out(down["host"], down["t"])
        ):
            failures.append(("reset", f"host {down['host']} at {down['t']:.1f}", 0))
    heals = run.can_catch_up() and (
        inside
        or all(o[3] < INF for o in run.outages)
        and not run.is_majority({d for d, _ in run.losses})
    )

    def is_served(host):
        return (
            heals
            and run.is_majority(run.sound(host, end))
            and all(p[2] < INF for p in run.pauses if p[0] == host)
        )

    def check(what, host, asked, done, due):
        if done == INF and end > due + F:
            failures.append(
                ("hang", f"{what}, host {host}, asked {asked:.1f}, due {due:.1f}", end - due)
            )
        elif done < INF and done > due:
            failures.append(
                (
                    "late",
                    f"{what}, host {host}, asked {asked:.1f}, due {due:.1f}, got {done:.1f}",
                    done - due,
                )
            )

    joined = {(j["host"], j["boot"]): j for j in run.records["joined"]}
    stuck = set()
    for start in run.records["started"]:
        boot = (start["host"], start["boot"])
        wanted = workload[start["line"] - 1].get("host_id")
        taken = any(
            j["host_id"] == wanted and b != boot and b not in run.downs for b, j in joined.items()
        )
        done = joined.get(boot, {"t": INF})["t"]
        if done == INF:
            stuck.add(boot)
        if (done < INF or boot not in run.downs) and is_served(start["host"]) and not taken:
            # Claims that collide can waste an ID for a fence time.
            crowd = sum(s["t"] < done for s in run.records["started"]) > 1
            check(
                "join",
                start["host"],
                start["t"],
                done,
                run.due(start["host"], start["t"], done, True) + F * crowd,
            )

    results = collections.defaultdict(list)
    grants = collections.defaultdict(list)
    for r in run.records["result"]:
        results[r["line"], r["host"], r["lease"]].append(r)
        if r["outcome"] == "granted":
            grants[r["lease"]].append(r)
    ended = collections.defaultdict(list)
    for r in run.records["ended"]:
        ended[r["host"], r["boot"], r["lease"], r["generation"]].append(r["t"])

    def until(grant):
        ends = ended[grant["host"], grant["boot"], grant["lease"], grant["generation"]]
        same = [
            g
            for g in grants[grant["lease"]]
            if (g["host"], g["generation"]) == (grant["host"], grant["generation"])
        ]
        return (
            max(ends)
            if len(ends) == len(same)
            else run.downs.get((grant["host"], grant["boot"]), {"t": INF})["t"]
        )

    def boot_at(host, t):
        boots = [
            s["boot"] for s in run.records["started"] if s["host"] == host and s["t"] <= t + 1e-6
        ]
        return host, max(
            boots or [b for (h, b), j in joined.items() if h == host and j["t"] <= 0] or [0]
        )

    def leases_of(e):
        return e.get("leases") or [e.get("election")]

    for line, e in run.events:
        if e["do"] not in ("acquire", "campaign", "handover"):
            continue
        wait = e.get("wait", {"acquire": 0, "campaign": GOOD, "handover": 30}[e["do"]])
        for host, lease in itertools.product(e.get("hosts") or [e["to"]], leases_of(e)):
            at, boot = e["at"], boot_at(host, e["at"])
            result = results[line, host, lease][0] if results[line, host, lease] else None
            if (
                result
                and result["outcome"] == "skipped"
                or not result
                and (boot in run.downs or boot[1] == 0)
            ):
                continue
            if not result and any(
                o["do"] == "stop_host" and host in o["hosts"] for _, o in run.events
            ):
                continue
            answered = result["t"] if result else INF
            what = f"{e['do']} {lease} (line {line})"
            paused = [p[2] for p in run.pauses if p[0] in (host, e.get("from")) and p[1] < answered]
            limit = max([at + wait] + paused) + 30
            if min(answered, end) > limit and (
                not run.flaps or run.is_majority(run.sound(host, limit - 15))
            ):
                failures.append(
                    (
                        "deadline",
                        f"{what}, host {host}, asked {at:.1f}, wait {wait}",
                        min(answered, end) - at - wait,
                    )
                )
                continue
            if not is_served(host) or boot in stuck:
                continue
            group = leases_of(e) if e.get("together") else [lease]
            if any(
                run.is_blind_to(host, disk, answered) or run.owes_a_drain(host, disk, answered)
                or run.fears_a_hidden_holder(host, disk, answered)
                for disk in {image_disk(each, len(run.disks)) for each in group}
            ):
                continue
            others = [
                g
                for each in group
                for g in grants[each]
                if g["t"] <= answered and (g["line"], g["host"]) != (line, host)
            ]
            asks = [
                (h, o["at"])
                for _, o in run.events
                if o["do"] in ("acquire", "campaign", "handover")
                and o["at"] < answered
                and set(leases_of(o)) & set(group)
                for h in o.get("hosts") or [o["to"]]
            ]
            askers = {h for h, _ in asks}
            dead = [
                r["t"]
                for r in run.records["down"]
                if any(r["host"] == h and t <= r["t"] < answered for h, t in asks)
            ]
            alone = askers == {host} and not dead and not others
            if (
                not alone
                and e["do"] != "campaign"
                and any(
                    image_disk(each, len(run.disks)) not in run.sound(h, end)
                    for each in group
                    for h in (askers if e.get("together") else [host])
                )
            ):
                continue
            # A holder that is cut off from its image must first drop its sessions.
            frees = [
                until(g)
                + 10
                * (image_disk(g["lease"], len(run.disks)) not in run.sound(g["host"], until(g)))
                for g in others
            ]
            if e["do"] == "handover":  # The giver's holding ends with the offer.
                frees = [t for t in frees if t < answered or not result]
            frees += [
                o["at"] + o.get("wait", 30)
                for n, o in run.events
                if o["do"] == "handover"
                and n != line
                and lease in o["leases"]
                and o["at"] < answered
            ]
            asked = max([at, joined.get(boot, {"t": at})["t"]] + frees)
            due = run.due(host, asked, answered, bool(dead))
            if e["do"] == "handover" and (
                dead or not is_served(e["from"]) or result and result["outcome"] == "busy"
            ):
                continue
            if result and result["outcome"] != "granted":
                offered = (
                    e["do"] != "handover"
                    or any(g["t"] > at for g in others if g["line"] == 0)
                    or any(at <= until(g) < answered for g in others)
                )
                if (
                    offered
                    and answered > due
                    or (
                        wait == 0
                        and alone
                        and run.due(host, -INF, answered, False) < at
                        and joined.get(boot, {"t": INF})["t"] < at
                    )
                ):
                    failures.append(
                        (
                            "refused",
                            f"{what}, host {host}, at {answered:.1f}: {result.get('reason')}",
                            0,
                        )
                    )
            elif asked < INF:
                check(what, host, at, answered, due)
    return failures
