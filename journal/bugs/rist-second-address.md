# rist-second-address

**Found** by an independent check of `f0c82e3`. Its case: A host has a floating address beside its own, and its RIST input and output listen on every address. An encoder and a decoder that call the floating one must work, as they do at the first (`control`).

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/peers/rist-second-address.py` passes from there on. Its cause and its test were not written down for this bug alone; [rist.md](../rist.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** librist answers with a plain `sendto`, so from the host's first address.
- **Fix.** Lockstep speaks RIST itself, and answers from the address that was called.
- **Test.** `EachTransport.AListeningOutputSendsFromTheAddressThatWasCalled`. It fails when the fix is taken out. We had counted on `EachTransport.AListenerAnswersFromTheAddressThatWasCalled`, but that passed without the fix, since a RIST sender's data flows unanswered.
