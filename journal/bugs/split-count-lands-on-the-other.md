# In a split, a lagging source moved its RTP count onto the other side's

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: `splits` 5000011 and 5000056.
- **Cause.** After a loss that nobody can mend, a source moves its count above what the other can have reached at that picture. The first source's margin is a second. But the other's input was 1.3 or 2 s ahead, and so were its edges.
- **Fix.** A source notes how far the other's input is ahead, whenever it hears from it while its own is whole, and allows for that too.
- **Test.** `TwoSources.ALossInASplitIsCountedAboveASourceWhoseInputIsAhead`, which fails without the fix. Its first form passed without it, and was rewritten so that the lagging source hears nothing of the frames that it loses.
- **Cost.** That source's jump in the sequence is longer by the lead.
- **Left.** A source that has restarted in the split does not know the lead.
