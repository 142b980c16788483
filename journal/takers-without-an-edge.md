# A taker that only speaks SRT or RIST

**Problem.** About a third of takers install nothing, and get a listener on one of the host broadcaster's edges. In a trial one was dark for 40 s
with no alarm or metric, since a listener without receivers is no fault and the edge's other outputs played. It also got whatever the edge had a right to.

| option | |
| --- | --- |
| Give the account, the wall and the alerts a second kind of site, made of outputs' entries | Not built. Terms, silence, last words, twins and folding would each need a second path |
| A key and a node for each taker, inside the edge's process | Not built. Each would draw the feed again, and lock a clock |
| **The edge runs one more `Telemetry` for each site that its outputs name** | Built: `app/status/takers.h`. The sources only had to learn that an edge may speak for `SITE@ITSELF` |

The plan lists `tv2@hub` as a host and as a member of the site `tv2`, so no stored format changed, and a taker whose edge never came has a row.
An edge's view of the log holds its takers' grants. An output is given a frame only if its capture time lies in the same periods that the leader records as the taker's terms.

The price is a report every 2 s for each taker and feed, as for an edge, and one place among the 10,000 nodes that a source can view.
An edge's own wall does not show its takers; its own report does.
