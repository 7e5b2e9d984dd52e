# 5107. An endpoint judged signatures by its own clock

**Who found it.** A test of clocks on real processes.

**How it showed.** With its clock a day behind, an endpoint served a URL that had expired 23 hours ago, and gave sound requests 403, which no client retries.

**The cause.** `s3s` checks a signature's dates against the machine's clock.

**The fix.** The endpoint reads the grid's clocks every 10 s, and answers 503 where they would judge otherwise. A request that is signed in its header, by a clock that
agrees with the endpoint's, is still served, so that wrong clocks in the grid stop nothing. One that was captured a day ago could thus be replayed at that endpoint.

**The test** is `an_endpoint_whose_clock_is_a_day_behind_serves_no_expired_url_and_blames_no_client`.
