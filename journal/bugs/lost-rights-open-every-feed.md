# A renewal after all disks were lost gave every edge every feed

- **Found by** an independent check of the log of decisions.
- **How it showed.** It was run beside a source that no edge reached. An edge that never had a right then played.
- **Cause.** Only a server with a link to an edge learned that rights were lost, and any signed entry ended the ban.
- **Fix.** Servers pass an edge's proof on, and the mark beside a key says whether there were rights. They stay lost until the log has a table, or is the one that the proof was of. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `ControlTest.AServerThatNoEdgeReachesLearnsThatTheRightsAreLost`, and the case `lost-rights-open-every-feed`.
- **Cost.** None.
