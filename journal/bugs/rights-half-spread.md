# Half a table opened every feed, and stopped revocations being saved

Found by a review of the code and an independent check of the operator's tools.

New pages replaced old ones singly, and nothing was saved meanwhile (`half-spread-stops-saving`). Pages now give way only to a
whole table; see [rights.md](../rights.md). `HalfSpreadTables` and `ControlTest.PartOfTheFirstTableAllowsNothingAnywhere` hold
both.
