# 891. A late copy of a setting undid a later one

**How it showed.** A review of the code suspected it, beside [684](684-late-revoke-hits-the-next-token.md), and the simulator shows it.
A link stalls with a `budget` or `domain set` on it, and the client succeeds through another. The setting is changed again. Then the
link delivers, and the first value is back.

**Cause.** The coordinator carried out whatever arrived. To name the old value would not help, since the later command often restores just that.

**Fix.** The client sends a new command, `Set`, twice. The first gets a random ticket from the coordinator, and the second takes effect if that
is still the valid one. Each change of a setting uses the ticket up. It is kept only in memory, so neither the map nor the audit log has
changed, and a coordinator that takes over refuses all old requests.

**Test.** `a_late_copy_of_a_setting_undoes_no_later_one`, in `tools/sim/tests/settings.rs`, for the client's link and the gateway's.

**Cost.** One more call for each of these commands, and a retry if two race. An older gateway or coordinator refuses the new command.

**Left.** The public API still takes `set_budget` and `set_placement`, without that protection. The `.proto` says so. The expected
failure is `tools/sim/tests/known_issues/late_setting_through_the_api.rs`.
