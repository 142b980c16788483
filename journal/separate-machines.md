# Two questions for separate machines

## The questions

1. **What does a single host miss when it has stalls of its own?** On one machine all edges stall together, so twins hide nothing, and the lab's own load makes stalls.
   `scenarios/field-match.toml` needs twelve machines, one for each node, and a thirteenth for the reference clock. Fewer would put two nodes under the same stalls.
2. **Does a plan, a vote or an upgrade cost frames across hundreds of hosts?** On one machine all hosts share a disk and a kernel, and a loss under that load cannot be told from the product's.
   `bench/changes_on_air.py` spreads 275 edges at 300 kbps over twelve machines.

## What came of them

The figures are in [the results](../docs/results.md#separate-machines). A first match, at `14492172` on machines of two cores, was lost with its machines. In its first 194 s,
sites of one host missed 0, 34 and 67 frames, all in their own stalls, and sites of two missed none. The second was ended after 37 minutes.

# Three questions for a whole match

Written before any machine was borrowed. One machine of 32 cores cannot answer them: all of its nodes stall together, and the lab's own load makes most of the stalls.

1. **Do single hosts miss at most 10 frames in a million, or no more than a bare timer beside them?** At 195 frames a second that is 10 frames in a match, so it takes the whole 90 minutes.
2. **Do real hosts' stalls trip the lease, or the short silences after which a relay's seat is lent?** On one machine a voter and a source stall at the same moment, and neither sees the other fall silent.
3. **Why did a frame once leave 20 ms late at several hosts?** It was seen only on separate machines.

`scenarios/field-match.toml` on twelve machines and a small thirteenth for the reference clock answers all three, and shows whether memory levels off. Fewer would put two nodes under the same stalls.
The machines have four cores, as in the second match above, so that the two can be compared. The scenario now ends with the target's pile of failures and an upgrade of every node.
