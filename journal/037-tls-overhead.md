# The overhead of TLS

*2027-01-04*

A new byte is sealed and opened about 3.3 times: to the gateway, to the leader, and as 12 fragments of a ninth each. The
aim was for `bench night` to stay within 5% of its rate without TLS and tokens.

## The provider and the cipher

GB/s on one core of an EPYC with VAES, sealing 16 KiB in place; the middle of three runs on a busy machine.

| | AES-128-GCM | AES-256-GCM | ChaCha20-Poly1305 |
|---|---|---|---|
| ring 0.17.14 | 5.3 | 7.4 | 2.0 |
| aws-lc-rs 1.20 | **17.4** | 15.2 | 2.0 |

ring's first figure ran first and is probably too low, but not by half. AWS-LC builds with a C compiler alone, in about
90 CPU seconds. So: AWS-LC and AES-128-GCM, which every TLS 1.3 must have.

## The records

`bench night --size 8GiB` on 16 nodes and 32 quiet cores, the same binary with and without `--insecure`, alternately.

Medians, with the ranges. The two rows are not comparable in rate, since the write path changed between them.

| Records | Commit | Later nights without, GB/s | With, GB/s | CPU seconds of a whole run, without and with |
|---|---|---|---|---|
| rustls's own; 4 runs of 6 nights | `e1fa6f7` | 6.16 (4.38 to 7.11) | 6.36 (5.59 to 6.98) | 221 and 246: 11% more |
| Ours; 5 runs of 8 nights | `bd8a665` | 7.83 (4.68 to 8.14) | 7.38 (7.17 to 7.63) | 211 and 230: 9% more |

The first row's rates are too noisy to say anything. In each row, the slowest run without TLS was the machine's first.

**The aim is narrowly missed: later nights are 5.7% slower.** The four pairs after the first lost 6.3, 9.4, 5.7 and
3.1%. The first night's rate is the same (1.38 and 1.37 GB/s). Here the clients and the grid share the cores, so the
rate follows the sum of their CPU. For a logical GB of a later night, the grid takes 0.75 CPU seconds instead of 0.65,
and the clients 0.945 instead of 0.894; of the first night, the grid takes 5.5 instead of 4.6.

Our records gained less than we hoped. In a profile of the nodes, what TLS adds is now about three parts cipher to two
parts copying. Sealing from the caller's buffer and opening into it would remove the copies; that has not been tried.

**Wrong guess:** at 17 GB/s, the cipher should have cost about 2 CPU seconds of the first run, and TLS cost 25. rustls
reads 4 KiB at a time into a buffer that it shrinks and grows again, and copies each record into a new allocation and
out again. Our buffer in front of it saved the system calls, and was one more copy. Its unbuffered API still allocates
and copies each record in both directions, so we did not try it. Part of the 25 was handshakes: certificates were on
P-384 by a library's default, and are now on P-256. The two changes were not measured apart.

Our records (`tls/records.rs` in `48dfcde`) took the connection over after rustls's handshake, by the API that exists
for TLS in the kernel, and sealed and opened in place.

## The choice

**rustls's own records.** Ours won two points of CPU in eleven, some of which belong to P-256, and still missed the aim.
That does not pay for 480 lines of cryptographic code that nobody has audited, on every port of a store of last copies.
The 5.7% above is therefore not the figure of the code as it stands: [docs/performance.md](../docs/performance.md) has
that.

TLS in the kernel would save the last copy, but needs a module that many machines and containers lack.
