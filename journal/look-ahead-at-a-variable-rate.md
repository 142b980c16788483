# An encoder that looks ahead at a variable rate still loses pictures

An independent check of encoders ran ffmpeg with libx264 (`-preset veryfast -vsync vfr`) at 30 pictures a second, and at 5 for 3 s in every 8.
Since [frames keep to one line of time](one-line-of-time.md), a site skips and logs 44 of 480 pictures. 0.5.0 played them all, by their arrivals.

## What the source sees

The encoder gives out a picture when it has taken in about 17 more. So the silences of a still come before the pictures that were taken ahead of it, and the still's own stamps come afterwards.
These are from one run, read at a UDP socket:

| pictures | apart by arrival | apart by DTS | behind the line |
| --- | --- | --- | --- |
| up to 133 | 33 ms | 33 ms | under 10 ms |
| 134 to 148 | 200 ms | 33 ms | 170 ms, rising to 2,501 ms |
| 149 to 152 | 33 ms | 33 ms | 2,500 ms |
| 153 to 167 | 33 ms | 200 ms | falling to 4 ms |

Picture 138 is past the slack of 800 ms, and picture 141 past the whole latency. The first stamp that shows a change of rate is the PTS of picture 151, which comes 2.1 s after picture 138.
Until then the stamps and arrivals are just those of an encoder at a constant rate that has been slowed to a sixth, by its host or by its line. Those pictures must be skipped, and these are to be played,
and a source has to choose at least a second before it can know.

## Options

All were weighed on paper against that trace. None was built.

| rule | why not |
| --- | --- |
| Frames that keep coming, each later than the last, move the line | So they do at a swamped source. `machines/held-standby-parts-sites` gives a standby its input at half pace, and its sites would part again |
| The same, but only if each frame comes whole and a silence follows | A starved encoder sends so too, as does a slow line whose frames fit one datagram. Their backlogs would play seconds late. It also needs a least silence, so it misses a drop from 30 to 15 pictures a second, and two sources can fall on either side of it |
| Wait for the stamps | They come after the deadline |
| Learn it from the first still, whose stamps repeat its silences | That still is lost all the same. In later ones a real hold-up would play late, and a source that has just started would time pictures up to 2.5 s apart from one that has learnt |
| Learn the greatest delay, and move the line there for good | The feed would be 2.5 s later than its latency says, and after a restart it would not be |

## Decision

The pictures really do reach the source up to 2.5 s after their time. To play them is to play late and unevenly: half a second of motion spread over three, and then the still in half a second.
The promise is that late frames are skipped and logged, so the rule stays. [The reference](../docs/inputs-outputs.md#hold-ups) asks for a constant rate or no look-ahead.
By the rule for hold-ups, a latency whose slack covers the look-ahead's longest delay should also do. That was not measured.
