# The browser's test once passed though its edges were to be frozen

- **Found by** CI on a busy machine, in `pair.Browser.FailsWithAFrozenEdge`, which needs that test to fail. It took twice its usual time.
- **Cause.** Not known. Either no edge was stopped, or something woke it. One run by itself behaved rightly.
- **Tried.** `freeze-edges` renews a long freeze twice a second, and says how many edges it stopped, which will tell the two apart.
