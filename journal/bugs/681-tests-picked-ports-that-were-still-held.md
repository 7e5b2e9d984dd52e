# Tests picked ports that were still held

*2027-01-05*

**How it showed.** On a busy machine, `an_endpoint_obeys_only_what_was_signed_and_keeps_to_its_limits` failed once. Its
endpoint had ended with "Address already in use", although the test had just been able to connect to it.

**Cause.** The test bound port 0, closed the socket, and gave the number to the endpoint. Most likely another thread had forked
in between, and its child held the socket until its `exec`. That explains both the refusal and the connection.

**Fix.** The tests' second endpoints and their Prometheus are given port 0, and say in their logs where they listen.

**Cost.** None: only tests changed.
