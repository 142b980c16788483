# srt-outage-not-in-report

Found by an independent check; `tests/cases/account/srt-outage-not-in-report.py` shows how. [srt-listener-no-decoder.md](srt-listener-no-decoder.md) tells of it with its kind.
