# driver-loses-offload

**Found** by an independent check of `f0c82e3`. Its case: The servers' driver takes segmented sends without an error, and loses them; single datagrams pass (a firewall rule stands in for it). The edge must play from 8 s on: by itself, or once the line of configuration given as the argument is in the source's and relay's files. With `control` the kernel cuts the runs up before the driver.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/outputs/driver-loses-offload.py` passes from there on. Its cause and its test were not written down for this bug alone; [a-hosts-own-troubles.md](../a-hosts-own-troubles.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** A segmented send that the kernel accepted was taken to work.
- **Fix.** A link tries runs beside single datagrams, and sends singly if only those arrive. Outputs segment only with `offload=1`.
- **Test.** `Runs.ADriverThatLosesThemIsGoneRoundForAsLongAsItDoes` and `Outputs.ADriverThatLosesSegmentedSendsCostsNothing`.
