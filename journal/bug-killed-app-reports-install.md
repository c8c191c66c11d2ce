# A killed simulated app reported an install that it had not stored

**Found by** the seeded simulation: D6 said that a device held other items than it was sent.

**Cause.** The simulator kills an app by failing its commit. The SDK now shows a response that it cannot store, so the killed
app reported that install. After the restart, the checker expected items that a real process could never have shown.

**Fix.** A killed app reports no install. The checker is unchanged, and the restarted app reports what its storage holds.

**Test.** Only `splitrank simulate-seeds`: one of the first 110 seeds failed without the fix. Which one depends on the commit.
