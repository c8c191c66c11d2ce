# Review of the fixes to the device SDKs and to learning

An independent model-run review. Its finds are [upgrades without dates](bug-upgrade-lacks-expiration-dates.md), [a region that outlasts the others](bug-default-region-outlasts-its-variants.md),
[the rule for skips](bug-skip-rule-overrides-trial.md), [a proxy's status](bug-swift-takes-proxy-status.md) and [three tests without effect](bug-tests-replace-mangled-method.md).

## Runs

| Run | Result |
|---|---|
| A real node, and both SDKs offline past a date: new, of 0.5.0 and upgraded. TypeScript also rolled back, and upgraded again | Every library opened whole. Upgraded apps showed expired products before the fix, and none after it |
| A node and apps of 0.5.0, then all upgraded | After the fix, no expired product |
| Related items and a personal slate outside the library, with a sale and a date in one region, in an outage | Hidden in that region alone. Apps of 0.5.0 accept both, and hide a product by a UUID from a text list |
| In process, 300 products with variants, regions, sales and dates, against later imports | 10 of 2,400 differed before the fix, and none after it |
| 180 random folds through the gate of 0.5.0 and the rules that an audit uses for it | All equal |
| The bundle's shortened names against the exports, the storefront, the tests and the documents | None is public or stored. React Native and the native hosts do not use that bundle |
| The React Native tests, with `tsc` and `prettier` | 22 passed, before this review's fixes |

## Changed checks

| Check | Verdict |
|---|---|
| `lineage.py` | It accepts one more value for nine weights, the exact limit, by views and without a trial. It does not check the gain that permits it. Otherwise as strict |
| `counter_checks.py` | As strict. It still expects one exact suffix, now by the new rule |
| `gate_checks.py` | Equal without counters, and stricter with them |
| `control_gain_ratio` | The bound is unchanged, and both runs get the same larger sample. A lag only marks the value |

## Leads

- Hidden tabs place no capped campaign, so a page that is opened in the background loses such a pin on its first screen.
- A gateway of 0.5.0 sends no row when a date is added to an item. A device that already knows of other dates gets that one only with the item's next change. This needs a new app during a rolling upgrade.
- Until the first trial, 5% of the devices may influence the nine weights of skips within their limit. The attacks were not run again.
- The caps across tabs, the refilled feed and the counters were only read, and their tests run. No native host was built.
