# Revocations and controls

## The problem

A revocation must reach 1,000 nodes within seconds and survive any restart, though the admitting key
is offline and no node is sure to have its disk. The operator's controls need the same, from either
of two sources.

## Options

Only the last was built; the others were ruled out by reasoning.

- **Carry the list in the source's beacon.** No new protocol, but it does not fit a packet past a few
  dozen entries, and a revoked source could not be revoked through its own beacon.
- **One signed document with a version.** Two sources, or an offline key with no memory of its last
  list, would overwrite each other's changes.
- **A record for each subject, highest version wins, spread between any linked nodes.** Order does
  not matter, so any node can teach any other.

Comparing sets takes a round trip and a half on every hop, so relays also push each new record
unasked. The comparison then only repairs losses and teaches newcomers, and a cluster that agrees
sends nothing. In the test of 1,000 nodes with 380 ms round trips and 10% loss on each of up to three
hops, all hold a revocation within 4 s (simulated, 7324ff3).

## Catching up before serving

A relay that restarted with an empty disk fed a revoked edge until gossip reached it. The simulator did
not run the control service, so nothing had counted how often. Once it did, a revoked edge played again
in 13 of 40 seeds of `controls`. With 600 records to learn, a restarted relay gave it 234 frames, and a
relay that had only been cut off gave it 272. A restarted source sent 189 frames at its file's latency.

| option | verdict |
| --- | --- |
| A starting node waits a fixed time | Not built. It costs every restart that time, and is still wrong under loss |
| A starting node waits until one peer says that they agree | Not built. That peer may have restarted too, or be the revoked node. And a node that was cut off does not know that it should wait |
| A parent starts to feed a server only when their sums are equal | Chosen (943c167). Whoever has the feed has the records, by induction from the source. With no records it costs nothing |

A child that is being fed is never stopped, or each new control would cost frames. A peer that can never
agree, such as one with a full set, is fed after 100 fruitless answers.

A source has no parent, so it must ask. The first rule waited for every server that linked in its first
second. The slowest is 380 ms away, and that cost up to 13 frames at each restart of a lone source in
`tournament`. Two servers that have been running for 10 s now suffice (c41195e).

| simulated | without the rule | with it |
| --- | --- | --- |
| seeds of `controls` in which a revoked edge played again | 13 of 40 | 0 of 40 |
| an empty relay has a parent after: median, worst | 301, 349 ms | 306, 460 ms |
| a relay with an old disk | 121, 204 ms | 125, 262 ms |
| a first start leads after | 1,000 ms | 1,000 ms |
| frames that the rule adds to a lone source's restart, 16 seeds | | 0 in 15, and 1 in one |

The fear was that a control given during a relay's failover would hold that up. In a tree of two tiers at
10% loss, with a control 50 ms before to 100 ms after each death, 1 of 5,494 failovers lost a frame.

### A revoked source that runs on

An edge with an empty disk shakes hands with it, since it does not know better. That made the source
think that it was heard, so it took the lead in a higher epoch. The next empty edge adopted that record,
learned of the revocation 100 ms later, and then refused the true feed for good: no source moves above
a revoked record. An edge missed frames in 22 of 24 seeds.

Having the source stand down once it knows (0b58444) left 14 of 24 in `revoked-source`, where it is not
told at first. A record whose source is revoked now gives way to any with a later beacon, and that left none.

Still open: an empty edge that reaches a revoked source well before any other node can play its frames
until then. Waiting for a second opinion would delay every edge that has only a source to join.

## A shorter latency just after a takeover

The simulator passed `controls-in-takeovers`, and real processes lost 63 frames at every edge. The real
command takes up to 250 ms, which moved one change from just before the new epoch to just after it.
Playout dropped the old epoch's frames because some new frame was due sooner, and then waited for the new
epoch's first frames, which still had the long latency. It now looks only at the frame that would follow.

## Who signs

Controls are needed at minute 80, so the offline key cannot sign them. A separate operator's key
would be one more secret to hand out, and whoever holds a source's key can already replace the
picture. So a source signs, for whoever can open its private socket.

That ties controls to a key that may be revoked. If they stood, a thief's control with the highest
possible version could never be undone. If they all fell, routine renewal would reset the latency in
mid-match. They fall, and a source signs its own again as soon as it has a new key.

## The doctor beside a running node

The doctor has only the node's key, and a second handshake with that key looks like a restart: the
relay would drop the real edge. A flag in the handshake makes it a visitor, with a link of its own
that the tree never sees. Asking the running node to probe would not have worked before the match,
when there may be no running node.

Staging each trouble, and reading each sentence as an operator would, found these wrong answers (46e8f30):

| it said | but |
| --- | --- |
| the others have room if the busiest relay dies | a less busy relay may hold all the spare room |
| the feed takes 20 ms to get here | the encoder's delay had already used 1,100 ms |
| packets of 1,500 bytes pass | the relay had reached only itself |
| no link to an IPv6 address | the host has no IPv6, and the same name answered over IPv4 |
| sockets get 8 MB | only root's do, and the packaged node is not root |
| `RISK`, on a healthy set-up with default files | `uplink` was not stated, so nothing was known |

## Since then
Dated records, their merging and the gossip of parts have given way to [one log of decisions](log.md). Revocations and the rule of catching up before serving stay.
