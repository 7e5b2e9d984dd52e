#!/usr/bin/env python3
"""Replies carry a key's carriage return raw, so every XML parser reads a line feed: the name of another object."""
import sys
from xml.etree import ElementTree

sys.dont_write_bytecode = True
from s3lib import main


def test(grid):
    grid.s3.call("PUT", "/demo")
    if grid.s3.call("PUT", "/demo/Icon%0D", b"a Mac's folder icon").status != 200:
        return False, "such a key is refused"
    grid.s3.call("POST", "/demo/Icon%0D?uploads")
    wrong = 0
    for query in ["", "?list-type=2", "?versions", "?uploads"]:
        keys = [it.text for it in ElementTree.fromstring(grid.s3.call("GET", "/demo" + query).body).findall(".//{*}Key")]
        print(f"GET /demo{query}: {keys}")
        wrong += keys != ["Icon\r"]
    return wrong > 0, f"{wrong} of 4 listings name a key that does not exist"


main(test)
