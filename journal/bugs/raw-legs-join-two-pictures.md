# Two raw UDP legs joined one picture to another's tail

**Found by** the random worlds: `mixed --any-options` 61000064, with one edge in each region.

**Showed.** A picture played with its right size and other bytes, after the leg on air had lost 200 ms.

**Cause.** The counter fitted, so only the next stamp showed the loss. The other leg then took over, and took the open picture for whole because its own copy was as long.

**Fix.** At such a change of leg, the open picture is skipped if it lasted over one and a half pictures' time.

**Test.** `scenarios/pictures/raw-legs-join-two-pictures.toml`, which showed it before the fix.

**Cost.** That picture, though the other leg had it. The next twelve frames still leave late.
