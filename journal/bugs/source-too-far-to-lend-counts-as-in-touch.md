# With inputs over a second apart, a leader's RTP count fell short of its standby's

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: `splits` 5000048, 5000050, 5000075 and 5000117. Twins' numbers differed for a second or two after a dropout.
- **Cause.** A leader that loses input leaves no margin if the other source is in touch, since that one has lent whatever it had. A source whose input is far off is in touch and lends nothing.
  Its spares, or its own next epoch, then counted the frames that the leader had lost, and the edges that played those ran ahead of the rest.
- **Fix.** A source that goes on numbering the same encoder's frames, but has not answered as a lender, counts as out of touch.
- **Test.** `TooFarToLend.TheLeaderLeavesNumbersForWhatTheStandbyMayHaveHad`, which fails without the fix. At lags of 500 and 700 ms it passed without the fix too.
- **Cost.** With such inputs, a loss at the leader makes the sequence jump, and may open a new epoch.
