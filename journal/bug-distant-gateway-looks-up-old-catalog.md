# A distant gateway node answered lookups from an old catalog

- **Found by** an independent test of the core.
- **Symptom.** With a round trip of 260 ms to the store, a gateway node returned a related item 5 s after its recall. Without the delay, it omitted the item.
  A recorded history had two outdated answers without any delay, on busy cores.
- **Cause.** `CatalogLookups._get_latest` in `src/splitrank/admin/lookup_api.py` reads the store only when a request arrives, waits 0.25 s, and then uses its last catalog, whatever its age.
- **Fix.** [Lookups have a lease](bug-lookups-of-any-age.md).
- **Shown by** `tests/admin/test_distant_lookups.py`.
