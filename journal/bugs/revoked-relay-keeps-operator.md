# A revoked relay kept an operator from being revoked

- **Found by** an independent check of the fix that asks every relay before an operator is revoked, which caused it.
- **How it showed.** After `revoke` of a planned relay, `revoke` of an operator was refused for good, and her key went on working.
- **Cause.** The node waited for every relay of the plan, also one that can never answer.
- **Fix.** It does not wait for a host that has no link, and whose keys are revoked up to the plan's date or later.
- **Tests.** `ControlTest.WaitsForNoRelayWhoseKeyWasRevokedAfterThePlanWasMade`, and `tests/cases/decisions/revoked-relay-keeps-operator.py`.
- **Cost.** A relay whose key was replaced by hand since the plan is not waited for either, while it is off. Nothing that a node holds tells it from one that is gone.
