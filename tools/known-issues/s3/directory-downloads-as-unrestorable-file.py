#!/usr/bin/env python3
"""S3 serves a directory's backup without the metadata that `restore` needs, so a mirror of it cannot be restored."""
import os, sys

sys.dont_write_bytecode = True
from s3lib import main


def test(grid):
    os.mkdir(f"{grid.dir}/tree")
    with open(f"{grid.dir}/tree/file", "wb") as file:
        file.write(os.urandom(100_000))
    grid.cli("backup", "hosts/home", "tree")
    mirror = grid.s3.call("GET", "/hosts/home")
    if mirror.status != 200:
        return False, f"the download is refused with {mirror.status}"
    # As `aws s3 mv` does, to a folder and later back again.
    assert grid.s3.call("DELETE", "/hosts/home").status == 204
    grid.s3.call("PUT", "/hosts")
    kept = {name: value for name, value in mirror.headers.items() if name.startswith("x-amz-meta-") or name == "content-type"}
    assert grid.s3.call("PUT", "/hosts/home", mirror.body, headers=kept).status == 200
    restored = grid.run("restore", "hosts/home", "out")
    return restored.returncode != 0, f"downloaded {len(mirror.body)} bytes and put them back; restore exits {restored.returncode}: {restored.stderr.decode().strip()}"


main(test)
