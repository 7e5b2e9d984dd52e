# 1152. The changes from 61067e5 to 0.1.0

The changelog as it stood at 128ae735, when nothing had been released.

## Since d86f5c5

Only fixes. The journal has the cause and the cost of each, and the README the
bugs that are still open.

### Formats that have changed

Disks and backups of d86f5c5 are still read, but there is no way back. Upgrade all nodes and coordinators together, and
then all clients and S3 endpoints together.

| What | Now | What older programs do |
|---|---|---|
| Disks | Format 9. Those of formats 5 to 8 are brought up to date as they are mounted. | Refuse them |
| The map | Version 5. It records a *cut* for each term that was ended with under 9 answers. Maps of version 4 are read as they are. | Refuse it. Those that know version 5, but no cuts, cannot read a map that has one. |
| The peer protocol | Version 9 | Refuse it |
| Tokens | A new one names its grid. Old ones go on working. | Read it as before |
| Roots' metadata | Has the write order, what a directory's next backup may believe, and the depth of a disk's backing chain | Take a new directory backup for a stream, find no new checkpoint, and do not copy a new stream through S3 |
| Directories' catalogs | A further hard link refers to the first | Cannot restore a new directory backup |
| S3's records | An object says whether it is alone under its key, and an upload who is completing it. A deleted bucket with versioning leaves a tombstone. | Take a new object for a backup that S3 did not write, and call a tombstone garbled |
| The public API | Adds `AdmitRead`, `ReadsAreMoving`, `Time`, the admin command `set`, and a field each to `HelloReply`, `PostponeRequest`, `PulseReply`, `WriteRootRequest` and `ListRequest.After` | Work as before, but a new block with an unusual zstd frame is refused |

### What is mended

