# Changing encoder only at a keyframe

## The problem

A standby with its own encoder starts its epoch at a keyframe. But when a split heals, the losing side's
edges join that epoch in its middle, and their decoders showed garbage until the next keyframe. The audit
found it. The simulator's checker had no rule for it, and counted those frames as played.

## Options

Only the last was built (`5dea2d0`).

| option | why not |
| --- | --- |
| a field in the charter, beacon or seal | older nodes encode a record again to verify it, and so would reject it |
| a second signature after the seal | 72 bytes a frame, and a relay could strip it |
| the edge compares the two epochs' digests | it needs both epochs' frames of the same moments, which an edge that was cut off lacks |
| a flag, "not the previous epoch's encoder" | the winner often opens another epoch at the heal, and the previous epoch need not be the one that an edge played |
| a name for the encoder, at the end of the frame's marks | |

Marks are signed bytes that relays do not read, and the beacon already hands the newest to a successor. The
first encoder has no name, so with one encoder not a byte changes. With real processes, a relay and an edge of
`15f8ef8` played across a cut-over to a named encoder, from the same frame as a new edge.

## What it costs

All figures are simulated. In 200 cases of `two-encoders`, the worst edges skip 4,469 frames against 4,255,
and the worst case 139 against 109. The 200 cases of `takeover` are unchanged.
The checker excuses that wait, so it is not among the frames missed. In takeover world 87 with a second encoder,
a standby unseats a healthy leader, and far edges are still waiting for a keyframe, one in 2 s, when the run ends 74 frames later.
Playing the old epoch's buffered frames up to the keyframe would shorten the gap. It was not built.

## What we guessed wrong

We took the healing split for the only case. The checker's new rule (`197b40a`) found two more, in which the
source itself did not know that its encoder was another:

- A standby that had been out of touch for 2 s no longer held input of the same moments as the leader's
  frames. It now remembers what it found until a frame matches.
- A source that had to lead within a second of its restart had compared nothing. If the leader's frames
  bear a name, the feed has two encoders, and it waits for a keyframe.

If they bear none, always waiting would cost a feed with one encoder up to a group of pictures, so at first that source started
between keyframes: in 3 of 2,000 fresh takeover worlds (10682, 10719, 11633). But one encoder's time stamps advance with its
capture times, so two frames of different moments are enough to tell. Only two encoders with one time code still pass for one.
That still took one of the leader's frames, and in world 900279 a restarted standby had none: they had all expired. The beacon now
carries the stamps' offset from feed time (`5d707f6`), and the encoder's name is a field of the seal, as the wire was free to change.

The wait also made one old rule dear. An edge passed over a new epoch's frame that was due within 4 ms of the last,
as a copy. When that was the keyframe, it now lost the whole group, and `takeovers_test` failed with a gap of 850 ms.
Another encoder's keyframe now need only be later. That let it leave 0.1 ms after a picture that was truly a little newer
(world 10621), so the old encoder's frame of the same moment now makes way for it.
