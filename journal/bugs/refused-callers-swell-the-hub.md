# refused-callers-swell-the-hub

**Found** by an independent check against outside programs, on real processes.

**How it showed.** Eight receivers with an old passphrase, each calling about 70 times a second, took an edge from 32 to 1,235 MB.

**Cause.** libsrt makes a call's buffers before it checks the key, and frees them about 2 s later. An output made room to receive 40,000 packets, though it receives none.

**Fix.** An output makes room for 1,024. After three failed calls in 2 s, the kernel drops half of the port's calls at random. A wrong caller then waits 250 ms to repeat each, while a rightful one has twelve tries. Once a port has had 64 failed calls in 2 s, a host that made one of them is turned away from that stream before any buffer is made. From 128 it is turned away from all. 

**What failed.** The limit of 64 came first, by itself. A second independent check showed that it refused a rightful ffmpeg in up to 11 of 20 starts, if a wrong caller shared its address. And 64 calls still cost 1.2 GB if each states a window of a million packets, or 500 MB at an input with 8 s of latency.

**Cost.** While wrong calls come, a rightful one takes 250 ms longer on average, and one in 4,000 times out (calculated).

**Left.** A program that knows a stream id, states the largest window and does not wait for answers can still make 64 such calls in 2 s. By calculation that is 3 GB.

`tests/cases/field/refused-callers-swell-the-hub.py` shows it, as do `refused-callers-window-swells-the-hub`, `refused-encoder-swells-the-source` and `old-encoder-shuts-out-the-new` in `tests/cases/guards`.
