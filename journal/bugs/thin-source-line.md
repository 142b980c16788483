# thin-source-line

Found by an independent check; `tests/cases/lines/thin-source-line.py` shows how. [deaf-leader.md](deaf-leader.md) tells of it with its kind.
