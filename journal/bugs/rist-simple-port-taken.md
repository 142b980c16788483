# A taken second port of a RIST input crashed the source

An independent check of the clients found the SIGSEGV, inside librist. Lockstep now speaks RIST itself (`../rist.md`), and a taken port is a
failed input like any other. `RistInput.TheSimpleProfileWaitsForItsSecondPortToo` holds that.
