# 1640. Two broken promises, and a review of the last mends

## The grid that never turned healthy

[1340](1340-attacking-the-features-of-a-service.md) left `abandon-goes-on` broken twice. In both records the status counted
12,582,912 more logical bytes than the last act knew of. That is `capped/again`, which an earlier step had stored. The loss broke it, and
the check's operator never removed it, so `unavailable` was true.

A first fix (83c92a49) deleted that backup beforehand. It was dropped, since it made the test easier. The operator now reads every listed
version, and removes the broken ones. With seed 1640 that included `capped/again`, and the first status after the collection said `healthy`.

That run showed a second fault of the check. It killed five peers one by one, over half a second. Stand-ins replaced the first of them, so
no supernode stopped. They now die at once.

## The false `unavailable`

This one was the grid's. A gateway that is cut off hears few nodes, and says that it cannot tell. But if its poll straddled the end of the
partition, some probes got through after others had failed. It then heard a majority, and blamed the rest. Forty polls around the end of a
cut showed it in 6 of 6 cuts. Such a poll is now repeated (9c5a0985), and 3 of 3 cuts gave no alarm.

## The review

Each was read by someone who had not written it.

| Change | Verdict |
|---|---|
| R5: seven logs end a term that added nothing | Sound. Four model peers have no number between a majority and a quorum, so `seven_logs_model.rs` has 12 disks in five groups. Seven less three rollbacks leave the log in every quorum; with six the model fails. |
| [1400](1400-old-files-before-adopting-a-log.md) | Sound. An old map could have skipped the keeping, but a fence waits for the term's map. |
| [1401](1401-overdue-test-reads.md) to [1403](1403-slots-of-unknown-size.md) | They change only which disk is chosen, and when. Only read. |
| [1404](1404-writes-wait-for-a-checkpoint-that-cannot-begin.md) | Bounded, and since replaced |
| The sweep's invariant | Sound. The sweep first sets aside what the same test calls abandoned. Only read. |
| `verify`'s scrub, and the lifecycle marker | They hold, and are now tests. A first test of the scrub passed on the old program too, since one failed restore found all the rot. It now asserts the scrub itself. |
| Four unit tests of the journal | As strict |

## The keyed cuts

The code does what [1202](1202-keyed-cuts-by-spans.md) says. A wrong cut could cost only space or secrecy. Two remarks, both from
reasoning and not from an experiment:

- Somebody who chooses the data and sees the lengths does learn about the table. Data without two different edges is cut at 92 KiB, so each
  such leaf answers a question about chosen windows. "No equation" holds only for data that the observer did not choose. The draws have a
  key of their own, which this does not touch.
- With the table, a span of *n* bytes wins about 1 + *n* / 61,440 times too often. That is a spread of 1.2% between cuts, so some 65,000 cuts, or
  4 GB of a guessed file, confirm the guess at three standard deviations.

Whoever can choose the data can confirm a guess more cheaply by having it backed up. This is still no cryptographer's review.
