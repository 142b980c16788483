# Commands with one key took each other's answers

**Found by** an independent check of the log of decisions.

**How it showed.** Of six grants side by side with one operator's key, some printed `Done` and were in no entry: 4 of 30 in one run.

**Cause.** All visits with one key had one id, so each took the link from the last. Each numbered its requests from 1, and believed any answer with that number.

**Fix.** An operator's visit has an id of its own, and request numbers are random. A command is done only once its own entry is back with the votes, so a server of an earlier
release can make it fail, but cannot make it say `Done` falsely. A request that arrives twice is answered as the first.

**Tests.** The script of this name (36 of 36 done), `LinksTest.EachVisitOfAnOperatorHasItsOwnLinkUpToABound`, `LogClientTest` and `RandomRequests`.

**Cost.** A visit that has ended keeps its link for 30 s, where the next used to replace it. A key holds at most 256, and the longest silent goes first.
Other keys keep one visit each, or 32 edges could fill a relay's table.
