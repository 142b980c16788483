# own-feed-standby

Found by an independent check; `tests/cases/plans/own-feed-standby.py` shows how. [own-feed-added.md](own-feed-added.md) tells of it with its kind.
