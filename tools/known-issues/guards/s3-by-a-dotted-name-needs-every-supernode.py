#!/usr/bin/env python3
"""Some supernodes are down. An object can be read and written through the endpoint's address, but neither through the name
s3.example.test, which only the requests' Host header has. CONTROL=1 gives the endpoint that --dns-name.
"""
from concurrent.futures import ThreadPoolExecutor, as_completed

from grid import CONTROL, Grid, cannot, refusal, s3_endpoint, until, verdict

NAME = "s3.example.test"
grid = Grid(nodes=18)
s3 = s3_endpoint(grid, *["--dns-name", NAME] * CONTROL)
objects = [dict(Bucket=f"bucket-{n}", Key="a") for n in range(16)]
for it in objects:
    s3.create_bucket(Bucket=it["Bucket"])
    s3.put_object(**it, Body=b"data")


def read(it):
    return refusal(s3.get_object, **it)


def write(it):
    return refusal(s3.put_object, **it, Body=b"data")


grid.kill(*grid.nodes[1:5])
until(lambda: grid.status().get("health") == "unavailable", 30) or cannot("no supernode is down")
# A refusal takes 50 s.
pool = ThreadPoolExecutor(len(objects) + 2)
tries = {pool.submit(lambda it: read(it) or write(it), it): it for it in objects}
in_reach = next((tries[done] for done in as_completed(tries) if not done.result()), None) or cannot("no object is in reach")
s3.meta.events.register("before-sign.s3", lambda request, **_: request.headers.add_header("Host", f"{NAME}:7413"))
errors = list(filter(None, pool.map(lambda call: call(in_reach), (read, write))))
verdict(errors, f"{len(errors)} of a read and a write fail through the name. {' '.join(errors)}")
