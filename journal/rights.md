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

## One host's date (e2b7e3f)
Rights run by the date that the source signs. A step of 3 h in that host's clock darkened a site that had the right and fed one that had
none. Going by each server's own date would only move the fault, so the source takes its host's date while some peer bears it out, and
otherwise the one that most peers share, or counts on from the last.

## A table that is half spread (705ca68)
Each new page replaced the old page of its number. If the issuer died, no whole table was left: a relay with an empty disk agreed with its
supplier on a heap of pages, found no table, and gave every edge every feed. Saving waited for the missing pages, so revocations were lost too.

| option, on paper | trouble |
| --- | --- |
| Pass on only whole tables, by a transfer of their own | A second protocol, and survivors cannot pool their pages |
| Self-contained pages, each for some edges | A region's grant is repeated on every page, and stored tables cannot be converted without the admitting key |
| **Pages are keyed by version too, and give way only to a later whole table** | Up to two tables are held for a moment |

Taking the union and then dropping what is older than the latest whole table gives the same set in any order, so gossip and the stored
format are unchanged. A server that holds pages but no whole table allows nothing. The price: if the very first table of a set takes
several pages and its issuer dies within a round trip, nobody is fed until it is issued again. An edge does not apply that rule to
itself, since closing a feed for a round trip would cost it seconds.

## A thousand edges below two relays
79 pages, 100 ms round trips, 3% loss, simulated (`ControlAtScale`):

| option | until the last edge has the table |
| --- | --- |
| 2,000 records a second for all of a host's peers, each server starting at a different record | 110.8 s |
| **and 33 a second from a relay to each edge besides** | 1.9 s |
| Send an edge only its own part | not built |

The review proposed the last. But the edges' copies are what restores a source with an empty disk where there is no relay, and a part
must be signed, or one relay could close an edge's feed. The whole table is 80 ms worth of one feed for each edge, so the limit was the
fault and not the size. A source keeps the one limit, since its line is not sized for the edges that are linked to it.

## Commands that changed what they did not name (e44ce7c)
A new rights file started from "all to all", and the table that is signed last stands. So `grant` into a file opened every feed. A changed
plan likewise undid `grant`, and `site` took rights from the edges that it left out.

Each table now lists the versions that it was made from. One that does not list the table in force is compared with it, edge by edge,
and refused with the differences unless it is forced. A new file starts from the plan's table. Keeping the last signed table beside the
admitting key was the first idea, but a file that was prepared for tomorrow would then have leaked into today's grant. Merging hand edits
into each new plan would leave a plan that no longer says what holds.

Still open: a server that starts with an empty disk has nothing to compare its file with, so it spreads the file's table if that is the later.

## The list of servers (aac2ae2)
Any change made every node fetch every page. A server now stays on its page, each page has a version, and a request names those that it
holds. With 900 servers a change costs one page where it cost over 40. A separate signed index would have doubled the packets of small
sets, so each page carries a checksum of all versions instead. A leader that starts to lead makes a new edition, since its pages and
another's do not go together. The relays' votes on the source's address are recounted when one changes, not at each announcement.

## Since then
Dated records, their merging and the gossip of parts have given way to [one log of decisions](log.md). Revocations and the rule of catching up before serving stay.
