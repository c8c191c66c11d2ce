# Some errors of the admin API had the wrong status or no JSON

- **Found by** an independent test at the documented limits, as a lead, and by reading the table of statuses.
- **Symptom.** A URL over 8,190 bytes got plain text and logged a traceback. An unexpected exception got plain text too. A blob that a compaction had just deleted got status 400, so clients did not repeat the request.
- **Cause.** aiohttp answers parse errors outside the middleware. Every error that the table did not name counted as the client's.
- **Fix.** The connection's handler answers in JSON, and names the limit. Transient errors get 503, and corrupt data 500.
- **Shown by** `tests/admin/test_error_responses.py`.
