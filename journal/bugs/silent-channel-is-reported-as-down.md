# A channel that was rightly silent was reported as down, and made its site dark

**Found by** an independent check of a newcomer's day: `silent-channel-is-reported-as-down` and `idle-channel-makes-playing-site-dark`.

**Showed.** After a match, all time was unrecorded for the channel's decoder. One dropped frame then made the status say `delivers nothing` for 5 s.

**Cause.** The channel stayed among the outputs of the last feed that it had carried, so the record awaited its word on every frame.

**Fix.** It is a feed's output only until that feed's turn is over, and its receivers have played what they hold.

**Test.** The scripts.
