# A picture that the encoder dropped cost the one before it

An independent check of the mend of [two-pictures-joined](two-pictures-joined.md) found this regression.

**Showed.** With ffmpeg's `-flush_packets 0` on raw UDP and no loss, the edge logged three gaps in a run.

**Cause.** The mend let a picture that fills a skipped one's time count as joined for unpaced senders too. But such a muxer holds a picture's tail until the next picture comes.

**Fix.** An unpaced sender's tail that comes in one burst with the next picture was only held. A true joining that ends in the same way passes again.

**Test.** Only the script of this name.
