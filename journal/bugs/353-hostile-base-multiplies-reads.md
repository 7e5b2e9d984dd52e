# hostile-base-multiplies-reads

*2027-01-05*

**How it showed.** [114](../114-reviewing-the-client.md) had reasoned that it would. Beside a base of one-byte
leaves, a backup of 128 MiB read 86 MiB of pointer blocks, and now reads 6. Several times its size was not reached.

**Cause.** Each read of a base was bounded, but every batch of the stream made several.

**Fix.** The stream pays for what is read of each candidate: 160 children for each 64 KiB, which is a tenth of its bytes,
and four for each leaf. A backup starts with enough to fill its cache twice, and one request may overdraw by 10 MiB. A base
with leaves of the usual size needs less.

**Test.** `a_hostile_base_of_tiny_leaves_costs_a_fraction_of_the_stream` in `client/tests/backups/bases.rs`.

**Cost.** An honest base of unusually small leaves is searched less far after a deletion; not measured.
