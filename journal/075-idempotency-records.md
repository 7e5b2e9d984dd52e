# Bounding the idempotency records of refused requests

*2027-01-05*

A supernode remembers the answer to each root request for two epochs. For a success, that keeps a retry from making a
second version. For a refusal, it keeps a late copy from succeeding after its sender was told that it had failed: a lock
may have ended meanwhile, or a condition have come true.

## The problem

At 5139007 a token's `--room` was checked when a request arrived, and deletions that named a live version were exempt,
"since there cannot be more of those than there are roots". That holds only for deletions that succeed. One whose
condition fails retires nothing, and can be sent for ever. With keys of 2 KB, a `write` token with a room of 1 MiB
filled the nodes' memory, or their disks' reserve, after which `rm` and `gc` failed for good.

Reading for its siblings showed three more:

- Thousands of requests could pass the check against one acknowledged state, before the first was applied.
- Retries and expired requests were charged nothing, and still went into the log.
- A refusal for want of room was final, yet not remembered.

## Options

| Design | Why it lost |
|---|---|
| Keep no refusals. A client that has sent two attempts treats a refusal as doubt. | It gives up the promise that a conflict is final, on which S3's conditional writes rest. |
| Keep no refusals. Each request names the revision of the key, and the grid's time, that its sender saw, so that a refusal can never turn into a success. | It is the only design with no table at all. But every client must look up before it writes, and needs a new error for a stale revision. |
| Keep a window of the highest ids, as IPsec does against replays. | Ids are random. One high id from a careless client would refuse all of its token's deletions. |
| Keep a Bloom filter of refused ids. | A flood fills it, and then it refuses sound deletions. |
| **Keep refusals up to a limit, and beyond it promise nothing.** | Chosen. |

None of the losers was built. So there is still a table, but its size is the token's room and not what the token sends.

## The design

An error that says to retry promises nothing, and so need not be remembered. A request that would be refused gets that
error once its token's refusals have used up its room. The leader finds out by applying the request to a copy of the
roots, which costs little since the maps are persistent. It does so once on arrival, and again as the request enters its
batch, against the roots as that batch will leave them. What would change nothing in the state never enters the chain.

Only a request that *does* free space is exempt: a deletion that retires something, or the lifting of a hold. Refusals
have an account of their own, so a token whose room is full of roots is still told why. A refusal for want of room is
now decided in the state, and remembered like any other. P1 to P4 are as before: each final answer is still one that the
chain remembers.

## What was measured

The same attack, with a room of 1 MiB, for 60 s: 247 conflicts were remembered, 14,000 requests were told to retry, and
all 16 nodes lived within 700 MiB each. On 256 MiB disks, no disk's use grew after the first 247. With the usual
room of 64 MiB and eight keys, the refusals made those small disks full, as blocks could have. Their use then stopped at
97 MiB, and `rm` and `gc` worked and gave all of it back.

With the old exemption put back (`r2-a-refused-deletion-needs-no-room`), 10 of the seeds 0 to 299 fail. Of those 300,
53 have hostile clients.
