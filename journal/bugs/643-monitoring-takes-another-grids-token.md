# The monitoring port took another grid's token

*2027-01-05*

**How it showed.** After a second grid had formed, the first one's watcher got the second's status and metrics, and so saw
a healthy grid while its own was down. A coordinator that stood by also took revoked tokens.

**Cause.** The port did not ask which grid a token names, so that the alarm about two grids would get out. And a standby
has no map of its own.

**Fix.** The port refuses a token that names another grid than its map. A standby reads the map from the registry, at most
every 2 s and only when a signed token asks. The alarm still gets out: a coordinator that governs nothing admits the tokens
of a grid whose nodes are registering with it, and has only its own metrics to show. It no longer shows its trend then.

**Tests.** The last two in `gridvault/tests/grid/two_grids.rs`.

**Cost.** A scrape of a standby reads the registry, and waits up to 1 s if that is down; not measured. A daemon with no map
at all still shows its own metrics to any watcher of its authority, since it cannot know its grid.

## The rest of the security guide

Each sentence was checked against the code, and the tables of ports and roles against a grid. One more was untrue: the
gateway's and the peers' ports also spoke TLS 1.2. They now speak only 1.3, which a client in another language must
have (`only_the_monitoring_port_speaks_an_older_tls` in `gridvault/tests/grid/siege.rs`).
