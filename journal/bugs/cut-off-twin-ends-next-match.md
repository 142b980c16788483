# A twin that was cut off told viewers that a live match had ended

**Found** by an independent check of the fix for [next-match-takes-viewers-end](next-match-takes-viewers-end.md), which caused it. Behind the example proxy, 27 of 40 requests got the last match's ended playlist. `tests/cases/viewers/cut-off-twin-ends-next-match.py` shows it.

**Cause.** The edge took "I have no segment of the next match" for "it has not begun".

**Fix.** It goes by the time: a match has begun 5 s after the right to it. Nor does it give the ended playlist to a player that asks for a much later segment.

**Test.** `NextMatch.AnEdgeThatGetsNoneOfItDoesNotSayThatItHasEnded`.

**Cost.** If the next match begins with no input, a new viewer gets a 503 where it got the last one's end.
