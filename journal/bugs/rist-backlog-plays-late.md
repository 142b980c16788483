# After a cut of a RIST input, overdue pictures played late

- **Found by** an independent check of the clients: 29 frames up to 978 ms late with default settings, and 95 up to 3 s with a longer sender's buffer.
- **Cause.** A repair whose stamp was long past was given the time of its arrival, and so passed for a picture that had just been captured.
- **Fix.** A repair that is over 50 ms past its time stays lost, and its frame is a gap.
- **Test.** `Flow.ReleasesNothingLateThatASenderWithALongerBufferRepairsAfterACut`.
- **Cost.** Those frames. An input whose `buffer` is too short for its line now shows that as loss.
