# After an unsaved install, the Python SDK applied an old pack or a second response

**Found by** a model-run review of the install path, and shown with the real response builder on a virtual clock. A commit failed
while a details pack was downloaded, and the catalog changed again. All 3,000 titles were still outdated 20 minutes later.

**Cause.** A response that cannot be stored takes effect in memory, with its cursor. The client kept the previous response's packs,
so the next sync reported them as the newly listed ones and applied them. The round's other attempts also stayed open, and their
responses were applied to a cache that they were not computed for. The TypeScript SDK compares the pack digests and the cache, and has
neither fault.

**Fix.** An unsaved install adopts the response's list of packs and closes the other attempts. Downloads resume after a stored install.

**Test.** `tests/device/test_unsaved_installs.py`. Both tests fail without the fix.
