# srt-long-latency

**Found** by an independent check of `f0c82e3`. Its case: An SRT input holds more than 32,768 packets for its latency, as 200 Mbps does at 2 s and 50 Mbps at 7 s. Here it is 10 Mbps in single TS packets at 6 s, and the URL asks for buffers to match. Every frame must play, or `lockstep check` must refuse the URL. With `control` the latency is 3 s.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/peers/srt-long-latency.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** The buffer was fixed at 32,768 packets.
- **Fix.** It is sized by the latency; see [outputs-and-the-kernel.md](../outputs-and-the-kernel.md).
- **Test.** `SrtInput.HoldsAllThatALatencyRaisedByItsSenderNeeds`. It fails when the fix is taken out.
