# 4908. The spare of a locked version could be deleted

Found by a test of the recovery procedures on real processes. A version whose deltas had lost bases restored only from its spare. The client's `append` token
deleted that with `rm --unfinished`, and so did a `domain rm` that refused to delete the version. A new root under the spare's key replaced it too.

A spare was an ordinary unfinished root, and two of its three deleters looked for its version. Now the gateway does that for all: while the version lives, its spare needs
the right to delete it, and no lock or hold on it. That goes for a root that would replace it too. `the_spare_of_a_version_is_as_safe_as_the_version` shows it.

The first cure had three faults, which a test of the API found. It never replaced a spare, so an `append` token could pin any amount of junk under a locked version's
spare key. It did not look at the spare's domain. And its refusal was not remembered (R2). Now only a root of the version's domain and size counts, a token has one, and the leader is sent the doomed request.
