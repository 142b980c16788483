# No alert for the key of an edge that was waiting for its right

**Found by** an independent check of the operator's tools.

**Showed.** Its key would expire two days before its match, and nothing fired.

**Cause.** An edge with no open feed reports nothing.

**Fix.** A relay or source passes the leader the certificates of its other peers that expire within two weeks. The leader checks them, and
gives them to the metrics and the wall. They make no node of the feed, since such an edge may never take it.

**Test.** `TelemetryTest.ARelayTellsOfTheExpiringKeyOfAnEdgeThatTakesNoFeed`, `Metrics.GiveTheKeyOfANodeThatIsWaitingForItsRight`.

**Left.** It needs one of the edge's servers to have some feed open.
