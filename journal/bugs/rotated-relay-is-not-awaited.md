# A relay whose key had been rotated was not waited for

- **Found by** an independent check of the log of decisions.
- **How it showed.** While it was down a withdrawal said `Done` on the source's disk alone, and was lost with it.
- **Cause.** Any revocation of its name struck a server off.
- **Fix.** The date of each server's latest key is kept in the log, with the votes and in the admitting key's folder. Only a revocation of that key counts. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `rotated-relay-is-not-awaited`.
- **Cost.** One more entry for each rotation in a set of two servers.
