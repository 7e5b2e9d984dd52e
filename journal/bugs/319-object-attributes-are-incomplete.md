# An object's attributes were incomplete

*2027-01-05*

**How it showed.** `GetObjectAttributes` listed no parts, ignored its paging headers and quoted its ETag. `HeadObject`
had no count of tags.

**Cause.** They were never written.

**Fix.** Parts' numbers and sizes are listed in pages. If the sizes were too varied to be kept, only their number is
given, and the paging headers are refused. Parts' checksums are still not kept, which [s3.md](../../docs/s3.md) now says.

**Test.** `test_attributes_list_the_parts_page_by_page`.

**Cost.** None.
