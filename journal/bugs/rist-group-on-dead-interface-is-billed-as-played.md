# rist-group-on-dead-interface-is-billed-as-played

**Found** by an independent check of connectors, on real processes.

**How it showed.** A RIST output's interface to its multicast group was down for 8 s. Its 400 frames were billed as played, and nothing was logged.

**Cause.** Every error but a full buffer passed for success. That is right for one receiver, which asks again or is seen to fall silent, but a group need not answer.

**Fix.** A send to a group that the kernel refuses fails the output, as it does for RTP.

`tests/cases/billing/rist-group-on-dead-interface-is-billed-as-played.py` shows it.
