"""Where there are two of a thing, the loss of one costs no frame: hosts, lines, legs and feeds."""

import itertools
from statistics import mean, median

from ..generated import FPS
from ..plan import MAIN
from ..studio import generated_numbers
from .evidence import CONTROL_S, DEAF, Evidence, Outage
from .names import name_frames
from .owed import HOST_CAUSE, Account
from .verdict import Verdict

_HARMLESS = ("lossy_legs", "cut_leg", "lose_audio", "apply")
_IN_FLIGHT_S = 1.5
_COSTLY_SHARE = 0.05  # "Small checks still cross it."
_BUSY_MBPS = 1.0
_BUFFERED_S = 1.0  # A frozen source's sockets hold this much input.
_COUNTS_MEET_S = 5.0  # A latency, the 2 s in which twins must agree again, and a source's start.
_RTP_MEMORY_S = 15.0  # After a longer silence, a step forward could look like one back.


def _times_without_rtp(evidence: Evidence) -> dict[str, list[Outage]]:
    """For each edge that ever has an RTP output, when it need not have it yet."""
    times: dict[str, list[Outage]] = {edge: [] for edge in evidence.plan.sites}
    for fault in evidence.plan.faults:
        if fault.do == "add_output":
            times.setdefault(fault.node, [Outage(fault.do, 0, fault.at_s + 1)])
        for edge in fault.words if fault.do == "apply" else []:
            first = Outage(fault.do, 0, fault.at_s + CONTROL_S)
            # An edge that was away, or has lost its disk, gets the plan when it is back.
            times.setdefault(edge, [first]).extend(
                Outage(fault.do, o.start_s, o.end_s + CONTROL_S)
                for o in evidence.outages[edge]
                if o.overlaps(fault.at_s - CONTROL_S, first.end_s)
                or (o.start_s > fault.at_s and evidence.loses_disk(edge, o.start_s - 1, o.end_s))
            )
    return times


def _check_like_udp(evidence: Evidence, edge: str, spared: list[Outage], verdict: Verdict) -> None:
    udp = [(entry[1], entry[3]) for entry in evidence.entries(edge, "udp")]
    rtp = [(entry[1], entry[2]) for entry in evidence.entries(edge, "rtp")]
    known, got = ({digest for _, digest in frames} for frames in (udp, rtp))
    odd_s = [at_s for at_s, digest in udp if digest not in got]
    odd_s = [at_s for at_s in odd_s if not any(o.overlaps(at_s, at_s) for o in spared)]
    odd_s += [at_s for at_s, digest in rtp if digest not in known]
    # A kill or a freeze can fall between the two writes.
    stops_s = [o.start_s for o in evidence.outages[edge] if o.kind in ("process", "freeze")]
    for at_s in (at_s for at_s in odd_s if all(abs(at_s - s) > 0.02 for s in stops_s)):
        stalled = any(s.overlaps(at_s - 0.008, at_s + 0.008) for s in evidence.host_stalls[edge])
        say = verdict.note if stalled else verdict.breach
        say("rtp", edge, at_s, "only one of UDP and RTP has a frame" + " (a stall)" * stalled)


def _check_rtp_numbers(evidence: Evidence, edge: str, verdict: Verdict) -> None:
    """The sequence never steps back, and the stamp follows the encoder's, whoever leads."""
    entries = evidence.entries(edge, "rtp")
    frames = [evidence.identify(entry[2], 0, 0, with_tables=True) for entry in entries]
    plan = evidence.plan
    pictures = range(len(evidence.captured_s)) if plan.video else generated_numbers(plan)
    for (old, before), (new, after) in itertools.pairwise(zip(entries, frames)):
        (_, old_s, _, _, old_sequence, old_stamp, count, _), (_, at_s, *_) = old, new
        sequence, stamp = new[4:6]
        back = (old_sequence + count - sequence) % 2**16
        if 0 < back <= 2**15 and at_s - old_s < _RTP_MEMORY_S:
            verdict.breach("rtp", edge, at_s, f"the sequence steps back by {back}")
        if min(before.index, after.index) >= 0 and before.encoder == after.encoder:
            ticks = (pictures[after.index] - pictures[before.index]) * 90000 // FPS
            off = (stamp - old_stamp - ticks + 2**31) % 2**32 - 2**31
            # A receiver that goes by the stamps must follow a change of latency.
            latencies = evidence.latencies(before.index)[0], evidence.latencies(after.index)[-1]
            if off not in (0, round((latencies[1] - latencies[0]) * 90000)):
                verdict.breach("rtp", edge, at_s, f"the stamp is {off} ticks from the encoder's")


def _counts_may_meet(evidence: Evidence, at_s: float) -> bool:
    """A source lost input or restarted while it could not hear the other, and they have just met."""
    outages = evidence.source_outages() + evidence.splits
    losses = [o for o in outages if o.kind in (*DEAF, "process", "starve")]
    return any(
        apart.overlaps(loss.start_s - 1, loss.end_s + 1)
        and loss.start_s < at_s < max(loss.end_s, apart.end_s) + _COUNTS_MEET_S
        for loss in losses
        if loss.kind != "freeze" or loss.end_s - loss.start_s > _BUFFERED_S
        for apart in outages
        if "input" not in apart.kind
    )


def check_rtp(evidence: Evidence, verdict: Verdict) -> None:
    """RTP has the UDP output's frames, in datagrams that are the same at every edge."""
    if evidence.plan.feed != MAIN:
        return
    seen: dict[str, tuple[str, str]] = {}
    compared = 0
    for edge, spared in _times_without_rtp(evidence).items():
        _check_like_udp(evidence, edge, spared, verdict)
        _check_rtp_numbers(evidence, edge, verdict)
        names = {
            output.index: name
            for life in evidence.lives[edge]
            for output, name in zip(life.played, name_frames(evidence, life))
        }
        gaps_s = [at_s for life in evidence.lives[edge] for at_s, _ in life.events("gap")]
        follows = None
        for _, at_s, payload, whole, sequence, _, count, is_sound in evidence.entries(edge, "rtp"):
            frame = evidence.identify(payload, at_s, at_s, with_tables=True)
            is_next = follows and follows[:2] == (frame.index, frame.encoder)
            # Whether a logged gap is true is for `gap log` to say.
            _, number = names.get(frame.index, (0, 0))
            if names.get(frame.index - 1, (0, 0))[1] + 1 != number:
                is_next = is_next and not any(abs(gap_s - at_s) < 0.1 for gap_s in gaps_s)
            jumps = is_next and follows and follows[2] != sequence
            if not is_sound or (jumps and not _counts_may_meet(evidence, at_s)):
                verdict.breach("rtp", edge, at_s, "a bad header, or a jump in the sequence")
            follows = frame.index + 1, frame.encoder, (sequence + count) % 2**16
            other, theirs = seen.setdefault(payload, (edge, whole))
            compared += other != edge
            if theirs != whole and not _counts_may_meet(evidence, at_s):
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
