# A rotation activated a leaked token key

- **Found by** an independent model-run review, and confirmed on real processes by a model-run test of the operator's procedures.
- **Symptom.** If the key file leaked between `keys add` and `keys activate`, a whole new rotation ended on a leaked key.
- **Cause.** `keys add` kept a key that was already staged.
- **Fix.** It replaces that key, which has no tokens.
- **Cost.** After a repeated `keys add`, the file must be copied to the nodes again.
- **Shown by** `tests/cluster/test_key_rotation.py`.
