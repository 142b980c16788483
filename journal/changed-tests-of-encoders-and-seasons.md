# The changed tests of encoders, takeovers and seasons, read by someone who changed none

The verdicts are model-labelled. By reading, but for the last row, which was run.

| change | as strict? | verdict |
| --- | --- | --- |
| 01d3f4ba `AnEncoderOfUnstatedDelayCutsIn...` | Stricter on the pause (10 s less). It drops the 3 s lag and the check that no moment shows again | Right for the decided default. Nothing bounds the repeat now |
| 01d3f4ba nine scripts, the audit and the worlds state no `encoder_delay` | Stricter: they run the default | Right. `lab/takeovers/test_site.h:55` still states it, so most takeover tests skip the guard that failed in find 2 |
| 69c8769f `slower-backup-encoder-repeats` removed | **No** | Its old expectation contradicts the decision, but nothing replaces it, and no test runs its file. Keep it, allowing repeats up to the unstated 3 s and no other breach |
| 56b4da58 `OtherSound.AnotherEncoderCutsIn...` | Yes: the same inputs and check of gaps, and a tighter bound | Right. It is another encoder's sound, so the lower bound of 10 s guarded nothing in it |
| 10b8a60a, 804f0607, 44a37e79, 8baf6116 | No expectation changed | Only new tests. `ABackupMayLackOnlyTheLastFiles...` does not catch find 3 |
| 8ec420d6, two `PlanFollowerTest`s | Yes | Right: they cut off the new field to go on making an old file |
| 69c8769f, two takeovers | **No**: one dropped a fault and moved another, and one counted fewer frames | Against step 5. 14cce1ab undid it |
| 14cce1ab | Yes: both have their first bodies again, and `no_lease` is counted again | Right. The two new tests are weaker, and fine beside them. `AHotStandbysOwnEpochIsPlayedWhole` does not count frames missed after an edge's last |
| 11e74dd7 | Same bodies, disabled | Allowed by step 6. open.txt has both by 00424c08; the known issues name neither test. Both ran enabled in 0.5.0, so say that they are new failures |
| 149ab1ca, the seasons' excuses | **No**, for dark matches. The check of one signer is untouched, and the test is new since 0.5.0 | Each is a real limit, but three are wider than limits.md. `if (deaf)` also excuses a deaf *standby*, where the page says a leader. `is_between_rolls` trusts the product's `previous` however old, where the page says one round trip. `was_revoked_apart_` trusts the product's `is_stranger()`, skips the count of seats, and got no line on that page. Narrow them, or list them |
| 94013e99 `ATimeOutTakesNothingBack` | Yes: exact counts, still 150 in all, so none is missed | Right. The last answer is at 9.89 s and frames are held 8 s, so frames 0 to 18 were due by then: 19. A killed receiver would not have played the other 52 |
| a3a6e743 `scrambled-stall-loses-frames` | Yes: the same slack of 4, all must be logged, and a lower bound is new | Right: a picture that arrives over 1.2 s after its time cannot play on time. It lacks 26 with 24 overdue, clear or scrambled; 0.5.0 lacks 1, and fails it. It counts pictures, and does not check which. The docstring's "at most" leaves out the lower bound |
