# Eight idle feeds kept a live one out of a far relay

Found by an independent check of leads. A relay has eight places for feeds whose source it has no link to, since anyone can make up names, and later matches held them for good.

**Fix.** Feeds that another relay [says it can reach](relay-without-a-path.md) have eight places of their own, and leave them as soon as a signed epoch arrives. The same test holds it.
Giving the eight places out in turn was not built: with a tournament's idle feeds, every relay would open and close feeds without end.
