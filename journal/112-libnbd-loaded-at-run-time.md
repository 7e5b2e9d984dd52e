# libnbd, loaded at run time

*2027-01-05*

`put --nbd` needs structured replies, metadata contexts for holes and bitmaps, several requests in flight, URIs and TLS.

| Option | Why not, or why |
|---|---|
| The `nbd` crate | It calls itself a first sketch, and its client is a blocking `Read + Seek`. |
| libnbd's own Rust bindings | We found no published crate of them, and they are under the LGPL, which would be linked in. |
| Our own client | The protocol is not Gridvault's idea, and a mistake in it is a wrong backup. |
| libnbd, linked | Every build would need its headers, and every storage node the library, GnuTLS and libxml2. |
| **libnbd, loaded on first use** | Only a machine that backs up over NBD needs it. |

The price is fifteen declarations and one file with `unsafe`. libnbd promises a stable ABI, and is the system's own
shared library, so its licence does not touch ours. Without it `put --nbd` says which package to install. The scripts
install it, and the Debian package recommends it.

One thread keeps all requests in flight on one connection. Blocking calls on several connections would have needed less
`unsafe`, but `qemu-nbd` by default takes one client, and exits when that leaves.
