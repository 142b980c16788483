# A revoked API still reloaded and drained its node

**Found by** an independent check of billing and the API.

**Showed.** `reload` and `drain` were `done`, and `status` was served.

**Cause.** Those requests use no key, so no server refused them.

**Fix.** The gate refuses every request once a server has called the key revoked, until a visit succeeds. While requests come, it asks every 2 s. `reload` and `drain` first read the log.
To read it before every request would hold up the status for 4 s or more just when the servers are down.

**Test.** `billing/revoked-api-still-drains`.

**Cost.** With no server answering, `reload` and `drain` give 503, and need a shell. A request after 4 s of quiet waits for a visit, for at most 1 s.
