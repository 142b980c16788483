# Tables that recur made a standby unseat a sound leader

**Found** by an independent check, whose report follows. `tests/cases/sources/twin-tables-unseat-leader.py` showed it.

With two sources and no fault, a lumpy encoder makes the lead change; each time HLS gets a gap segment, live.ts drops to the next keyframe, and a false gap is logged.

Promise: VIEW-8, docs/redundancy.md (same encoder, inputs within 200 ms: edges see "Nothing"), FRAME-2, FRAME-5.

How it shows: `ffmpeg -re -i clip.ts -c copy -f mpegts udp://` (H.264 60 fps with AAC; it sends lumps of 0.3 s), copied to both sources, nothing lost. The lead changed 2 to 4 times in
26 s ("the last source's input lost frames that this one has"), in 4 runs of 4 with that clip (not with four other video clips). Each time frame numbers jump by 96 (16 PATs) with one frame logged as a gap,
a whole 1 s segment is listed as EXT-X-GAP, and live.ts lacks 5 to 41 pictures, though the edge has and plays every picture on UDP.
The script (standby's input 20 ms later, lumps that begin with the tables): 1 takeover, 27 frames logged as gaps, live.ts lacks 29 pictures; 3 runs of 3.

Cause (by reading; the trigger was measured): after 250 ms of silence the framer ends the frame, so the PAT and PMT that open the next lump are a frame of their own (376 bytes), and its bytes recur
every 16 tables. If the leader's copy reaches the standby before its own input does, Shadow::add() (src/core/source/shadow.cpp:27) searches back and takes the *old* equal frame for its twin.
holds_more_between() then finds 96 frames that the leader "lost", and the standby takes over from the wrong place. A frame with no stamp should be no twin except by counting.

**Fix.** One rule for this, [later-encoder-takes-over-late](later-encoder-takes-over-late.md) and [close-stamps-cost-a-keyframe](close-stamps-cost-a-keyframe.md): equal bytes prove a shared encoder, or a place
in its stream, only if they are another source's and hold more than tables, and the latest proof is the one that counts (`Shadow::Proof`, in place of two flags and a name).

- A frame of tables or padding is a twin only where counting from another twin leads. Landmarks had that rule already, but took the second packet of a long PMT for content.
- Within an epoch twins keep their order. A clip that loops within the intake's depth had been paired with its round before in the same way.

**Tests.** `ShadowTest.TablesThatRecurArePairedByCounting` and `ALoopedClipIsNotPairedWithItsRoundBefore` fail without the fix. The standby no longer takes over in the script, and no picture is lost or logged.
`HandoverTest`'s frames were four bytes that are no packet, and are now a packet each. What it asserts is unchanged.

**Cost.** A standby that has seen nothing but tables and padding does not know that it has the leader's encoder.

**Left.** The script still failed in 6 of 10 runs, since it counts any new epoch. At the second or third lump the leader opens one of its own, "the input broke while the other source was out of touch",
which costs no frame. It did so in 4 of 4 runs before the fix. By reading, the standby tells its numbers before it has answered as a lender, and so counts as
[out of touch](source-too-far-to-lend-counts-as-in-touch.md).

**Simulated,** before and after this fix and the six that came with it, on `worlds takeover --seeds 7000000-7000039`. Plain: 35 and 34 worlds kept every promise, with 132 and 232 frames missed.
With `--input-dropouts --input-lag --recurring-content`: 20 and 22, with 5,867 and 7,078. In both the rise is all in 7000005, whose leader is unseated for getting too little through.
The plain one was run at 13 latencies from 1,190 to 1,207 ms: its worst edge missed 18 frames in 4 runs before, and 95 in 8 after. Whether that is chance has not been traced.

**Traced later,** at this fix's commit and its parent, where the seed's worst edge misses 32 frames and 0. The figures of 95 and 18 did not come back. The two runs draw different dice from their first seconds, before any fault.
The takeover at 2.4 s costs nothing in either. The frames go at 32 to 34 s, with no change of leader, after the leader has been cut from a region, on paths that lose 10%.
The same world on 60 other seeds misses none in 44 runs before and 38 after. Its worst runs miss 9, 16 and 20 before, and 9, 20 and 25 after. At 24 latencies the worst were 10 before and 79 after.
So it is a long tail that both have, and chance may explain the rest. A guess that it comes of a relay moving below the follower's busy line was wrong: most runs that do so lose nothing.

**The epoch at the start** is still there. The leader looks for a lender every 200 ms, and the standby tells its numbers every 100 ms, so at first it can count as out of touch. Tables that open a lump have no stamp to show
that nothing was lost before them. To give the standby time to answer, or to take such a silence for no pause, would each let a leader reuse the name of a spare after a real dropout. Neither was done, for an epoch that costs no frame.
