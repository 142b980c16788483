# HLS through a takeover, a split and a restart

The numbering here was replaced by [numbers from the stream](numbers-from-the-stream.md).

**Problem.** With one encoder a takeover cost UDP nothing, but HLS got a gap and a discontinuity. While two sources led, one
sequence number had two names. A restarted edge held requests that its twin could have answered. All three showed with hls.js
behind the example nginx.

**Cause.** Names held the epoch, and the marks held too little for a successor to go on from, so it skipped ahead.

## Names and numbers
Marks now follow from the stream's time stamps and the last frame's marks (d67cf78), so a standby with the same encoder makes the
leader's cuts. They grew from 19 to 45 bytes a frame, which is 0.16% more at 8 Mbps and 60 fps.

| names | why not, or why |
| --- | --- |
| The epoch (f25bca8) | Changes at a takeover, and differs across a split. |
| The first leader's epoch, handed on | If one of two leaders loses a keyframe, it counts one segment fewer, and one name gets two contents. That is worse than the fault being mended. |
| A hash of each part | It is not known when the part must be hinted, nor by an edge that lists it as a gap. |
| **A hash of the segment's first packet and tables** | Equal exactly when the pictures are. Any frame carries it, and the one before. |

The middle two were not built. The price is that an edge cannot name segments that it missed whole, so it starts its playlist
again. That also deleted the code that guessed their lengths.

Two leaders with two encoders must use different numbers, and neither knows that the other lives. So a source that cannot carry
on jumps by at least 100,000, and usually by about a million. We feared that hls.js would put the new segments a million targets
along its timeline. By our reading it joins them on when the playlist begins in the discontinuity that it last saw, so the
playlist begins with a gap of 1 ms before the discontinuity, which also lets it be served with its first part. hls.js, ffmpeg and GStreamer's `hlsdemux` play on.
`playbin3` of GStreamer 1.22 stopped at a change of encoder with both designs.

## Measured
`bench/failover.py`, real processes on one busy 32-core machine, 30 fps, one-second groups.

| what is killed | f25bca8 | now |
| --- | --- | --- |
| the source, then each edge (`source edge-1 edge-2`) | waited in 2 of 2 runs, 2.4 and 2.5 s | never waited in 25 of 29 runs; the last 12, at 92ca0a3, were all clean |
| the source, with another encoder at the standby (`--two-encoders source`) | 0.6, 0.8, 1.2, 2.2 s | 0.8, 1.2, 1.3, 1.4 s |

Three of the four runs that waited ran side by side, and their logs show that the whole machine stood still for 0.4 s and the encoder
for about 2 s, after the last restart. The fourth waited 0.2 s and met a discontinuity; it kept no log, and we do not know why. Seven of the 29
had two-second groups.

When every process was stopped for 0.4 s and the encoder for 2.7 s, hls.js waited 3.7, 3.9 and 4.8 s, against 2.6, 3.5 and 3.9 s before.
With the encoder stopped for 0.4 s only, it was 0, 3.5 and 3.8 s against 2.0, 2.1 and 3.3 s. So the other failures cost no less than they did, and perhaps more.

## Parts
Parts used to end at a frame, so a still picture made one of 500 ms that was listed as 210, and a frame with no picture was taken
for an encoder's restart, which dropped everything up to the next keyframe. Parts are now fixed stretches of the segment. One in
which no frame starts holds a null packet; a larger part target was no way out, since it may never change and a picture may stand
still at any time. The stretches also keep two leaders' parts alike after one of them loses a frame.

## Tables and codec headers
Edges used to remember the tables and check them against a signed hash, so an edge that started after the only PAT served nothing.
The source now signs the packets themselves with each keyframe, 3 kbps at one a second, and adds parameter sets that a keyframe lacks.

## An edge that cannot answer
Holding a request for the first playlist was kind to a viewer of a lone edge, and stalled everyone behind a proxy. A 503 at once
serves the second; the first must ask again. An edge that is cut off still holds a reload for its very next part, because from there
it cannot tell that from a pause of the whole feed, and hls.js gives up after a few errors. So a twin that is cut off or frozen, and
not dead, still makes players wait.

## An edge that returns from its own outage

The test of hls.js after a cut-off passed in the release build, and failed twice under ASan. We first took it for a slow machine. It was the phase:
ASan moved the cut within the group of pictures. The edge came back with a playlist that opened with a gap segment and more gap parts, and
hls.js 1.7.5 could loop on those for good. We ran the test at each tenth of a group, by a local change that was not committed:

| after its own outage, an edge | runs | stuck for good | under 31 frames in the last 2 s, stuck ones included | stall of the others |
| --- | --- | --- | --- | --- |
| lists gaps up to its first part | 30 | 3 | 8 | 3.4 to 4.9 s |
| does so only if it returns on a keyframe | 10 | 0 | 7 | 3.7 to 4.6 s |
| **waits for a whole segment, like a new edge** | 30 | 0 | 3, with 27 to 30 frames | 3.7 to 5.8 s |

The choice costs a viewer about a second more at some phases, and a proxy turns to the other twin meanwhile. It was not the whole cure:
at about half the phases hls.js stalled a second time, with "GAP tag found", though the playlist had no gap. Its debug log showed why. It loads
the new playlist's segments whole, marks the first as a gap itself, seeks, and turns to parts. Its buffer ends with the audio, 45 ms short of the
segment's end, so it picks that segment again, and rests for 2 s or loads nothing for as long as the segment has parts. So the segments that start
within a target duration of the edge's return are now listed without parts once they are whole.

| listed without parts | runs | a second stall | fewest frames in the last 2 s | stall |
| --- | --- | --- | --- | --- |
| none | 4 | 3 | 17 | 3.9 to 5.0 s |
| the first segment | 16 | 3 | 8 | 3.6 to 5.0 s |
| **those of the first target duration** | 24 | 0 | 40 | 3.6 to 6.0 s |

These are release builds on a loaded machine, with phases picked to favour the bad ones. We did not repeat them under ASan.

The rule has a price, which the audit found as `hls: lacks N frames`. Its viewer followed only parts, so it missed a first segment that is listed whole
from the start, and a last part that came in one burst with its segment's closing. Every frame is served, in the whole segment, so the viewer was mended and not the edge.
Where such a segment has a gap, its good parts are not listed once it is closed.

## A source that restarts into a split

In the audit's chaos run with seed 97, a source restarted inside a split and led its side. The same pictures then had two sequence numbers, 19,982,306 and 22,408,475,
until the sides met. No name had two contents.

No design gives both sides one number. Sequence numbers must be consecutive, so they count keyframes, and this source cannot know whether one fell in the stretch
that it did not hear. It could carry on and hope, which is right when the stretch is short. When it is wrong, or when the encoder is another with the same
time code, a player that changes edge would repeat or skip a segment with no discontinuity to warn it. Numbers taken from the time stamps would need segments of a fixed
length, which cannot start at keyframes. So it keeps taking fresh numbers. Neither of the others was built.
