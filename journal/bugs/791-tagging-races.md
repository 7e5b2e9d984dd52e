# 791. Tags got 404 for a key that was there, and a copy undid them

**How it showed.** A tester, on real processes, set tags while another client wrote the same key. With puts, 79 of 300
requests got `NoSuchKey`. With copies of the object onto itself, 151 of 300 were acknowledged and then undone.

**Cause.** After a conflict, an amendment looked up the version that it had first found, which the put had deleted. And a
copy committed on the newest version being unchanged, but an amendment makes no new version.

**Fix.**

- Tagging starts again from the request after a conflict. If that names no version, the amendment is conditional on its
  version being the newest, or in a bucket with versioning it could land under a copy that has the old tags.
- A root request can depend on a version's annotation (`Condition::Annotated`), and a copy onto its own key does.
- A legal hold or a retention whose version is deleted meanwhile starts again too, since an older one may be uncovered.

**Tests.** `tags_that_are_overtaken_go_to_the_object_that_is_there_then`, `a_copy_onto_itself_never_undoes_tags` and
`a_hold_or_a_retention_whose_version_is_deleted_meanwhile_goes_to_the_one_that_is_uncovered`, in
`crates/gridvault/tests/grid/s3/overtaken.rs`.

**Cost.** The condition is logged, so disks are now of format 8 and the peer protocol of version 9. Older disks are read as
before. `WriteRootRequest` has one more field. Tags or a copy that are overtaken 16 times get 409, as any write does.
