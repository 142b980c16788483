# A revoked keeper kept its seat

- **Found by** an independent check of the log of decisions.
- **How it showed.** Of two sources and a relay, the first source left. Once the relay restarted, every command waited for it.
- **Cause.** Only the first keeper reviewed the seats, and only a source may shrink them.
- **Fix.** A source proposes that change whether or not it is first. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `revoked-keeper-keeps-its-seat`.
- **Cost.** None.
