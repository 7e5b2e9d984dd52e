# 3493. Six slips in clients

| Slip | Cure | What lost |
|---|---|---|
| The `after` of a killed job could overlap the next run, and remove its snapshot | The claim is made of locks of open files, and a parent of `after` keeps them | Letting the script inherit them: a service that it starts would keep the job out for good |
| An administrator's job with a wrong `--domain` stayed `done` | The failure is reported in the default domain, as a mistake in the job's file already was | Refusing `--domain` in jobs breaks those that work, and misses a plain `put`. Failing that key in each domain that has it blames other tenants |
| libvirt's hook believed the bitmap of an overlay that was flattened and copied over its image ([3150](3150-a-flattened-image-kept-a-bitmap.md)) | Its word has the boot, and the number and start of each process with the machine's `-uuid`. That costs a full read after each start | libvirt's file with the number, whose place depends on how libvirt runs |
| A restore left a folder its other attributes | They are removed, unless the backup could not read that folder's | Removing `security.*` too: labels are the machine's |
| An NBD export with an odd end failed as "unaligned" | libnbd is told to send that request. If the server refuses it, the message has both sizes | |
| A mount hid an unread file | See [3492](../3492-a-mounts-requests-wait-without-a-thread.md) | |

A dump in `before` could outlive a killed job too, since only the script's shell is told to end. So `before` does inherit the claim, and a job
that ends in order unlocks it for all. After a kill, whatever `before` has left running keeps the job out, which then becomes overdue.

The hook was tried with a stand-in for `virsh`, and not with libvirt itself.
