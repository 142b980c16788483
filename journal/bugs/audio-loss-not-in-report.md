# audio-loss-not-in-report

**Found** by an independent check of `f0c82e3`. Its case: For 3 s the datagrams that hold only sound are lost before the source, so every site is silent. The morning after, the sealed report for that time must show something: a gap, a spoiled second or a remark. `control` loses video instead, and passes.

**Mended** in `4342ec2`, which holds many changes at once; `cases/audio-loss-not-in-report.py` passes from there on. Its cause and its test were not written down for this bug alone; [one-account.md](../one-account.md) tells of that part of the work.
