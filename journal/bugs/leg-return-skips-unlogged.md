# The change back to a faster leg skipped pictures with no gap

- **Found by** an independent check of the clients: 53 frames were missing, and 9 logged.
- **Cause.** A leg that is over a second ahead takes over as a new sender, and nothing was counted across that.
- **Fix.** The merge notes which legs have had a picture in common. If the new one has the old one's stream, what its stamps leap over is a loss. Stamps alone
  would not do: two encoders that started seconds apart would be billed for the difference.
- **Test.** `TwoLegs.OneThatJoinsFarAheadShowsALoss`, and `ButNotIfItIsAnotherEncoders` for the opposite. `tests/cases/inputs/leg-return-skips-unlogged.py` shows it too.
- **Cost.** No frames, but the report now shows these.
- **Left.** A leg that is over 2 s ahead, and that the source has never heard before, takes over before it is known to have the same stream. That leap gets no gap.
