# Checking bases, homes and hints from outside

*2027-01-05*

## The problem

The grid had learnt derived receipts, homes, hints and admission control, and `tools/faults` had only been kept
compiling. Its streams were under 3 MiB, and it passed `derive`, `bases` and `admit` on without recording them. So a
pass said little about the new rules. This work was again done from the documents and the public API alone.

## Were the developers' changes to the checker as strict?

| Change | Judgement |
|---|---|
| "Lost" is excused only under the prefixes that lost more than 3 holders | Stricter. |
| A crowded home, twins under one parent, a receipt moved to another home | Stricter. |
| Salts in place of domains; two flags of removed features dropped | As strict. |
| An id is now 2 bytes of home and 6 of hash, where it was 8 of hash | A wrong block passes once in 2^48. Left. |
| `Stalled` answers were cut out of the record | Weaker: a surplus answer could hide. They are recorded like a miss. |
| `derive` and `bases` were not recorded | Weaker: their receipts claimed nothing, and their errors were not judged. Recorded. |
| `admit` was not recorded | Weaker. The client library's timeout used to expose a stalled backup, but it waits without end while it is told `Queued`. That is now an offence after 30 s. |

## What was added

[promises.md](../docs/promises.md) has the new rows. The earlier clients, faults and limits are unchanged, and 22
clients have joined them. Three choices were not obvious.

- **A derived receipt is judged by its use.** Only its signature comes from the gateway, and the client fills in the
  epoch, domain and subtree. Comparing those fields would test the client alone.
- **Long streams are mostly zeros.** A stream must be longer than the client's window, or its base cannot be deleted in
  the middle of it. Forty incompressible MiB in each of eight series would make hundreds of supernodes of 2 MiB. In one
  run, 35 of 169 nights derived receipts from a base that had been deleted, up to 56 s before.
- **A loss for good is a run of its own,** `--destroy`. Among the other clients it would need excuses for "lost" that
  last to the end, and those would blunt every other check. Here each night contains the earlier ones, so nothing is
  excused: all 32 versions must be restored.

## Do the checks bite?

`tests/planted/bases.rs` has planted records. We also built grids with eight patches of `tools/mutations`, chosen by
their names, in two groups.

| Patch | What the checker reported |
|---|---|
| `r21-derive-across-domains` | `Access` |
| `r21-derive-from-an-unrelated-block` | `Forgeries` |
| `r21-derive-in-the-present-epoch` | `Forgeries`, `Errors` |
| `a-hint-reaches-beyond-the-prefix`, `a-base-is-of-another-domain` | `Access`, for 32 and 4 roots |
| `r2-a-receipt-leaves-out-the-home` | `Forgeries`, `Kept` |
| `r10-heal-at-a-new-home` | `Kept`, `Whole`, with `--destroy` |
| `r21-derive-during-a-loss` | At first nothing. Now `Forgeries`, with `--destroy` |

The last was a wrong guess. We expected a derivation during a loss to show as a broken night. But a backup that begins
after the loss gets no receipt for its base's top, and so has nothing to derive from. One client now keeps a receipt
renewed from before the loss, and offers it to every gateway.

## A false alarm

Of four local runs of 100 to 280 s, one reported `Kept` nine times. Four nodes had been given up, and reads found 8
fragments under a prefix that the fault did not name. That supernode had split 0.4 s before the kill. Its children's
terms could not end until the nodes were forgotten, so it had indeed lost four peers, and all was whole at the end.

The list of prefixes came from two statuses. The first had been filtered to supernodes with blocks, and the children of
a split report none for a moment. The second was asked of one gateway, and counted as empty if that was dead. That run
did not save them, so this cause is inferred. The rule is unchanged, but both statuses are now whole, and are saved. The
other three runs, and eleven with `--destroy`, kept every promise.
