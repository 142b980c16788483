# Behind the example proxy, half of the new streams went to a twin that was cut off

**Found** by an independent check. With one twin cut off for 7 s, two of four new `live.ts` viewers got a 200 and no pictures. `tests/cases/viewers/proxy-stream-from-cut-off-twin.py` shows it.

**Cause.** Only the playlist heeded `Lockstep-Gaps: refuse`, and the example did not send it for streams.

**Fix.** An edge that is cut off refuses such a stream with a 503. The example asks so first, and then without the header.

**Test.** `ViewerServerTest.AnEdgeThatIsCutOffLeavesAProxysNewStreamToAnother`.

**Left.** A twin that is paused still takes new streams: nginx has one timeout for an answer's head and its body, and a feed may pause. A stream that is already open stays with its edge.
