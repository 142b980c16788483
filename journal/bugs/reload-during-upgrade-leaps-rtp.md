# reload-during-upgrade-leaps-rtp

**Found** by an independent check of the mends to upgrades and lines, on real processes of `8d120b11`.

**How it showed.** An edge with an RTP output with `pace` and `pkt_size` is upgraded on air. 0.4 s later, while the old process still plays, a reload
changes that output's `ttl`. The new process replaces the output that was waiting for the old one's numbers, and they are lost. Right outcome: the RTP
numbers run on, as with an upgrade or a reload alone. With the argument `control`, the reload comes when the upgrade is over.

**Showed.** Each time: a leap of about 19,000 at an output with `pkt_size`. The control passes. The last release leaps too, as it does without the
reload.

**Cause, from the code.** The baton belongs to the first `Output`. `Output::await_baton` gives up when the reload stops it, and `Legacy` does not
carry the baton to its replacement.

**Fix.** The baton is kept with the receiver's numbers, which every output to that receiver shares.

**Tests.** `OutputHandover.AnOutputThatIsEditedMeanwhileGetsTheNumbers`, and the script of this name.

**Cost.** None.
