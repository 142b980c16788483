# dvb-audio-stops

**Found** by an independent check of `f0c82e3`. Its case: The only audio track is AC-3, signalled the DVB way: private data with a descriptor. It stops for 11 s, which must count as a TR 101 290 PID error. `302m` uses SMPTE 302M audio, and `control` signals AC-3 the ATSC way.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/sound/dvb-audio-stops.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** Sound was known by its stream type alone, and DVB signals it as private data with a descriptor.
- **Fix.** The descriptors are read too.
- **Test.** `Health.AbsentSoundCountsHoweverItIsSignalledUnlessItMayRest`.
