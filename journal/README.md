# The journal

One file for each decision: the problem, the options with their numbers and commits, the choice, and the wrong guesses.
Entries are numbered in the order in which they were written, and grouped here by subject. An entry tells of the code as
it was then, in [the words of the time](#old-words); a figure that names no commit is as of the one that added it. If a
decision was later overturned, a note under the entry's heading says what replaced it. [docs/](../docs) tells of the
code as it is, and [the known issues](../docs/known-issues.md) say which bugs are still open. Notes on single bugs are in
[bugs/](bugs/README.md).

## Twenty decisions to begin with

| Entry | Question | Result |
|---|---|---|
| [002](002-content-defined-chunking.md) | Where a stream is cut | MinCDC with a rule for ties: 20 GB/s on noise where FastCDC does 3, and fewer new bytes on most inputs. |
| [108](108-which-leaves-are-bundled.md) | Which leaves stay together | Private leaves go in bundles, and shared ones by their own hash: a fifth of the calls or less, for about 7% more space. |
| [090](090-homes-in-addresses.md) | How a client keeps them together | It chooses the first two bytes of an address. Random homes balance a large grid well enough. |
| [088](088-derived-receipts.md) | How last night is reused | A receipt for a pointer block yields receipts for its children, so an unchanged leaf costs no call to a leader. |
| [1221](1221-the-clients-cache.md) | What a client remembers | Only a memo of cuts and names by keyed fingerprint, which no base can mislead. |
| [1151](1151-the-packed-leaf.md) | One format for deltas and secrets | The packed leaf, which the grid verifies, repairs and collects without reading it. |
| [1380](1380-deltas-from-sums-of-slivers.md) | How deltas are made | From sums in the client's cache. A database's later night sends a tenth as much, and its restore costs three times the CPU. |
| [042](042-directory-backups.md) | How a directory is stored | As one stream with a catalog at its end, so the grid knows nothing of files. |
| [004](004-rpc-transport.md) | How nodes talk | Framed TCP, at a quarter to a half of the CPU of gRPC. Clients keep gRPC. |
| [008](008-log-replication-and-snapshots.md) | How a supernode replicates | One batch is in flight, so its state holds only what is acknowledged and a hit waits for nothing. |
| [028](028-write-ahead-log.md) | How a disk commits | One journal for each disk. Long runs bypass it, but never on a hard disk. |
| [041](041-deduplication-index.md) | Where the index lives | In packed pages in memory: 63 bytes a block where maps took 288, and no read for a hit. |
| [011](011-garbage-collection-rounds.md) | How garbage is found | By reference counts in rounds that are pure functions of frozen state, so failovers and splits never wait. |
| [1500](1500-compaction-makes-stripes.md) | When blocks are striped | Only by compaction. Striping each write saved 3 to 5% of the reads, and stripes across writes up to 80%. |
| [007](007-data-placement.md) | Where supernodes live | By each disk's share of the addresses, and not by its bytes, so a plan does not change as it is carried out. |
| [099](099-one-failure-detector.md) | When a peer is replaced | One detector measures processes, links and disks apart, so that load is not taken for failure. |
| [102](102-admission-by-measured-delay.md) | How overload is borne | Admission by measured delay. Four times the load keeps about 90% of the rate, where it had kept 10%. |
| [072](072-registry-rollback-and-split-brain.md) | Which map a node believes | Only one that descends from its own, so an old or copied registry cannot split a grid. |
| [079](079-last-copies-and-returning-disks.md) | When a disk may delete | Never a file with a damaged block, so giving up a disk destroys nothing. |
| [017](017-deterministic-simulation.md) | How races are found | The shipped code runs in a simulator on virtual time, where a seed replays any failure. |

## Workload and baseline

- 001 [The benchmark's synthetic backup data](001-benchmark-data.md)
- 009 [Libraries for erasure coding, hashing and compression](009-erasure-coding-and-other-libraries.md)
  *(partly overturned by 041)*
- 012 [The workload, the performance targets and the first design choices](012-workload-and-targets.md)
- 022 [Baseline benchmarks against restic and borg](022-baseline-benchmarks.md)

## Replication, failover and durability

- 005 [The registry: embedded files, and our own etcd client](005-registry-and-etcd-client.md) *(partly overturned)*
- 006 [Model checking of leader failover and fencing](006-model-checking-failover.md)
- 008 [Log replication: one batch in flight, and state as snapshots](008-log-replication-and-snapshots.md)
  *(partly overturned by 028, 030 and 041)*
- 014 [Failover when only an unreachable leader has the last batch](014-failover-with-an-unreachable-leader.md)
- 015 [Failure detection and failover](015-failure-detection.md) *(mostly overturned by 099)*
- 018 [Graceful leader handover without fencing](018-graceful-leader-handover.md) *(partly overturned by 045)*
- 024 [Failover and repair times, measured](024-failover-and-repair-benchmarks.md)
- 030 [Failover without copying the checkpoint first](030-failover-without-copying-the-checkpoint.md)
- 040 [Races in rebuilding a lost registry](040-registry-rebuild-races.md) *(mostly overturned by 072)*
- 046 [Detecting stragglers: slow disks and slow nodes](046-straggler-detection.md) *(overturned by 099)*
- 055 [Read timeouts during network partitions](055-read-timeouts-in-partitions.md)
- 061 [Data loss on healthy disks: moved disks and transient read errors](061-data-loss-on-healthy-disks.md)
  *(partly overturned by 077 and 079)*
- 063 [Resuming writes on twelve nodes after data loss](063-resuming-writes-after-data-loss.md)
- 064 [Partial network partitions](064-partial-network-partitions.md) *(partly overturned by 099)*
- 072 [Registry rollback and split brain](072-registry-rollback-and-split-brain.md)
- 076 [Size limits shared by writers and readers](076-size-limits.md)
- 079 [Keeping the last copies of fragments, and disks that return](079-last-copies-and-returning-disks.md)
- 1300 [Abandoning a supernode](1300-abandoning-a-supernode.md)
- 1301 [Rounds recount while blocks are missing](1301-rounds-recount-while-blocks-are-missing.md)
- 1302 [A commit check that outlasts the timeout](1302-a-long-commit-check.md)
- 1303 [Full disks with lost blocks still stay full](1303-full-disks-with-lost-blocks-stay-full.md)
- 1320 [One life cycle for a disk](1320-one-life-cycle-for-a-disk.md)
- 1321 [Two failovers that depended on the schedule](1321-a-term-that-added-nothing.md)
- 1322 [One queue for reads and writes, and crowds at a slow gateway](1322-one-queue-for-reads-and-writes.md)
- 1323 [A lone client lost its place at the cores](1323-a-lone-client-loses-its-place.md)
- 1402 [Stand-ins are matched exactly in a small grid](1402-stand-ins-are-matched-exactly.md)
- 1324 [A disk that was full of metadata kept getting its slots back](1324-a-disk-full-of-metadata.md)
- 1400 [A disk keeps its old files before it adopts a log](1400-old-files-before-adopting-a-log.md)
- 1401 [An overdue test read counts before it ends](1401-overdue-test-reads.md)
- 1403 [Slots of unknown size kept a full grid from resting](1403-slots-of-unknown-size.md)
- 1404 [Writes waited for a checkpoint that could not begin](1404-writes-wait-for-a-checkpoint-that-cannot-begin.md)
- 1520 [A domain can choose 8+4](1520-eight-and-four.md)
- 1521 [Forgetting four peers without a leader](1521-forgetting-four.md)
- 1700 [A recorded loss that is not final](1700-a-recorded-loss-that-is-not-final.md)
- 1710 [Erasing frees unfinished backups](1710-erasing-and-unfinished-backups.md)
- 1711 [Two gaps between the parities](1711-two-gaps-between-the-parities.md)
- 1720 [A block can be lost and yet readable](1720-lost-and-yet-readable.md)
- 1730 [A mount's rate against that of `get`](1730-a-mounts-rate.md)
- 1740 [A slow start shifts no later wave](1740-a-slow-start-shifts-no-later-wave.md)
- 1760 [Hedged reads of stripes fed on themselves](1760-hedges-of-stripes-fed-on-themselves.md)
- 2000 [A backup that began while every supernode was down](2000-no-way-round.md)
- 2010 [Failed reads make a disk seem slow](2010-failed-reads-make-a-disk-seem-slow.md)
- 2250 [The map gets a plain layout](2250-the-map-gets-a-plain-layout.md)
- 3400 [The log holds decisions, and not requests](3400-the-log-holds-decisions.md)
- 3401 [Old formats leave the disks by a checkpoint, and not at the mount](3401-old-formats-leave-by-a-checkpoint.md)
- 4250 [A grid has one level, and writes nothing else](4250-one-level-in-the-map.md)
- 4251 [The trial release is a value, and not a build](4251-the-trial-release-is-a-value.md)
- 4253 [Golden bytes are drawn from the types](4253-golden-bytes-are-drawn-from-the-types.md)
- 3402 [A root stores its series](3402-a-root-stores-its-series.md)

## Garbage collection, repair and expansion

- 007 [Data placement and rebalancing across hosts and racks](007-data-placement.md)
- 010 [Repair by reconciliation, and safe deletion of fragments](010-repair-and-safe-deletion.md)
  *(partly overturned by 079)*
- 011 [Garbage collection: distributed reference counting in rounds](011-garbage-collection-rounds.md)
  *(partly overturned by 045 and 080)*
- 016 [Model checking of garbage collection on the real code](016-model-checking-garbage-collection.md)
- 023 [Garbage collection and compaction, measured](023-garbage-collection-benchmarks.md)
- 025 [Expansion, splits and rebalancing, measured](025-expansion-benchmarks.md)
- 035 [Full disks and space reservations](035-full-disks.md) *(partly overturned by 076)*
- 080 [Garbage collection in bounded memory, and splits by metadata size](080-garbage-collection-in-bounded-memory.md)
- 088 [Derived receipts, and pointer blocks without data](088-derived-receipts.md)
- 090 [Homes in addresses: two bytes, and what a client can do with them](090-homes-in-addresses.md)
- 091 [Balancing the supernodes of a crowded home](091-balancing-crowded-homes.md)
- 092 [A salt for each domain](092-a-salt-for-each-domain.md)

## Performance

- 002 [Content-defined chunking: MinCDC against FastCDC](002-content-defined-chunking.md)
- 003 [The client's backup pipeline](003-client-backup-pipeline.md) *(partly overturned by 036, 049 and 054)*
- 004 [RPC transport: framed TCP between nodes, gRPC for clients](004-rpc-transport.md) *(partly overturned by 053)*
- 013 [The memory allocator: glibc against jemalloc and mimalloc](013-memory-allocator.md) *(partly overturned by 029)*
- 028 [The write-ahead log, and direct writes that bypass it](028-write-ahead-log.md)
- 029 [CPU on the write path: context switches and group commit](029-write-path-cpu.md) *(partly overturned by 048 and 103)*
- 036 [Request batching and CPU in the client](036-client-request-batching.md) *(partly overturned by 049 and 095)*
- 038 [The CPU cost of a restore](038-restore-cpu.md) *(partly overturned by 054)*
- 039 [Fragmentation and restore speed on hard disks](039-restore-fragmentation.md) *(partly overturned by 054 and 095)*
- 043 [Write throttling at an overloaded gateway](043-gateway-write-throttling.md) *(overturned by 102)*
- 048 [An adaptive interval for group commit](048-adaptive-group-commit.md) *(overturned by 103)*
- 049 [Performance of `put`: start-up, cloned machines, files and pipes](049-put-command-performance.md)
- 054 [Restore speed: direct I/O on SSDs, and read-ahead on hard disks](054-restore-direct-io-and-read-ahead.md)
  *(partly overturned by 096)*
- 058 [Client timeouts and retries on slow links](058-client-timeouts-and-retries.md)
- 093 [Finding a base: hints under the stems of a key](093-finding-a-base.md)
- 094 [Bases for directories and S3 uploads, and counting calls](094-bases-for-directories-and-s3.md)
- 095 [Removing regrouping, the relay and the BLAKE3 driver](095-removing-regrouping-and-the-relay.md)
- 096 [One way to read a disk: no read cache for SSDs, and one size of read-ahead](096-one-way-to-read-a-disk.md)
- 097 [The grid's cost for a new byte, with bundles](097-the-grids-cost-for-a-new-byte.md)
- 139 [A later night in the client: freeing unchanged leaves early](139-freeing-unchanged-leaves-early.md)
- 140 [What limits one stream of new data](140-one-stream-of-new-data.md)
- 141 [The bound on a restore's CPU](141-the-bound-on-a-restore.md)
- 107 [Following a base of any size in a few MiB](107-following-a-base.md)
- 108 [Which leaves are bundled](108-which-leaves-are-bundled.md) *(partly overturned by 128)*
- 128 [Fewer probes, and segments of an even size](128-fewer-probes-and-even-segments.md)
- 102 [Admission control by measured delay](102-admission-by-measured-delay.md) *(partly overturned by 135 and 136)*
- 135 [Flushing hundreds of files](135-flushing-hundreds-of-files.md)
- 3800 [Commits go first on a hard disk](3800-commits-go-first-on-a-hard-disk.md)
- 3801 [The journal overwrites its old segments](3801-the-journal-overwrites-its-old-segments.md)
- 136 [Fair shares for a lone client, and slow sources](136-fair-shares-for-a-lone-client.md)
- 137 [What lookups wait behind](137-what-lookups-wait-behind.md)
- 103 [Removing the beat](103-removing-the-beat.md)
- 143 [The grid's cost in a later night](143-the-grids-cost-in-a-later-night.md)
- 1154 [Performance, as measured up to 0.1.0](1154-performance-up-to-0.1.0.md)
- 1222 [A changed file is read once, unless a snapshot could pass for its file system](1222-a-changed-file-is-read-once.md)
- 1241 [A commit seldom waits for a roll call](1241-a-commit-seldom-waits-for-a-roll-call.md)
- 1221 [The client remembers its cuts and names, by keyed fingerprint](1221-the-clients-cache.md)
- 1380 [Deltas from the sums of slivers](1380-deltas-from-sums-of-slivers.md)
- 1242 [Fewer and larger batches, and one buffer for a write](1242-fewer-and-larger-batches.md)
- 3891 [A wave is one batch](3891-a-wave-is-one-batch.md)
- 3892 [A parent in its child's batch](3892-a-parent-in-its-childs-batch.md)
- 5630 [Shared data never chooses the home of a client's own](5630-no-home-by-shared-data.md)
- 5631 [A small later backup takes two batches and no read](5631-two-batches-and-no-read.md)
- 1500 [Compaction makes stripes, and writes do not](1500-compaction-makes-stripes.md)
- 1540 [Deltas against the peers](1540-deltas-against-the-peers.md)
- 1541 [Deltas at a lower CPU cost](1541-deltas-at-a-lower-cpu-cost.md)
- 1800 [A restore fetches its deltas ahead](1800-a-restore-fetches-deltas-ahead.md)
- 1801 [What is left of a restore's cost](1801-what-is-left-of-a-restores-cost.md)
- 1820 [The grid's CPU for a write](1820-the-grids-cpu-for-a-write.md)
- 1840 [One home for a small stream](1840-one-home-for-a-small-stream.md)
- 1841 [Where the disk of sealed clones goes](1841-where-sealed-clones-disk-goes.md)
- 1842 [What limits one put](1842-what-limits-one-put.md)
- 1980 [The figures of 0.2.0](1980-the-figures-of-0.2.0.md)
- 1981 [Performance, as measured before 0.2.0](1981-performance-before-0.2.0.md)
- 2076 [What the fixes since 0.2.0 cost](2076-what-the-fixes-since-0.2.0-cost.md)
- 3700 [Retention's time, and what the changes since 9d180e52 cost](3700-retention-and-the-cost-of-the-changes-since-9d180e52.md)
- 3922 [The transport's CPU](3922-the-transports-cpu.md)
- 3923 [What bounds one stream](3923-what-bounds-one-stream.md)
- 3924 [A segment as one item was not built](3924-a-segment-as-one-item-was-not-built.md)
- 3925 [Real inputs, by each way in](3925-real-inputs-by-each-way-in.md)

## Scale

- 041 [The deduplication index and its checkpoints](041-deduplication-index.md) *(partly overturned by 080)*
- 044 [Adaptive timeouts under overload](044-adaptive-timeouts.md) *(mostly overturned by 052 and 099)*
- 045 [Scalability of the control plane to 1,000 nodes](045-control-plane-scalability.md) *(partly overturned by 072)*
- 050 [Indirect failure detection: telling dead nodes from slow nodes](050-indirect-failure-detection.md)
  *(mostly overturned by 099)*
- 051 [Write stalls during expansion](051-write-stalls-during-expansion.md)
- 053 [Network overhead at scale: keep-alives and request relays](053-network-overhead-and-relays.md)
  *(partly overturned by 095)*
- 099 [One failure detector, which does not go by how long batches take](099-one-failure-detector.md)
- 116 [A listing asks nodes, not supernodes](116-listing-by-node.md)
- 117 [The coordinator's scans in a large grid](117-the-coordinators-scans.md)
- 147 [A new leader loads its checkpoint from all its peers](147-a-new-leader-loads-from-all-peers.md)
- 148 [A map of any size in etcd](148-a-map-of-any-size-in-etcd.md)
- 149 [What a large grid costs, on 120 machines](149-a-large-grid-on-120-machines.md)
- 152 [An attack on the changes since ae097b90](152-an-attack-on-the-changes-since-ae097b90.md)
- 120 [Slow transfers and hoarded tickets](120-slow-transfers-and-hoarded-tickets.md)
- 131 [Where a failover's seconds went](131-where-a-failovers-seconds-went.md)
- 132 [A slightly smaller detector](132-a-smaller-detector.md)
- 133 [Failures under load, on separate machines](133-failures-on-separate-machines.md)
- 1155 [Scale, as measured up to 0.1.0](1155-scale-up-to-0.1.0.md)
- 1660 [Listing a prefix without asking every node](1660-listing-a-prefix-without-every-node.md)
- 1600 [What a night costs 240 processes](1600-what-a-night-costs-240-processes.md)
- 1601 [A node with two million files](1601-a-node-with-two-million-files.md)
- 1602 [A coordinator of 16,384 supernodes](1602-a-coordinator-of-16384-supernodes.md)
- 1880 [A first look at 1,008 nodes](1880-a-first-look-at-1008-nodes.md)
- 1881 [Handovers in a growing grid, and what a kill costs](1881-handovers-in-a-growing-grid.md)
- 1882 [The last runs on 1,008 nodes](1882-the-last-runs-on-1008-nodes.md)
- 1860 [Rationing every roll call](1860-rationing-every-roll-call.md)
- 1861 [Deltas during a fault, and the memory of keys](1861-deltas-during-a-fault-and-the-memory-of-keys.md)

## Access, operation and clients

- 026 [Retention locks and clock skew](026-retention-locks-and-clock-skew.md)
- 027 [Access tokens, tenant domains and the audit log](027-access-tokens-and-tenants.md) *(partly overturned by 070)*
- 031 [The S3 endpoint: its process, authentication and speed](031-s3-endpoint.md) *(partly overturned by 074)*
- 032 [Deduplication of S3 multipart uploads](032-s3-multipart-deduplication.md)
- 034 [Monitoring: metrics, alerts and the status page](034-monitoring.md)
- 037 [The overhead of TLS](037-tls-overhead.md)
- 042 [Directory backups: one stream, with its catalog at the end](042-directory-backups.md)
- 052 [False `unavailable` status under overload](052-status-under-overload.md) *(partly overturned by 056)*
- 056 [False reports of data loss during network partitions](056-false-data-loss-reports.md)
- 062 [Backup timestamps and clock skew](062-backup-timestamps-and-clock-skew.md)
- 068 [An allow-list for S3 operations and headers](068-s3-allow-list.md)
- 069 [Failed, empty and incomplete backups](069-failed-and-incomplete-backups.md)
- 070 [Key names across tenant domains, and prefix matching](070-key-names-across-tenants.md)
- 071 [Status accuracy, repair estimates and gateway discovery](071-status-accuracy-and-gateway-discovery.md)
- 073 [Admission control: request amplification and decompression bombs](073-admission-control.md) *(partly overturned by 102)*
- 074 [Immutable metadata, and annotations](074-immutable-metadata.md)
- 075 [Bounding the idempotency records of refused requests](075-idempotency-records.md)
- 081 [Denial of service through retention locks](081-denial-of-service-through-locks.md)
- 086 [What an `append` token may protect](086-what-an-append-token-may-protect.md)
- 1151 [One block format for deltas and secrets: the packed leaf](1151-the-packed-leaf.md)
- 1152 [The changes from 61067e5 to 0.1.0](1152-changes-before-0.1.0.md)
- 1280 [A domain's settings are in the map](1280-domain-settings-in-the-map.md)
- 1281 [The guarded time outlasts restarts](1281-guarded-time-across-restarts.md)
- 2300 [Tenants learnt each other's names](2300-tenants-learnt-each-others-names.md)
- 2301 [A virtual-hosted request acted on another key](2301-a-virtual-hosted-request-acted-on-another-key.md)
- 2302 [Five places believed the wall clocks](2302-five-places-believed-the-wall-clocks.md)
- 2303 [A confirmation ended a lock that was set after an outage](2303-a-confirmation-ended-a-lock-that-was-set-after-an-outage.md)
- 2304 [A domain's rule was acknowledged before it was in force](2304-a-domains-rule-was-acknowledged-before-it-was-in-force.md)
- 2305 [A quota went by an old figure, or by none](2305-a-quota-went-by-an-old-figure-or-by-none.md)
- 2306 [A full quota blocked the way out](2306-a-full-quota-blocked-the-way-out.md)
- 2307 [A commit escaped the limit on memory](2307-a-commit-escaped-the-limit-on-memory.md)
- 2308 [A deletion uncovered an older object](2308-a-deletion-uncovered-an-older-object.md)
- 2309 [The audit log missed changes to buckets](2309-the-audit-log-missed-changes-to-buckets.md)
- 2310 [An erasure left data in silence](2310-an-erasure-left-data-in-silence.md)
- 2311 [Three answers of S3 were wrong](2311-three-answers-of-s3-were-wrong.md)
- 2312 [A node that was upgraded alone converted its disks](2312-a-node-that-was-upgraded-alone-converted-its-disks.md)
- 2313 [Pages of versions began again](2313-pages-of-versions-began-again.md)
- 2314 [Overwrites through S3 stopped for hours](2314-overwrites-through-s3-stopped-for-hours.md)
- 2315 [A budget of nothing stopped all repair](2315-a-budget-of-nothing-stopped-all-repair.md)
- 2316 [Rules that were put again stayed inactive](2316-rules-that-were-put-again-stayed-inactive.md)
- 2317 [The ways out were too narrow and too wide](2317-the-ways-out-were-too-narrow-and-too-wide.md)
- 2318 [Two grids of one size raised no alert](2318-two-grids-of-one-size-raised-no-alert.md)
- 2319 [A read-only drive mended nothing](2319-a-read-only-drive-mended-nothing.md)
- 2320 [A read left its gateway at the end of a crowd](2320-a-read-left-its-gateway-at-the-end-of-a-crowd.md)
- 1282 [Usage is counted, and not stored](1282-usage-is-counted-not-stored.md)
- 1283 [Quotas, and locks that could fill the grid](1283-quotas.md)
- 1284 [The grid applies retention policies](1284-retention-in-the-grid.md)
- 1285 [Removing a domain, and erasing its bytes](1285-leaving-and-erasing.md)
- 1286 [S3's lifecycle rules](1286-s3-lifecycle-rules.md)
- 1360 [One file costs one file: an index for the catalog](1360-an-index-for-the-catalog.md)
- 1361 [`mount`, `diff` and `--at`](1361-mount-diff-and-times.md)
- 1362 [A program that installs anywhere](1362-a-program-that-installs-anywhere.md)
- 1200 [The packed leaf in the grid](1200-the-packed-leaf-in-the-grid.md)
- 1201 [Secrets in the client](1201-secrets.md)
- 1202 [Keyed cuts: one draw for a span](1202-keyed-cuts-by-spans.md)
- 1260 [Copies on a second grid](1260-copies-on-a-second-grid.md)
- 1261 [Unfinished roots](1261-unfinished-roots.md)
- 1262 [A limit on the rate](1262-a-limit-on-the-rate.md)
- 1263 [Filling a long link](1263-filling-a-long-link.md)
- 1661 [A shorter manual](1661-a-shorter-manual.md)
- 1662 [The corner cases of the rules, as they stood at 6abab656](1662-corner-cases-of-the-rules.md)
- 1663 [S3: request ids, the checksums of parts, and bodies without a length](1663-s3-ids-part-checksums-and-chunked-bodies.md)
- 1664 [240 machines](1664-240-machines.md)
- 1560 [The record of jobs](1560-the-record-of-jobs.md)
- 1561 [Audit events that only a gateway sees](1561-what-only-a-gateway-sees.md)
- 1562 [The page, the guide, and 12,000 clients](1562-the-page-and-12000-clients.md)
- 1580 [An interrupted backup goes on](1580-an-interrupted-backup-goes-on.md)
- 1581 [A backup's lists on tapes](1581-a-backups-lists-on-tapes.md)
- 1582 [Jobs, threads, and sources that hang](1582-jobs-threads-and-sources-that-hang.md)
- 3460 [In doubt the second site keeps, and says so](3460-in-doubt-the-second-site-keeps.md)
- 3461 [What nobody has proved displaces nothing](3461-what-nobody-has-proved-displaces-nothing.md)
- 3430 [A series is stated, and guards read trails](3430-a-series-is-stated.md)
- 3490 [A source's failure never passes for its end](3490-a-sources-failure-never-passes-for-its-end.md)
- 3920 [Direct reads on FUSE, and their proof](3920-direct-reads-on-fuse-and-their-proof.md)
- 3921 [A source is read no more than needed](3921-a-source-is-read-no-more-than-needed.md)
- 3491 [Hard links and holes on shares](3491-hard-links-and-holes-on-shares.md)
- 3950 [No share is trusted with hard links](3950-no-share-is-trusted-with-hard-links.md)
- 3951 [A restore that plans](3951-a-restore-that-plans.md)
- 3952 [Deleting what a version lacks](3952-deleting-what-a-version-lacks.md)
- 3953 [A mount that a machine can run from](3953-a-mount-for-machines.md)
- 3492 [A mount's requests wait without a thread](3492-a-mounts-requests-wait-without-a-thread.md)
- 3494 [An erasure names the versions that keep deleted bytes](3494-an-erasure-names-the-versions-that-keep-deleted-bytes.md)
- 3520 [A command succeeds only once its rule holds](3520-a-command-succeeds-once-its-rule-holds.md)
- 3521 [A report is a lower bound, or says "unknown"](3521-a-report-is-a-lower-bound.md)
- 3830 [A drive that owes an answer is in no margin](3830-a-drive-that-owes-an-answer-is-in-no-margin.md)
- 3831 [Long steps leave the network's threads](3831-long-steps-leave-the-networks-threads.md)
- 3832 [What a disk's reserve has to hold](3832-what-a-disks-reserve-has-to-hold.md)
- 3833 [A budget of each disk's time](3833-a-budget-of-each-disks-time.md)
- 4130 [Each urgency has its own share of a disk](4130-each-urgency-has-its-own-share.md)
- 4131 [Busy disks were read only to show that they work](4131-reads-of-no-bytes.md)
- 4132 [A node's memory, and a disk's headroom](4132-a-nodes-memory-and-a-disks-headroom.md)
- 4133 [A full grid, and where the arms' time goes](4133-a-full-grid-and-where-the-arms-time-goes.md)
- 4134 [Slow sources left the disks idle](4134-slow-sources-left-the-disks-idle.md)
- 4310 [One source for Linux and Windows](4310-one-source-for-windows.md)
- 4360 [Testing the client for Windows, and the hashes of small files](4360-testing-the-client-for-windows.md)
- 5100 [Late S3 requests](5100-late-s3-requests.md)
- 5101 [A command that reads a pipe](5101-a-command-that-reads-a-pipe.md)

## Testing

- 017 [Deterministic simulation, and the bugs that it found](017-deterministic-simulation.md)
  *(partly overturned by 078)*
- 019 [Fault injection and linearizability checking on real processes](019-fault-injection.md)
- 020 [Mutation testing](020-mutation-testing.md)
- 021 [Fuzzing network and disk input](021-fuzzing.md)
- 033 [Long fault injection runs on separate machines](033-long-fault-injection-runs.md)
- 047 [The `settled` status and pending compaction](047-settled-status-and-compaction.md)
- 065 [Bugs found by new simulation seeds](065-bugs-found-by-new-seeds.md) *(partly overturned by 072 and 079)*
- 067 [Fault injection with S3, retention locks and tokens](067-fault-injection-with-s3-and-locks.md)
- 077 [Bad sectors](077-bad-sectors.md) *(partly overturned by 079)*
- 078 [Simulating access control, retention locks and hostile clients](078-simulating-access-control.md)
- 082 [Fault injection with operator errors](082-fault-injection-with-operator-errors.md)
- 084 [Rare stalls, found by simulating 50,000 seeds at a time](084-rare-stalls-in-large-simulations.md)
- 125 [What the last rare seeds showed](125-what-the-last-rare-seeds-showed.md)
- 089 [Bases that are deleted, split and lost in the middle of a backup](089-bases-under-faults.md)
- 119 [Checking bases, homes and hints from outside](119-checking-bases-and-homes-from-outside.md)
- 124 [Homes, bases and disks under faults, on separate machines](124-homes-and-bases-on-separate-machines.md)
- 085 [Evidence about unconfirmed blocks](085-evidence-about-unconfirmed-blocks.md)
- 105 [Queues in the simulator](105-queues-in-the-simulator.md)
- 106 [Overload on separate machines, and a cheaper flush](106-overload-on-separate-machines.md)
- 1153 [Runs of the fault tests up to 0.1.0](1153-runs-of-the-fault-tests-before-0.1.0.md)
- 1140 [Attacking the changes after 0.1.0, on real processes](1140-attacking-the-changes-after-0.1.0.md)
- 1141 [Attacking the design of the packed leaf](1141-attacking-the-packed-leaf.md)
- 1150 [A quicker test loop, and 60 mutations in place of 539](1150-the-test-loop.md)
- 3570 [A test loop that fills the machine](3570-a-loop-that-fills-the-machine.md)
- 1165 [A page for disasters](1165-a-page-for-disasters.md)
- 1160 [Attack the cures for directories, disks and S3, and review the changed fault tests](1160-attack-directories-disks-and-s3.md)
- 1340 [Attacking secrets, the cache, sync, tenants and abandonment](1340-attacking-the-features-of-a-service.md)
- 1350 [Attacks on lifecycle rules, retention and deltas](1350-attacks-on-lifecycle-retention-and-deltas.md)
- 1640 [Two broken promises, and a review of the last mends](1640-reviewing-the-last-mends.md)
- 1641 [Attacking stripes, 8+4, resumed backups and `overdue`](1641-attacking-stripes-parity-and-resuming.md)
- 1920 [Attacking what had only been read](1920-attacking-what-was-only-read.md)
- 1950 [A round ended before an abandoned supernode's first batch was durable](1950-a-round-ended-before-a-first-batch.md)
- 1951 [An abandoned supernode started again on the six disks that could not take it](1951-a-new-life-on-the-old-disks.md)
- 1952 [A roll call waits longer for a sync](1952-a-roll-call-waits-longer-for-a-sync.md)
- 1953 [The long checks of 0.2.0](1953-the-long-checks-of-0.2.0.md)
- 3309 [`diff` listed the hard links that a file had left](3309-diff-listed-the-links-that-a-file-had-left.md)
- 3310 [The last checks of the fixes since 0.2.0](3310-the-last-checks.md)
- 3550 [A night on emulated hard disks](3550-a-night-on-emulated-hard-disks.md)
- 3861 [A slow node stays out](3861-a-slow-node-stays-out.md)
- 3862 [Where the night's stalls came from](3862-where-the-nights-stalls-came-from.md)
- 3650 [Breaking the rules on series, proof and copies](3650-breaking-the-rules-on-series-proof-and-copies.md)
- 3690 [Breaking the upgrade to format 12](3690-breaking-the-upgrade-to-format-12.md)
- 4013 [Breaking the cures, and the changes for speed](4013-breaking-the-cures-and-the-new-write-path.md)

## Code review and terminology

- 057 [Code review of the operating system layer, TLS and `unsafe`](057-code-review-of-os-and-tls.md)
- 059 [Terminology: one meaning for each word, and checked documents](059-terminology-and-checked-documents.md)
  *(partly overturned by 083)*
- 060 [Code review of the leader, the peer and the state machine](060-code-review-of-leader-and-peer.md)
- 066 [A check for performance regressions after bug fixes](066-performance-regression-check.md)
- 083 [Renaming to the field's standard terms](083-renaming-to-standard-terms.md)
- 114 [A review of the client that builds on a base](114-reviewing-the-client.md)
- 122 [Measuring bases and bundles on an idle machine](122-measuring-bases-and-bundles.md)
- 123 [Checking the tests that were changed](123-checking-the-changed-tests.md)
- 3710 [Checking the tests that the cures changed](3710-checking-the-tests-that-the-cures-changed.md)
- 111 [Disks by their dirty bitmaps](111-disks-by-their-dirty-bitmaps.md)
- 112 [libnbd, loaded at run time](112-libnbd-loaded-at-run-time.md)
- 113 [Leaving the page cache alone](113-leaving-the-page-cache-alone.md)
- 1940 [The manual, from 44,000 words to under 35,000](1940-the-manual-under-35000-words.md)
- 1941 [Shipped lines and special states, at 0.1.0 and before 0.2.0](1941-lines-and-special-states.md)
- 1942 [What an administrator met, with only the manual](1942-what-an-administrator-met.md)
- 3600 [One check for commits and hits](3600-one-commit-check.md)
- 3601 [A backup is a line of typed stages](3601-a-backup-is-a-line-of-stages.md)
- 3982 [Stripes at idle times, and a restore that waits less](3982-stripes-at-idle-times.md)
- 3981 [One tree walk, a restore that plans, and hedging as a function](3981-one-walk-and-a-plan.md)
- 3980 [Guards under numbered keys](3980-guards-under-numbered-keys.md)

## Old words

Entries before [083](083-renaming-to-standard-terms.md) use these words. The code still has slack.

| In old entries | Now | In old entries | Now |
|---|---|---|---|
| patience | timeout | retire | delete |
| rift | partial partition | packed, packing | compressed, compression |
| slack | timeout multiplier | coding | erasure coding |
| beat | group commit | slab | direct write |
| deed | audit event | shelf | read cache |
| order | admin command | room | free space, or quota |
| chore | maintenance task | booking | reservation |
| steering | placement | turnstile | write throttle |
| former | previous owner | lobby | handshake limiter |
| verdict | round result | storm | random run |
| tally | reference count | story | scenario |
| collection | garbage collection | roll call; census | status poll; fragment count |
- 4041 [The night after the first changes to disks, batches and slow nodes](4041-the-night-after-the-first-changes.md)
- 4100 [The night fell because one disk was full](4100-the-night-fell-because-one-disk-was-full.md)
- 4101 [What a failover made every backup wait for](4101-what-a-failover-made-every-backup-wait-for.md)
- 4102 [Where the timetable's time goes](4102-where-the-timetables-time-goes.md)
- 4160 [The night on separate machines](4160-the-night-on-separate-machines.md)
- 4191 [One stream waited for its writes](4191-one-stream-waited-for-its-writes.md)
- 4280 [A backup turns to a standby](4280-a-backup-turns-to-a-standby.md)
- 4281 [Settings and jobs at a second site](4281-settings-and-jobs-at-a-second-site.md)
- 4282 [A sync skips what has not changed](4282-a-sync-skips-what-has-not-changed.md)
- 4220 [A hash for each small file](4220-a-hash-for-each-small-file.md)
- 4221 [Stripes while backups trickle in](4221-stripes-in-a-trickle.md)
- 4161 [What only separate machines showed](4161-what-only-separate-machines-showed.md)
- 4222 [Aged restores: what was cured, and where the time goes](4222-the-figures-of-aged-restores.md)
- 4192 [What stands between a backup and its targets](4192-what-stands-between-a-backup-and-its-targets.md)
- 4162 [Later nights on separate machines](4162-later-nights-on-separate-machines.md)
- 4340 [An outside check of failover and upgrades](4340-an-outside-check-of-failover-and-upgrades.md)

## After 1870718e

- [4910](4910-opening-level-13.md) Opening level 13
- 5200 [The order of two grids' versions](5200-the-order-of-two-grids-versions.md)
- 5401 [What a sync back returns](5401-what-a-sync-back-returns.md)
- 5400 [A revocation at two sites](5400-a-revocation-at-two-sites.md)
- 5402 [A read asks both sites](5402-a-read-asks-both-sites.md)
- 5403 [A domain states whose copy it is](5403-a-domain-states-whose-copy-it-is.md)
- 5500 [An archive for PostgreSQL that answers on evidence](5500-an-archive-that-answers-on-evidence.md)
- 5206 [Guards that need no memory](5206-guards-that-need-no-memory.md)
- 5000 [One home for each slot, and one function that admits its owner](5000-one-home-and-one-admission.md)
- 5001 [A slow disk is an absent home](5001-a-slow-disk-is-an-absent-home.md)
- 5310 [What a restore may touch, and what a rollback refuses](5310-what-a-restore-may-touch.md)
- [4920](4920-checking-the-tests-that-changed.md) Checking the tests that changed after 1870718e
- 4930 [The night on separate machines, after the cures](4930-the-night-on-separate-machines-after-the-cures.md)
- 5780 [PostgreSQL's hook reads the records, and the recovery's target](5780-the-hook-reads-the-records.md)
- 5750 [What the new placement costs the coordinator](5750-what-the-new-placement-costs-the-coordinator.md)
- 5751 [Growth in half the terms, and splits that do not wait for the whole grid](5751-fewer-terms-and-no-waiting-for-splits.md)
- 5720 [Roll calls that overlap](5720-roll-calls-that-overlap.md)
- 5661 [A leader keeps its log's children in memory](5661-a-leader-keeps-its-logs-children.md)
- 5662 [Peers read pages for a crowded leader](5662-peers-read-pages-for-a-crowded-leader.md)
- 5663 [Every queue of a node](5663-every-queue-of-a-node.md)
- 5665 [The seeks of a checkpoint](5665-the-seeks-of-a-checkpoint.md)
- 5752 [What grew with the square of the supernodes in a round](5752-what-grew-with-the-square-in-a-round.md)
- 5753 [Fills go slowly in a crowd](5753-fills-go-slowly-in-a-crowd.md)
- 5666 [Released files share a sync](5666-released-files-share-a-sync.md)
- 5814 [A client that sends what ours never does](5814-a-client-that-ours-never-is.md)
- 5690 [Hard disks sync on a beat](5690-hard-disks-sync-on-a-beat.md)
- 5600 [The night in the simulator](5600-the-night-in-the-simulator.md)
- 5601 [Where the simulated night's time goes](5601-where-the-simulated-night-goes.md)
- 5602 [The timetable on one machine, after the cures](5602-the-timetable-after-the-cures.md)
- 5860 [Checking the tests that changed after cbfe65bc](5860-checking-the-tests-that-changed-after-cbfe65bc.md)
