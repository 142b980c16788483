# A reload of a RIST output cost its receiver frames, unlogged

- **Found by** an independent check of the clients: ristreceiver lacked the whole second before a reload that changed `bandwidth`.
- **Cause.** The new output began a new flow, and librist then drops what it holds of the old one. The packets that were kept for repair went too.
- **Fix.** The flow, with its id, its numbers and its kept packets, belongs to the receiver and passes from output to output. So it also outlasts a new call.
- **Test.** `Reload.ARistReceiverKeepsItsFlow`. `tests/cases/peers/rist-output-reload-loses-tail.py` now loses no frame, in either profile.
- **Cost.** None is known.
