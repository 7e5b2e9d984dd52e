"""The judge's part for the features of a service: which entries test each promise, and what breaks it."""

import re
from collections.abc import Callable
from itertools import pairwise

from history import NEVER, History
from record import Entry

Test = Callable[[Entry], object]
Promises = dict[str, tuple[list[Entry], Test]]


def of(entries: list[Entry], *ops: str, **fields: object) -> list[Entry]:
    return [e for e in entries if e["op"] in ops and all(e.get(name) == value for name, value in fields.items())]


def gave_up(call: Entry, run: Entry) -> object:
    """It failed finally, or for all of the run's patience."""
    waited = call["end"] - call.get("since", call["start"])
    return call["exit"] and (call["exit"] != 75 or waited >= run["patience"] * 0.95)


def secrets(entries: list[Entry], history: History) -> Promises:
    return {
        "secret-needed": (
            of(entries, "stranger"),
            lambda e: e["size"] or e["exit"] == 0 or history.owed(e) and e["exit"] not in (75, 77),
        ),
        "no-plain-text": (of(entries, "search"), lambda e: e["found"]["sealed"] or not e["found"]["plain"]),
    }


def copies(entries: list[Entry], history: History, excused: Test) -> Promises:
    syncs, listings, removals = of(entries, "sync"), of(entries, "ls-copies", exit=0), of(entries, "rm-copy")
    first_seen = {copy["id"]: (copy["key"], e["end"]) for e in reversed(listings) for copy in e["copies"]}

    def lacks(listing: Entry) -> bool:
        """A version that lived throughout the last sync is not there, and was not deleted there."""
        known = listing["copies"] + [e for e in removals if e["start"] < listing["end"]]
        there = {(copy["key"], copy["address"]) for copy in known}
        return any(
            write["exit"] == 0
            and write["end"] < sync["start"]
            and write["maybe_gone"] > sync["end"]
            and (key, write["address"]) not in there
            for sync in [
                e for e in of(syncs, "sync", exit=0, prefix=listing["prefix"]) if e["end"] <= listing["start"]
            ][-1:]
            for key, writes in history.writes.items()
            if key.startswith(sync["prefix"])
            for write in writes
        )

    def dropped(listing: Entry) -> bool:
        known = {e["id"] for e in listing["copies"] + [e for e in removals if e["start"] < listing["end"]]}
        return any(
            key.startswith(listing["prefix"]) and seen < listing["start"] and name not in known
            for name, (key, seen) in first_seen.items()
        )

    def repeated(listing: Entry) -> bool:
        ids = [copy["id"] for copy in listing["copies"]]
        ids += {e["id"] for e in removals if e["exit"] == 0 and e["end"] < listing["start"]}
        return len(set(ids)) < len(ids)

    def differs(read: Entry) -> bool:
        writes = history.writes[read["key"]]
        return not any(w["hash"] == read["hash"] and w.get("address") in (None, read["address"]) for w in writes)

    return {
        "sync-goes-on": ([e for e in syncs if not excused(e)], lambda e: gave_up(e, entries[0])),
        "sync-complete": (listings, lacks),
        "sync-keeps": (listings, dropped),
        "sync-once": (listings, repeated),
        "sync-whole": (of(entries, "get-copy"), lambda e: gave_up(e, entries[0]) or e["exit"] == 0 and differs(e)),
    }


