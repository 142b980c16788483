# A picture that the encoder dropped cost the one before it

**Found by** an independent check of the mend of [two-pictures-joined](two-pictures-joined.md), which caused it.

**Showed.** With ffmpeg's `-flush_packets 0` on raw UDP and no loss, the edge logged three gaps in a run.

**Cause.** The mend let a picture that fills a skipped one's time count as joined for unpaced senders too. But such a muxer holds a picture's tail until it has a full datagram.

**Fix.** The sign does not count for an unpaced sender that holds tails by habit: most of its pictures begin inside a datagram, and they commonly stop for over half their time.

**Test.** `HiddenLoss.NorWhereSuchATailComesAMomentBeforeTheNextPicture`, and `inputs/dropped-picture-costs-whole-frame`.

**Cost.** For such a sender, a loss of a multiple of 16 packets needs another sign, as in 0.3.0.

**Left.** An older rule still skips such a picture if the next begins over 0.5 ms after its tail. With datagrams 1 ms apart, the test's stream lost 10 of 600 pictures.

**What failed.** [Sparing a tail that comes in one burst with the next picture](../trials/held-tail-is-no-joining.patch) saved two of the three frames, but two later ones were skipped in their place.
