# An only server's new machine could not open the log

- **Found by** an independent check of the log of decisions.
- **How it showed.** It was replaced by the recipe. `apply` was refused, and an extension was gone though every edge had a copy.
- **Cause.** The copy was sealed with the source's own secret, which the recipe deletes.
- **Fix.** Sources' key files hold a secret that follows from the admitting key, and edges give the copy to any source. A first try let a successor under another name take a copy that was older than the edge's own view, which `emptied-relay-revives-undone-control` caught. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `replaced-only-source-loses-log`.
- **Cost.** A revoked source's key opens the copy, if a site hands it over. A key that an earlier release made lacks the secret until it is rotated.