- A full grid whose repair lacks room goes on with it, and takes backups again, once nodes are added.
- A full disk no longer stops backups while three other slots of its supernode catch up.
- A grid of hard disks with unconfirmed or lost blocks no longer reads its drives so often that it takes them for slow, and moves slots without end.
- A disk with a bad sector in its journal or a promise no longer stays failed for half a minute because one mount was slow.
- One hung or full disk no longer stops backups while slots move and the only spare node is a previous owner.
- A disk that could not cut a log because of a passing read error is mounted again.
- Disks that were given up, and return to a grid that has gone back in time, keep their newer backups in `set-aside/` for the recovery tool. They used to be deleted. After an old copy of the registry they may [still set nothing aside](bugs/945-old-registry-copy-makes-a-second-grid.md).
- A node that stands in for a second slot no longer displaces that slot's old copy before it has passed on its first, which left blocks on 11 nodes.
- `status` says `degraded`, and no longer `unavailable`, when four peers have just restarted and are up.
- Fragments that a drive failed to read for a while come back even if its node was drained meanwhile. Reads, `inspect` and `recover.py` find them too.
- Once a read has failed on a block, `expire` no longer takes its version for whole, and a new backup writes the block again, even before repair has recorded the loss, and after a restart of the whole grid. That holds too if the reader could not reach the leader.
- With fewer than 12 nodes up, blocks that rot has made unreadable count as lost: `status` says `unavailable`, `verify` ends, and a disk that comes back with their last copies is used. The newest container is scrubbed and mended then too.
- While blocks are lost, rebalancing no longer uses up the nodes that a drain, or the replacement of a disk that hangs, needs.
- Read errors that pass no longer make nodes overwrite good fragments, as they did on Btrfs and on ext4 with `data=journal`. Dead idle drives are noticed there too.
- A bad sector in a log, a promise, the saved map or the identity no longer fails the disk when that file is written afresh. A disk that could not append to an unreadable page returns once the errors pass, or once enough other disks work for it to replace the file.
- A failed read is remembered through a power cut even if all 12 file systems are full.
- A disk that goes on without a part of its journal keeps that file until the grid is healthy, and takes its fragments back if the read errors pass.
- Read errors in logs, journals, promises or identities, as nodes start or a term ends, no longer lose backups. A disk keeps what it cannot read until enough others are known to have it. So does a trim that reads a wrong checksum.
- `verify` and the scrub read the device, and not the page cache.
- `node forget` counts only disks that answer a read at that moment. `status` also finds idle drives that hang, that die while full, or whose files are deleted, and shows one that hangs as failed.
- A failed write that counted as lost because four of its drives had been given up no longer does once they are back.
- Compaction no longer uses the last inodes of a file system, which made disks fail for a moment.
- Nodes that are back with old disks no longer stop restores while there is no coordinator.
- A disk that hangs is replaced even while three other slots are moving or being rebuilt. It used to stop all backups until they were done.
- A drive that dies while nothing uses it counts as failed within a minute, so `status` and `node forget` no longer rely on it. Idle drives are read once a minute, and so do not spin down.
- A disk that cannot read its log no longer drops it on the word of former stand-ins, whose logs are old, and a grid no longer counts a log that has been dropped.
- Without fanotify too, `backup` finds a folder that keeps moving, or fails. It fails, and no longer warns, if a tree keeps changing where inotify has no watches left.
- `backup` finds what keeps moving by `link` and `unlink` or by an exchange of names, or fails.
- `backup` no longer exits 0 without what lay in a folder that kept moving, and left it during the last scan.
- `backup` notices a write that lasted through several snapshots of btrfs. It opens each file of such a snapshot, and reads those with `chattr +C` each time.
- `restore` also fails if the file system takes two Unicode forms of a name for one, in a directory that held other files.
- `backup` names as missing what a file system lists but cannot look up, and follows moves where directories keep no exact times.
- Without a lease on it, `backup` reads each time a local file that has changed since the machine started. Give a backup of other users' files `CAP_LEASE`.
- On NFS and FUSE, a file that keeps changing is read under at most 16 of its hard links.
- `restore` fails if the file system takes two of the backup's names for one, as when it ignores case.
- `expire` never deletes a whole version for one that is known to have lost blocks, also with no coordinator.
- `DeleteBucket` no longer strips versioning and Object Lock from a bucket that is written meanwhile, and aborts no upload if it is refused.
- S3 no longer answers 404 to tags, holds and retentions while others write the key, and a copy onto itself undoes no tags.
- `put --bitmap` builds on another key only if `--base` names it, so **dated keys need `--base`**, or are read in full. It notices a checkpoint's name that was used again under any other key, or by a version of its own key that has since been deleted, or whose export could not be opened. `expire` leaves its notes of that, `KEY/.reused-checkpoint/NAME`, alone.
- What root rebuilds in a registry's folder that a group may write is open to that group, so the coordinator can read it.
- A node makes no new disk in a folder that somebody has made in its bare mount point, if it has seen the drive there before.
- `backup` no longer takes a number after a date for part of it, and so builds on no other machine. Keys whose time of day differs and follows no `T` now mean a full read.
- The Python examples take no delete marker, directory or incomplete backup for a good file, and no input that would block for one that has ended.
- A write that comes too late for `DeleteBucket` brings the bucket back with its settings, even if its endpoint dies.
- On an overlay, `backup` no longer leaves out silently a file of a lower layer that keeps moving, even if it has a second hard link.
- A planted directory of endless repetitions no longer stops `expire`, or the `verify` of its key. Nor does such a version hold up a backup while a loss is suspected.
- S3 reads of a bucket that was deleted, and that a key has made again, no longer wait for the grid to take a write.
- `verify` says in which domain a broken backup is, and to which S3 upload a broken part belongs.
- `verify` gives drives that have come back time to be taken in before it calls a backup broken. Without a coordinator it says that it could not tell.
- `token list` and `log` take `--authority`, so that a thief's heir can be found.
- A batch of S3 deletions heeds versioning that is enabled while it runs.
- `verify` no longer waits for ever on rot that only a node that is down could mend.
- A `token revoke` that is delivered late no longer revokes the next token of that name, nor does a late `budget` or `domain set` undo a later one.
- A completion that is retried after a collection no longer completes its upload again, and one that is retried after a newer
  version finds its own. A list of ETags in a condition is refused.
- `get` refuses `/dev/fd/N` if that is a regular file, unless it is stdout.
- `put KEY FILE --base-version N` heals a directory's version from its recovered stream.
- `coordinator rebuild` refuses a folder that belongs to another user.
- A `node forget` that is repeated no longer says that no data is lost while blocks are out of reach.
- `backup --base-version` exits 0 for a version that is whole already.
- A supernode with a new leader or peer no longer refuses backups for as long as its disks have files to delete, and a
  backup's receipts no longer expire while it waits for that.
