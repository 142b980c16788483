# waiting-delay-darkens-every-site

**Found** by a review of the design, and shown on real processes by an independent check.

**How it showed.** A plan lowered `encoder_delay`, the restart was put off, and `latency 600ms` said `Done`. Both sites then got 0 of 150 frames. With a raised delay, the source withdrew a latency that worked.

**Cause.** A reload gave the host the whole new file. The source kept its old delay, but the checks of a latency read the new one. `site` was half in force too, by reading: twins' notes kept the old one while the channel took the new.

**Fix.** [One table](../../src/app/config/setting_table.cpp) says when each key takes effect. A reload derives from it the configuration in force, and shows no other to any part of the node. The guard in `Source::set_latency` is gone.

`ConfigTest.ALatencyWaitsWithTheEncoderDelayThatItGoesWith` and `tests/cases/suspects/waiting-delay-darkens-every-site.py` show it.
