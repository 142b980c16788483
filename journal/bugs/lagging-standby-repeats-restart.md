# A lagging standby repeated the pictures after an encoder's restart

All figures are simulated. *Options* are `--input-dropouts --input-lag --recurring-content --new-routes`.

- **Found by** an independent check: `splits` 7500000 with the options.
- **How it showed.** Two edges played 40 frames a second time, and two more out of order.
- **Cause.** The encoder restarted in a split, and those edges played 0.7 s of its new run before their source froze. The standby's input was 2.8 s behind,
  and the first frames that they got from it were the start of that same run. They knew the bytes, but pictures from the start of a run pass,
  since a clip may begin again. Only an earlier match would have shown the lag, and the split had kept those frames from them.
- **Fix.** If the edge saw the run begin under 10 s ago, at a fall of the stamps and with pictures that were new, equal bytes from a later epoch are a repeat.
- **Test.** `PlayedPicturesTest.ButNotAnInputThatGoesLateThroughARestartThatWasPlayed` fails without the fix. The three after it hold what must still play.
- **Cost.** A clip that really does begin again within those 10 s, in a new epoch, is skipped as far as it had played.
  That world now misses 21 frames an edge for 20; the new one is damaged at the input 26 s later. It still plays apart, and numbers one segment otherwise.
- **A wrong guess.** That the standby's encoder had run on, and the edges had gone back to its older run.

## Left

With inputs over 9 s apart, or at an edge that did not play the run before, such a restart still looks like a clip that begins again. No seed shows it.
