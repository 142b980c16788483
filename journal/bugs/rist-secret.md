# rist-secret

**Found** by an independent check of `f0c82e3`. Its case: A source's RIST input has a `secret`. Senders without it call in turn, in the clear, with each mix of GRE flag bits. The source must take nothing from any of them, and must then play a sender that has the secret. With the argument `control`, the only sender without the secret sets no flag, as librist's tools do.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/peers/rist-secret.py` passes from there on. Its cause and its test were not written down for this bug alone; [rist.md](../rist.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** librist looks for a key only if the sequence bit is set, and decrypts nothing when the nonce is 0.
- **Fix.** Lockstep speaks RIST itself, and with a secret takes nothing in the clear.
- **Test.** `RistInput.WithASecretTakesNothingWhateverTheHeaderSaysAndAnswersNobody` and `Tunnel.NoHeaderGetsAClearReportPastASecret`.
