# many-feeds-block-apply

**Found** by an independent check of sizes and bad input, on real processes.

**How it showed.** A plan has 256 feeds from one source, of which one has an encoder. `plan` takes it, and the hosts run. The operator then moves
oslo's output to another port, and applies the plan. Right outcome: a host or a plan may have 256 feeds, so the change is applied and the new port
gets the feed. With the argument `control`, the plan has 64 feeds.

**Cause.** A part had at most 32 pages, or 31 kB, and a source's holds a certificate for each feed.

**Fix.** A part has up to 4,096 pages. 0.3.0 takes up to 64 as they are. A longer part has a heading that 0.3.0 does not recognise, since it would cut
the settings short.

**Left.** A host whose key has expired is sent its part in one burst, to an address that nothing has proved. That stops at 64 pages, so a host with a
longer part then needs its folder.

`SealedPart.OpensWholeAtAnyLength` and `tests/cases/stress/many-feeds-block-apply.py` show it.
