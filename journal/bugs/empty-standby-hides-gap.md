# A standby with no input hid an outage

- **Found by** an independent check of earlier leads: 496 pictures missed, 193 logged.
- **Cause.** The standby led and said that it had no input. Its successor took that for a pause of the encoder, and left no numbers for it.
- **Fix.** A leader that has had no frame since it took over from one with input says since when. Whoever next has a frame leaves numbers from then on. `off-air` ends that.
- **Test.** `InputLoss.AStandbyWithoutInputHidesNoOutage`.
- **Cost.** If the encoder stopped too while no source could see it, the pictures that it never made are logged, as after a lone source's restart.
