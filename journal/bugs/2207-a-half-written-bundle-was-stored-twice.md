# 2207. A small stream was stored twice by clients that wrote it at once

**Who found it.** A benchmark ([1840](../1840-one-home-for-a-small-stream.md)): 16 clients stored 1.33 copies.

**Cause.** A client that found some of another's bundle took the rest for changes to shared data, and sent each of those leaves to its own home. The other
client then finished its bundle.

**Fix.** If all that a small stream finds lies at the home of its own head, and some of it was bundled there, the rest goes there too. Waiting for the
other client lost: a small stream waits for nobody.

**Test.** `a_small_stream_completes_the_bundle_that_another_client_is_writing`.

On 12 real nodes, 20 streams of 1.1 MB from 16 clients each took 1.11 copies before, and 1.00 after, in one run each.

**Cost.** The changed leaves of a small stream without a base now join its old bundle. Another stream with the same change, and another head, stores them again.
