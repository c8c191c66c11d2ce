# Reinstated devices outgrew a commit

- **Found by** an independent model-run test of the gateway.
- **Symptom.** A bucket grew to 1 MiB, and the other nodes' control processes crashed at each start.
- **Cause.** Each node's copy merged back the rows that the writer had dropped.
- **Fix.** The merge applies the limit too, which also shrinks a grown bucket.
- **Cost.** A sort in each merge.
- **Shown by** `tests/access/test_formats.py`.
