# A leader that had missed `slate on` kept every site dark

**Found by** an independent check of the core, 3 times of 3. 0.3.0 shows no slate either.

**Showed.** Only edges joined the two sources, and the one without the keepers led. After `slate on` at the other, the edges skipped the match and had no slate.

**Cause.** A source that has given way stays back while any edge is fed, so that two such sources do not unseat each other for ever. Those edges were fed, but played none of it.

**Fix.** It leads if it holds the slate by command, and the leader's beacon goes by decisions that lack the command. The other source then stays back in turn, since it has no such reason.

**Tests.** The script of this name: 549 and 539 frames of the slate, of 600, where there were none. Also `LeaderWatchTest.FedEdgesAreNoReasonToLeaveTheLeadToOneThatMissedSlateOn`.

**Cost,** by reading. One takeover, which is needless if the leader was about to hear of the command.
