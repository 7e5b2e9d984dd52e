# The registry: embedded files, and our own etcd client

*2027-01-04*

> **Partly overturned.** The etcd client now has mutual TLS ([security.md](../docs/security.md)).

## The problem

Coordinators need a few linearizable registers: from etcd in a real cluster, and from something embedded on one machine.
`cargo build --release` should need nothing but Rust and a C compiler, and Debian 12's etcd is 3.4.23.

## Options for etcd

| Option | Finding |
|---|---|
| `etcd-client` 0.21.1 | Its build script always runs `protoc`. It has no feature for generated or vendored code. Read, not built. |
| The same, with `protoc-bin-vendored` | A dependency's build script cannot be pointed at that binary from ours. Not tried. |
| Our own messages, compiled by protox | Two calls, `Range` and `Txn`, in 60 lines of `.proto`. **Chosen.** |

A register needs no leases, watches or authentication, so the library would have saved little. We also want to decide
for ourselves when to leave a member: one that is frozen still accepts connections, so only a deadline finds it. Each
member gets 1 s, and then the next is asked on a new connection. What we give up for now is TLS and passwords for etcd.

A swap that is sent again needs care. If the second copy succeeds, the first no longer can, and all is well. If the
second is refused, it may have lost to the first, so the answer is an error ("may or may not have happened") and never
"it did not happen".

## The embedded registry

Each register is a file with a checksum, replaced by a synced rename, in a folder that is locked. One file for all of
them would rewrite the map whenever a small register changed. A database would add nothing to this. A value is synced
before it is first shown, because the process that wrote it may have been killed between the rename and the sync. A
damaged file is an error and never an empty register, which would invite a coordinator to form a second grid.

## Checked

One contract test runs against both (`crates/os/tests/registry.rs`). With three members of etcd 3.4.23 it passes with
all up, with each frozen in turn and with one killed, and a lone survivor refuses to answer. Nothing was timed.

In `local up --etcd` the members talk to each other over Unix sockets. etcd records its peers' addresses for good, and a
TCP port may have been taken by the time the grid is started again.
