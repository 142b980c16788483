# `plan` and `check` passed a file that could not start

Found by an independent check of the operator's tools.

`status.monitors` needed `status.players`, which only the start looked at. The players are now part of the program, and the key is
ignored. `StatusSite.GivesMonitorsTokensOnlyUnderANameOfTheOperators` makes a site with monitors and no players.
