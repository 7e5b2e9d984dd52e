# 2411. No harmless way was found to free a full quota early

A failed backup that has filled its quota blocks its domain for a day. Hastened epochs cured that, and harmed other tenants
([2306](../2306-a-full-quota-blocked-the-way-out.md)). These other cures were worked out on paper, and none was built.

| Option | Why it lost |
|---|---|
| Do not count what was stored since the domain's last version | The retry of the same backup finds those blocks stored, goes on, and commits. The quota is then twice what was set. |
| Count only what a walk of the versions reaches | The same. Any cure that frees nothing breaks the bound of one write over the quota. |
| Stop a large backup early, and keep the rest for small ones | It refuses a domain that is not full, and a few retries use up the rest |
| Hasten epochs only while no other domain is active | Does nothing in a grid that tenants share, and a paused restore leaves no trace |
| Void one domain's receipts, and free its young blocks that no version reaches | The cure, but a second rule for deleting blocks, beside R14 to R18 and without their proof |

It stays open, with the expected failure `garbage_that_fills_a_quota_does_not_block_its_domain_for_long`.
