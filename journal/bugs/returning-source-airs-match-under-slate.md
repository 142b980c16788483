# An only source that had missed `slate on` aired a second of the match

**Found** by an independent check under load. `tests/cases/sources/returning-source-airs-match-under-slate.py` shows it.

**How it showed.** The source was cut off while the command was given at a relay. On its return each site played 63 to 76 pictures of the match.

**Cause.** The command was checked only where frames are signed. The frames that the source had signed in its last second alone were still in time.

**Fix.** `SlateGate`, at each edge, takes no frame of the match that was captured over a second after the edge learnt of the command. Frames that follow the slate pass,
since the edge may hear of `slate off` last. So do those of a source with no clip.

**Test.** `SlateGate.BarsTheMatchOfASourceThatMissedTheCommand`.

**Cost.** Those frames are a logged gap. A source that returns within about 2 s of the command can still air that first second.

**Mended since.** That second is now allowed only to a source that the edge has heard throughout it, with no silence of 0.5 s. `SlateGate.ASourceThatWasOutOfTouchGetsNoTimeToHear` shows it, in virtual time only.
To allow none at all would make a gap of any plain `slate on` that reaches an edge before the source.
