# 3650. Breaking the rules on series, proof and copies

The rules of [3430](3430-a-series-is-stated.md), [3460](3460-in-doubt-the-second-site-keeps.md) and
[3461](3461-what-nobody-has-proved-displaces-nothing.md) were read for ways to break them, and the likeliest were tried on real
processes. Each find showed at least twice, and passed with its trigger left out.

## Found

| What happened | Cause | Cure |
|---|---|---|
| Under keys such as `night-9`, a backup without its mount exited 0 and displaced the good one. 9d180e52 noticed it. | Another job had backed the path up with `-x`, and was its last backup. | A trail for each set of exclusions |
| A mirror gave up its last whole dump for a cut pipe, or for a revoked token's junk. | It went by grades, which knew of neither. | Both are a flaw in its grades. |
| A mirror served a deleted object that its source still hid. | It took "the source has the object" for "the deletion was undone". The source hid it behind a lifecycle rule's marker, which is never copied. | The marker goes only if that object is the source's newest. |
| Two runs of `expire --together` showed a deleted, held object again. | The first deleted the marker beneath a newer object, and the second that object. | A marker stays on any object that stays, as in a mirror. |
| A second site served a deleted object. | Its quota refused the object and took the marker, its own lifecycle rule dropped that, and a later sync copied only the object. | Lifecycle rules and `expire` spare a key's last copied marker. |
| A sync back returned junk and not the good version, and exited 0. | It judged the junk as proved, though that arrives over its tombstone. | It asks for the tombstones first. |
| A small backup that had waited two hours counted as proved. | It looked at its start once, before its commit, and then waited in that. | Each try at the commit looks. |
| The `expire` of 9d180e52 deleted the whole dump for a cut one. | It knows no such mark, and the grid does not judge. | **None.** The changelog says to upgrade it first. |

Options that lost, none of them built:

- A mirror could let a marker go unless the source has a later one that the mirror lacks. That fails over two runs, if the rule's
  marker comes after the first.
- A sync could hold a marker back while the object beneath it fails. One unreadable version would then keep an older one showing
  for good. Or it could copy the marker again with the object, but a kill between the two would leave the object on top. The
  cure's price is one empty version for each deleted key, at a second site that is no mirror.
- The grid could refuse a displacement that names an unproved successor. Today's judge names those too, so the request needs a
  new field that says who knows the mark. That is the cure for the old `expire`, and it has not been attempted.

A copy that only awaits its source still counts for a mirror. It waits for as long as its original is on probation, so the mirror
would exit 1 for a week after each `expire --now`. A small backup that waits under an hour in its commit can still be dated by its end.

## Held

- **After an upgrade from 9d180e52,** a missing mount was noticed under the same 16 of 17 keys as before it. The other was a
  hash. So were a mount above the top, and a forgotten secret under a new key or a new token. An old tombstone made a returned version unproved.
- **With 4 of 18 nodes killed, and then 4 others,** none of 162 backups without their mount or secret exited 0.
- At a second site, new tokens were held to the mounts and secrets of the copies. Marks and trails outlived `gc --erase` and a restart.
  A missing mount stayed missed for 23 nights, of which 12 were removed.
- A heal without the secret sent nothing. Empty input was refused from a command, `/dev/null` and a pipe.
- Named pipes, `<(…)`, `/dev/stdin` and sockets were unproved. Stated, dated and joint series were flagged as piling up.
- Copies were vouched for through `read` and `copy` tokens, also with prefixes.

As the changelog says, a small tree under a counter is not compared on the first night, and a client of 9d180e52 stores plain text under
a new counter. A token whose sealed versions had all been deleted before the upgrade is not marked.

Of the 43 earlier reproductions on retention and the second site, 42 are gone. The other is the sealed version without its list. One of
the 42 now needs `--series` and `--unsealed` in its set-up, since it backs one path up under two keys, sealed and plain.

**Not tried:** a grid that splits its supernodes, a third site, and wrong clocks at the source.
