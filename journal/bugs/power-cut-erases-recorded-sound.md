# After a power cut, a start erased all recorded sound since the last picture

Found by an independent check of connectors.

**Showed.** A recording of sound alone had a slate 28 s before its end. The next start removed those 28 s.

**Cause.** Without a note of the last write, `remove_cut_frame` took the last picture for the start of the cut frame, however much sound followed it.

**Fix.** The search back stops after a second of other stamps. Only the broken packet is then removed, as in a file with no picture.

**Tests.** `Recording.KeepsTheSoundSinceAPictureThatIsLongPast`, and the script.

**Cost.** The last frame of sound may stay in part.
