# `catalog check` crashes if its output is ASCII

**Found by** a review of the file readers. It is open, and 0.5.0 has it too.

**Symptom.** With `PYTHONIOENCODING=ascii`, or the C locale with Python's UTF-8 mode turned off, the title `Café` ends the command with a `UnicodeEncodeError`.

**Cause.** Standard output encodes strictly. No fix was tried.

**Test.** `tests/open_bugs/test_file_reader_limits.py`.
