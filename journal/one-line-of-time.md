# A frame's time is its place on the input's line, not its arrival

Figures are simulated unless they say otherwise.

## The problem

A frame's capture time was its arrival, less 50 ms at most. Whatever held a frame up made it late at every site, and nothing was logged.
Three guesses took some of that back: a backlog in the first 250 ms of a new SRT connection, a doubt of over a second from the reader, and a rest after each stop.
Independent checks found [six ways past them](bugs/held-up-frames-play-late.md).

## Options

| option | verdict |
| --- | --- |
| Redate datagrams in each leg, so that a hold-up looks like a freeze with kernel stamps | Weighed on paper. The framer judges damage by silences between arrivals, and the rest of a picture has no stamp to be dated by |
| Keep arrivals for a sender's usual lateness, and use the line only beyond it | Weighed on paper. A host that stalls every second would pass for a habit, and the two sources would have to agree on it |
| Every frame is on the line. A habit counts only where it would eat over two fifths of the slack | Kept. The line is the least delay of 4 s, which two sources have in common |

One clock in the framer serves all legs: merged legs share a line already, and a cut begins a new one.

A frame that is behind the line may be of a backlog or of a longer way, and only later frames tell. Deciding at once costs 250 ms of frames at each change that is longer than the latency,
or plays a backlog's head late. So such a frame waits, while those after it stay level. A burst ends the wait at once, so a hold-up pays nothing for it.
The same wait lets a new sender's first frames be dated backwards.

## Wrong guesses

- **A level is reached once.** A backlog that pauses passes through its old level again, and an encoder that falters hits one by chance: 2 of 200 random runs moved the line by over a second. Now three frames must rest on it.
- **The line may rise whenever the least delay is near it.** At the end of a slow drain that put frames 5 ms late.
- **An input that is behind for 4 s has useless stamps.** A faltering encoder is too, and two sources gave it up at different frames, 373 ms apart. It must also be falling further behind.
- **A frame that would come before the last is of a backlog.** B-frames without a DTS do so by habit, and were skipped.
- **The last lump tells the next.** An independent check of encoders sent lumps of 3 s and 1 s in turn, and lost 26%. The longest of a minute counts now.
- **A level may sink as far as it may rise.** The same check drained a backlog at 1.06 times its pace, which passed for a level and played 2 s late.
- **Any gain shows that a new sender has a backlog.** Thirty pictures a second, stamped as 25, kept a restarted source dark for 20 s. It must now gain 30%, so a slower backlog that a source has no line for plays late.
- **A PCR can be counted on by packets.** Across a loss it lags by the loss, which now passed for a hold-up. Just after one it runs ahead, and drew the line with it (`splits` 107).

## Cost

- Frames that an encoder itself makes later than the slack are now missed and logged. They used to play late.
- A sender of lumps has its frames played evenly, so they leave up to 320 ms sooner after their arrival than before. On real processes with lumps of a third of a second, none of 960 was lost.
- A new sender's first frames wait 100 ms, out of the time for repair. Those of an encoder that starts on UDP or RTP do not, since nothing has held them back.
- In 80 `splits` worlds with any options, 4,107 of 362,756 owed frames were missed, against 4,150 of 363,614 before.
- In 60 `hiccups` worlds, 1,146 of 349,312 owed frames were missed, against 8,306 of 352,110 before. The difference in what is owed is the frames that came too late.

## Left

A sender's first frames keep their arrivals if they are up to 20 ms behind, since they may be second fields. So a cut to a leg at the very end of its hold-up played one frame 15 ms late (`splits` 189).

libx264 with look-ahead at a variable rate falls seconds behind its stamps in each still, and lost up to 44 of 420 pictures on real processes, which used to play late.
Its arrivals are those of a line that is swamped and then drains, and [no rule was found](look-ahead-at-a-variable-rate.md) that tells the two apart in time.
