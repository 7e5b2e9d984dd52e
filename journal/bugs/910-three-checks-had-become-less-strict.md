# 910. Three checks of the simulator had become less strict

**How it showed.** A review of the code found it, in the history of `tools/sim/src`. Each excuse had a true case behind it, and
covered far more than that case. With the checks restored, one seed showed [911](911-a-slow-mount-keeps-a-disk-failed.md).

| Check | The case in which the first check was wrong | It then let through | Now |
|---|---|---|---|
| The margin (R8) | An unconfirmed block without data has 9 fragments, and the margin is 3. That is true: the block is read from the log after three more nodes are gone ([525](525-margin-too-high-before-a-last-batch-is-checked.md)). | Any block without data, and any mix of logs and fragments | Only an unconfirmed one, and its logs must be enough by themselves. All others need their fragments. |
| A drain that is refused for room | A fault has filled the other nodes' file systems, and the refusal is right. | Any refusal, once a fault had ever taken space | Only while such a fault lasts, or for 8.6 s after: the slowest message, and a heartbeat. |
| Linking a container | The simulator read the file to link it, and `link(2)` reads nothing. A fill links only files that it could not read ([780](780-read-errors-on-btrfs-destroy-fragments.md)), so what follows a link was out of reach. | No link failed for bad sectors, read errors or space. | A link needs the space of a copy again. If the file cannot be read, half of its links fail, so both ways are run. |

`gridvault-sim --seed N --theme T` also passed without a word if the seed lacked the theme. Now it exits with 2 whenever a
theme leaves no seed to run.

**Tests.** `r8_an_unconfirmed_block_without_data_has_the_margin_of_its_logs`, in `tools/sim/tests/terms/doubt.rs`, is the first
case. The scenarios of `bad_sectors.rs` and `unreadable_pages.rs` now meet links that fail, and are unchanged. The two marks
that they count have moved behind the link, where a file is really kept.

**Cost.** None.

**Reviewed.** A review found that a node with two slots had come to count as two logs. It counts once again.
