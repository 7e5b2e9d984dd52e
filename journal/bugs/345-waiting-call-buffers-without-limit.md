# waiting-call-buffers-without-limit

*2027-01-05*

**How it showed.** With any token, one call that waited for memory made a node grow by 1 GiB in 2 s.

**Cause.** The server left a waiting call's frames in the HTTP/2 library's queue, and trusted the window to bound them.
But a frame of one byte keeps alive the whole buffer that it was read into. And the role was checked only once the body
had been read.

**Fix.** The server uses `h2` directly, since `hyper` opens the window whenever a frame is taken. A waiting call now takes
its frames at once, copies them into one buffer of at most a window, and leaves the window shut until it is admitted
(`grpc/streams.rs`). That buffer is charged to its token first. The role is checked from the path, before anything is
held. Two siblings went too: a call kept the buffer of its headers, and a pulse that nobody read queued its beats without
end.

**Tests.** `a_call_that_waits_holds_no_more...` and `a_call_that_its_role_forbids...` in `gridvault/tests/grid/siege.rs`.

**Cost.** What arrives of a request while it waits is copied once more; not measured.
