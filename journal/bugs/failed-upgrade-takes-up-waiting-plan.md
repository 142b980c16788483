# A failed upgrade left the old version with a plan that cut it off

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** A new `listen` waited for a restart, and its port was closed in the firewall. An upgrade failed, and the decoder got nothing for 14 s, though the command said that the old version played on.

**Cause.** The new program starts with the waiting settings, and so does the old one when it is started again. That takes 10 s to go back.

**Fix.** `upgrade` is refused while a new `listen`, `lines` or `public_address` waits, and says what to do.

**Cost.** Such a host needs its restart before it can be upgraded, even if the new address would have worked.

**Rejected on paper.** Starting the new program with the fallback's settings. A fallback does not say whether it is what runs, and lacks the feeds' settings that wait.

**Left.** The running program refuses, so an upgrade from 0.3.0 is as before, and the changelog has a step for it. Nor does it know of an edit of its own file that was not reloaded.

**Tests.** `PlanFollowerTest.AWaitingAddressOrEncoderDelayRulesOutAnUpgrade`, and the case of this name.
