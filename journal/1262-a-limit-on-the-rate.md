# 1262. A limit on the rate

## The problem

A backup or a sync took all of a link that others need too.

## Where it lies

In the socket, under TLS, with the token bucket of `async-speed-limit`. There it holds for every command, and counts
receipts and queries too. In the client library it would have let a write of 4 MiB out in one burst.

Bytes that the limit holds back count as congestion. The gateway's heartbeat cannot show that queue, which lies in this
process, so a call that waits in it would otherwise be timed out as silent.

## Measured

On loopback, with ten seconds' worth of random data, once each, on a busy machine:

| | At 2 MiB/s | At 128 KiB/s |
|---|---|---|
| `put` | 10.2 s | 10.0 s |
| `get` | 9.9 s | 9.9 s |
| `sync`, at first | 11.8 s | 20.0 s |
| `sync`, reading half a second's bytes at once | 10.2 s | 10.8 s |

A sync does not know which of its grids is far away, so both connections are limited. HTTP/2 shares a connection evenly
among its calls, so all reads ended together, and only then did writing begin. The sync is therefore told the rate, and
sizes its reads by it.
