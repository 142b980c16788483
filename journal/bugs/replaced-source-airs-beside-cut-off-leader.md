# A source that a plan put in a cut-off leader's place aired beside it

- **Found by** an independent check of the mended lease. 0.5.0 did not have it.
- **How it showed.** The leader was cut off with most of the seats. On the other side, a plan replaced it. Two sites aired different encoders for 19 s, until the run ended.
- **Cause.** A source that was not on the roll dismissed any listed source that had left the plan, with no fence. The standby's vote then sufficed.
- **Fix.** It does so only if every source on the roll has left. If one stays, the new source needs its vote and most of the seats.
- **What failed.** Never dismissing without a fence. A feed that a plan moved to other sources altogether then stayed dark, where 0.5.0 plays (`former-source-as-standby-darkens-feed`, 4 of 4 runs).
- **Test.** `tests/cases/lease/replaced-source-airs-beside-cut-off-leader.py`. The random seasons do not draw this trigger yet.
- **Cost.** None seen: all 18 scripts of the lease pass, run once each.
- **Left.** By reading, a plan that replaces all of a feed's sources during a split can still give two signers.
