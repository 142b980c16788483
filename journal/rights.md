# Rights, and what a relay's word can do

## One signed table (9f6b2e4)
| option, on paper | trouble |
| --- | --- |
| a record for each site and feed, signed by the feed's source | Revoking that source voids its records, and a feed with none is open. 5,000 records take 25 s to reach an empty disk |
| the same, signed by the admitting key | As slow, and whoever writes them from a file must remember what to withdraw |
| **one table in pages, signed by the admitting key** | Two operators who edit at once: the later wins |

The pages are ordinary control records, so gossip and storage carry them unchanged, and old stored records open as they are.
The first `grant` starts from "everything for everyone". Starting from nothing would take every other site off air.

## Catching up before serving
Refusing symbols to a relay that lacks the table was not enough. A test edge that sends every type of message got a beacon from a
restarted relay, twice. First the relay had it from its supplier's offers, so those now wait too. Then it had it from an honest
edge, which shows its record to any server that is behind. A relay now takes a record from others only after a server has given it one, or a source has answered it.

Relays wait only for what the admitting key signed. Waiting for all records would let one feed's source hold up every feed by
signing controls without end.

## An edge that waits for its time
It may not see the beacons that carry the date, and its host's date may be years out. Keeping its feed open would mean 70 probes a second
and a false stall. So it closes the feed, and asks its servers for the date. They decide what it gets, so a false answer costs at most an attempt.

## Routed messages (54fe0f8)
A relay could name any sender, and five invented clock reports took a region off air. It could also take over another node's route.

| option | cost at a source with 1,000 nodes, at 42 µs a check and 20 µs a signature |
| --- | --- |
| sign each message | about a fifth of a core, and 64 bytes |
| **a proof from the secret that the two certificates' exchange keys agree on** | one agreement for each node, and 16 bytes |

Each message carries its way, so relays keep no routes to poison. Its stamp is the sender's beacon time, which rises across restarts with no
disk. The certificate rides along until the source has answered, which cut the largest routed message from 1,160 to 838 bytes.

A restarted source waited for as long as a peer's sums kept changing, so one relay could keep it from ever leading. Now only a signed record
that bears on its own feeds renews the wait. Likewise, the source is listed at the address that most relays report, not the first.

## What an edge with no right is sent (f6513df)
On 67 machines such an edge received 26,871 bytes in the second in which a new table was signed; the audit allows 25,000. The records hold
only the interface's count, so we repeated it in virtual time, with six servers and a table of 1,731 bytes, and counted messages by type.
Each new table cost 22 to 27 KB: 9.2 KB for five copies of the table, 12.4 KB for 47 messages of sums, 0.2 KB of inventories, and no byte of a feed.
We had guessed that the table was most of it. The sums were 64 buckets, nearly all empty; sending only the others brought the total to
11 to 16 KB. Every server still sends the table unasked, since that saves a round trip when a right ends. A table three times as large
would pass the audit's limit again, with no leak.
