# 2658. A client went by `--require-secret` after it was lifted

**Who found it.** An independent test of the clients, on real processes.

For a second after `domain set --require-secret=false`, an S3 endpoint refused uploads for good, by the last answer that it had kept. A client that would refuse now asks again
first. The test is `plain_data_is_taken_as_soon_as_no_secret_is_required`.
