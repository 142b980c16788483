# A recording on a hung disk lost frames in silence, and held up the stop

- **Found by** an independent review, and a check in the field's conditions: 208 frames dropped with no line, and no exit after SIGTERM.
- **Cause.** Only an output's own thread judged its health, and that sat in `write`. The stop joined it.
- **Fix.** The node's thread calls an output blocked once a call to its disk has taken 3 s, which is before any frame is dropped. At a stop,
  inputs and outputs get 2 s after the record is saved, and the process then ends as it stands.
- **Tests.** `Recording.OnADiskThatDoesNotAnswerIsNamedAndCountsAsFailing`, `ExitTimer.NamesTheStageThatTookTooLong`.
- **Cost.** A disk that is slow, not dead, loses what it has not taken by then.
