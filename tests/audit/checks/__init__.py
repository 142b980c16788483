"""Holds a record to each promise in docs/promises.md."""

from ..plan import FEEDS, SECOND, Plan
from ..record import Entry
from .alarms import check_wall
from .as_run import check_edits, check_reports
from .content import check_decoders, check_viewers
from .delivery import check_delivery, check_recovery
from .evidence import Evidence
from .health import check_doctor, check_health, check_large_packets
from .names import check_names
from .operation import check_controls, check_processes, check_wire
from .owed import accounts
from .rights import check_rights
from .sources import check_cut_overs, check_leaders, check_takeovers
from .spares import check_lines, check_rtp, check_sites, check_spares
from .timing import check_timing
from .verdict import Verdict


def judge(plan: Plan, records: dict[str, list[Entry]]) -> Verdict:
    """Each feed is held to every promise by itself, so the other's trouble excuses nothing."""
    verdict = Verdict()
    for feed in FEEDS:
        evidence, verdict.feed = Evidence(plan.of_feed(feed), records), feed
        for check in (
            check_decoders,
            check_rtp,
            check_viewers,
            check_timing,
            check_names,
            check_leaders,
            check_recovery,
            check_health,
            check_large_packets,
            check_controls,
            check_rights,
            check_wall,
            check_reports,
        ):
            check(evidence, verdict)
        owed = accounts(evidence)
        for count in (check_delivery, check_sites, check_spares, check_takeovers, check_cut_overs):
            count(evidence, owed, verdict)
        # Every node has a part in this feed, so what is about whole hosts is judged here.
        if feed == SECOND:
            verdict.feed = "hosts"
            for check in (check_processes, check_doctor, check_wire, check_lines, check_edits):
                check(evidence, verdict)
    return verdict
