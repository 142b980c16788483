# A lost picture's packets joined the frame before

All figures are simulated. *Options* are `--input-dropouts --input-lag --recurring-content --new-routes`.

- **Found by** an independent check: `splits` 7500199 with the options, and later 7900076.
- **How it showed.** Two edges output frame 630 with 5,452 bytes for 4,136, which is one datagram too many, and logged no gap for it.
- **Cause.** The input was cut just after that frame's end, and came back in the sound and null packets of a later one. Only the next packet of video
  shows that a picture's start is lost. Until then the framer added all that came to the open frame, whose picture was whole, so it played.
  The split and the lag matter only in that the other source could not mend it.
- **Fix.** When a picture's start turns out to be lost, and any packet has come between the loss and that video, the frame before is damaged too.
  The loss is one that the transport tells of, or that another PID's counter shows.
- **Test.** `Damage.TheSoundOfALostPictureDoesNotPassWithThePictureBefore`, with and without the transport's word. `APictureKeepsItsOwnSoundAfterAHoleInThat` holds the other side.
- **Cost.** One more frame at such a loss, unless the other source has it.
- **Not tried.** The framer could hold those packets back until the next video, and give them to the lost frame. That would cost no frame.

Before and after, with [the fix for a repeated restart](lagging-standby-repeats-restart.md):

| worlds | kept every promise | with an altered frame | frames missed |
| --- | --- | --- | --- |
| `splits` with the options, 80 from 7900000 | 24, 25 | 1, 0 | 5,575, 5,568 |
| `hiccups --input-dropouts --recurring-content`, 12 from 7910000 | 9, 9 | 0, 0 | 75, 75 |

In 7500199 each edge misses one frame more.

## Left

By reading, and with no seed that shows them:

- On raw UDP nothing shows where the loss was if only null packets, or packets whose counters fit, come before the next video.
- If the input falls silent or starts afresh before any video comes, the frame ends with what it has.
- The checker takes any frame with a whole picture for right if an input was cut in that frame's time, so it sees this bug only where the cut begins just after.
