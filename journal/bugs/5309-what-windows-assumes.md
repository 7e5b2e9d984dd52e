# 5309. What Windows assumes of drives, disks and times

**How it showed.** A test of the mistakes that users of other tools have reported, under wine, and a reading of the code.

| What | Cause | Fix | Test |
|---|---|---|---|
| `backup KEY D:` stored one folder, and exited 0 | A bare letter is the drive's current folder | It is refused, also by `restore` | `a_drive_needs_its_backslash` |
| `get` marked every file as sparse, and Windows attaches no such VHDX | Zeros were to take no room | No mark. Zeros now take room | `get_marks_no_file_as_sparse…` |
| `get KEY NUL` failed with no cause | It was taken for a file | It is written to | The same |
| A mapped write can be missed without a change journal | Times alone were believed | A file whose record is 0 gets no stamp, and is read each night. So is one that has not changed since the journal was made | None: wine has no journal |
| A restored file's name and times were not synced | Only its data was | A second sync for each file | None |

The tests are in `tools/windows/nights.py`. To make such a version unproved instead would have kept Windows' backups from ever expiring. A missing mount above the top, and
the empty files that another writer in a restore's target can make appear elsewhere, stay as [the manual](../../docs/windows.md) describes them.
