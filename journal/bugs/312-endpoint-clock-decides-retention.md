# An endpoint's clock decided retention

*2027-01-05*

**How it showed.** Through a slow endpoint, a bucket's default governance had ended before it began. Through a fast one,
a token set a lock far beyond its `--longest-lock`.

**Cause.** `object/lock.rs` took "now" from the endpoint's clock, and the grid does not check the limit beside a legal
hold or in an amendment.

**Fix.** Every date there is judged by the grid's time ([311](311-fast-clock-sweeps-live-uploads.md)).

**Test.** `s3::retention_goes_by_the_grids_time_whatever_the_endpoints_clock_says`.

**Cost.** Two more calls for a write that names a retention, and one for a default governance or a `PutObjectRetention`;
not measured. Other writes make none.
