# A host that starts while no source leads takes an ended right to hold

**Found** while mending [dead-source-owes-time-without-right](dead-source-owes-time-without-right.md).

**Shows.** The only source is frozen or killed, and a site's right ends meanwhile. One of two relays and the site's edge are restarted. The edge logs `no_right`, a second later `right`, and then a stall,
until a second or two after the source is back. Its decoder got no byte in five runs, four frozen and one killed. In three of them the edge could reach only the restarted relay.

**Cause.** `Node::has_fresh_beacon` is true for the first beacon that a host is shown, however old. `Host::State::tick` notes its date, and the relay tells it to the edge.

**How far it goes**, by reading. Each server checks the right at every send by its newest beacon, and a source that is back sends one every 100 ms. So a thawed source's symbols may pass a restarted relay until the next beacon arrives.

**The first idea.** A host should note a feed's date only once it has seen the beacon rise. One rise proves little: two peers may each hold a different last beacon, and a host that was cut off is shown a newer one that is old too.

**Fix.** A beacon that would move the host's date for the feed by a second or more counts only once two more have borne it out. Until then a server gives an edge the feed only if its right holds by both dates.
Keys' expiry and the dates of controls go by believed beacons too.

**Tests.** `FeedsTest.HostsThatStartWhileNoSourceLeadsTakeNoEndedRightFromItsLastBeacon`, and `tests/cases/decisions/old-beacon-revives-a-right.py`.

**Cost**, by reading. A relay that starts with a wrong date serves timed rights two or three beacons later, 0.2 to 0.3 s. None with a right date.

**Left.** An edge whose own date is wrong, and whose servers have all restarted, goes by that date until a source leads. It gets nothing by it.
