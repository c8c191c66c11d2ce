# Python 0.4.0 discarded the storage of 0.5.0

- **Found by** an independent test of the devices.
- **Symptom.** After a rollback of the app, hidden and ordered items returned, and a logout left the personal slate for the next shopper.
- **Cause.** Records gained fields in 0.5.0, but the format stayed 3.
- **Fix.** The format is 4, so older releases refuse the storage and leave it intact. Format 3 opens unchanged, but without its personal slate
  if 0.4.0 made the latest commit.
- **Cost.** 0.5.0 refuses it too, because both releases accept the same numbers. A storage that only 0.5.0 has written can still lose its history to 0.4.0.
- **Test.** `test_storage_has_a_format_that_releases_without_its_fields_refuse`, and the first two tests of `test_migration.py`.
