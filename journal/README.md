# The journal

One file for each decision: the problem, the options with their numbers and commits, the choice, and the wrong guesses.
An entry tells of the code as it was then, in the words of the time; a figure that names no commit is as of the one that
added it. [docs/](../docs) tells of the code as it is.

## The job

- [The job and the target](2027-01-04-the-job-and-the-target.md)
- [Libraries](2027-01-04-libraries.md)
- [The benchmark's streams](2027-01-04-benchmark-streams.md)
- [The baseline](2027-01-04-baseline.md)

## Chains, terms and failures

- [One batch in flight, and state as snapshots](2027-01-04-chain-and-state.md)
- [A model of ending a term](2027-01-04-ending-a-term-model.md)
- [A term that works is handed over, not fenced](2027-01-04-handing-a-term-over.md)
- [A batch that nobody can fetch](2027-01-04-a-batch-that-nobody-can-fetch.md)
- [Failure detection and stand-ins](2027-01-04-failure-detection.md)
- [A slow peer: lateness adds up](2027-01-04-a-slow-peer.md)
- [A rift between a few nodes](2027-01-04-a-rift.md)
- [A read that cannot succeed](2027-01-04-a-read-that-cannot-succeed.md)
- [A stand-in joins with the log alone](2027-01-04-joining-without-the-checkpoint.md)
- [The registry: a file for each register, and a small etcd client of our own](2027-01-04-registry-and-etcd-client.md)
- [Gossip and a rebuilt registry](2027-01-04-gossip-and-a-rebuild.md)
- [The nodes outrank the registry](2027-01-05-the-nodes-outrank-the-registry.md)
- [Mistakes about a sound disk](2027-01-04-mistakes-about-a-sound-disk.md)
- [A twelfth node after a loss](2027-01-04-a-twelfth-node-after-a-loss.md)
- [What can be written can be read back](2027-01-05-size-limits.md)
- [The last copies, and disks that come back](2027-01-05-the-last-copies.md)
- [Failures, measured](2027-01-04-failures-measured.md)

## Collection, repair and growth

- [Rounds are pulled level by level, and have no attempts](2027-01-04-rounds-without-attempts.md)
- [Trying collection on the real code](2027-01-04-collection-on-the-real-code.md)
- [Collection, measured](2027-01-04-collection-measured.md)
- [Rounds spill to disk, and metadata counts](2027-01-05-rounds-spill.md)
- [The reconciler remembers nothing, and holders ask before they delete](2027-01-04-one-reconciler.md)
- [Placement: a greedy balancer over shares, with quotas for hosts and racks](2027-01-04-placement.md)
- [Growth, measured](2027-01-04-growth-measured.md)
- [The last room on a disk](2027-01-04-the-last-room-on-a-disk.md)

## Speed

- [The chunker: MinCDC, with ties broken by context](2027-01-04-chunker.md)
- [The client's pipeline](2027-01-04-client-pipeline.md)
- [The client: few, large calls](2027-01-04-few-large-calls.md)
- [Slow is not stuck: when a client sends its blocks again](2027-01-04-slow-is-not-stuck.md)
- [Peers talk over framed TCP, and clients over gRPC](2027-01-04-peer-transport.md)
- [The grid's CPU goes on waking threads](2027-01-04-the-write-path.md)
- [Durable append: a journal, which long runs bypass](2027-01-04-durable-append.md)
- [Nodes keep glibc's allocator, for now](2027-01-04-node-allocator.md)
- [A crowd at one gateway](2027-01-04-a-crowd-at-one-gateway.md)
- [What the benchmark did not show](2027-01-04-what-the-bench-hid.md)
- [A beat that follows the crowd](2027-01-04-a-beat-for-the-crowd.md)
- [A restore's CPU](2027-01-04-restore-cpu.md)
- [Restore locality: regroup by stream, and read around](2027-01-04-restore-locality.md)
- [Restores again: a shelf for SSDs, and longer extents for hard disks](2027-01-04-restores-again.md)

## Scale

- [The index: packed pages in memory, sorted runs on disk](2027-01-04-the-index.md)
- [What grew with the grid](2027-01-04-what-grew-with-the-grid.md)
- [A saturated grid](2027-01-04-a-saturated-grid.md)
- [Counting packets, and a square of relays](2027-01-04-counting-packets.md)
- [Silent or late: ask the other nodes](2027-01-04-silent-or-late.md)
- [Why a growing grid stalled](2027-01-04-stalls-while-growing.md)

## Access, operation and clients

- [Where tokens live, and what a domain owns](2027-01-04-tokens-and-domains.md)
- [Locks, and clocks that are wrong](2027-01-04-locks-and-clocks.md)
- [Dating a root](2027-01-04-dating-a-root.md)
- [Metadata never changes](2027-01-05-metadata-never-changes.md)
- [Remembering refusals, within a limit](2027-01-05-remembering-refusals.md)
- [Charging a call what it costs](2027-01-05-charging-what-a-call-costs.md)
- [Locks under attack](2027-01-05-locks-under-attack.md)
- [The cost of TLS](2027-01-04-the-cost-of-tls.md)
- [Watching a grid](2027-01-04-watching-a-grid.md)
- [What a status knows](2027-01-04-what-a-status-knows.md)
- [Out of whose reach?](2027-01-04-out-of-whose-reach.md)
- [Where the S3 endpoint runs, and what it rests on](2027-01-04-s3-endpoint.md)
- [S3 refuses what it does not understand](2027-01-05-s3-allow-list.md)
- [Cutting the seams of a multipart upload again](2027-01-04-s3-multipart.md)
- [Directories: one stream, with its catalog at the end](2027-01-04-directories.md)
- [A failed backup must not look like a good one](2027-01-05-failed-backups.md)
- [One key in several domains, and where a prefix ends](2027-01-05-naming-a-backup.md)
- [A status that is true, and a client that finds a gateway](2027-01-05-status-and-gateways.md)

## Checking

- [The simulator, and what it found](2027-01-04-the-simulator.md)
- [What fresh seeds found in the last pass](2027-01-04-what-fresh-seeds-found.md)
- [What settled means](2027-01-04-what-settled-means.md)
- [Breaking the rules on purpose](2027-01-04-breaking-the-rules.md)
- [Fuzzing all that is read from a port or a disk](2027-01-04-fuzzing.md)
- [The fault test](2027-01-04-the-fault-test.md)
- [The hour, judged](2027-01-04-the-judged-hour.md)
- [The last check, with S3, locks and tokens](2027-01-04-the-last-check.md)
- [The check from outside, with an operator's faults](2027-01-05-the-check-with-an-operator.md)
- [Tokens, locks and hostile clients in random runs](2027-01-05-tokens-in-random-runs.md)
- [Bad sectors](2027-01-05-bad-sectors.md)

## Reading it all again

- [Reading the leader, the peer and the state as a newcomer](2027-01-04-reading-it-as-a-newcomer.md)
- [What the simulator cannot see, read line by line](2027-01-04-reading-the-machine-layer.md)
- [One vocabulary, and documents that are checked](2027-01-04-one-vocabulary.md)
- [What the last fixes cost](2027-01-04-what-the-last-fixes-cost.md)
