# `latency` took a value that darkened every site

Found by an independent check of the operator's tools.

**Cause.** Only the file's latency was checked against `encoder_delay`.

**Fix.** A source refuses such a control, and keeps its file's latency if one comes from elsewhere. The command waits until the
feed bears the new latency, and fails if it does not.

**Test.** `OrdersTest.ALatencyThatTheEncoderLeavesNoRoomForDarkensNobodyAndIsNotDone`.
