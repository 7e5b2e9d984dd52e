# 685. After a collection, a retried completion completed an upload again

**How it showed.** Found by a tester, on real processes. An endpoint was killed after it had committed an upload. Another client
overwrote the object, `gc` ran, and the first client sent its completion again. That brought the old object back, and deleted
the newer one.

**Cause.** A hole in [157](157-ended-upload-still-commits.md). Once the grid has forgotten the claimed request, the endpoint looked
for a live version made from the upload, and took "none" for "never completed".

**Fix.** That is now a third fate, *unknown*. A completion or an abort then ends the upload, and answers `NoSuchUpload`. So that a
completion which was refused can still be tried again later, its claim is taken back.

**Tests.** `an_upload_whose_completion_the_grid_has_forgotten_is_not_completed_again`, and
`a_completion_can_be_repeated_after_a_refusal_a_collection_or_a_newer_version`.

**Cost.** If an endpoint dies between its claim and its commit, and the retry comes only after a collection, the upload must be
made again. So it is after a refusal, for a token that did not begin the upload.

**Attacked.** A second tester found that a completion which a quota or a lock had refused now passed for one of a revoked token,
so its retry ended the upload. Only the answer to a revoked token counts as that now. Test:
`a_completion_that_a_quota_has_refused_can_be_repeated`.
