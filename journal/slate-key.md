# A slate is a leg that is open only while it is needed

The slate has since moved out of the legs: see [slate-at-the-leader.md](slate-at-the-leader.md).

**Problem** (issue 61). A slate was a looped file as a second leg. It ran all the time, so it stood on the wall as "only a fallback" while the encoder was well.
Each round was a new sender, which could cost a frame. No command could put it up.

**The design.** `io::Legs` opens one more leg when no other has had a picture for 1 s, or `slate on` is in force, and closes it once another has taken over.
From the chooser on it is the slate leg that we had: the same cut, mark, account and rules between two sources. While it is closed, a feed with one leg takes
the very path that it takes without a slate. The command is a control like `ban`.

Only this design was built. The others were set aside by argument, and have no figures.

| choice | instead of | why |
| --- | --- | --- |
| open the leg on demand | a leg that always runs, with its alarms hidden | It starts at a keyframe at once, and costs nothing while idle |
| the clip is in memory | reading it when it goes up | A disk fails at the same moments as an input does. It also puts the player in the core, in virtual time |
| stamps and counters run on | a new sender at each round | With no seam there is nothing to lose a frame at, and decoders do not restart every few seconds |
| PCRs are made from the DTS | shifting the clip's own | At a constant rate they span more or less than the pictures do, and would go back at a loop |
| leave out sound that may outlast the round | holding the last picture for it | The picture rate stays exact. Cutting inside a PES packet would need a parser for each codec |
| wait 1 s | the 300 ms of other legs | A standby with the match takes the lead in 0.5 to 0.7 s, so the slate does not flash up first |

**Who knows that a feed has a slate.** A source refuses `slate on` by the clips that it holds. A command with a key, or the API, may have no source beside it,
so a plan's table states `table/slate/FEED`. A set with no plan, commanded away from its sources, cannot be refused; its sources show a trouble.

**A wrong guess.** We expected the input to wait 2 s before it ends the slate, as it does with a looped leg. It does not, since the slate has no rank, and that is
better: the test's match came back 2 s sooner (simulated). But the 2 s had also given a leg time to show that it has keyframes at all. So the end of a slate
now waits up to 30 s for one.

**Measured.** `tests/cases/sources/slate-key.py`, one run: two sources, a clip of 1 s with B-frames, four changes and two killed sources. ffmpeg decoded 1,093 of 1,093
pictures, and the slate's stamps stepped by one picture through every loop that was checked.

Other clips of ffmpeg's looped for 8 s each with no gap: MPEG-2, a constant rate, HEVC with AC-3, 59.94 fps, and a single picture. One of 1 fps lost no picture, but after
30 fps the edge logged a stall in each pause, and the wall counted 399 frames as missed. So a clip with under 5 pictures a second is refused.

**The tables.** At first the input came back at its keyframe's first packet, and so without the tables just before it. If its muxer set no random-access flag, that one frame
was not marked as a keyframe. Now the leg's last PAT and PMT go first, with the counters that they had, as a frame of their own. To start a few packets earlier instead would help only with
muxers that put their tables just there.

**Without a plan.** A `slate on` that nobody can vouch for now says so. To refuse it was the other choice, but an operator who cannot reach the source needs the slate most,
and a source with no clip only plays on.

**Left.**

- The clip keeps its own PIDs and codecs, and nothing warns if they are not the feed's.
- The lab's worlds still use the looped leg, since its checker knows a slate's frames by their stamps.
