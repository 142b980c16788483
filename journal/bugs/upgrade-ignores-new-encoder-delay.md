# An upgrade ignored a new encoder_delay

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** A source that was listed as `Restart` for a delay of 300 ms was upgraded instead. It was then `In force`, but frames left 1199 ms after they came, not 900.

**Cause.** The new program starts with the waiting settings, but places its input on the old one's capture times, which cancels the delay.

**Fix.** `upgrade` is refused while a new `encoder_delay` waits, so the source stays listed as `Restart`. The cost and what is left are as in [failed-upgrade-takes-up-waiting-plan](failed-upgrade-takes-up-waiting-plan.md).

**A lead.** With two sources that are restarted in turn, the check saw the delay slew to its new value at about 4 ms a second.

**Tests.** `PlanFollowerTest.AWaitingAddressOrEncoderDelayRulesOutAnUpgrade`, and the case of this name. That demanded that the upgrade succeed, and now accepts this one refusal too. Its verdict is unchanged.