- A node whose own calls are blocked, as by a firewall, no longer stalls backups again and again.
- `gc` ends though a disk hangs in a grid that nobody writes to.
- After a node has failed in a busy grid, small backups finish before large writes resume, and less work is done twice.
- `status`, the page, `node preview` and `node forget` say when a supernode has not reported (`unreported_supernodes`).
- `node roll` names the nodes that it leaves out, and `node drain` does not call a node drained that was given up.
- `inspect` says when it has no log of a supernode, and a coordinator is not ready before its registry has answered.
- A lone client gets more of a grid that is short of CPU and serves a crowd.
- A second grid of the same authority no longer answers for the first. Only tokens made from now on name their grid.
- A revoked administrator is no longer obeyed at a node that has not heard of the revocation.
- The audit log no longer lets an administrator get other tokens' secrets, from old entries or new ones.
- A stolen administrator can no longer fill the gateways so that `token revoke --authority` fails, or keep them full afterwards.
- For ten minutes after `token revoke --authority`, only the authority can make an administrator, so a thief cannot outrun it.
- A flood of previews no longer keeps the coordinator from its work.
- With a token that names no grid, `gridvault` keeps to the first grid that it has met, which it notes in `~/.local/state`.
- Only a token that exists can be revoked, under its own name, and `token revoke` takes `--authority`.
- An admin command no longer escapes the audit log if its sender hangs up, or no chain can be written.
- A revocation that has returned now outlasts a power cut, even if the registry is lost in it.
- A wrong clock no longer misdates tokens or admin commands, hides them from `log --since`, or lets a thief make administrators.
- Revoked tokens and unused domains make room for new ones.
- A coordinator says when etcd is full, and compacts it so that old maps do not fill it.
- A call that waits for its turn holds no more memory than it is charged for, and one that its role forbids holds none.
- Connections that stop in the middle of a frame take about 60 KiB each, not over 500.
- Errors that a client does not read are charged to its token, and none is longer than 8 KiB.
- Reads of wide pointer blocks no longer exhaust a leader, and a call stays charged to its token after it hangs up.
- A block whose zstd would be slow to decode is refused, and no longer stalls other backups.
- A new block must be one ordinary zstd frame, and the Python readers take the unusual ones that are stored already.
- `verify` reads a repeated block once, so a planted stream of 1 EiB no longer keeps it from ending.
- Queries and duplicate writes no longer use up a full grid's reserve.
- A base of tiny leaves no longer makes a backup read about as much as it has data.
- Repair leaves a full grid the room to compact, and rewrites that do not all fit at once take turns.
- Compaction on a full Btrfs no longer fails disks.
- In a full grid, containers with no fragment to spare are repaired even after other repairs have run out of room.
- Slots no longer move back and forth between a full disk and the others.
- A nearly full grid no longer splits just to level its disks, which filled some of them each time.
- `status` names `room` as the obstacle when a full disk cannot fetch a checkpoint.
- `node drain` is refused if the other nodes have no room, and `status` says when a drain, a repair or a compaction lacks it.
- A grid recovers once the drives of nodes that started on bare mount points are mounted. A node makes no disk in a
  mount point that `/etc/fstab` lists, and leaves a drive alone that is mounted over its disk while it runs.
- A move or a split no longer loses acknowledged backups after an earlier split was interrupted.
- One block that cannot be decoded no longer stops the repair of the others in its container, nor of other containers.
- An audit that takes long no longer stops garbage collection for good.
- Garbage collection also ends on disks that are slow to answer, and `status` says what an overdue epoch waits for.
- Backups go on when a node returns where only a standby coordinator reaches it, or one fails while no coordinator reaches another.
- Another process at a dead node's address no longer passes for that node.
- A node that keeps restarting no longer stops all scrubs: the next pass begins after twice `--scrub-every` at the latest.
- A drive that is slow to fail a read no longer stalls its drain, and one that hangs in a checkpoint holds up no repair.
- A node that passes only small packets stays replaced until it is well.
- A write to a stalled grid times out even while its link is congested.
- Lost blocks in bad sectors no longer keep their disks slow, and slots moving to and fro.
- Clients are told when all 12 disks of a supernode have been given up, and what can be done.
- The next scrub begins even if some node of the grid has always restarted lately.
- Compaction, splits and repair go at the speed of the budget, however small it is.
- A disk that hangs does not hold up the repair of the others.
- A supernode that has lost blocks splits, and `node drain` ends, with what is left of those blocks taken along.
- A supernode that has lost blocks is rebalanced, and does not hold up its sibling's split on full disks.
- A full grid can free space even if a checkpoint finds no room on some disk, or its disks are tiny beside its map.
- A full disk completes a file with gaps, and fetches no fragments that it has no room for.
- A disk keeps a reserve of inodes, and so becomes full before they run out, instead of failing.
- A node remembers which of its disks are mount points, and does not use such a folder while its drive is not mounted.
- The bad sectors of a lost block no longer make their disks slow again and again.
- Blocks that one half of a split has lost no longer keep the other half from finishing.
- A disk that has failed for lack of descriptors, memory or quota, or whose sync found no space, comes back by itself.
- `expire` no longer lets a wrong date, ahead or behind, push a newer backup out. It keeps what is in doubt, and warns.
- Objects written through S3 record their order too, so a wrong date cannot make `expire --together` delete the newest.
- `expire --together` keeps, with a warning, a backup that only its date says to be old. That is every backup of d86f5c5
  and of other programs that use the API: **pass `--trust-dates` to expire those.**
