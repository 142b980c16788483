# One page for each cause

## The problem

An independent check ran the shipped rules under Prometheus and Alertmanager. The wall knew of a firewalled site 98 s before the kick-off, and the first page came 22 s after it.
One hub's death raised 120 critical alerts: two for each of its 60 takers. A shop that is off at night raised two more.

## Where a cause is found

| option | why, or why not |
| --- | --- |
| Alertmanager's grouping alone | One message, but still 120 alerts, and none of them names the hub. Kept for floods that have no known cause |
| Inhibition by a label that names the hub | The inhibition ends with the hub's alert, and the alerts that look back two minutes then page for the same fault |
| PromQL over each node's parent | It would need a series for each edge and parent, and cannot follow tiers or match a loss to a death by time |
| **The source names the cause, and the rules use it** | The source has the tree and the episodes already. Chosen |

The first three were reasoned about and not built.

The rules record each fault without an alert. A site's own alert fires for a fault with no excuse, and `LockstepSharedFailure` for a fault with a cause that has not paged.
So a cause can move a page but cannot lose one. The first draft gave a site the cause of any of its hosts. A taker with two hubs, one of them long dead, would then never have paged for its own receiver.
Now a cause must account for every host.
Two older cases found two more faults. A site that was down in two matches in a row paged only for the first, since that page was under 150 s old. A page now covers no loss after a break. I first blamed a source's restart in the same case, twice and wrongly. Both of those holes were real, though, so a host's own outage is never put down to a server's death or to lost input. A standby that was cut off blamed the relays, so every source must now name a cause.

`LockstepNodeStalled` and `LockstepFramesMissed` used to fire at the first scrape. They now wait 10 s, since a relay's death is known a few seconds after the frames that it costs.

## Mutes are not controls

A control can be signed by a source, so it needs no key. But every edge is sent every control but others' pins, and changing that needs a new level of the wire. A mute would have told each site the names of the others.
So a mute is a fact of its own, which stays with the servers, and takes an operator's key. It must have an end. That also bounds the harm of a source that is cut off and has not heard of `unmute`.

## Measured

`tests/cases/alerts/one-page-for-each-cause.py`, on real processes, with twelve takers: a relay's death and a hub's were one page and one new alert each. A muted site's death and a closed shop were none.

`wall-bench SITES 48 8`, CPU time on a busy machine, three scrapes each:

| `/metrics` | 1,000 sites | 10,000 sites |
| --- | --- | --- |
| every series | 18.8 MB in 122 to 157 ms | 189 MB in 1.36 to 1.46 s |
| details only of edges in alarms | 4.9 MB in 62 to 66 ms | 48 MB in 0.67 to 0.73 s |

The first limit was 1,000 sites in one feed. With 48 feeds that hardly any had, and 10,000 sites of five feeds still gave 102 MB. What is left is seven series for each site and feed, which the alerts need.
Prometheus asks for gzip, so far less travels. The cheaper formatting went in with the same change, and was not timed by itself.

## An independent check

A hub's death paged twice for a taker that lists two hubs and has a receiver at only one. Such a site now has that hub as its cause, if it went dark within 5 s of the hub's last word.
An edge that died with its relay stayed excused for as long as the relay was down, though the relay's other edges played on. It now pages after a minute if any other node has moved away from that relay.
The same check found that a report which reached back into days that `keep_records` had deleted said nothing of them. It now has a remark.
