# With many regions, libraries followed the catalog only after minutes

**Found by** an independent test of the read path.

**Symptom.** With 40,000 items and 64 regions, a new best seller arrived after 122 to 146 s. After a stock-out of 900 items, the smallest library had as few as 125 tiles.

**Cause.** A commit plans only up to 250,000 items times regions. Maintenance then paused for 20 times the duration of its last planning, whatever had changed.

**Fix.** A second, cheaper selection of candidates, the repair, admits missing best sellers and categories' dozens, and fills the first slots. Both selections share the assignment of slots.

- A commit that leaves fewer than 512 of a region's first 1,024 slots available repairs that plan itself, so no revision has a short slate.
- Maintenance repairs during its pause, for at most a third of the time.
- A full planning commits in batches of 3,000,000 items times regions, with a repair between them.

**Options.**

| Option | Result |
|---|---|
| One order for all regions | Not built. The penalties for a category and brand depend on what a region offers, so regional libraries would get worse |
| No pause when a best seller is missing | Not built. A full planning takes 45 ms a region here, and grows with the catalog |
| Inline replacements from the gateway | Not built. Each sync would pay for them, and the best seller would still be late |
| A repair in its own task | Not built. Each of its commits would invalidate the full planning, which could starve |

**Cost.** CPU seconds for that catalog and stock-out, old and new alternately, on a busy machine. The full planning's result is the same, byte for byte.

| Step | Old | New |
|---|---|---|
| Full planning | 3.26, 3.05, 3.25 | 2.51, 2.72, 2.90 |
| Repair of all 65 plans | | 1.46, 1.45, 1.48 |
| Repair that finds nothing, one run | | 0.24 |
| A single removal's delta | 0.002 three times | 0.018, 0.017, 0.018 |

The commit of such a stock-out includes the repair, and other changes wait for it. A repair is still linear in items times regions, and was not measured at 1M items.

**Tests.** `tests/catalog/test_plan_repairs.py`. In the case that showed it, the best seller now arrived after 2 s, with at least 898 tiles.
With 256 regions and 30,000 items, it took 9 s, no slate was short, and the stock-out's commit took 4 s. Each is one run.

**Leads not tried.** Random changes of 72,000 items in 5 regions on a cluster, and one unrepeated run with short slates in a catalog of 6,000 items.