- `expire` no longer brings back an object that was deleted through S3.
- An S3 endpoint's wrong clock no longer deletes live uploads, voids a retention or exceeds `--longest-lock`. It asks the
  grid, by the API's new call `Time`, so upgrade the nodes first.
- An S3 deletion that bypasses governance, and is refused, leaves the retention in place.
- S3 refuses to download a directory backup, which could not be restored from the file.
- `verify`, `lock`, `release`, `files` and `restore` exit with 3 at an S3 delete marker, as `get` does.
- A slow `CompleteMultipartUpload` gives its version's id, or its error with the right status.
- S3's replies no longer turn a carriage return in a key or a tag into a line feed.
- `GetObjectAttributes` lists parts and gives its ETag without quotes, and `HeadObject` counts tags.
- `put` fails, and replaces nothing, if a device or a file changes size, or a file is written to, while it is read.
- `backup` follows what is renamed while it runs, and is incomplete if a file system is unmounted under it.
- `backup` of a tree of nothing but directories always needs `--allow-empty`.
- `backup` never stores a file that an unmounting has uncovered in place of the one that was there.
- `expire` never lets a directory without files displace one that has some.
- `--base-version` heals streams of a few MiB too.
- `inspect` counts blocks that are known to be lost, and is not misled by a short log, a power cut or `ulimit -n`.
- Backups go on while the active coordinator alone cannot reach a few nodes.
- Backups go on with 12 nodes up even while slots are moving, or a slow disk has been replaced.
- `node roll` waits until each node has really restarted, and for a coordinator.
- `--base-version` heals a version of the key and adds none. It exits 1 if the data is not that version's.
- `backup` never stores a catalog that `restore` would refuse.
- `backup` stores a file whose other hard link is deleted meanwhile.
- A grid that cannot write now repairs the last backup that it took, and counts that backup in its margin.
- Read errors that strike all disks at once no longer make them all drop a supernode's log.
- A node that starts while it is short of memory or descriptors no longer cuts the last fragments that it wrote off.
- The margin is no longer too high while a peer that is up does not say what it has of a term's last batch.
- While blocks are lost, a node is no longer called drained before the end of each of its files has been copied.
- After a loss has been partly healed, a new backup no longer relies on a last batch that nobody has checked.
- A file that cannot be read is no longer logged as rotten.
- A leader whose peers have died no longer tells backups that their blocks are stored.
- The files of a failed drive no longer count as fragments for new backups or in `lost_blocks`. Repair still reads them.
- A stand-in is filled at once when further deaths leave no fragment to spare, even if no node is left to replace them.
- When four disks lack the end of a container, the blocks before that are still repaired, scrubbed and deduplicated
  against.
- `lost_blocks` no longer counts pointer blocks, or blocks that can still be read.
- An old disk keeps its last copies through a restart of the leader, and while the leader has not yet noticed a loss.
- S3 no longer deletes versions that `put` or `backup` wrote, unless it is given their ids.
- In S3, the id `null` never passes back to an older version. An `append` token's overwrite gets a number.
- An S3 upload is completed or aborted only once, and a copy onto itself never undoes a newer put.
- No header can be added to a signed S3 request. A virtual-hosted name may have capitals or a final dot.
- An S3 link of version 2 to one version can no longer be altered to read the newest.
- An S3 link with both `versionId` and a `response-*` parameter, such as a file name, must be signed with version 4.
- In `expire --together`, an object that was deleted through S3 no longer takes the place of one that was not.
- Searches for an object's versions no longer exhaust an S3 endpoint's memory.
- Nobody can exhaust an S3 endpoint's memory by repeating a signed header.
- An S3 endpoint keeps nothing of a request's body before its token has been accepted.
- S3 replies count against `--memory` until they are read. A page of very long keys has fewer entries.
- An S3 endpoint closes the connections of a revoked token, and gives it no new ones.
- A burst of S3 copies or completions no longer blocks its token.
- Small S3 requests no longer wait behind other tokens' large ones.
- An `append` token can no longer forge an object whose replacement through S3 deletes the backups under it.
- S3 endpoints and monitoring ports refuse the tokens of another grid, and a coordinator that stands by refuses revoked ones.
- An S3 endpoint refuses a `--dns-name` that is no bare name. It takes two connections for each MiB of `--memory`.
- An S3 endpoint with `--dns-name` refuses requests to other names that have a dot, which could reach the wrong bucket.
- An `append` token can no longer take the id `null` from an S3 object. Upgrade S3 endpoints together with the nodes.
- Small frames and idle connections no longer exhaust a gateway's memory. A token may have 1,024 connections to each
  gateway, and an administrator 4,096.
