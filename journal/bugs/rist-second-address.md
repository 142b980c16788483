# rist-second-address

**Found** by an independent check of `f0c82e3`. Its case: A host has a floating address beside its own, and its RIST input and output listen on every address. An encoder and a decoder that call the floating one must work, as they do at the first (`control`).

**Mended** in `4342ec2`, which holds many changes at once; `cases/rist-second-address.py` passes from there on. Its cause and its test were not written down for this bug alone; [rist.md](../rist.md) tells of that part of the work.
