# What a node remembers

## The problem

An edge that restarted with its disk stayed dark if its one `join` relay was dead. A source that restarted while cut off took
itself for the first, and began a new timeline. An edge that had played a revoked source never played again.

## Servers

A host keeps up to 11 addresses from the signed list, relays first, in an order of its own, and treats them as more `join` addresses
(`e24beab`). Putting them back into the directory instead would have made a restarted source sign and publish a stale list.

## The record

These were weighed on paper; only the last was built.

| a source with a record on its disk, that hears nobody | what goes wrong |
| --- | --- |
| leads on the old timeline, by its date | its epoch is the highest, so on its return it unseats the standby, and every clock steps by the date's error |
| leads on a new timeline, above the record | with no standby its reading is the later, and every edge must lock again |
| **waits until some node hears it** | it says `starting` while it is alone, which is true |

If the first nodes that it hears know no more than it does, it starts a timeline at the reading that its date gives, less 2 s, with
epochs, frame numbers and RTP counts above the record. Where the old timeline runs on, that one is then ahead and wins.
The stored record is the signed one, so a file from another feed or release, or by a revoked key, is passed over.

## What a revoked or expired source leaves behind

The true source could move above the revoked one's epoch, as it does above any other. But then the holder of a revoked key
could use up the epochs, or force takeovers. So the edge comes down instead (`1d95175`). Its numbers still rise, unless the revoked source
had run more than a second ahead; then it starts afresh. The checker had demanded that epochs rise, and now allows this one fall.

An expired key was judged by the earlier of the source's date and the hosts' median, which gave a source a veto on its own
key's end. A source's key now ends by the hosts alone, or by any node's own date of issue, which is signed (`126fbbf`). With one source and one
edge whose key is older, two dates disagree and nothing says which is wrong, so the key stands.
