# An emptied looped clip spun a core

- **Found by** an independent check in the field's conditions: 94% of a core until the clip was back.
- **Cause.** Having played once counted for every later round.
- **Fix.** A round that plays nothing fails the input, which is opened again with the usual pauses. No round takes under 5 ms.
- **Test.** `FileInput.SaysThatItsLoopedClipWasEmptiedAndPlaysItAgainOnceItIsBack`.
