# One wrong date deleted the record

**Found by** an independent check of the operator's tools.

**Showed.** With `keep_records = "30 d"`, a source that started 60 days ahead deleted yesterday, though it had logged that its date was overruled.

**Cause.** Retention went by the host's own clock.

**Fix.** It goes by the latest date that the host and most of its peers have reached. A host without peers deletes nothing, since a boot without a network is just when a clock is wrong.

**Test.** `tests/cases/account/wrong-date-deletes-the-record.py` and `Retention.GoesByADateThatThisHostAndMostOfItsPeersHaveReached`.

**Cost.** A host that is alone, or whose only peer's date is behind, deletes late. The warning of a filling disk still comes.

The date that a source signs was no option: a source that is alone takes its own, and edges and relays have none of their own.
