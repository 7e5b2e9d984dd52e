# 224. A listing skipped a backup of another domain

**How it showed.** Two domains had the same key, and a page of an administrator's listing ended between them. If the
first domain deleted its version before the next page, the other's backup was left out.

**Cause.** A key's newest versions were in the order of their numbers, and a page ended at a number. Writes change that
order, so the next page could only guess which domains had been listed. It also skipped a domain that deleted its newest
version and kept an older one, and repeated one that gained a version.

**Fix.** They are in the order of their domains, and a request names the domain at which the last page ended. For a
client that does not, the grid takes it from the version. If that is gone, it repeats the key rather than skip a part.

**Test.** `a_listing_names_a_key_once_for_each_domain_whatever_is_written_between_its_pages`, in
`protocol/state/tests.rs`. Two tests in `gridvault/tests/grid/domains.rs` expect the new order.

**Cost.** `ls` shows an administrator a key's domains in another order. The API's `ListRequest.After` has a new, optional
field, and so has the message between nodes, in version 7.

**Attacked.** 2,125 backups in two domains were listed 300 times, while nodes were killed and the keys at the ends of the
pages were replaced. Each listing was exact.
