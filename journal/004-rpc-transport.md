# RPC transport: framed TCP between nodes, gRPC for clients

*2027-01-04*

> **Partly overturned.** Frequent TCP keep-alive probes gave way to an empty frame that is sent only while a call waits
> ([053](053-network-overhead-and-relays.md)).

## The problem

Every new block crosses the grid thirteen times: to its leader, and as fragments to twelve peers. The whole grid may
spend 3 CPU seconds on a gigabyte of new data, so the cost of a message matters. So does isolation: a heartbeat must not
wait behind bulk, and a node that freezes must not use up a buffer that others need.

## What was tried

gRPC (tonic on hyper, which the public API needs anyway), and frames of our own on TCP: a length, a call's number and
the bytes, with one connection for each lane, and all waiting frames gathered into one vectored write.

`cargo run --release --example transports` at 5dcecbc (it has since been removed), both ends in one process on loopback
with four threads and glibc's allocator. CPU microseconds for one call, both ends together; the lowest and highest of
three runs. The 32 cores were busy with other work (load about 21), so trust the ratios and not the figures.

| Request | Callers | gRPC | Framed TCP |
|---|---|---|---|
| 100 B | 1 | 81 to 229 | 20 to 21 |
| 100 B | 64 | 99 to 133 | 20 to 26 |
| 8 KiB, about one fragment | 1 | 116 to 255 | 24 |
| 8 KiB | 64 | 165 to 198 | 32 to 45 |
| 128 KiB | 16 | 609 to 712 | 302 to 359 |
| 1 MiB | 8 | 5,078 to 5,359 | 1,915 to 2,872 |

The comparison leans a little towards TCP: gRPC's side includes the gateway's admission control and protobuf, where
TCP's has one copy in place of an encoder.

## The choice

Framed TCP between peers: a quarter of the cost or less for small messages, and about half for large ones. Clients keep
gRPC, because other languages matter there and only new data, in large batches, passes through it.

- **A lane's room is taken after a frame has arrived whole, and given back before the reply is sent.** Taking it on the
  length prefix would bound memory more tightly, but a sender that froze in mid-frame would then hold up every other
  sender on that lane. The price is one frame of memory for each connection.
- **There is no limit on the caller's queue,** since a dropped call takes its frame back, and so the queue holds only
  what its callers hold already.
- **The kernel finds dead connections** (`TCP_USER_TIMEOUT` of 5 s, with keep-alive probes). In a network namespace that
  dropped all packets for 1, 3.2, 8 and 14 s, calls worked again 684, 131, 165 and 143 ms after the cut ended, in one
  run each, and a call that was outstanding failed after 5.1 s. This was done by hand, and is not among the tests. The
  probes [were later replaced](053-network-overhead-and-relays.md), and this was not repeated.

## Finding a frozen gateway

The first idea was HTTP/2 pings. A ping joins the queue behind the client's own writes, so on a slow link a deadline of
1.5 s would give up on healthy gateways; this was reasoned, not measured. The other direction is nearly empty during a
backup, so the gateway sends a beat down it every 400 ms, and the client gives up when nothing at all has arrived for
1.5 s. Measured against a socket that never answers: 1.505 s. A test pushes a write through a link on which it takes
over twice that long.

## A wrong guess

We expected large messages to cost their copies and little else. With glibc's allocator a 1 MiB gRPC call cost 5 ms;
telling glibc to keep its freed memory (`MALLOC_MMAP_THRESHOLD_`, `MALLOC_TRIM_THRESHOLD_`) brought that to 2.3 ms. See
the entry on the allocator.
