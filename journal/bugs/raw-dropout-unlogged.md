# One raw dropout in 16 passed for the encoder's pause

- **Found by** an independent check of the core: 18 pictures lost and none logged, since the video's counter happened to fit.
- **Cause.** The other counters show such a loss only after the next picture has begun. They were waited for only while a second source was out of touch.
- **Fix.** On raw UDP, the picture after a skip in the stamps always waits 120 ms for them, unless the latency is under 480 ms.
- **Test.** `InputLoss.ARawDropoutIsLoggedEvenIfTheVideosCounterFits`.
- **Cost.** Those 120 ms come out of the time for repair, after each skip of the encoder's too.
