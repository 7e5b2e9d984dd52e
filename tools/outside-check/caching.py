"""A client whose cache is lost, rolled back and damaged between nights that differ so little as to give deltas."""

import random
import shutil
from pathlib import Path

from calls import recipe
from workload import MIB, Client, Feature


class Caching(Feature):
    def set_up(self) -> list[Client]:
        self.cache, self.saved = Path(self.grid.folder, "mistreated"), Path(self.grid.folder, "mistreated-saved")
        self.cache.mkdir()
        self.saved.mkdir()
        return [(self.night, 1.5)]

    def mistreat(self, rng: random.Random) -> None:
        files, dice = sorted(path for path in self.cache.rglob("*") if path.is_file()), rng.random()
        if dice < 0.3:
            source, target = rng.sample([self.cache, self.saved], 2)
            shutil.rmtree(target)
            shutil.copytree(source, target)
            return
        for path in files:
            data = bytearray(path.read_bytes())
            if dice < 0.35:
                path.unlink()
            elif dice < 0.4:
                path.write_bytes(data[: len(data) // 2])
            elif dice < 0.45:
                path.write_bytes(rng.choice(files).read_bytes())
            elif dice < 0.55 and data:
                data[rng.randrange(len(data))] ^= 1
                path.write_bytes(data)

    def night(self, rng: random.Random, _: int) -> None:
        """Every other piece has four bytes. A night changes some of those, or exchanges two large ones."""
        key = rng.choice(["cached/0", "cached/1", "cached/sealed/0"])
        if old := self.workload.mine(key):
            pieces = list(self.calls.live[old[-1]][0])
        else:
            pieces = [each for large in recipe(rng, 20 * MIB) for each in (large, *recipe(rng, 4))]
        if rng.random() < 0.8:
            for small in rng.sample(range(1, len(pieces), 2), rng.choice([1, 12])):
                pieces[small] = recipe(rng, 4)[0]
        else:
            a, b = rng.sample(range(0, len(pieces) - 1, 2), 2)
            pieces[a], pieces[b] = pieces[b], pieces[a]
        self.mistreat(rng)
        if (stored := self.calls.put(key, pieces, cache=self.cache.name))["exit"] == 0:
            self.calls.read((key, stored["version"]))
        if len(old) > 1:
            self.workload.retire(rng.choice(self.workload.mine(key)))

    def at_rest(self) -> None:
        self.calls.put("cached/last", recipe(random.Random(0), 20 * MIB), cache="unused")
        used = any(path.is_file() for path in Path(self.grid.folder, "unused").rglob("*"))
        assert used, "these streams leave nothing in the cache, so it has not been tested"
