# 2302. Five places believed the wall clocks

**Who found it.** An independent test of the known bugs, with libfaketime, found three. A search for every use of a wall
clock found the rest.

| How it showed | Cause | Fix |
|---|---|---|
| An object that was put while the clocks were back lost its default retention in governance mode. | The endpoint added the days to the wall time. | `GridTime` has `latest_ms`. A retention begins at that, and is judged by `earliest_ms`. |
| An upload that began while the clocks were back was swept at once. | The sweep went by `time_ms`. | It goes by `arrived_ms`. |
| Clocks that were ahead at the first start after 0.1.0 ended every lock. | That map has no record of the time. | `Map::recorded_time` takes the opening of its epoch instead. |
| By reading: with clocks ahead, a crowding domain's lock until a far date passed for a short one. | Its length was taken from the wall time. | From `earliest_ms`. |
| By reading: one fast clock made an abandonment say that no locked version would be lost. | One peer's clock judged them. | The earlier of that and the map's record. |

Epochs, scrubs, trends and the dates that are shown still go by wall clocks. None of them decides what may be deleted.

**Tests.** `a_default_retention_in_governance_mode_counts_from_the_guarded_time`,
`an_upload_that_began_while_the_clocks_were_back_is_not_swept` and
`clocks_that_are_ahead_at_the_first_start_after_an_upgrade_end_no_lock`. The last two rows have no test.

**Cost.** An epoch may be four hours old, so an upgrade from 0.1.0 usually needs one `clock --confirm`.

**No cure.** Five nodes whose clocks run fast, or that start under an hour ahead, cannot be told from time that has
passed.
