# Feeds on several threads

**This is a design. None of it is built**, and one thread still runs all of a host's feeds.

## The problem

With 32 feeds of 8 Mbps, a source took 84% of a core, a relay 45% and an edge 59% (`bench-cost --feeds 32 --edges 2 --loss 0.03`, one run at `7c9bde39` on a shared machine).
The kernel had about a tenth of each. Most of the rest is inside each feed's `Node`: framing, hashes, signatures and cues.

## Options, weighed on paper

| option | verdict |
| --- | --- |
| A thread for each group of feeds, with a lock around the links | Little code, but the order of sends would differ from run to run, and the simulator would test another path |
| A `Host` for each thread | Each would need links and a name of its own, and would measure the same lines alone |
| Fork and join in each turn | The best. No state has two writers, and the result does not depend on the number of threads |

In a turn the host reads and opens datagrams, and queues each feed's messages. The feeds then take their input and messages and advance, side by side. The host then sends what they queued.
A relay needs a second fork, by peer, for sealing and sending. With a fifth of its work left on one thread, eight cores would give 3.3 times one (calculated).

## What a feed writes today that is not its own

| what | how it would be kept apart |
| --- | --- |
| Sends, dials and events | Queued in `FeedView`, and replayed in the feeds' order |
| `LineMeter`, from `Receiver` | Queued too, and replayed before the lines are shared out |
| `Gossip::may_feed` | Asked by the host as it queues an order or a probe |
| `Platform::are_outputs_current`, which can start a reload | Asked by the host, for the next turn |
| Every call of a `NodeService` | Put off until the host's part of the turn |
| The caches in `LinkTable::find` and `ReplyAddresses::source_for` | Readers that do not write |

A queued message points to its `Peer`, so the queue must drop those of a peer that goes down.
