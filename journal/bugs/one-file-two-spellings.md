# One recording under two names got every picture twice

- **Found by** an independent check of the operator's tools, with `match.ts` and `./match.ts`.
- **Cause.** Outputs were compared by their spelling.
- **Fix.** The file is refused if two outputs surely mix their bytes: one path, or one UDP destination from one port with one offset. Links
  cannot be seen from the text, so a recording also locks its file, and a second writer fails and says why.
- **Tests.** `ConfigTest.RefusesOneDestinationUnderTwoSpellings`, `Recording.UnderTwoNamesHoldsEachFrameOnce`.
- **Wrong guess.** Refusing two offsets to one port broke a test that measures an offset that way, so that stays allowed.
