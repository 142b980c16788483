# Simple-profile RIST that could carry nothing passed check

- **Found by** an independent check of the clients: 0 of 240 frames, and a log that said only "listening".
- **Cause.** The profile has no sender that listens and no receiver that calls, and librist 0.2.7 cannot use it over IPv6.
- **Fix.** Those URLs are refused, with the cure: the main profile.
- **Test.** `StreamUrl.RefusesWhatTheSimpleProfileOfRistCannotDo`.
- **Cost.** A peer other than librist that could do it over IPv6 must now be given by name.
