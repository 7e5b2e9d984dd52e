"""A grid of `gridvault local`."""

import json
import os

from .machine import run
from .script import OPTIONS


class LocalGrid:
    """It is up inside a `with`. The flags are for `local up`."""

    def __init__(self, folder, *flags, binary=None):
        self.folder, self.flags, self.binary = folder, flags, binary or OPTIONS.gridvault
        self.env = os.environ | {"GRIDVAULT_CONFIG": str(folder / "client.toml")}
        self.env["XDG_CACHE_HOME"] = str(folder.absolute().parent / "cache")

    def __enter__(self):
        try:
            self.up()
        except BaseException as failure:
            self.__exit__(type(failure))
            raise
        return self

    def __exit__(self, *_):
        self.local("down")

    def up(self):
        self.local("up", *self.flags)

    def command(self, *words):
        """To be run with `self.env`."""
        return [self.binary, *map(str, words)]

    def run(self, *words, **how):
        return run(*self.command(*words), env=self.env, **how)

    def local(self, *words, **how):
        return self.run("local", *words, "--dir", self.folder, **how)

    def status(self):
        return json.loads(self.run("status", "--json"))

    def bench(self, *words):
        """Its phases, by name."""
        return {phase["name"]: phase for phase in json.loads(self.run("bench", *words, "--json"))["phases"]}

    def pids(self, *roles):
        """Of the processes that are running, by name. Unless it is asked for, the S3 endpoint is left out."""
        processes = json.loads(self.local("ls", "--json", "--all"))
        roles = roles or ("etcd", "coordinator", "node")
        return {it["name"]: it["pid"] for it in processes if it["pid"] and it["role"] in roles}

    def send(self, signal, *names):
        pids = self.pids()
        for name in names:
            os.kill(pids[name], signal)


def new_terms(status):
    return sum(supernode["term"] - 1 for supernode in status["supernodes"])
