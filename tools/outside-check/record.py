"""The record of a run, which is all that the judge sees."""

import contextlib
import json
import threading
import time
from collections.abc import Iterator
from typing import Any

Entry = dict[str, Any]


class Record:
    """JSON lines. Times are seconds since the run began, by one monotonic clock."""

    def __init__(self, path: str) -> None:
        self.file, self.lock, self.zero, self.phase = (
            open(path, "w", buffering=1),
            threading.Lock(),
            time.monotonic(),
            "start",
        )

    def now(self) -> float:
        return round(time.monotonic() - self.zero, 4)

    def add(self, **entry: Any) -> Entry:
        entry = {"phase": self.phase, "start": self.now(), "end": self.now(), **entry}
        with self.lock:
            self.file.write(json.dumps(entry) + "\n")
        return entry

    @contextlib.contextmanager
    def span(self, op: str, **entry: Any) -> Iterator[None]:
        start = self.now()
        try:
            yield
        finally:
            self.add(op=op, start=start, **entry)
