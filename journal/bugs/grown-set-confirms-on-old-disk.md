# A source confirmed alone on a disk from before its set grew

- **Found by** an independent check of the log of decisions.
- **How it showed.** A withdrawal said `Done` while it was cut off, and was undone.
- **Cause.** The plan in the old log hid the servers that its files and the admitting key's folder named.
- **Fix.** Every list counts, and none hides another. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `grown-set-confirms-on-old-disk`.
- **Cost.** An only server that restarts waits for relays that are planned and have not started.
