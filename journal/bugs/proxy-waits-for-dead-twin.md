# Behind the example proxy, a twin that hangs or loses power stalls the players

**Found** by an independent check of the clients: requests waited 20 to 24 s, though the other twin had everything.

**Cause.** The example had no read timeout, kept its connections, and never set an edge aside. A timeout alone would not do, since a reload is rightly held for three target durations while the feed pauses.

**Fix.** Two passes. The first allows 500 ms, and sets a failing edge aside for 10 s. What it cannot get goes to a patient pass on fresh connections.

**Test.** `Players.NginxPassesOverAnEdgeThatTakesRequestsAndAnswersNone`. In the script the longest request now takes 0.5 s.

**Cost.** While a twin is silent, one request in 10 s waits 500 ms. A hung twin can still hold up a new `live.ts`, or a request that the other cannot answer.
