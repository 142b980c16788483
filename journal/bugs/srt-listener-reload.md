# A new SRT listener found its port taken by the old one

- **Found by** a study of tests that fail now and then: a false `output_failed` in 9 of 120 changes of passphrase. An independent check of the clients
  found that it cost every site 6 s (`srt-listener-reload-dark`).
- **Cause.** The new listener started before the old had stopped. With a receiver connected it failed every time, since libsrt keeps a
  closed socket for seconds.
- **Fix.** An input or output waits on its own thread for those whose port or peer it takes. A listener shares the port with sockets that
  this process has just closed, and takes their addresses over at once.
- **Tests.** `Reload.AWorkerBeginsOnlyWhenThoseThatItReplacesHaveEnded`, `Reload.AnSrtListenerNeverFindsItsPortTakenByItsFormerSelf`.
- **Wrong guess.** That the order alone would do. The second test still failed 3 times in 3 changes.
