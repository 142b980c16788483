# A standby whose input was far behind replayed pictures

- **Found by** an independent check of the core, at a lag of 1.1 s. Later work mended that script, but in virtual time a lag of 1.1 s then lost 64 pictures,
  and any of 1.5 s or more still repeated all that it lagged by, at a takeover or a mere pause of the encoder.
- **Cause.** A source knew the leader's frames only until their deadlines. With a longer lag it found none in its input, took the encoder for another,
  and took its own late pictures for ones that the leader lacked.
- **Fix.** `PastPictures` keeps the first packets of the last 10 s. Input that the feed has had is no reason to lead, and is passed over where frames are
  signed, using no number. A standby that has just joined, and whose stamps are before all that it has seen, waits until it can tell. It signs no spares
  that cannot arrive in time.
- **Test.** `Lagging`: lags of 0.4 to 4 s either way, with the leader's death, a pause, a fresh standby, and the lead going there and back.
- **Cost.** A fresh standby with another encoder, whose stamps happen to be up to 10 s behind, waits that long at most. When a split heals and the lagging side
  wins, it skips what the other side has played, and a second more: 171 pictures at a lag of 2.5 s, all logged (simulated).
- **Left.** A lag of over 10 s passes for another encoder.
