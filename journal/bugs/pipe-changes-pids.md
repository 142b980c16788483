# pipe-changes-pids

Found by an independent check; `tests/cases/inputs/pipe-changes-pids.py` shows how. [file-changes-pids.md](file-changes-pids.md) tells of it with its kind.
