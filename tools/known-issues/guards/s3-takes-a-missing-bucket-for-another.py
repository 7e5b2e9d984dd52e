#!/usr/bin/env python3
"""An endpoint has --plain and no --dns-name. A virtual-hosted request puts logs/c into the missing bucket `typo`, and
overwrites c in the bucket `logs`. The name is only in its Host header. CONTROL=1 gives the endpoint its --dns-name.
"""
from grid import CONTROL, refusal, s3_endpoint, say, small, verdict

grid = small()
s3 = s3_endpoint(grid, *["--dns-name", "s3.example.test"] * CONTROL)
s3.create_bucket(Bucket="logs")
s3.put_object(Bucket="logs", Key="c", Body=b"precious")
s3.meta.events.register("before-sign.s3", lambda request, **_: request.headers.add_header("Host", "typo.s3.example.test:7413"))
say(refusal(s3.put_object, Bucket="logs", Key="c", Body=b"other") or "the request has succeeded")
left = grid.must("get", "logs/c")
verdict(left != b"precious", f"the object in `logs` holds {left}")
