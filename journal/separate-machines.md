# Two questions for separate machines

## The questions

1. **What does a single host miss when it has stalls of its own?** On one machine all edges stall together, so twins hide nothing, and the lab's own load makes stalls.
   `scenarios/field-match.toml` needs twelve machines, one for each node, and a thirteenth for the reference clock. Fewer would put two nodes under the same stalls.
2. **Does a plan, a vote or an upgrade cost frames across hundreds of hosts?** On one machine all hosts share a disk and a kernel, and a loss under that load cannot be told from the product's.
   `bench/changes_on_air.py` spreads 275 edges at 300 kbps over twelve machines.
