# The next match's right takes the end of the last one from viewers (41ca932 is incomplete)

**Found** by an independent check, whose report follows. `tests/cases/viewers/next-match-takes-viewers-end.py` shows it.

**Promise.** docs/feeds.md: "After a match they have 30 s to play to its end."

**Shows.** A site has the right to two matches on one feed, 8 s apart. A player three segments behind gets 404 for 2 listed segments, and has 140 of the first match's last 240 frames.
With the matches 60 s apart: 240 of 240. Any gap of about 7 to 36 s shortens the 30 s; it takes a short gap or long segments to cost a player that keeps up.

**Cause.** `Destinations::open` (src/app/program/destinations.cpp) replaces the finished `viewers_feed_`, and its segments, when the next right begins, 5 s before its match.

**How often.** Every run. Minor.

**Fix.** The finished feed is kept for its 30 s beside the new one, which answers from it for the segments that it lacks. Its ended playlist is served until the next match lists something. A withdrawal ends both at once.

**Tests.** `NextMatch.LeavesViewersTheirTimeToPlayTheLastToItsEnd`, `NextMatch.AWithdrawalEndsBoth`.

**Cost.** The segments of both matches are in memory for up to 30 s.
