# srt-listener-reload-dark

Found by an independent check; `tests/cases/peers/srt-listener-reload-dark.py` shows how. [srt-listener-reload.md](srt-listener-reload.md) tells of it with its kind.
