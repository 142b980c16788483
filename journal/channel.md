# An output that changes feed

## The problem

A taker has one decoder and buys matches on several feeds, and a blackout gives a region another programme. Outputs belonged to a feed, and two feeds
could not share an address. So a change was a reload at each site, on whatever frame that fell.

## Where the change is made

| option | verdict |
| --- | --- |
| A source publishes a switched feed for each group of sites | Rule 11 would hold for nothing. But 450 sites buy up to 450 different lists of matches, and the feeds come from several pairs of sources. Not built |
| Each edge chooses by a rule over the signed frames and the log | Chosen. It needs no new message |

An edge has one channel. A switch is the fact `host/EDGE/switches`, which views already carry to that edge alone. A fact for each group would
follow later changes to the group, but needs a new kind of view. A switch of 450 sites of two hosts is 900 small edits in one entry.

## The cut

The first idea was to pass the old feed until the new keyframe is written. Two things are wrong with that. The feeds have their own clocks and may be written by different threads,
so frames that are nearly due together go in either order. And a site that has lost the keyframe plays the old feed for a group longer than the rest, in the blackout.

So an old frame passes only if the new feed's cued frames show that the keyframe is due at least 8 ms later. Where that is unknown, nothing passes. A frame's marks
give the date at which its segment began, so a site that lacks the keyframe, or restarts, mostly goes on with the very next frame.

A match that runs over keeps the channel. The other rule, that the latest kick-off wins, would cut off every penalty shoot-out.

The new feed's tables are not put before its keyframe, since an output has only ever had whole frames. So the feeds should have the same PIDs.

## RTP and HLS numbers

To run on, a channel's number must be the feed's count plus a lead that depends on every earlier cut. An edge that was not there cannot work that out.

| option | verdict |
| --- | --- |
| Always the feed's own count, reached by forward jumps | It needs no state, but a receiver takes every switch for the loss of thousands of datagrams, just at the keyframe. Not built |
| Run on, and store the lead | Chosen. A twin that has both frames at the cut has the right lead, and knows that it has |
| A twin that is unsure asks the other | Built later, as [twins that compare](twins-compare.md) |

An unsure twin goes to the feed's own RTP count, and shows a trouble. To run on from its own last frame would put other bytes under numbers that its twin is using at that moment. Its
HLS tags depend on the lead, so no name has two contents. A switch to the same feed, or a pause of over 30 s between matches, joins them again.
**Until then such twins do not merge.** That was an open bug.

RTP stamps need no lead: they are the signed capture date at 90 kHz. A step of a source's date therefore shows in them.

## Drawing and billing

A site draws, and is owed, what it has a right to. A right to a match begins 5 s early, so a schedule of matches needs nothing new. To narrow a standing right to
the channel's turns, the sources would have to know which feeds an edge takes for the channel alone, and `local.toml` can change that. Not built: grant the feed from just before the switch.

At first a waiting feed's frames counted as played, by an output called `standing by`, so that the site would not look dark. That was a false bill: a studio feed that was on
for ten minutes was billed for the day.

| option | verdict |
| --- | --- |
| Count them as missed, since no output took them | Every site with a channel would be dark in all feeds but one |
| Count the time as not owed | It needs no column. But an edge that has not heard of a switch waits when it should play, and would excuse itself |
| Record them under a subject of their own, and report the time as `standby_seconds` | Chosen. It says only what the edge knows. Where twins differ, the one that gave the frame out counts |

Frames that an edge lacks while their feed waits still count as missed. It cannot say whose turn it was without them.

## Measured

- `tests/cases/outputs/channel-changes-feed.py`, with real processes: three feeds with groups of 30, 23 and 37 pictures, whose stamps leap 8,500 s forward and 9,000 s back. It has 4% loss, a relay killed at the first cut and
  a twin killed between the cuts. All three edges cut on the same three frames, every RTP step was 1, the twins sent equal datagrams, and ffmpeg and GStreamer
  showed every picture after the first group.
- `Switches.*` in `lab/sim` (simulated) runs the switcher over what ten edges played on the tournament's paths while a relay dies. The schedule there is the test's own, and not the log's.
  In two seeds of five cuts each, all sites gave out the same frames.
- That test has since given way to `scenarios/switches.toml`. There a switch goes through the log's vote, and the checker works out the cut from the encoders' own times, so sites that all agree on a wrong frame no longer pass.

Two wrong guesses showed in the first real run. An edge with `[viewers]` and nobody watching was reported to have missed 3 to 5 frames at each cut: the frames that
only waited were left to the viewers' output, which does not speak for an edge that has others. Two more were missed as it joined, while the earliest output spoke for the
waiting frames; now the deadline does. And both decoders showed about 30 of 932 pictures too few. Those were the first group, which came before any table, and no cut's doing.

## An edge that was cut off

The lab's checker found that an edge which was cut off while a switch was given and made showed the old feed when it was back, once for 24 frames: the feeds reach it before the log does.
In a blackout those are the pictures that it may not show. Now an edge that has heard no server for 2 s asks for the log's head when it is back. Until it has that, its channel gives out nothing that was
captured over 3 s after it lost touch, since a switch needs that much notice. What it had buffered still plays.

`scenarios/found/switch-while-cut-off.toml` (simulated) showed the wrong feed on 12 of 12 seeds before, and on none after. The price is the time to ask, even if there was no switch, and the checker allows 2 s for it.
A switch that is given in the last moments before the edge loses touch, and has not reached it, can still be late there by up to 3 s.

## A twin that asks

`trials/twin-asks-twin.patch` lets a twin that missed a cut ask the other for its numbers. It passes the tests in virtual time and `channel-changes-feed`, but has not run under sanitizers, and was never applied. [Twins that compare](twins-compare.md) took its place, and says why.
