# An encoder that was set lower kept the next feed out

Found by an independent check of transport.

**Showed.** An edge with twice the room that both feeds needed missed all 2,384 frames of the second.

**Cause.** Edges admitted feeds by the highest rate of the last hours.

**Fix.** They admit them by their present rates. A past rate only weighs in sharing what is spare.

**Tests.** `PartialFault.ARateThatIsPastShutsNoOtherFeedOut`, `DownlinksTest.ARateThatAFeedCouldReturnToGetsOnlyTheRoomThatIsSpare`, and
the script of this name.

**Cost.** [Partial faults](../partial-faults.md) has the figures, what failed and the wrong guesses.
