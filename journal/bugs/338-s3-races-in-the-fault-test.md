# S3's races in the fault test

*2027-01-05*

Four bugs of the S3 endpoint destroyed data ([154](154-s3-write-wipes-backup-history.md) to
[157](157-ended-upload-still-commits.md)), and the fault test had passed with all of them, since it sent none of their
requests. It now has four more clients, with dice of their own. The others do what they did.

- Two copy the shared objects onto themselves, and race two completions of an upload with its abort. The search for an
  order takes such a copy for a read, and an upload for one write, or for none once it has been aborted.
- Two write keys of their own with `put`, and through S3 with a token that replaces and one that appends. They delete
  the key, and its version `null` twice over. Each listing of versions is compared with what was acknowledged before it.

Against d86f5c5, 25 s of this broke the rule `Objects` 79 times. `tests/planted/s3.rs` shows what each check rejects.

A numbered version that a write should have replaced may stay without offence, since the endpoint deletes such versions
after the write, and the grid may fail in between.
