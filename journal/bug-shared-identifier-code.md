# Python did not find items whose identifiers share a code

**Found by** an independent test of the device SDKs.

**Symptom.** With identifiers such as `b2c-red-wool-hat`, `refresh_tile` removed 236 of 300 held items' tiles, and their similar tiles had other categories.

**Cause.** The identifier code ignores the text after the last number, and a lookup decoded only 64 rows with one code. In both SDKs, similar tiles for an item that the
device lacked also took the latest view of another item with that code for its own.

**Fix.** Each install hashes the identifiers of the rows whose code over 8 rows share, and keeps the hashes of unchanged blocks. The latest view counts only if its key,
category and brand agree.

**Cost.** Such a catalog decodes each identifier once at the app's start, and takes 8 bytes a row.

**Test.** The scenarios "shared identifier code" and "similar after a view" of `tests/device/test_product_identity.py`.
