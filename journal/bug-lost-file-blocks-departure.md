# Lost nodes stay members after a recovery that lost a file

**This bug is open, and no fix has been tried.**

- **Found by** `splitrank simulate-seeds 143`, with 4179033f. The seed passed with a3b2a481. Later changes to the schedulers and gateways gave it another sequence of faults.
- **Symptom.** One of three nodes is cut off for 4 s, and 3 s later the other two are lost. The operator recovers the survivor with `--accept-data-loss`, and adds two nodes. A lost node is still a member after 600 s, and the store's status does not succeed.
- **Likely cause, from the log.** The survivor's list of files names a catalog blob of which only the lost nodes had copies. `MemberEvictor` records a departure only when no active node has a `file_problem`, so it would wait forever.
  It was not checked whether the catalog refers to that blob, why it is not collected, or whether 0.5.0 has the bug.
- **Next step.** Turn the seed into a fixed scenario first, because any change may move its faults. A recovery should then drop the files that no survivor has, and repair what refers to them.
- **Test.** `make test-seeds` runs the seed as an expected failure. Restore the single range from 1 to 200 with the fix.
