# The API went on for a caller that had hung up

**Found by** an independent check of the API.

**How it showed.** `slate on` got no answer in 2 s, and the caller hung up. `slate off` was done. The API then put the slate on: 0 of 200 frames of the match.

**Cause.** The job ran on, and drafted its entry on whatever head it later found.

**Fix.** After it has read the head, and before each proposal, it looks whether the connection is still open.

**Tests.** The script of this name (200 of 200 frames), and `LogClientTest.ProposesNothingForACallerThatHasGone`.

**Cost.** A client that closes its sending half after the request counts as gone, and is refused.
One that gives up without closing, or whose proxy hides that, cannot be told from one that waits.
