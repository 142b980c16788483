# `--undo-since` left the thief's switch

**Found by** an independent check of the log of decisions.

**How it showed.** It said `Done`, and the decoder still got 120 frames of the wrong feed.

**Cause.** Only a list of kinds of fact was undone, and switches came later.

**Fix.** Every fact is undone but those listed as kept. Each switch is an item by itself, as each grant is, so another's later switch shields none of the thief's.

**Tests.** The script of this name, and `Undoing.TakesBackEachOfTheThiefsSwitchesAndCancellings`.
