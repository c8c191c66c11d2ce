# A campaign that no reader could decode

- **Found by** an independent model-run test of the catalog.
- **Symptom.** After `campaign set` with an identifier of one control character, every gateway crashed at each start, as did the campaign commands.
- **Cause.** Entries were validated before their normalization, which can empty or lengthen them.
- **Fix.** They are validated afterwards too, and the writer decodes the record before its commit. Readers log and omit a campaign that is already stored in that state, and `campaign delete` or any other change deletes it. A follower keeps its last state after a decoding error.
- **Cost.** One more decoding for each change.
- **Shown by** `tests/feed_settings/test_records.py`, and for every command `tests/cluster/test_stored_records.py`.
