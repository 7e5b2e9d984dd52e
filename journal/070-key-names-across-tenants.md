# Key names across tenant domains, and prefix matching

*2027-01-05*

A review of 5139007 found that an administrator's `ls` showed one version of a key that two domains had, and that `get`
and `rm` picked one without a word. That was [our own choice](027-access-tokens-and-tenants.md), made so that a tenant
could not hide an administrator's backup. It let the administrator's hide the tenant's instead. These options were
weighed on paper.

| How to name a domain | Against |
|---|---|
| A field in lookups and listings | Deletions, conditions and writes would each need one too |
| The client picks from a listing | A `get` would need every supernode to be up |
| One header, which narrows the caller's grant | `release` needs the wider grant for its second call |

We chose the header. An administrator that sends it is, for that call, a `write` token of the domain, so no leader has a
new rule to keep. Without it, a lookup of the newest version is refused if several domains have the key. A `put` is not:
it always goes to the writer's own domain, and a tenant could otherwise stop an administrator's backups by taking their
name. Nor is `expire`, which shows and judges each domain by itself.

The names of domains have an order of their own. The list of tokens would not do, since a domain outlives its tokens.

**Prefixes.** `--prefix web1` reached `web10/`.

| Option | Against |
|---|---|
| Refuse a prefix without a slash | Breaks scripts whose meaning is plain |
| Add the slash | The token could not write the key `web1` |
| End a name at any punctuation | `web1-old` may be another machine |
| End a name at a slash, if the prefix ends in a letter or a digit | `db` no longer reaches `db1` and `db2` |

We chose the last, for tokens and for `expire`, which names a key that it has passed over. `ls` does no harm, and still
takes any beginning.
