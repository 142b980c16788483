# A control for all feeds was confirmed and never obeyed

Found by an independent check of the operator's tools.

**Cause.** Its version was the date of the machine where it was typed, and a feed's own control with a later one won.

**Fix.** The command asks the node for a version above every such control, and the node refuses a lower one. Controls bear the
date that the sources sign, not one host's.

**Tests.** `ControlTest.AControlForAllFeedsReplacesEachFeedsOwnOrIsRefused`,
`OrdersTest.AControlForAllFeedsIsObeyedWhateverTheDateWhereItIsGiven`.