- Root requests and admin commands stay charged when their client hangs up, and a leader bounds its unsent replies.
- Gateways and peers speak only TLS 1.3, as the guide has always said.
- A backup relies on stored blocks only once nine of their disks have shown, since it began, that they work. With four
  nodes or drives dead it fails, where it used to be acknowledged and could not be restored.
- A known loss no longer spreads to new backups while no coordinator runs.
- A loss that repair has found shows in the status, and stops deduplication against it, without waiting for other
  repairs.
- `gridvault backup` no longer reads unchanged files again after a power cut, or after a loss that did not touch them.
- Forgetting nodes no longer makes the status call a block lost whose write a power cut had interrupted long before.
- Restores go on while other programs keep the file systems full, also across restarts. Each disk sets 1 to 64 MiB aside
  for that.
- "May lose" and `node forget` count a disk that has restarted only once its files have been listed and verified.
- `node forget` no longer counts a disk that has turned up in another node, so it may ask for `--accept-data-loss`.
- A disk that comes back after an old copy has taken its place now mends the blocks that the copy lacks.
- `restore` and `get` fail if the file system reports an error only when a file is closed.
- `backup` reads a file that has only just changed on two nights, since a write may not have landed on the first. The
  first backup after the upgrade reads all files.
- `backup` skips unchanged files only after a backup from the same machine, under a key that differs at most in a whole
  date.
- `backup` reads every file on a file system that is not known to keep true times, such as squashfs, FAT, SMB or FUSE.
- `backup` no longer takes different files with one inode number for hard links.
- `backup` stores files whose size understates them, and is incomplete if it cannot read attributes for lack of `/proc`.
- Lines of `--exclude-from` mean what they do in `.gitignore`: take the directory's own path off them. Braces are no
  longer expanded.
- `put --bitmap` notices a new overlay, and reads the whole disk. Start `qemu-nbd` with `--allocation-depth` for that.
- `restore` and `get` no longer open a file to others through an inherited or lost ACL, another group, or a new top
  folder.
- Hard links to a file with many holes or attributes no longer blow the catalog up.
- `put` reads a block device, or a file that may be open for writing, twice, and fails if the readings differ.
- `backup` stores a folder that keeps moving, or is incomplete. It reads a file once for all its links, even if it changes.
- `backup` reads every changed file on two nights, and one that is open for writing on every night.
- Backing the same data up again heals all versions of the key that lost it. `HelloReply` has a new field for that.
- `backup --base-version` heals an incremental version too, if its catalog is whole and the files have its bytes.
- An ordinary `backup` heals the incremental version that it builds on in the same way.
- `backup` follows what lies in a new folder that keeps moving, and as root also what keeps moving into new folders.
- `restore` does not let users list a folder that they could only enter.
- `status` says "not taking writes" while a disk hangs that no other can stand in for.
- A restore that waits for its turn at a slow gateway, where no crowd waits, moves to another.
- `put --bitmap` reads the whole disk if the server does not offer `qemu:allocation-depth`, or if the name was given to two
  checkpoints. It always reads what an overlay holds.
- `restore` into a folder that lets in more users than the original makes it private if it is empty, and else refuses.
- An ordinary user's `restore` keeps the attributes of read-only files that have an ACL.
- `backup` waits for a file's lease to be given up.
- Repair no longer fills a container without end, and holds up drains, when one of its blocks cannot be decoded.
- A disk that cannot read back what a repair has written counts as failed, until it can.
- `node run` no longer creates its disks' folders, so a drive that is not mounted does not become a new disk. Make them
  first.
- Deletion and compaction go on after another program has filled the file systems. Under 8 GiB free, a disk keeps up to
  512 MiB of ballast, and room for a checkpoint.
- Restores queue at a busy grid, as backups do, so any number at once all finish.
- A read error that may pass, such as a lack of memory, no longer makes a block count as lost. The restore waits, and
  exits with 75 if the error lasts.
- Backups and restores finish on slow links, through S3 too: `--timeout` does not run while bytes are moving.
- `gridvault gc` no longer fails a backup that fills its link, and an idle backup leaves a gateway that is cut off.
- `verify` names a backup as broken only if it is. If it could not tell, it says so on standard error and exits with 75.
- `verify` reads the backups whenever a loss is not ruled out. `status --json` has a new field, `loss_ruled_out`.
- `get`, `ls`, `restore` and S3 reads work from nine peers, with no leader and no coordinator. A key whose last write is
  in doubt gets exit code 75.
- An administrator's listing no longer skips or repeats a key's domain when backups are written or deleted between its
  pages.
- A node that fails in an overloaded grid delays backups less. In a small grid its slots are spread more evenly, large
  writes are no longer sent and coded a second time, and a busy gateway no longer queues up other nodes' coding.

## Since the baseline, 61067e5

That was the first whole grid: backups, failover, repair, garbage collection and growth, with no security.

### Before you upgrade

