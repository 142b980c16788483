# The input's last wrong answers

All figures are simulated.

**Problem.** [Certain sizes](certain-sizes.md#not-mended) left four kinds of wrong output untraced, and two false gaps were known. Each was traced in a print of every datagram and frame.

## The rules

| rule | what was wrong | world | cost |
| --- | --- | --- | --- |
| A leg without pictures goes on air only with bytes that came 10 s after the last that aired | The wait went by the present time. A leg that had brought five datagrams and stopped aired them 6 s later | `RandomLegs` 1121 | Up to a second more of that wait |
| A leg whose picture begins like one that has aired is not known to be another stream. Of two streams, the later says whether they are apart | The first leg aired one broken picture, too little to place the second. They passed for two encoders, so a third leg could go back into the hole between them | `RandomLegs` 1385, sound alone | See below |
| Until the tables come, a scrambled frame beside a loss is skipped | No check followed its video. A picture's tail passed for a frame once the sender was over a second old. One leg is enough for that | `RandomLegs` 1385, scrambled | A frame at each such loss |
| A frame that a silence ends inside a piece of sound waits up to 700 ms, and is then skipped. A slide is not | The sound's stated length showed that more was due, and nothing read it | `splits` 81006019 | That frame. So also the last before a stop, if its sender holds the end of the sound back |
| A loan is not timed by pictures that its lender had in one burst | None of them was punctual, so the lag came out too small. The checker named 16 ms for the first frame, and a unit test shows 106 ms | `splits` 82000171 | That loss may stay a logged gap. It does in the test, and the world misses nothing |
| An edge logs none of a new source's numbers by its beacon, while that source has input and none of its frames has fallen due | The beacon vouched for them before the first keyframe had come, and only that shows that they are repeats | `TwoMuxersFarApart`: 531 frames before, 0 after | A true gap is logged at that keyframe. The stall is logged as before |
| With no bookmark, an edge's first gap goes back no further than its own start | A restarted source leaves numbers from its last stored beacon on, and the edge logged them all | A unit test | None |

The 1,000 worlds of `RandomLegs` play 568,724 pictures. The last entry had 569,086, so the first three rules together cost about 0.06%.

The last rule's cause was read from the code. The real run that showed it was not repeated, and a simulated kill of all hosts did not show it, since the source began again at frame 0.
No report billed that gap: one before a run's first frame is only information, which the record leaves out.

## What stays among the limits

A frame that a silence ends after a whole picture or a whole piece of sound still plays, and so does a picture that stops at its muxer's first padding.
[The limits](../docs/limits.md#what-an-input-cannot-show) have the argument. These rules were weighed, and none was built:

| rule | why not |
| --- | --- |
| Skip the frame if its last datagram was full | It costs the last picture of one clip in seven, and still misses sound that follows a short datagram |
| Skip it if the stream has null packets | That would close those streams alone, and cost the last picture of every clip from `ffmpeg -muxrate` |
| Always wait 700 ms | It moves the bound, and takes 450 ms from the repair of every slide |

## Wrong guesses

- We expected to remove the merging of scrambled legs. None of the three causes was in the merge, and the legs of both seeds were seconds apart.
- We took 81006019 for a hold between a picture and its sound. The hold lay inside the sound, which is why a rule could close it.
- We expected the lagging standby to need a `hole`. The edge already settles a new epoch's numbers at its first new picture, and only the beacon went round that.
