"""When things happen in a night, on one machine or on many."""

import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from .clients import Plan, sleep_until
from .marks import GRACE_SECONDS

# In MB/s a disk.
TARGET = 59
# The times are those of a night of this length, and shrink with it.
SECONDS = 240
EVENTS = {
    "collection": (20, "collection"),
    "starving": (40, "two nodes starve"),
    "kill": (80, "a node is killed"),
    "freeze": (140, "a node freezes"),
    "growth": (170, "a sixth more nodes join"),
}
REBUILD_AFTER_SECONDS = 30
# So many versions come before any night, so that chains of deltas are as long as they get.
EARLIER_VERSIONS = 6
# A backup that is still running this long after its night has failed.
PATIENCE_SECONDS = 180


def night_seconds(rate: int, at_the_target: int = SECONDS) -> int:
    """A night shrinks as the rate grows, so that it writes as much."""
    return max(3, round(at_the_target * TARGET / rate))


def second_of(event: str, seconds: float) -> float:
    return EVENTS[event][0] * seconds / SECONDS


def rebuild_after(seconds: float) -> list[str]:
    """The coordinator's flag for a night of this length."""
    return ["--rebuild-after", f"{REBUILD_AFTER_SECONDS * seconds / SECONDS * 1000:.0f}ms"]


def paced_plan(count: int, start: float, seconds: float, patience: float = PATIENCE_SECONDS) -> Plan:
    return Plan(count, start, seconds / count, start + seconds + GRACE_SECONDS, start + seconds + patience)


@contextlib.contextmanager
def happening(
    acts: dict[str, Callable[[], object]], start: float, seconds: float, say: Callable[[str], None]
) -> Iterator[None]:
    """Carries out the act of each of these events at its time. The `with` ends only after the last."""

    def bring_about(event: str) -> None:
        sleep_until(start + second_of(event, seconds))
        say(EVENTS[event][1])
        acts[event]()

    with ThreadPoolExecutor(len(EVENTS)) as threads:
        happenings = [threads.submit(bring_about, event) for event in acts]
        yield
        for it in happenings:
            it.result()
