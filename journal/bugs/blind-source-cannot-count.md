# Pictures that a parted source never had, just before the encoder stopped, are in no gap (open)

- **Found by** the random worlds: `splits` 5200054, and 7410040.
- **How it showed.** One side's edges log a stall and a resume, but no gap for 8 pictures that the other side played.
- **Cause.** In a split, the source's input is cut between two frames, at 1.315 s. The encoder stops at 1.640 s, and restarts at 2.194 s with new time stamps and counters. Nothing that the source then gets tells of the 8.
- **No fix is possible while the split lasts.** Take the world from `--print`, leave out that cut, and stop the encoder from 1.315 s to 2.194 s. No picture is lost there, and every promise is kept.
  Until the split ends, the source and its side log the same lines at the same instants in both worlds (simulated). So a gap that is right in one is false in the other.
- **Afterwards.** If the other side wins, these edges' numbers jump by 8 with no picture skipped. But numbers also jump where a source has guessed or left room, so a gap logged then would be a guess. It was not built.
- **Like it.** In `splits` 7410026 a parted standby's input is cut for 66 ms, and it leaves no numbers for the two pictures. We take it to be a loss that no counter shows, but did not trace it.
