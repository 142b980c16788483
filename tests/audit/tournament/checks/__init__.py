"""Holds a tournament's record to the promises."""

from ...checks.verdict import Verdict
from ..record import Record
from .bills import check_report, check_statements
from .frames import check_content, check_rtp, check_times
from .hls import check_cues, check_cues_stay, check_files, check_playlists
from .operation import check_decisions, check_processes
from .rights import check_delivery, check_rights


def judge(record: Record) -> Verdict:
    verdict = Verdict(feed="all feeds")
    for check in (
        check_content,
        check_times,
        check_rtp,
        check_files,
        check_playlists,
        check_cues,
        check_cues_stay,
        check_rights,
        check_delivery,
        check_report,
        check_statements,
        check_decisions,
        check_processes,
    ):
        check(record, verdict)
    return verdict
