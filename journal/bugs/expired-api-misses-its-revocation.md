# An API whose key had run out never learnt that it was revoked

**Found by** an independent check of the operator's tools.

**Showed.** It went on giving reports, signing statements and making tokens.

**Cause.** With an expired key it asked no server, and only a server's refusal stopped it.

**Fix.** It refuses every call while its key has expired or cannot be read, with 503, and when a server says that it has expired, with 403.

**Test.** `tests/cases/api/expired-api-misses-its-revocation.py`.

**Cost.** An API with an expired key no longer shows the status or reports. Each call reads the key file.
