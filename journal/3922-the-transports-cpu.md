# 3922. The transport's CPU

**The problem.** In a profile of 2 GiB of new data, AES-GCM took 2.3 of 29 CPU seconds, the client made a system call for each 16 KiB, the
leader's check copied each block twice more than it had to, and XXH3 ran on SSE2. The machine is an EPYC with VAES and without AVX-512.

CPU s/GB of new data, client and grid, 16 nodes in memory, 12 cores. One run each of one build with switches, on a busy machine, so 0.2 is noise.

| Change | Client | Grid | MB/s |
|---|--:|--:|--:|
| None, but XXH3 with AVX2 | 5.81 | 6.32 | 535 |
| ring's AES-GCM alone | 5.77 | 5.93 | 591 |
| Corked frames alone | 5.67 | 6.39 | 542 |
| Both, and decoding in one call | 5.63 | 5.68 | 602 |

**ring's cipher.** [037](037-tls-overhead.md) chose AWS-LC at 17 GB/s against ring's 7. That was with AVX-512, and AWS-LC has no other code for VAES. Without
it, as on Zen 3 or Alder Lake, it runs the AES-NI code, which OpenSSL times at 3.8 GB/s here, and ring makes 7.4 to 8. So the processor decides which library
serves the first cipher suite. All else stays with AWS-LC. The price is a second library.

**Corked frames.** Larger frames would be simpler, but a connection could make the gateway hold one before it has shown a token. So the client puts off
`h2`'s flushes of full frames until it next reads. That costs a copy within the cache, and saves 6 of 7 system calls and half of the TLS records.

**Decoding in one call** is safe only if no streaming reader could refuse what it takes. A single segment rules out an offset beyond the window. It does not
rule out a raw zstd block of over 128 KiB, so larger leaves still take the slow way. The study's patch had missed that.

**Not tried:** TLS in the kernel, which this one lacks. rustls's unbuffered API, which would save one warm copy of three.
