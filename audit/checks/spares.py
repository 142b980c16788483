"""Where there are two of a thing, the loss of one costs no frame: hosts, lines, legs and feeds."""

import itertools
from statistics import mean, median

from ..plan import MAIN
from .evidence import Evidence
from .names import name_frames
from .owed import HOST_CAUSE, Account
from .verdict import Verdict

_HARMLESS = ("lossy_legs", "cut_leg", "lose_audio")
_IN_FLIGHT_S = 1.5
_COSTLY_SHARE = 0.05  # "Small checks still cross it."
_BUSY_MBPS = 1.0


def _check_like_udp(evidence: Evidence, edge: str, since_s: float, verdict: Verdict) -> None:
    udp = [(entry[1], entry[3]) for entry in evidence.entries(edge, "udp")]
    rtp = [(entry[1], entry[2]) for entry in evidence.entries(edge, "rtp")]
    known, got = ({digest for _, digest in frames} for frames in (udp, rtp))
    odd_s = [at_s for at_s, digest in udp if at_s > since_s and digest not in got]
    odd_s += [at_s for at_s, digest in rtp if digest not in known]
    # A kill or a freeze can fall between the two writes.
    stops_s = [o.start_s for o in evidence.outages[edge] if o.kind in ("process", "freeze")]
    for at_s in (at_s for at_s in odd_s if all(abs(at_s - s) > 0.02 for s in stops_s)):
        stalled = any(s.overlaps(at_s - 0.008, at_s + 0.008) for s in evidence.host_stalls[edge])
        say = verdict.note if stalled else verdict.breach
        say("rtp", edge, at_s, "only one of UDP and RTP has a frame" + " (a stall)" * stalled)


def check_rtp(evidence: Evidence, verdict: Verdict) -> None:
    """RTP has the UDP output's frames, in datagrams that are the same at every edge."""
    if evidence.plan.feed != MAIN:
        return
    added = {f.node: f.at_s + 1 for f in evidence.plan.faults if f.do == "add_output"}
    seen: dict[tuple[str, int], tuple[str, str]] = {}
    compared = 0
    for edge, since_s in (dict.fromkeys(evidence.plan.sites, 0.0) | added).items():
        _check_like_udp(evidence, edge, since_s, verdict)
        names = {
            output.index: name
            for life in evidence.lives[edge]
            for output, name in zip(life.played, name_frames(evidence, life))
        }
        gaps_s = [at_s for life in evidence.lives[edge] for at_s, _ in life.events("gap")]
        follows = None
        for _, at_s, payload, whole, sequence, count, is_sound in evidence.entries(edge, "rtp"):
            frame = evidence.identify(payload, at_s, at_s, with_tables=True)
            is_next = follows and follows[:2] == (frame.index, frame.encoder)
            # Whether a logged gap is true is for `gap log` to say.
            epoch, number = names.get(frame.index, (0, 0))
            if names.get(frame.index - 1, (0, 0))[1] + 1 != number:
                is_next = is_next and not any(abs(gap_s - at_s) < 0.1 for gap_s in gaps_s)
            if not is_sound or (is_next and follows and follows[2] != sequence):
                verdict.breach("rtp", edge, at_s, "a bad header, or a jump in the sequence")
            follows = frame.index + 1, frame.encoder, (sequence + count) % 2**16
            # Two sources that lead at once each give a picture a deadline of their own.
            other, theirs = seen.setdefault((payload, epoch), (edge, whole))
            compared += other != edge
            if theirs != whole:
                verdict.breach("twins", edge, at_s, f"its datagrams are not those of {other}")
    verdict.figures["RTP frames compared"] = str(compared)


def check_sites(evidence: Evidence, accounts: dict[str, Account], verdict: Verdict) -> None:
    """A site with two hosts owes what either owes, if any other site got it."""
    everywhere = {output.index for life in evidence.edge_lives() for output in life.played}
    kind, digest = ("rtp", 2) if evidence.plan.feed == MAIN else ("udp", 3)
    counts = []
    for site, hosts in evidence.plan.hosts_by_site().items():
        if len(hosts) == 1:
            continue
        merged = {
            evidence.identify(entry[digest], 0, 0, with_tables=True).index
            for host in hosts
            for entry in evidence.entries(host, kind)
        }
        owed = {index: at_s for host in hosts for index, at_s in accounts[host].owed.items()}
        missed = sorted(owed.keys() - merged)
        counts.append((len(missed), len(owed)))
        for _, run in itertools.groupby(enumerate(missed), lambda pair: pair[1] - pair[0]):
            indexes = [index for _, index in run if index in everywhere]
            causes = {accounts[h].missed.get(i, "") for h in hosts for i in indexes} - {""}
            if indexes:
                say = verdict.note if causes == {HOST_CAUSE} else verdict.breach
                say("site", site, owed[indexes[0]], f"missed {len(indexes)}: {'; '.join(causes)}")
    if counts:
        verdict.figures["missed at the worst twin site"] = "{} of {}".format(*max(counts))


def check_spares(evidence: Evidence, accounts: dict[str, Account], verdict: Verdict) -> None:
    """In chaos nothing is owed meanwhile, so there is nothing to find."""
    for edge, account in accounts.items():
        for fault in evidence.plan.faults:
            if (fault.do, fault.node) == ("line_down", edge) or fault.do in _HARMLESS:
                missed = [
                    cause
                    for index, cause in account.missed.items()
                    if 0 < account.owed[index] - fault.at_s < fault.for_s + _IN_FLIGHT_S
                    and cause != HOST_CAUSE
                ]
                if missed:
                    what = f"missed {len(missed)} during {fault.do}: {missed[0]}"
                    verdict.breach("spares", edge, fault.at_s, what)


def check_lines(evidence: Evidence, verdict: Verdict) -> None:
    plan = evidence.plan
    for edge in plan.two_line_edges:
        samples = itertools.pairwise(evidence.entries(edge, "costly_bytes"))
        mbps = [(b[2] - a[2]) * 8e-6 / (b[1] - a[1]) for a, b in samples]
        verdict.figures[f"costly line of {edge}"] = f"{median(mbps):.2f} Mbps as a rule"
        is_calm = plan.owed_from_s < plan.seconds / 2
        if is_calm and median(mbps) > _COSTLY_SHARE * plan.total_mbps:
            verdict.breach("costly line", edge, 0, f"usually carries {median(mbps):.2f} Mbps")
    for way in ("download", "upload"):
        entries = (entry for edge in plan.queues_ms for entry in evidence.entries(edge, "transfer"))
        rates = [entry[3] for entry in entries if entry[2] == way]
        if rates:
            verdict.figures[f"TCP {way}s"] = f"{len(rates)}, at {mean(rates):.1f} Mbps"
        if any(fault.do == way for fault in plan.faults) and max(rates, default=0) < _BUSY_MBPS:
            verdict.breach("record", "the lines", 0, f"no {way} ran")
