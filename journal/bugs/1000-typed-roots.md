# 1000. Typed roots

## The problem

A root's metadata was called opaque, but five places looked into it: for `incomplete `, for `gvo` and the two bytes
after it, for `gridvault directory 1`, and for a write order in its last 32 bytes. One of them decided a permission:
whether an `append` token was hiding versions from S3. Encrypted metadata would have blinded all five. `expire` fetched
a catalog for each directory that it kept, only to learn whether it had files. And a root had no place for what a second
grid, a seal or an interrupted backup will need.

## What a root has

| Field | Whose word | For |
|---|---|---|
| `facts.kind`, `completeness`, `has_files`, `order` | The writer's | Permissions, retention, readers |
| `facts.has_deltas`, `seal`, `origin`, and the completeness `Unfinished` | The writer's | Room only. A gateway refuses them, and the `.proto` cannot say them. |
| `id` | A hash of the request's random id and epoch, the token and the key | A copy is known by it. The writer can compute it before it sends, so a seal can cover it. Nobody can plant another version's id, since a listing does not show the request's. |
| `began_ms` | The grid's ([1002](1002-retention-by-plain-fields.md)) | Retention |
| `by_append` | The grid's | The week in which such versions push no other out |

*Unfinished* is a completeness and not a kind, since an unfinished directory is still read as a directory. There is no
kind for disks: nothing decides by that yet, and a variant can be added at the end at any time. Only fields need room.

## Options

**Old data.** Postcard has no field names, so `Root` could not just grow.

| Option | Verdict |
|---|---|
| Keep the stored types, and pack the facts into the metadata behind a magic number | No. Old metadata may be any bytes, so no magic is free. |
| Mark a typed root by a length of over 8 KiB, which no old one has | It would work, with no second type. But it is one more trick of encoding, and `format.md` could not spell it. |
| New variants of `Record` and of a checkpoint's rows; the old ones keep frozen copies of the old types | Chosen. It takes 85 lines, in `protocol/untyped.rs`, and frees `RootRequest` to change. |

**Old clients.** The API promises the marks. So on the wire a root has both, and `api/marks.rs` translates. My first plan
was to refuse metadata that begins like another kind's. That makes the payload less than opaque, and the refusal a
permission that depends on its bytes again. Instead such metadata is shown with its own kind's mark in front: an `append`
token can store a stream whose metadata is a delete marker's, and neither an old nor a new reader takes it for one. A
second field for the bare payload would have doubled a listing, so the facts say how many bytes at each end are marks.

## Traps

- **A replay must reach the old answers.** A token's quota counts a root's metadata. Without the marks an old root is up
  to 43 bytes lighter, so a request that was refused could succeed in a replay, and shift every later version's number.
  A root therefore weighs what it does with its marks.
- **One peer reads a root from its log, and another from a checkpoint.** The log has the request's id and the token's
  role, and the checkpoint has neither. So an old root's id is a hash of its own fields, and it counts as `by_append`
  unless the founder wrote it. That keeps some versions for up to a week longer after the upgrade.
- **An S3 record without a write order may end in a user's bytes that look like one.** The decoder would cut those off.
  The endpoint reads its records with their marks, which restores them.

## What it costs

A root takes 272 bytes of memory in place of 176, and about 30 more in a checkpoint, less the 10 to 20 that its write
order saves. Directories of earlier writers do not say whether they have files, so `expire` still reads their catalogs.

Tried with the released program, 128ae735: a grid that it wrote opens, and its `ls`, `expire`, `restore` and `get` give
the same output as today's for complete, incomplete and empty directories that either program wrote.
