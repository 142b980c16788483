# new-source-between-matches-parts-twins

**Found** by an independent check of what clients send and get back, on real processes of `4bfc606f`.

**How it showed.** Two sites of two hosts each have bought two matches on one feed, over a minute apart. Between them no node draws the feed, and its
only source is replaced: it restarts with an empty state folder. It then counts from the start, and each host counts on from its own last datagram of
the first match. For all of the second match, twins send other bytes under the same RTP numbers, and no trouble is logged. Right outcome: any two
edges send the same RTP datagrams, and numbers go on higher when the only source is replaced. `control` restarts the source with its state folder.

**Seen.** In every run so far (2 of 2). Twins gave other RTP numbers to 590 of 594 frames of the next match, at both sites. The four hosts were 4 to
35 datagrams apart, so one number bears different bytes on a 2022-7 receiver's two legs. No trouble names it. These are the feed's own outputs, not a
channel's. Control (disk kept): 0 frames.

**Cause (by reading).** Relays close an unwanted feed after `kKeptUnwanted` (src/core/host/host_feeds.cpp), and only sources store an epoch
(`Memory::review`). So nobody tells the new source the old counts, and it counts from 0. Each edge's output outlives the feed, and
`RtpNumbering::number` (src/core/egress/rtp_numbering.cpp) keeps a private `shift` from its own last and first frames, for good. A new timeline should
go through `RtpSeam` to the feed's count, as after an edge's restart.

**Not yet mended.** `tests/cases/record/new-source-between-matches-parts-twins.py` shows it.
