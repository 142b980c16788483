# A lost picture's sound played as a frame of its own (open)

All figures are simulated. *Options* are `--input-dropouts --input-lag --recurring-content --new-routes`.

- **Found by** an independent check: `splits` 8100156 with the options. The last release has it too.
- **How it showed.** At 5.08 s every edge output 1,316 bytes, seven packets of sound from the middle of a frame whose picture was lost. The world also had false gaps from 5.1 s on.
- **Cause.** RTP input was cut in mid-picture, and came back after a long loss in the sound of a later frame. The silence ended the broken frame, and the sound opened a new one.
  The next video was a picture's start. A lost start is looked for only after a whole picture, and harm is laid only on frames with video, so nothing marked the new frame.
- **Fix.** If the first packet after a loss that the transport has counted opens a frame and is not a frame's start, that frame is damaged. Streams without pictures are left as they were.
- **Test.** `Damage.TheSoundOfALostPictureIsNoFrameOfItsOwnAfterABrokenOne`, with the broken frame ended by the timer and in a backlog. Both fail without the fix.
- **Cost.** That scrap of sound. In `splits` 8100130 to 8100179 with the options, and `hiccups` 7910000 to 7910007 with them, each world misses as many frames as before.
  Only 8100156 changes: it loses `corrupt` and `false_gap`, and keeps `missed` and `slow_recovery`, which begin earlier and were not traced.
- **What failed.** The first try marked the frame only if none was open. It passed its test and left the seed broken, since in a backlog the packet itself ends the old frame.
- **Wrong guess.** That the three seeds were the cases left by [the last fix of the kind](lost-pictures-packets-join-frame.md). The other two have [another cause](borrowed-tail-plays-as-frame.md).

## Left

By reading: the rule needs a counted loss of 4,096 bytes or more, so it does nothing on raw UDP. There a jump in the counters after a silence may also be an encoder that starts afresh with its tables.

## Undone

With its test. An independent check showed that the rule [skips sound and pictures that had arrived](loss-between-pictures-skips-sound.md), and that [a tail with a PCR](lost-pictures-tail-with-pcr-plays.md) still played.
A scrap of the encoder's own sound is no worse than that. A sound rule must first know that a picture was lost, which only the next video shows.
