# discontinuity-count-falls

**Found** by an independent check of the clock's fixes. After a restart of all nodes, HLS's discontinuity sequence fell from 8 to 2.

**Cause.** The beacon that a source keeps is not renewed for a discontinuity.

**Fix.** It is renewed for whatever the time alone does not foretell: a discontinuity, a new grid of segments, a longer target duration. It is also renewed after
8,192 datagrams, since a restarted source leaps 30,000 at most, and a beacon a minute old could be further behind than that (by reading).

**Test.** `Memory.NorDoesTheCountOfDiscontinuities`; without the fix, 2 follows 4.

**Cost.** One small write for each of those, at most one a second. A looped clip of 2 s with its own stamps now loses up to 3.6 s more at a restart of all nodes, since the source
takes a round for pictures that it has published. It lost 2 s that way at a restart of the source alone already. The script asked for one playlist 9 s after the restart, which
that delay can put off, so it now judges every playlist until the feed ends.

**Left.** What changes in the last second before every node dies is not stored. At the default latency no edge has played it.

`tests/cases/viewers/discontinuity-count-falls.py` shows it.

An independent check found the changed script stricter on the count and weaker on time: the old one wanted a playlist after 9 s, and the first now comes after 7.4 to 12.3 s.
The argument `quick` keeps that limit, as an expected failure.

In one traced run the edge played after 2.2 s, and had a playlist for blocking reloads after 4.9 s and the plain one after 10 s. So most of the wait is the one that
[twin-restart-skips-segments](twin-restart-skips-segments.md) brought in, for three target durations. To drop it would make players skip again behind a proxy that does not ask for whole playlists.
It is needless only if no other edge has a past, and no frame tells an edge that. This is still open.

**Mended.** One frame does tell. In seven traced restarts the edge's very first frame was one that starts the feed afresh, which an edge that joins a running feed hardly ever
meets. Such an edge now serves its first whole segment. If it starts within an encoder's restart while its twin runs on, players that are still before the break can skip to it.
In seven restarts the plain playlist came after 3.8 to 4.6 s, where it had taken 8.0 to 12.8 s. None of the seven had the source's longest wait, of nearly 7 s, which the earlier figure includes.
