# split-hls

Found by an independent check; `tests/cases/viewers/split-hls.py` shows how. [split-rtp.md](split-rtp.md) tells of it with its kind.
