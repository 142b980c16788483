# A standby that restarts in a split costs frames at its end

**Found** by an independent check, whose report follows. `tests/cases/sources/restart-in-split-heal-loses.py` shows it.

If the standby restarts inside a split and leads there, the split's end costs the other side's edges about 45 frames, though both sources have one encoder and inputs in step.

**Promise.** docs/promises.md: a split's end costs at most 12 frames. docs/redundancy.md: when two leaders meet, edges take the later one "once they have
played what they hold of the earlier". Its wait for a keyframe is for two encoders, or for the takeover itself.

**How it shows.** Kill the standby, split the network, start the standby, and heal after 4 s. Paths lose nothing. The edge beside the first leader, which had no fault,
goes dark 0.5 s after the healing and until the next keyframe. Most of the lost frames were captured before the healing, so it should have held them.
They are logged as "the source restarted or changed". Without the restart it loses none.

**Cause.** Not traced. Probably the restarted source has had no frame of the leader's and so passes for another encoder (d9c2ef1), and edges then give up the
earlier epoch's frames and wait for a keyframe (`Playout::why_barred`, src/core/feed/playout.cpp:516).

**How often.** 3 of 3 runs (44 to 47 frames; 17 with the healing nearer a keyframe), and once by chance in a random run on lossy paths (29 and 49).

**Last release.** It passes: the healing cost no frame in 2 runs.

No fix has been tried. The [likely cause](locked-encoder-cuts-in-without-keyframe.md) stays, since a skipped picture is better than one that is decoded from another encoder's.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). Each frame names the one before it, so edges go straight on into the other run.
