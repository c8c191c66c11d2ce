# What a resume keeps

**Problem.** Code from before `store resume` assumed that an epoch begins with empty floors, and the resume assumed that it happens once, in one group, on one release.

With intact survivors, a resume keeps every acknowledged write and listed file, both floors, each log with its receipts, the `catalog_id` and the libraries. It changes the epoch, the incarnations, the credentials' state and the topology. So:

1. A valid base version, receipt or row may be from any earlier epoch, and an unfolded row may be below the expiry floor.
2. Version numbers have gaps above the floors.
3. A declaration is permanent, and may name a node that is in another group, in none, or gone.
4. What the store recorded before the outage may not describe the running nodes.

| Use | Against | Result |
|---|---|---|
| The cut of a log, `start_epoch` | 1 | [Wrong](bug-second-resume-loses-uploads.md) |
| Verdicts, receipts of ended epochs, expiry of device digests | 1, 2 | Right: they use the head's floors and the ended epochs |
| Lag, floors and retention of reports | 2 | Right: they step over gaps |
| The digest of the last folded batch | 4 | [Wrong](bug-resume-during-upgrade.md) |
| The releases in heartbeats | 4 | [Wrong](bug-resume-during-upgrade.md) for store nodes. A gateway node can only be judged by its heartbeat, so the command reports the result |
| The timeout of a group of four | 3 | [Wrong](bug-resume-disables-restart-of-four.md) |
| The removal of declared nodes | 3 | [Wrong](bug-resume-of-node-outside-groups.md). It also did not wait for the node's other groups |
| The command's check of silent nodes | 3 | Wrong by reading: it waited for a node that an earlier command had declared, and that had not left yet. It now adds the earlier names |
| The command's check of disks | Files | [Wrong](bug-resume-ignores-files.md) |

A node in no group serves no report, and 0.5.0 has no route that names its release. The command therefore asks whether it has a route that 0.5.0 added.
A command or an epoch that runs on a node of 0.5.0 keeps that release's bugs.
