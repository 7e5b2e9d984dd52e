# Immutable metadata, and annotations

*2027-01-05*

At 5139007 an amendment replaced a version's metadata, and only a change of its hold was logged. The S3 endpoint kept
tags and holds in that metadata, and amended on behalf of `append` and `write` tokens. So tagging a locked directory
backup through S3 replaced what says where its catalog is, and `restore` then failed.

| Design | Why it lost |
|---|---|
| Refuse amendments to the metadata of locked versions. | S3 allows tags and legal holds on a locked object. And an unlocked backup would still be spoilt. |
| Let an amendment change only a suffix of the metadata. | Every reader of metadata would have to know where that begins. |
| Keep tags in a root of their own. | A deletion would take two requests in two supernodes, and could leave one behind. |
| **Give a root a second field, the annotation, and make metadata immutable.** | Chosen. |

The rule needs no clock and no role: there is no call that changes metadata. A write does not set the annotation, so a
writer cannot make up a hold in it. Tags that come with a write stay in the metadata, and an annotation overrides them.
Each change of an annotation is an entry in the log.

An `append` token can still lengthen a lock, and through S3 set a hold, since both only add protection. Its locks now
last 400 days at most unless it was given another limit: enough to keep a yearly backup until the next.
