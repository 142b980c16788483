# Relays with new keys undid a confirmed change

- **Found by** an independent check of the log of decisions.
- **How it showed.** The source learned of both revocations first, seated itself and confirmed a withdrawal. The relays went on voting, and their branch won.
- **Cause.** A revoked keeper that was away counted as gone, and a lone keeper gave way to any branch.
- **Fix.** Keepers are replaced without a vote only if the plan or the admitting key's folder shows that they have no newer key, or they are here with other voting keys. Keepers that are mostly revoked decide nothing without a source. A source that has replaced them no longer gives way for being alone. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `rotated-relays-undo-done`.
- **Cost.** Commands wait until one of the relays has its new key.
