# Two questions for separate machines

## The questions

1. **What does a single host miss when it has stalls of its own?** On one machine all edges stall together, so twins hide nothing, and the lab's own load makes stalls.
   `scenarios/field-match.toml` needs twelve machines, one for each node, and a thirteenth for the reference clock. Fewer would put two nodes under the same stalls.
2. **Does a plan, a vote or an upgrade cost frames across hundreds of hosts?** On one machine all hosts share a disk and a kernel, and a loss under that load cannot be told from the product's.
   `bench/changes_on_air.py` spreads 275 edges at 300 kbps over twelve machines.

## What came of them

The figures are in [the results](../docs/results.md#separate-machines). A first match, at `14492172` on machines of two cores, was lost with its machines. In its first 194 s,
sites of one host missed 0, 34 and 67 frames, all in their own stalls, and sites of two missed none. The second was ended after 37 minutes.
