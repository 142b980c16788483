# A variable frame rate cost whole pictures, though nothing was lost

**Found** by an independent check. `tests/cases/inputs/uneven-rate-costs-picture.py` shows it.

**How it showed.** A picture that fills its last packet exactly, as one in 184 does, was skipped as damaged if the stamps then made a step of a new size. The step was
logged as lost frames too. A clip of 601 pictures, thinned at random, lost one to six on every transport.

**Cause.** That is also how a loss of 16 packets before a gateway looks, and `PictureCheck::hides_loss` looked no further.

**Fix.** It takes two more things into account. If the skipped pictures would have had a PAT among them, and the PAT that follows the picture bears the count that was
due, nothing was lost. And an encoder that has made skips of three sizes has a variable rate, so that a fourth size is no sign.

**Tests.** `HiddenLoss.TablesThatCountOnShowASkipToBeTheEncoders` and `AVariableRateMayMakeAStepOfANewSize`, which fail without the fix, and `TablesThatEndALossDoNotVouchForIt`.

**Cost.** On a variable rate, a loss that every counter misses, and that ends exactly at a picture's start, passes until some other loss has shown.

**Left.** One of a stream's first few skips still costs such a picture, if it is too short to span a PAT or the muxer puts its tables inside pictures. Nothing tells that from a loss.

**Later.** The rule of three sizes let half a picture play, and is deleted: see [variable-rate-hides-cut-picture](variable-rate-hides-cut-picture.md).
