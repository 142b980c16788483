# A picture that the encoder dropped costs the one before it (open)

An independent check of the mend of [two-pictures-joined](two-pictures-joined.md) found this regression.

**Showed.** With ffmpeg's `-flush_packets 0` on raw UDP and no loss, the edge logged three gaps in a run.

**Cause, by reading.** The mend let a picture that fills a skipped one's time count as joined for unpaced senders too. But such a muxer holds a picture's tail until the next picture comes.

**Tried.** [Sparing a tail that comes in one burst with the next picture](../trials/held-tail-is-no-joining.patch) saved two of the three frames, but two later ones were skipped in their place.
The mend stays, since a logged gap is better than a picture that is joined from two.
