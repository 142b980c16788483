# large-local-file-is-kept-cut

**Found** by an independent check of sizes and bad input, on real processes.

**How it showed.** A site's local.toml has three SRT outputs for each of 255 feeds that are yet to come, and one output for the feed on air. That is
75 kB. The edge plays with it. Then someone saves the file with a mistake, and the edge restarts. Right outcome: with a bad file, a restart uses the
last good one, so the site's decoder plays again. With the argument `control`, the file names 100 such feeds.

**Cause.** The fixed layout stores 16 bits of a text's length, so 75,417 bytes read back as 9,881.

**Fix.** A stored plan or a part of over 64 KiB has the log's encoding, behind a mark. Shorter ones are as before, so 0.3.0 still reads them. A long
file that 0.3.0 stored opens whole, since the text was its last field and all its bytes are there.

**Not chosen.** A wider length in the fixed layout itself would change what is hashed and signed.

`PlanFollowerTest.LongTextsAreStoredWhole` and `tests/cases/stress/large-local-file-is-kept-cut.py` show it.