- **Grids must be made again.** Disks are at version 5 and the map at 4, and older ones are refused.
- **Addresses have changed.** Their hash takes the domain's random *salt* in place of its number. `Hello` and each root
  give it. So two grids never share an address by accident.
- **TLS and tokens are on by default.** `local up` sets them up by itself. For real machines, see
  docs/operations.md.
- `--regroup-after`, `--relay-from` and the API's `origin` are gone. Blocks that are written together now stay together,
  so a grid no longer rewrites its containers when it is quiet. Nodes no longer use `io_uring`.
- Pointer blocks end at other places, so a stream shares only its leaves with one that an older client wrote.
- With grouped placement, healing an older version from its data takes `--base-version`.
- `--hold-at-most` is now `--postpone-at-most`, and the API's `Hold` is `Postpone`. A *hold* is now only what keeps a
  version from being deleted.
- A token that is no administrator's may lock for 400 days at most, unless it is made with `--longest-lock`.
- `--longest-lock` also bounds S3's governance mode, and the default retention that a token gives a bucket. A root
  request can hold the version that it writes, so an S3 put that fails half way no longer leaves one without its hold.
- An `append` token can lock only the versions that it wrote itself, and cannot set S3's legal holds.
- Refused root requests count against `--room`, so no token can fill a node's memory or a disk's reserve with them.
- The API has more limits: a write decompresses to at most 16 MiB, a listing's prefix has at most 2048 bytes, and its
  page ends at 512 KiB. Gateways charge reads by their replies, and writes by what they decompress to.
- A version's metadata can no longer be amended. `Amendment` sets its new `annotation` instead, where S3 now keeps tags
  and holds, and every such change is in `log`.
- A token's `--prefix web1`, and `expire web1`, no longer reach `web10`. A duration such as `6M` is refused: write
  `6months`. In `ls --json`, `domain` is a name. A command whose receipts have expired exits with 75, not 1.

### Renamed

Names now use the field's standard words. Scripts, dashboards and clients that use the old ones must be changed. No flag
has changed, and these renames change nothing on disk.

| Where | Was | Is |
|---|---|---|
| `status --json`, for the grid and for each supernode | `packed_bytes` | `compressed_bytes` |
| `status --json`, under `collection` | `verdicts` | `round_results` |
| `log --json`, under `act` | `retired` | `deleted` |
| The output of `expire`, `log` and others | `retire`, `retired` | `delete`, `deleted` |
| Metrics | `gridvault_grid_packed_bytes` | `gridvault_grid_compressed_bytes` |
| gRPC: the call for admin commands | `Order` | `Execute` |
| gRPC: its JSON reply with the audit log | `deeds` | `audit_events` |
| gRPC: a block's data (same field numbers) | message `Packed`, field `packed` | `Compressed`, `compressed` |
| gRPC: a root request (same field numbers) | oneof `retire` | `delete` |
| Checks | scripts/check-docs | `scripts/check/docs` |
| | scripts/{drill,fuzz,licences,mutate,python-example} | The same names in `scripts/check` |
| Measurements | scripts/{compare\*,ceph-pool,crowd,disturb,hard-disks,many-blocks,one-restore,plot} | The same names in `scripts/bench` |
| Test tools | crates/{sim,faults,bench}, fuzz, scripts/mutations | The same names in `tools/` |

Upgrade the administrator's `gridvault` together with the nodes, since an old one calls `Order`.

### New

- **`put --nbd`** stores a virtual machine's disk. It skips holes, and with `--checkpoint` and `--bitmap` it reads only
  what has changed (docs/disks.md). `put` of a sparse file skips its holes too.
- `get` makes sparse files, restores to block devices, and leaves no partial file even if it is killed.
- `put` of a file and `backup` leave the page cache as they found it.
- The API's `Bases` finds the backups that a new one can build on, even if each night has a key with its own date.
  So `backup` reads only the changed files under such keys too, and S3 uploads build on last night's object.
- **Derived receipts.** The API's `Derive` turns a receipt for a block into receipts for the blocks under it. A block's
  hash now covers each child's height and size, `Read` returns them, and a stream's pointer blocks have no data.
- A supernode's prefix may have 47 bits, and the supernodes of a home that clients crowd are balanced by their bytes.
- **Placement.** An address begins with a *home* of two bytes, which its writer chooses. `gridvault domain set D
  --placement exact|grouped` tells a domain's clients how to choose, `domain list` shows it, and `--placement` on a
  coordinator or on `local up` sets the default. The admin command `list_domains` now gives an object for each domain.
- `put --json` and `backup --json` have `calls`, the requests that reached supernodes. Each gateway counts them in
  `gridvault_gateway_leader_calls_total`, and `bench` reports them for each GB. `bench` also has `--dated-keys`.
