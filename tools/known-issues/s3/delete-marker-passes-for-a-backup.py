#!/usr/bin/env python3
"""`gridvault lock` and `verify` take an S3 delete marker for the key's backup, and report success."""
import sys

sys.dont_write_bytecode = True
from s3lib import main


def test(grid):
    grid.s3.call("PUT", "/dumps", headers={"x-amz-bucket-object-lock-enabled": "true"})
    version = grid.s3.call("PUT", "/dumps/shop", b"the last good dump").headers["x-amz-version-id"]
    marker = grid.s3.call("DELETE", "/dumps/shop").headers["x-amz-version-id"]
    exits = {}
    for command in [["get"], ["verify"], ["lock", "--for", "30d"]]:
        done = grid.run(*command, "dumps/shop")
        exits[command[0]] = done.returncode
        print(f"{command[0]} exits {done.returncode}: {done.stderr.decode().strip()}")
    undeleted = grid.s3.call("DELETE", f"/dumps/shop?versionId={marker}").status
    exits["rm of the data"] = grid.run("rm", "dumps/shop", "--version", version).returncode
    is_broken = exits["verify"] == 0 or exits["lock"] == exits["rm of the data"] == 0
    return is_broken, f"exit codes: {exits}; removing the marker: {undeleted}"


main(test)
