# old-srt-caller-needs-no-passphrase

**Found** by an independent check against outside programs, on real processes.

**How it showed.** A source listened with a passphrase, as in the manual. A caller that spoke SRT 1.2, and had no passphrase, aired 240 of 240 frames.

**Cause.** The handshake of version 4 carries no key, and libsrt connects such a peer and takes its clear packets.

**Fix.** Wherever a URL has a passphrase, the peer must have SRT 1.3 or later, whichever side calls and whatever `minversion` says. A listener refuses an older caller before libsrt makes its buffers, and logs why.

**Cost.** An SRT 1.2 encoder with the right passphrase is refused too, since nothing can tell it from a stranger until it is on air.

`tests/cases/field/old-srt-caller-needs-no-passphrase.py` shows it.
