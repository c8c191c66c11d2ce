# Two corrupt values of a record's format byte were accepted

- **Found by** the property test of the aggregation package's encoding.
- **Symptom.** A record or message whose first byte had become 0x81 or 0xC1 was decoded without an error. Its contents were still right.
- **Cause.** Those formats mark the latest version record, but the decoder allowed them for every type, and no checksum covers that byte.
- **Fix.** Only a version record may have them.
- **Cost.** None.
- **Test.** `test_every_other_format_byte_is_refused` in `tests/aggregation/test_properties.py`.
