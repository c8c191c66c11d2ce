# A kill or a full disk undid a logout

An independent model-run test of the Python SDK found it. The next shopper inherited the history and the upload queue,
because a logout was three transactions. The copy of a corrupt file kept the history too.

Fix: A marker, which in SQLite is an empty file, stays until all parts are stored, and the next start repeats the
erasure. It costs two more commits. Corrupt files are deleted.

Test: `test_logout.py`, and the seeded `test_interruptions.py`. The latter showed that a first version of the fix lost the logout if
only the marker's commit failed, so every commit now carries an unsaved marker. A start without consent is a withdrawal too.
