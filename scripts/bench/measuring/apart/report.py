"""Says where a night's time went, in Markdown."""

import re
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence

from ..machine import GB, MB
from ..night import marks
from ..night.clients import TICKS_A_SECOND
from ..night.disks import total
from ..night.marks import WINDOW_SECONDS
from ..night.timetable import EVENTS, second_of
from ..night.watch import (
    Sample,
    arm_shares,
    explain_disks,
    explain_fullness,
    explain_generator,
    windows,
)
from .records import Run

# As in `drive.h`.
DISK_BYTES_A_SECOND = 150 * MB
STORED_A_SENT_BYTE = 12 / 9
Row = Sequence[object]


def table(title: str, head: Row, rows: Iterable[Row]) -> list[str]:
    lines: list[Row] = [[title, *head], ["---", *["--:"] * len(head)], *rows]
    return ["", *("| " + " | ".join(map(str, line)) + " |" for line in lines)]


def share_of(values: Iterable[float], share: float) -> float:
    """The least value that this share of them does not exceed."""
    ordered = sorted(values) or [float("nan")]
    return ordered[max(0, int(-(-share * len(ordered) // 1)) - 1)]


def spread(values: Iterable[float], shares: Iterable[float], digits: int = 1) -> list[str]:
    ordered = sorted(values)
    return [f"{share_of(ordered, share):.{digits}f}" for share in shares]


def limits(run: Run, samples: list[Sample]) -> list[str]:
    """The least time for the same bytes, if one kind of hardware were never idle and evenly used."""
    disks, night = run.layout.disks, run.night
    sent = sum(it.sent_bytes for record in night.records for it in record.backups)
    arms = total(samples[-1].costs - samples[0].costs, "ns") / 1e9
    rows: list[Row] = [
        ("It took, to the last acknowledgement", f"{run.last_backup - run.start:.0f}", f"{night.acknowledged_bytes() / GB:.0f} GB"),
        ("The clients' pace", f"{night.seconds:.0f}", f"{run.offer.rate} MB/s for each of {disks} disks"),
        ("Arms, for the work that they did", f"{arms / disks:.0f}", f"{arms:.0f} arm s, with repair and collection"),
        (
            "Arms, for the bytes alone",
            f"{sent * STORED_A_SENT_BYTE / DISK_BYTES_A_SECOND / disks:.1f}",
            f"{sent / GB:.0f} GB sent, written once as 12 for 9, with no seek",
        ),
    ]
    for role, machines in run.roles().items():
        busy = sum(it.used(run.start, run.last_backup)["busy"] for it in machines)
        cores = sum(it.log.cores for it in machines)
        rows.append((f"Cores of the {role}", f"{busy / cores:.0f}", f"{busy:.0f} CPU s on {cores} cores"))
    return table("The night and its limits", ["s", "Counted from"], rows)


def mended_after(run: Run, event: str) -> list[float]:
    """For each supernode that the event concerns, the seconds until it last had a part in it, and no slot moving."""
    began, old = run.start + second_of(event, run.night.seconds), {it["name"] for it in run.statuses[0]["nodes"]}
    lost = {"kill": run.layout.bad_nodes()[2].name, "freeze": run.layout.bad_nodes()[3].name}.get(event)
    statuses = [it for it in run.statuses if it["time"] >= began]
    if not statuses:
        return []
    if not lost:
        gained = {it["prefix"]: set(it["peers"]) - old for it in statuses[-1]["supernodes"]}
        done = {prefix: float("inf") for prefix, new in gained.items() if new}
        for status in statuses:
            for it in status["supernodes"]:
                if it["prefix"] in done and gained[it["prefix"]] <= set(it["peers"]) and not it["moving_slots"]:
                    done[it["prefix"]] = min(done[it["prefix"]], status["time"] - began)
        return list(done.values())
    before = [it for it in run.statuses if it["time"] < began][-1]
    done = {it["prefix"]: float("inf") for it in before["supernodes"] if lost in it["peers"]}
    for status in statuses:
        hurt = [it["prefix"] for it in status["supernodes"] if lost in it["peers"] or it["health"] != "healthy"]
        for prefix in done:
            if not any(it.startswith(prefix) for it in hurt):
                done[prefix] = min(done[prefix], status["time"] - began)
    return list(done.values())


def finishes(run: Run) -> list[float]:
    """When each machine of clients had its last acknowledgement."""
    nights = (it.log.night for it in run.roles()["clients"] if it.log.night)
    return [max((it.ended for record in night.records for it in record.backups), default=0) for night in nights]


def phases(run: Run) -> list[str]:
    times: dict[str, list[float]] = {}
    for name in ("forming", "tokens", "earlier versions", "restart on hard disks", "collection", "restoring all"):
        spans = [it.log.phases[name] for it in run.machines.values() if name in it.log.phases]
        times[f"{name.capitalize()}: machines"] = [end - min(due for due, _ in spans) for _, end in spans]
    times["The night: machines"] = [it - run.start for it in finishes(run)]
    busy = (record for record in run.night.records if len(record.backups) > 1)
    times["The night: busy clients"] = [record.backups[-1].ended - run.start for record in busy]
    for event in ["kill", "freeze", "growth"] * run.offer.has_faults:
        times[f"After the {event}: supernodes"] = mended_after(run, event)
    rows = [(name, len(it), *spread(it, (0.5, 0.9, 1))) for name, it in times.items() if it]
    return table("Finished after, s", ["Count", "Half", "90%", "Last"], rows)


def requests(run: Run, samples: list[Sample]) -> list[str]:
    backups = [it for record in run.night.records for it in record.backups]
    readings = [it for machine in run.machines.values() for it in machine.between(run.start, run.dawn)]
    times = {
        "A backup's longest stall": [it.stall for it in backups],
        "From its last byte to the acknowledgement": [it.commit for it in backups],
        "From when it was due to the acknowledgement": [it.ended - it.due for it in backups],
        "An arm's queue": [queued for it in samples for _, queued in it.loads.values()],
        "A round trip between machines": [it.round_trip for it in readings],
        "The grid's status": [it["took"] for it in run.statuses],
    }
    rows: list[Row] = [(name, len(it), *spread(it, (0.5, 0.99, 1), 3)) for name, it in times.items()]
    calls = call_times(run)
    for call in ("query", "write", "read", "root"):
        found = ((re.match(rf'bucket{{le="(.*)",call="{call}"', name), count) for name, count in calls.items())
        buckets = sorted((float(match[1]), count) for match, count in found if match)
        if count := calls[f'count{{call="{call}"}}']:
            bounds = (next(bound for bound, below in buckets if below >= share * count) for share in (0.5, 0.99, 1))
            mean = calls[f'sum{{call="{call}"}}'] / count
            rows.append((f"A {call} at a gateway (mean {mean:.3f})", f"{count:.0f}", *(f"≤ {it:g}" for it in bounds)))
    return table("Requests, s", ["Count", "Typical", "Slowest 1%", "Worst"], rows)


def call_times(run: Run) -> Counter[str]:
    calls = Counter[str]()
    for machine in run.machines.values():
        calls.update(machine.log.call_times)
    return calls


def shares(run: Run, name: str, start: float, end: float) -> list[Row]:
    rows: list[Row] = []
    for role, machines in run.roles().items():
        used = Counter[str]()
        for machine in machines:
            used.update(machine.used(start, end))
        network = used["strangers user"] + used["strangers kernel"]
        parts = [used["user"] - used["strangers user"], used["kernel"] - used["strangers kernel"], network]
        cells = [f"{it / (used['all'] or 1):.0%}" for it in (*parts, used["stolen"], used["idle"])]
        rows.append((f"{name}: {role}", *cells, f"{max(it.busy(start, end) for it in machines):.0%}"))
    return rows


def where_the_time_went(run: Run) -> list[str]:
    """Each phase counts until 90% of the machines had finished it."""
    rows: list[Row] = []
    for name in ("earlier versions", "the night", "restoring all"):
        spans = [it.log.phases[name] for it in run.machines.values() if name in it.log.phases]
        spans = [(run.start, it) for it in finishes(run)] if name == "the night" else spans
        if spans:
            rows += shares(run, name.capitalize(), min(it[0] for it in spans), share_of((it[1] for it in spans), 0.9))
    head = ["Computing", "In the kernel: sockets, pipes, files", "Tunnels", "Stolen", "Idle", "The busiest machine"]
    lines = table("Cores' time", head, rows)
    busy = [record for record in run.night.records if len(record.backups) > 1]
    whole = sum(record.backups[-1].ended - run.start for record in busy) or 1
    waits = {
        "`put` took no data": sum(it.held_up for it in busy),
        "For the acknowledgement": sum(it.commit for record in busy for it in record.backups),
        "For the generator": sum(it.waited_for_data for it in busy),
    }
    waits["For the next byte to be due, or a process to start"] = whole - sum(waits.values())
    return lines + table("A busy client's waiting", ["Share"], ((name, f"{it / whole:.0%}") for name, it in waits.items()))


def timeline(run: Run, samples: list[Sample]) -> list[str]:
    rates = run.night.rates(WINDOW_SECONDS)[:: WINDOW_SECONDS * TICKS_A_SECOND]
    backups, rows = [it for record in run.night.records for it in record.backups], []
    for number, (first, last) in enumerate(windows(samples)):
        start, end, arms = first.time, last.time, arm_shares(first, last)
        events = [it for it in EVENTS if start <= run.start + second_of(it, run.night.seconds) < end]
        statuses = [it for it in run.statuses if it["time"] <= end]
        terms = marks.terms_ended([it for it in run.statuses if it["time"] <= start][-1:] + statuses[-1:], run.bad)[0]
        ended = [it for it in backups if start <= it.ended < end]
        row: list[object] = [" ".join([f"{start - run.start:.0f}", *events * run.offer.has_faults])]
        row += [f"{rates[number] / run.layout.disks / MB:.0f}" if number < len(rates) else ""]
        row += [", ".join(spread((it.commit for it in ended), (0.5, 0.99), 2)), *spread((it.stall for it in ended), [1])]
        row += [f"{100 * statistics.fmean(arms):.0f}, {100 * max(arms):.0f}"]
        for machines in run.roles().values():
            busy = [100 * it.busy(start, end) for it in machines]
            row += [f"{statistics.fmean(busy):.0f}, {max(busy):.0f}"]
        trips = [1000 * it.round_trip for machine in run.machines.values() for it in machine.between(start, end)]
        row += [", ".join(spread(trips, (0.5, 0.99), 0)), len(statuses[-1]["supernodes"]), terms]
        rows.append([*row, sum(it["moving_slots"] for it in statuses[-1]["supernodes"]), statuses[-1]["epoch"]])
    head = ["MB/s a disk", "Commit: typical, 1%", "Stall", "Arms %: mean, most", "Stores %", "Clients %", "Coordinator %"]
    return table("From second", [*head, "Round trip, ms", "Supernodes", "Terms ended", "Moving", "Epoch"], rows)


def the_last(run: Run, samples: list[Sample]) -> list[str]:
    """What the slowest backups have in common, and what the busiest machines and arms have."""
    backups = [
        (it.stall, it.ended - run.start, machine.log.me, len(record.backups) > 1)
        for machine in run.machines.values()
        for record in (machine.log.night.records if machine.log.night else [])
        for it in record.backups
    ]
    slowest = sorted(backups, reverse=True)[: 1 + len(backups) // 100]
    events = {second_of(it, run.night.seconds): it for it in list(EVENTS) * run.offer.has_faults} | {0: "start"}
    after = Counter(events[max(it for it in events if it <= ended)] for _, ended, _, _ in slowest)
    home, at_home = Counter(it[2] for it in slowest).most_common(1)[0]
    lines = [
        f"The slowest 1%, {len(slowest)} backups, ended after: " + ", ".join(f"{it} {n}" for it, n in after.most_common()),
        f"{sum(it[3] for it in slowest)} were of busy clients, and {at_home} came from one machine, which was "
        f"{run.machines[home].busy(run.start, run.dawn):.0%} busy",
    ]
    usual = statistics.median(it.log.slowness for it in run.machines.values())
    for role, machines in run.roles().items():
        busiest = sorted(machines, key=lambda it: -it.busy(run.start, run.dawn))[:4]
        said = (f"{it.busy(run.start, run.dawn):.0%} ({it.log.slowness / usual:.2f})" for it in busiest)
        readings = [it for machine in machines for it in machine.between(run.start, run.last_backup)]
        used = Counter[str]()
        for machine in machines:
            used.update(machine.used(run.start, run.dawn))
        gigabytes = run.night.mean_rate() * run.night.seconds / GB
        lines.append(
            f"Busiest {role} (and their time for fixed work, against the median): {', '.join(said)}. A GB: "
            f"{used['busy'] / gigabytes:.2f} CPU s, of which daemons {(used['daemons user'] + used['daemons kernel']) / gigabytes:.2f}; "
            f"{used['segments'] / gigabytes:.0f} segments, {used['resent'] / gigabytes:.0f} resent, "
            f"{used['opened'] / gigabytes:.1f} connections. At most {max(it.sockets for it in readings)} sockets and a daemon "
            f"of {max(it.memory for it in readings) / MB:.0f} MB; at least {min(it.free_memory for it in readings) / GB:.1f} GB free"
        )
    slots = {it["name"]: it["slots"] for it in run.statuses[0]["nodes"]}
    arms = sorted(zip(arm_shares(samples[0], samples[-1]), samples[-1].loads, strict=True), reverse=True)[:4]
    said = (f"{share:.0%} ({slots.get(name.partition('.')[0], 0)})" for share, name in arms)
    lines.append(f"Busiest arms (and their nodes' slots, of {statistics.fmean(slots.values()):.1f} on average): {', '.join(said)}")
    return ["", *(f"- {line}" for line in lines)]


def report(run: Run) -> tuple[list[str], list[marks.Mark]]:
    layout, night = run.layout, run.night
    samples, later = run.samples(run.start, run.dawn), run.samples(run.dawn, run.end)
    restored = [it.log.restored_bytes for it in run.machines.values()]
    judged = marks.of_a_night(night, run.statuses, run.bad, run.failures, run.settled_after())
    judged.append(marks.Mark("restored and compared", f"{sum(filter(None, restored)) / GB:.0f} GB", "all", None not in restored))
    title = (
        f"{layout.nodes} nodes with {layout.disks} disks, {layout.clients} clients, {len(run.machines)} machines: "
        f"{run.offer.rate} MB/s a disk{'' if run.offer.has_faults else ' without faults'}, seed {run.seed}"
    )
    lines = ["```text", title, *explain_disks(night, layout.disks, samples, later), explain_generator(night)]
    lines += [explain_fullness(run.statuses), *run.head.checker_says.splitlines(), *map(str, judged), "```"]
    to_the_last = run.samples(run.start, run.last_backup)
    lines += [*limits(run, to_the_last), *phases(run), *requests(run, samples), *where_the_time_went(run)]
    return [*lines, *timeline(run, samples + later[1:]), *the_last(run, samples)], judged
