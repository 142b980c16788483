# At a long latency, a returning twin did not wait for the other

**Found by** an independent check of unreleased mends, which had caused it.

**Showed.** At 3 s, 52 and 82 frames left under other numbers than the twin's.

**Cause.** Three seconds of frames without a note were taken to show a dead twin, but an edge that is cut off plays on for its latency.

**Fix.** A twin that has been heard is given 30 s. For so long after its death, a missed cut costs the other up to 1 s more.

**Test.** `matchday/returning-twin-guesses-at-long-latency`.
