# 2307. A commit escaped the limit on memory

**Who found it.** An independent test of the raw API.

**How it showed.** One `Commit` of 4 MB, whose block had two million empty receipts, took 181 MiB of a gateway. A token
may have 48.

**Cause.** The codec counts a block's children before it decodes them, but only in the requests that it knows to carry
blocks. `Commit` came later, and was not among them.

**Fix.** It is now. No other request of the API has a list within a list.

**Test.** `a_flood_of_empty_entries_is_seen_without_decoding_it`.