- `bench overload` offers a grid more than it can take, and times lookups and small backups meanwhile. Every workload
  reports the terms that ended. `scripts/bench/overload` holds a grid to the targets for overload.
- `put KEY -- COMMAND` stores a command's output only if the command succeeds. Use it in the place of a pipe.
- `--domain D`, with which an administrator acts in one domain.
- Tokens with roles, prefixes and domains (`token`, `authority`), versions that nobody can delete (`put --lock-for`,
  `lock`, `release`), and an audit log of who deleted what (`log`).
- An S3 endpoint, which restic, rclone, awscli and boto3 use as they are.
- Backups of directories: `backup`, `restore` and `files`.
- A web page, metrics and alert rules for Prometheus, and a Debian package with manual pages and completions.
- `node roll`, which restarts the nodes one at a time, as fast as is safe.
- A small tool in Python that gets a backup out of a dead grid's disks: `examples/python/recover.py`.

### Faster

- **A backup builds on the last one,** and asks no supernode about what that holds. `put --base KEY` names another.
  New neighbouring blocks go to one supernode in one call, unless the domain's placement is `exact`.
- **A busy grid no longer ends terms.** Failure detection goes by heartbeats, pings and each disk's own service time,
  and not by how long batches take. A slow disk is replaced once, and gets its slots back when test writes show that it
  has recovered. The coordinator's log says which node is down, cut off or slow.
docs/performance.md has the figures.

- A busy grid keeps its queue at the clients: a write waits for its turn before it is sent, and tokens share the grid
  fairly. Other clients of the API should call the new `Admit` before a large `Write`. One token can no longer stall
  the others by filling a supernode's log.
- Backups and restores take less CPU, and a stored block takes a fifth of the memory.
- `put` reads a file on several cores, and clients that back up the same new data at the same time send it about once.
- Restores seek less, since a quiet grid lays each stream's blocks together. A long one uses three gateways, and none
  waits for a frozen node.
- A node that is cut off, or frozen in a saturated grid, is replaced sooner. A growing grid stalls backups less.
- Large grids send far fewer packets. A page of a listing takes two calls for each node, and an S3 multipart completion
  no longer lists. Full disks or a drained node no longer hold up a large grid's failovers for seconds.
- A failover finishes even if eleven peers must copy a large batch over one slow link. A token that takes tickets and
  never sends them no longer holds up other tokens.

### Fixed

Faults that could lose data:

- A disk that returned to a loss deleted containers that had been rewritten since it left. It now keeps them, and the
  recovery tool can use them.
- A node that was given an ordinary folder as a disk overwrote or deleted files such as `map`. It now refuses to.
- A leader dropped its sound log if a checkpoint's temporary file could not be read.
- A node that was killed just after it had trimmed a long log could never start again, and one client could bring that
  about on all nodes at once. Now a commit of any size can be replayed. While checkpoints fall far behind, backups are
  told to wait; a larger `gridvault budget` helps.
- Disks that returned after more than three failures, or after `node forget`, deleted fragments of blocks that they
  could have made whole, or were refused. They now mend those blocks, in whichever node they return. `node forget`
  refuses to leave a block with under 9 fragments, unless it is given `--accept-data-loss`.
- Empty input, a closed stdin or an empty mount point became the newest version, for which `--replace` or `expire` then
  deleted the good one. They are now refused; see `--allow-empty`. So are a tree of empty directories on top of one with
  files, and a file that shrinks while `put` reads it.
- `expire` could keep an S3 delete marker, or with `--together` an empty backup, in the place of the last good one.
- A scrub passed containers that had been deleted while their node had them open.
- With drives unmounted, messages spoke of nodes that were down, and the web page advised replacing the drives.
  `gridvault inspect` found no blocks in a grid that had been stopped while it took no writes.
- A backup of a directory that lacked files bore no mark, and `expire` could keep it in the place of a complete one.
- Where two domains had one key, an administrator's `ls` hid one, and `get` and `rm` picked one unasked.
- `token create --out` and `authority create` could replace the only copy of an administrator's configuration.
- S3 ran a request that it did not understand as a plain `PUT` or `DELETE`, ignored a lock in a presigned URL's query,
  and left some checksums unverified. It now refuses all that it cannot honour, checks
  `ExpectedBucketOwner`, and does not copy a directory backup, which the copy could not restore.
- A coordinator on a stray or restored registry could put every backup out of reach for good. Now nodes take only maps
  that descend from their own, `status` says when a coordinator governs nothing (`ungoverned`, and the alert
  `GridvaultRegistryNeedsRebuild`), and `coordinator rebuild` mends any registry, so it never says that none is needed.
  Terms now jump to the next billion after each start of a coordinator.
