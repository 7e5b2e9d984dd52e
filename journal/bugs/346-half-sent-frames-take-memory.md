# half-sent-frames-take-memory

*2027-01-05*

**How it showed.** 2,500 connections of a `watch` token took 1,341 MiB, and 1,000 with no token took 535 MiB.

**Cause.** The server accepted frames of 512 KiB, and HTTP/2 buffers a frame until it is whole, before anybody can know
whose it is.

**Fix.** The server accepts frames of 16 KiB, the least that HTTP/2 allows. Replies keep their large frames. Charging for
large frames would have had to refuse or stall slow honest clients, which hold half a frame nearly all the time.

A sibling was worse. In `h2`, a path or an authority in the table of compressed headers keeps alive the buffer that it
was read into, which made 1.5 MiB for each connection. The server now asks for no table, and enforces that after a
connection's first 128 KiB (`grpc/header_table.rs`).

**Tests.** The two `connections_that_...` in `gridvault/tests/grid/siege.rs`.

**Cost.** A client sends a write in 32 times as many frames, and some 50 more bytes of headers with each call; not
measured.

**Left.** A connection is charged by count, and takes about 60 KiB. A hostile one can take about 350 KiB, through its
first 128 KiB and through the tables of `h2` for 256 streams, which never shrink. For a token's 4,096 that is 1.4 GiB.
Journal [644](644-idle-connections-keep-buffers.md) has mended that.
