# A source with an empty disk and its first files began a second log

- **Found by** an independent check of suspected losses.
- **How it showed.** The set had grown to three servers. `extend` said `Done` beside the source while it was cut off, and was lost.
- **Cause.** All that could show an earlier log was in the state folder.
- **Fix.** Nodes and commands leave a `.begun` file beside their keys. A source that sees one begins no log by itself. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `emptied-source-begins-second-log`.
- **Cost.** Whoever empties an only server on purpose needs `keepers --renew`, unless an edge has the log.