def tenants(entries: list[Entry], history: History) -> Promises:
    terms = next(iter(of(entries, "tenants")), {})
    gcs, capped = of(entries, "gc", exit=0), of(entries, "put", token="capped")

    def overstays(listing: Entry) -> bool:
        """It has a version that the policy no longer kept when a `gc` began, which has since ended."""
        applied = max((gc["start"] for gc in gcs if gc["end"] < listing["start"]), default=-NEVER)
        return any(
            sum(w.get("version", 0) > version and w["end"] < applied and not w.get("piped") for w in history.writes[key])
            >= terms["keep_last"]
            for key, version, _ in listing["listed"]
        )

    def is_governed(put: Entry) -> bool:
        """Frequent statuses show one coordinator, and every supernode writable, from well before it to its end."""
        since, until = put["start"] - 10, put["end"] + 3
        seen = [e for e in of(entries, "status") if e["end"] > since and e["start"] < until]
        times = sorted([since, until, *(e["end"] for e in seen)])
        governors = {e.get("governor") for e in seen}
        is_watched = all(later - earlier < 3 for earlier, later in pairwise(times))
        return is_watched and len(governors) == 1 and None not in governors and put["phase"] != "abandon"

    def misjudged(put: Entry) -> object:
        """It got in beyond the documented bound, or was refused though all that could be stored left it room."""
        earlier = [e for e in capped if e["start"] < put["start"]]
        if put["exit"] == 77:
            collected = max((gc["start"] for gc in gcs if gc["end"] < put["start"]), default=-NEVER)
            held = sum(
                e["size"] for e in earlier if (e["gone"] if e["exit"] == 0 else e["end"]) > collected or e["exit"] == 75
            )
            return (held + put["size"]) * 1.02 < terms["quota"]
        amid_faults = any(
            e["end"] + 10 > put["start"] and e["start"] < put["end"] for e in of(entries, "fault", "excuse")
        )
        held = sum(e["size"] for e in earlier if e["known"] + 2 < put["start"] and e["maybe_gone"] > put["end"])
        return put["exit"] == 0 and held > terms["quota"] + (4 << 20) and (not amid_faults or is_governed(put))

    def miscounts(usage: Entry) -> bool:
        found, sizes = usage["found"], [size for _, size in usage["sizes"]]
        counted = [len({key for key, _ in usage["sizes"]}), len(sizes), sum(sizes)]
        # These tenants repeat no data, and none of it compresses to under a half.
        plausible = sum(sizes) / 2 <= found["stored_bytes"] <= sum(size * 1.02 + 1000 for size in sizes)
        return counted != [found["keys"], found["versions"], found["logical_bytes"]] or not plausible

    def misreports(call: Entry) -> bool:
        """It lists a job that surely had a backup in time, or leaves out one that surely had none."""
        listed = {row["key"] for row in call["rows"]}
        for key in [key for key in history.writes if key.startswith("expected/")]:
            begun = [put for put in history.writes[key] if put["start"] < call["end"]]
            done = [put for put in begun if put["exit"] == 0 and put["end"] < call["start"]]
            in_time = any(call["end"] - put["start"] < terms["every"] - 1 for put in done)
            # A write that got no answer may land late, as `History` allows.
            ages = [call["start"] - put["end"] - (120 if put["exit"] else 0) for put in begun]
            if in_time if key in listed else done and min(ages) > terms["every"] + 1:
                return True
        return bool(call["exit"] != bool(listed))

    return {
        "overdue": ([e for e in of(entries, "overdue") if e["exit"] != 75], misreports),
        "retention": (
            of(entries, "ls", exit=0, prefix="retained/"),
            lambda e: history.wrong_listing(e) or overstays(e),
        ),
        "quota": (capped, misjudged),
        "usage": (of(entries, "usage"), miscounts),
    }


def resuming(entries: list[Entry]) -> Promises:
    return {
        "resumes": (
            of(entries, "wait", what="unfinished") + of(entries, "put", resumed=True, exit=0),
            # Of the 64 MiB that have been sent when a backup is first kept, half may still be in flight.
            lambda e: not e["met"] if e["op"] == "wait" else e["sent_bytes"] > e["size"] - (32 << 20),
        ),
        "unfinished": (
            of(entries, "get", interrupted=True) + of(entries, "unfinished", freed=True),
            lambda e: e["exit"] not in (3, 75) if e["op"] == "get" else e["rows"],
        ),
    }


def abandonment(entries: list[Entry], history: History) -> Promises:
    act = [e for e in entries if e["phase"] == "abandon"]
    steps = [e for what in ("stopped", "writable", "whole again") for e in of(act, "wait", what=what)]
    steps += of(act, "abandon", early=None) + of(act, "put", "get", afterwards=True)
    written = min((e["start"] for e in of(act, "put", afterwards=True)), default=NEVER)
    lost_keys = {key for e in of(act, "abandon", early=None) for key in e["keys"]}
    exposed = tuple(prefix for e in of(act, "destroyed") for prefix in e["exposed"])

    def is_lost_needlessly(read: Entry) -> bool:
        """Its error names no block of a supernode that has lost over three peers."""
        homes = re.findall(r"\bblock ([0-9a-f]{4})", read["stderr"])
        return not any(f"{int(home, 16):016b}".startswith(exposed) for home in homes)

    return {
        "abandon-losses": (of(act, "get", "restore", exit=1), is_lost_needlessly),
        "abandon-refused": (of(act, "abandon", early=True), lambda e: e["exit"] == 0),
        "abandon-goes-on": (steps, lambda e: not e["met"] if e["op"] == "wait" else gave_up(e, entries[0])),
        "abandon-listing": (
            of(act, "ls", exit=0, after_the_loss=True),
            lambda e: (
                history.wrong_listing(e, lost_keys)
                or history.surplus_versions(e)
                or any(
                    (read["exit"] == 3) == any([read["key"], read["version"]] == row[:2] for row in e["listed"])
                    for read in of(act, "get")
                    if read["start"] >= e["end"] and read["exit"] != 75
                )
            ),
        ),
        "abandon-notice": (
            [e for e in of(act, "get", exit=3) if e["end"] < written],
            lambda e: "abandon" not in e["stderr"],
        ),
    }


def feature_promises(entries: list[Entry], history: History, excused: Test) -> Promises:
    return (
        secrets(entries, history)
        | copies(entries, history, excused)
        | tenants(entries, history)
        | resuming(entries)
        | abandonment(entries, history)
    )
