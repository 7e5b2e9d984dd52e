# A carriage return in a key was misreported

*2027-01-05*

**How it showed.** Listings named `Icon\n` for the key `Icon\r`.

**Cause.** `s3s` writes the character as it is, and XML parsers turn that into a line feed.

**Fix.** `http/xml_reply.rs` writes `&#13;` in every XML reply.

**Test.** `test_a_carriage_return_survives_every_document_and_data_is_left_alone`.

**Cost.** One more pass over each XML reply; not measured.
