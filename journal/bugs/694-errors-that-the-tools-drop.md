# 694. The errors that an operator's tools drop

*2027-01-06*

**No bug found.** A tool has three answers: yes, no and "could not tell". So each line was read on which `verify`, `inspect`,
`status`, `node` or a health endpoint drops an error, or puts a default in place of what it does not know. A search for `.ok()`,
`unwrap_or`, `map_or`, `flatten`, `if let Ok` and the like gave 66 lines at ffa03703.

| Where | Lines | What becomes of the error |
|---|--:|---|
| `commands/verify.rs` | 5 | A listing that fails is kept as a doubt, and ends in "could not tell". The rest drop nothing. |
| `commands/admin_commands.rs` | 3 | After `node forget`, a status that fails gives "not yet known whether the last writes can be read". |
| `commands/status.rs` | 7 | Defaults for text and options. |
| `inspect.rs`, in the program and the node, and `fragment_count.rs` | 12 | Each failed read is also recorded in `ReadErrors`, which is looked at before anything is printed. A log that does not replay is a complaint. |
| `gateway/status_poll.rs` | 7 | A node that nobody can reach is shown as down. A map that does not come is `Unavailable`. |
| `protocol/src/status`, `placement/health_view.rs` | 26 | A supernode without a report counts in `unreported_supernodes`, and one without a survey keeps `loss_ruled_out` false. The margin falls to 0. |
| `daemon/watched.rs`, `monitor/src/routes.rs` | 6 | A coordinator that stands by and cannot reach the registry judges a watcher by the last map that it read, and `/readyz` says that the registry is out of reach. |

This was reading only. The search does not see an error that a `match` passes over.
