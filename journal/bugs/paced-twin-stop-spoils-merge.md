# Stopping a paced twin spoiled pictures in the merge

- **Found by** an independent check of the clients: 10 frames not whole after six clean stops.
- **Cause.** The last, short datagram left at once, 1 to 3 ms before the twin's whole one of that number.
- **Fix.** At a stop it waits until the twin's is due, and the skew gate on top.
- **Test.** `Cutter.TheShortDatagramOfATwinThatStopsComesAfterTheWholeOne`.
