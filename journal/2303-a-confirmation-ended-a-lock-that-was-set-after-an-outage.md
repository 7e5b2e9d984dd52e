# 2303. A confirmation ended a lock that was set after an outage

**Who found it.** An independent test of the known bugs, with libfaketime.

**How it showed.** After ten days without power, the nodes' clocks went on from where they had stopped. A version was
locked for 7 days. The clocks were mended and confirmed, as the status advises, and `rm` deleted it.

**Cause.** Both of the grid's times were behind, so the lock was dated ten days early. That does no harm while the
guarded time stays behind. The confirmation does the harm: it ages everything alike.

| Option | Verdict |
|---|---|
| The client sends its own time as a least end | One client with a fast clock would set locks that nobody can lift. It does nothing for a domain's locks, S3's, probations or ages. |
| Each supernode redates its roots at a confirmation | A new record, and every judge of ages would have to wait for it. A root does not say when it was locked, either. |
| Refuse the confirmation while it would age such a version | Chosen. |

**Fix.** A node whose clock is set over an hour ahead reports the span from its start until then. `clock
--confirm` lists the versions, and refuses if one arrived in that span or may have been locked in it. The administrator
lengthens the locks, which count from the mended clocks, and adds `--accept-misdated`.

**A wrong guess.** At first only nodes that had restarted reported it. A test of the fix formed a grid with slow clocks, and
lost a lock in the same way. `a_new_grid_whose_clocks_are_set_ahead_says_what_it_has_misdated` covers that.

**What is left.** If the clocks are mended while the nodes are down, or all nodes restart before the confirmation, that
looks just like a second outage. A raw `ConfirmClocks` is not checked: it is the administrator's word.

**Tests.** `a_confirmation_ends_no_lock_that_was_set_before_the_clocks_made_up_for_an_outage` and
`a_clock_that_is_set_ahead_tells_for_how_long_it_had_run_behind`. Three tests let days pass by setting running clocks
ahead, and now give the flag.
