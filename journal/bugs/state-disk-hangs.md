# A hung state disk blocked the start and the stop

- **Found by** an independent check of the operator's tools (`state-disk-hangs-start`, `state-disk-hangs-stop`): no frame and no log line
  after 25 s, and no exit 20 s after SIGTERM.
- **Cause.** The main thread read the folder at the start, and joined its writers at the stop.
- **Fix.** Other threads read it. The start waits 3 s for the applied plan and 2 s for the rest, warns, and goes on as with an empty disk;
  the controls are taken up when the disk answers. A stop gives the disk 8 s, and the process then ends as it stands.
- **Test.** `ProgramTest.PlaysAndStopsWhileTheDiskOfItsStateDoesNotAnswer`.
- **Cost.** With a dead disk a restart is dark for 13 s. Shorter limits would lose the record's end on a disk that is only slow.
