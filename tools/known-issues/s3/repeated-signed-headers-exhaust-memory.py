#!/usr/bin/env python3
"""A request without a token names one long header many times in SignedHeaders, in a header or in the query."""
import base64, sys, time

sys.dont_write_bytecode = True
from s3lib import main, reply

VALUE_BYTES, TIMES = 40_000, 12_000  # A head of 64 KB. The endpoint takes twice that, which costs four times as much.


def test(grid):
    key_id = base64.b32encode(b"\1" + bytes(9)).decode()  # Well-formed, but no grid has issued it.
    now, names, grown = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), "a;" * TIMES + "host", {}
    credential, signature = f"{key_id}/{now[:8]}/us-east-1/s3/aws4_request", "0" * 64
    in_header = {"authorization": f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={names}, Signature={signature}",
                 "x-amz-date": now, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
    in_query = (f"/?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={credential}&X-Amz-Date={now}&X-Amz-Expires=60"
                f"&X-Amz-SignedHeaders={names}&X-Amz-Signature={signature}")
    for form, target, headers in [("in a header", "/", in_header), ("in the query", in_query, {})]:
        endpoint = grid.endpoint("--memory", "64MiB")
        before = endpoint.memory_mib()
        reply(endpoint.send("GET", target, {"host": endpoint.host, "a": "v" * VALUE_BYTES, **headers}))
        grown[form] = endpoint.memory_mib() - before
    return max(grown.values()) > 64, f"MiB of memory that one request of 64 KB took, without a token: {grown}"


main(test)
