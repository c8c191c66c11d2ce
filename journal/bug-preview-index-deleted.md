# A build deleted the published preview index

- **Found by** an independent model-run test of the gateway.
- **Symptom.** When the previous build was over seven days old, the index that syncs name gave 404 from the first checkpoint until a build completed.
- **Cause.** Files were deleted by modification time, without regard to what was published.
- **Fix.** Each write first touches the published index and its packs, so they also stay for seven days after their replacement.
- **Cost.** One read of the settings for each build.
- **Shown by** `test_published_files_outlive_the_next_build`.
