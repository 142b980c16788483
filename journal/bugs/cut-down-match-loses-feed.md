# Withdrawing a match took a feed of another, whose grant was cut down

- **Found by** an independent check of the wording `X but Y`, by reading.
- **How it showed.** Two matches share a feed and their times, and are granted to `europe but paris`. Withdrawing one from europe took that feed from the other too, without asking for `--force`.
- **Cause.** The check compared the holder's whole wording, and the withdrawal only its name.
- **Fix.** Both go by the name.
- **Test.** `RightsCommands.NorOfOneWhoseGrantIsCutDown`.
- **Cost.** None.