- Two rebuilds of the registry in a row could lose an acknowledged write. So could a rebuild that followed one into the
  wrong registry.
- One bad sector made a disk withhold every neighbouring fragment, so a few of them on different disks could make whole
  containers unreadable. A bad sector beside a lost block was never mended, and one in the write-ahead log kept its node
  from starting.
- Disks whose reads failed for a while could be taken for rotten, and have good fragments or their last checkpoint
  dropped.
- A read error while a disk was being mounted was taken for the end of its log. If that struck many nodes as they
  started together, acknowledged backups were cut off. Now such a disk is not used until its node is started again.
- A dead node's disk that was put into a running node could delete its own fragments.
- Giving a node up while three more were briefly down could lose the blocks that had been written last.
- One node with a wrong clock could make `expire` take the newest backup for the oldest.

Wrong answers:

- `get` over a file changed its owner, and left a partial file after a hangup. `restore` gave an existing directory the
  owner and mode of the backup's top.
- `status` did not say that disks were full (`full_disks`), and said `unavailable` if drained nodes died while they were
  being consulted about an unconfirmed block.
- `get`, `ls` and the others reported success when stdout was closed. `--version` refused `v1`, which `ls` prints.
- A token that sent the id of another's root request was handed that one's answer, even across domains.
- A backup of the home directory stored the local grid in itself.
- `status` could say `unavailable`, and that no node may be lost, just after one node had died. Its estimate of repair
  left out `rebuild_after`, and was given even when repair could not finish. `seconds_left` is now `null` then, and
  `obstacle` says why. A write that fails because too many nodes are down now says how many.
- `status` took late answers, or a partial network partition, for lost blocks. Those are now `doubtful_blocks`. It also
  said `settled` before compaction had finished.
- A `drain` or another admin command could be confirmed, and then forgotten by a rebuild of the registry.
- A garbage collection round that found the reference counts wrong was repeated in silence. It now raises `AuditFailed`.
- A `write` token could stop the grid, by repeating a deletion that names very many versions and is refused for a lock.
- Tagging an S3 object could lift a hold that was being set through the block API.
- An S3 deletion and a conditional put of the same object could both succeed, and leave the object there.
- `get` over a set-id file kept those bits, and `get KEY /dev/stdout` replaced the file behind it.

Stalls:

- If a gateway failed while a multipart upload was being completed, all of that token's S3 requests could hang.
- While a checkpoint was far behind, a version could be deleted, but its hold could not be lifted.
- Pointer blocks with many children could make a garbage collection round use up the nodes' memory, again after each
  restart. Rounds, audits and checkpoints now spill to disk. Entries, children and roots count towards `--split-at` and
  in the planning of moves, and a supernode also splits at about 4 GiB of those alone.
- A client could not read while the few gateways in its configuration were down. `token create` now adds the grid's
  others, every address of a name is tried, an S3 endpoint learns gateways for all its tokens, and naming fewer than
  four earns a warning. Add gateways to the configurations that you already have.
- With the grid down, commands were silent for five minutes. They now say what they wait for, and `status` gives up.
- After more than three nodes were given up, a grid of exactly 12 could be unable to write for good.
- In a partial network partition, where a few nodes could not reach a few others, reads and writes could wait for 20 s
  or more. When they could reach none but the coordinators, writes could wait for as long as that lasted.
- A sound disk could be taken for failed, if it dropped a rotten log while it was taking a checkpoint.
- A rebuild of the registry could be told to try again for ever.
- Over a link of about 1 MB/s or less, blocks were sent twice or more.
- Of two rebuilds of the registry at once, the slower could overwrite the other, and a third was needed.
- A supernode could stay unwritable after a rebuild of the registry in the middle of a handover, or after a sector went
  bad while its disk was being mounted. One lost message could hold up its repairs and checkpoints for 90 s.
- A leader that died under load could leave unconfirmed blocks, which slowed every backup until they were collected.
- `node drain` could say that it was done, by the word of a gateway that was cut off and had never heard of the node.
- One disk that stayed slow could stop every drain.
- A coordinator whose registry was lost could form a second grid from twelve new nodes that were waiting to join.
- A read could call a block lost while its fragments were in the journals of full disks.
- `node forget` could say that 0 of 12 fragments were left, where the status rightly said 7.
- With hundreds of supernodes on each slow disk, backups crawled or failed.
- Over a link of about 2 MB/s or less, a large checkpoint could cost a supernode one leader after another.
- A backup whose root was held back for two epochs ended in doubt. It now writes its root again.

Also:

- `status` could say that blocks were lost, if drained nodes died together with a leader after an interrupted write.
- Just after a failover, `status` could give too high a margin, if disks had come back without an earlier term's last batch.
- A `restore` that was killed left a short file, or a `.partial` one.
