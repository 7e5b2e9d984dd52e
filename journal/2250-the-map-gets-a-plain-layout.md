# 2250. The map gets a plain layout

Several fixes need new fields in the map. Formats 5 and 6 had hidden theirs in new variants of an enum, so that one type read all formats. A field of
`Scrub` or `Access` would then have been stored far from its type, and copied back and forth.

Format 7 is the type `Map` as serde derives it. `protocol/stored/map.rs` keeps the earlier layout, which is only read. The registry already had a number
in front. A disk's file `map` had none, and the disk's own format cannot stand for it, since `identity` is rewritten before the next map is saved. So
the file now begins with a frame of one byte, which no earlier map can be.

One more variant would have been less code today, and more with each field. `the_maps_that_0_2_0_stored_are_read_whole_and_stored_again` reads a
registry and a disk's file that 8b3531ea wrote.
