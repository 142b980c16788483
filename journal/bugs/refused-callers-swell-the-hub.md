# refused-callers-swell-the-hub

**Found** by an independent check against outside programs, on real processes.

**How it showed.** Eight receivers with an old passphrase, each calling about 70 times a second, took an edge from 32 to 1,235 MB.

**Cause.** libsrt makes a call's buffers before it checks the key, and frees them about 2 s later. An output made room to receive 40,000 packets, though it receives none.

**Fix.** An output makes room for 1,024. Once a port has had 64 failed calls in 2 s, a host that made one of them is turned away from that stream before any buffer is made. From 128 it is turned away from all. The edge now goes from 34 to 75 MB.

**Cost.** A rightful receiver that shares both an address and a stream with a wrong one, which calls over 32 times a second, may need several calls.

`tests/cases/field/refused-callers-swell-the-hub.py` shows it.
