# `catalog check` crashes if its output is ASCII

**Found by** a review of the file readers. 0.5.0 has it too.

**Symptom.** With `PYTHONIOENCODING=ascii`, or the C locale with Python's UTF-8 mode turned off, the title `Café` ends the command with a `UnicodeEncodeError`.

**Cause.** Standard output encodes strictly.

**Fix.** Every command escapes such characters, as Python does on standard error.

**Test.** `tests/cli/test_output_encoding.py`.
