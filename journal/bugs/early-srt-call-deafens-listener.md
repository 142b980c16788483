# An SRT call in the instant of listening left the listener deaf

**Found** by CI, where `EachTransport.AListenerAnswersFromTheAddressThatWasCalled/srt` failed once: the caller got no answer for 30 s.

**Cause** (by reading; the figures below agree). A listener on every address learns from the first call which address to open. The kernel names that address only for datagrams that come after the socket has asked for it,
which is just after it is bound. An earlier call named 0.0.0.0, so libsrt was given a socket on every address. That took all later calls, and answered them from another address than the one called.

**Fix.** A call that names no address opens none. The caller repeats it.

**Test.** That test, run 60 at a time, did not finish within 6 or 8 s in 10 of 3,000 runs before, and in 0 of 4,500 after. No test forces the race.

**Cost.** Such a call is answered at its next repeat.
