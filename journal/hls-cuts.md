# Who cuts the HLS stream, and what a gap looks like

The numbering here was replaced by [numbers from the stream](numbers-from-the-stream.md).

**Problem.** A CDN or player may change edge between any two requests, so a name must have one content
everywhere, and a media sequence number one name. Edges start at different times and miss different frames.

| option | why not |
| --- | --- |
| Each edge cuts at keyframes | It cannot count keyframes that it never saw, so numbers differ. |
| Segment = frame number / N | Needs no help from the source, but starts at a keyframe only if the group length happens to divide N. |
| Segment = slot of feed time | A group longer than the slot leaves empty segments, and an edge that missed a keyframe cuts at the next. |
| **The source signs each frame's place** (0bb0940) | 19 bytes a frame, 0.1% of an 8 Mbps feed. |

Only the last was built, since the others fail on paper. The marks hold enough that any one frame closes the
part before it, so a missed frame costs its own part and no other, even when it is a keyframe.

**The target duration may never change**, yet groups run from 0.5 to 10 s. A fixed 12 s makes players
that reload at half the target starve on 1 s segments. The source therefore learns it from the first
group, and no playlist exists until then, which costs nothing: a player needs a whole segment anyway.

**A successor knows only an older frame** than edges have seen. It skips every number that its
predecessor could have reached in that time, and edges list the skipped ones as gaps. Names carry the
epoch, because two sources that cannot hear each other do reach the same numbers.

**Tables.** A segment must open with a PAT and PMT, which lie at the end of some earlier frame. An edge
that missed a change would put stale tables under a shared name, so the marks carry their hash.

**Serving a damaged part under another name** was dropped: one sequence number would have two names.

## What real players showed
- We expected hls.js to refuse MPEG-TS parts. It played them about 1 s behind the edge.
- We assumed that a missed frame only smears the picture. In Chromium it is a fatal decode error: mpegts.js
  died in 12 of 12 runs (44d321a), after passing its first run by luck. Streams now wait for a keyframe
  (f1a4c98), and 6 of 6 played on. The price is up to a group of audio for players that would have coped.
- At a takeover the gap segments first lasted as long as the outage, as the specification advises. In 2 of
  12 runs hls.js then stuck before the hole, with later video buffered, because it had never registered one
  of the two gap segments. With gaps of 1 ms across a discontinuity (f7a0c14), 30 of 30 played on.
- The lab's audience found a segment with no picture: the tables that a restarted encoder sends first had
  been timed by the silence before them. They now count as the break itself (f1a4c98).
- The test with hls.js 1.7.5 failed once, and looked like a starved browser. Run 24 at a time it failed in 7 of 200, always after exactly four
  parts. The player had fetched an open segment's parts and was still parsing them when one update brought the last part and closed the segment.
  By our reading of its source it then takes the segment for loaded. The playlist was legal, but a viewer would have watched a frozen picture. A segment
  is now closed one update after its last part (b559823), and none of 240 runs stalled. Players that ignore parts get each segment 200 ms later.
