# A loan to the standby filled the leader's uplink

- **Found by** an independent check of the core. With 1% loss on the standby's input the leader sent 2.4 feeds more, and sites missed up to 112 frames in 25 s.
- **Cause.** What a loan lacked was asked for every 10 ms, whatever the round trip, and a loan went before the relays.
- **Fix.** A hole is asked for twice in a round trip. A leader lends only while its stated uplink has room for two more feeds.
- **Tests.** `InputLoansTest.ALoanOverALongPathIsLittleMoreThanTheFeed` and `ALeaderWhoseUplinkHasNoRoomLendsNothing`.
- **Cost.** Where there is no room, the standby's input stays unmended.
