# 1841. Where the disk of sealed clones goes

**Problem.** With 3 of 30 nights kept, six sealed clones take 1.07 of the disk of plain whole leaves, and a database's sealed first night 1.051. Both should be at most 1.05.
**Both are still missed.**

Runs of `nightly-bytes` differ by several percent with the grid's salt. So its clones were replayed against the client tests' fake grid, counting 4/3 of each block's
bytes and an estimate of its 12 log records. That gave 1.072. In MB, for one secret:

| | Leaves | Dead bases | Deltas | Lists | Pointer blocks | All |
|---|--:|--:|--:|--:|--:|--:|
| `--whole` | 52.5 | | | | 4.5 | 57.0 |
| Default | 43.0 | 9.1 | 1.1 | 0.4 | 4.5 | 58.2 |
| A secret | 43.8 | 10.4 | 1.8 | 0.5 | 4.6 | 61.1 |

Deltas cost 2% without a secret, and padding takes 2.2 to 2.5% ([1151](1151-the-packed-leaf.md)). The sealed series also had a sixth more deltas.

| Tried | Result |
|---|---|
| Other parameters of zstd, 11 sets | None gains on both. A larger table gives the images 0.988 and the database 1.007; level 3 gives 0.982 and 1.037. |
| The first clone probes for the whole forms of its old deltas, and writes none if others have stored those | 60.9 MB, for 15% more traffic. I had guessed that its deltas were most of the excess. |
| Less padding, or no lists | Not built. The first tells the grid more, and without lists a client that has lost its cache seals everything again. |
