# A variable frame rate let half a picture play

- **Found by** an independent check of the fix for [uneven-rate-costs-picture](uneven-rate-costs-picture.md), which caused it.
- **How it showed.** An encoder had left out pictures in three amounts. A raw UDP dropout then ran from mid-picture to a picture's start, the counter fitted, and 2,632 of 8,460 bytes played as a frame.
- **Cause.** Skips of three sizes made every other size pass for the encoder's. That was a guess.
- **Fix.** The rule is deleted. A skip of a new size after an odd picture is a loss, unless the tables' counter denies it.
- **Tests.** `HiddenLoss.AVariableRateExcusesNoLossOfANewSize`, in place of the test that demanded the guess, and `tests/cases/inputs/variable-rate-hides-cut-picture.py`.
- **Cost.** At a variable rate, one picture in 184 before a skip of a new size is skipped, where the skip is too short to span a PAT. `tests/cases/inputs/uneven-rate-costs-picture.py` still passes.
