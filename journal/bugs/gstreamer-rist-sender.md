# gstreamer-rist-sender

**Found** by an independent check of `f0c82e3`. Its case: GStreamer's ristsink, left at its defaults, starts sending to a source that listens with the simple profile. On a perfect network nothing may be missing after the first second. With `control` GStreamer's ristsrc takes the stream and hands it over by UDP.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/peers/gstreamer-rist-sender.py` passes from there on. Its cause and its test were not written down for this bug alone; [rist.md](../rist.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** librist drops data until a report has come, and GStreamer's first comes late.
- **Fix.** Lockstep speaks RIST itself, and takes the data.
- **Test.** `RistInput.TheSimpleProfileTakesPacketsThatComeBeforeAnyReport`.
