"""Draws a run's faults from its seed."""

import math
import random
from collections.abc import Callable

from .plan import NETWORK_FAULTS, REGIONS, SECOND, SOURCES, STUDIO, WARM_UP_S, Fault, Plan

ENDING_S = 19
_CHAOS_ENDS_S = 150
Episode = list[Fault]


def _backlog_episodes(draw: random.Random) -> list[Episode]:
    """A source thaws with seconds of input waiting, when the other cannot lead."""
    frozen, other = draw.sample(SOURCES, 2)

    def lead_then_freeze(other_down_s: float) -> Episode:
        return [
            Fault(0, "drift", frozen, words=[draw.choice(["-49", "49"])]),
            Fault(0, "kill", other, other_down_s, ["kept"]),
            Fault(4, "freeze", frozen, 5.8),
        ]

    return [lead_then_freeze(11), [*lead_then_freeze(0.5), Fault(8.85, "isolate", other, 3.2)]]


def _input_episodes(plan: Plan, draw: random.Random) -> list[Episode]:
    """One source's input falters while the other has it all. Each has its turn, as either leads."""

    def in_turn(do: str, details: list[tuple[float, list[str]]], gap_s: float) -> Episode:
        first = draw.randrange(2)
        return [
            Fault(turn * gap_s, do, SOURCES[(first + turn) % 2], for_s, words)
            for turn, (for_s, words) in enumerate(details)
        ]

    amounts = [1, draw.randint(2, 15), draw.randint(20, 100), draw.randint(100, 300)]
    episodes = [
        in_turn("lose_input", [(0.4, [str(n)]) for n in draw.sample(amounts, 4)], 2),
        in_turn("lose_input", [(0.4, ["hidden"])] * 4, 2),
        in_turn("lose_input", [(0.4, [str(n)]) for n in draw.sample(amounts, 2)], 6),
    ]
    if not plan.video:
        freezes = in_turn("freeze", [(draw.uniform(0.1, 0.7), []) for _ in range(4)], 2.5)
        for freeze in freezes:
            freeze.at_s += 1
        episodes.append([Fault(0, "falter", STUDIO, 10), *freezes])
    return episodes


def _half_failure(plan: Plan, do: str, draw: random.Random) -> list[str]:
    """A line of 0.3 to 2 copies of the feeds, or a host that runs for 5 to 30% of the time."""
    if do == "thin":
        return [f"{plan.total_mbps * 0.3 * 6.7 ** draw.random():.1f}"]
    return [f"{draw.uniform(0.05, 0.25):.3f}", f"{draw.uniform(0.05, 0.3):.2f}"]


def _half_failing_episodes(plan: Plan, draw: random.Random) -> list[Episode]:
    """Each source has its turn, and the other is sound meanwhile."""
    return [
        [
            Fault(8 * turn, do, source, 5, _half_failure(plan, do, draw))
            for turn, source in enumerate(draw.sample(SOURCES, 2))
        ]
        for do in ("thin", "starve")
    ]


def _split(plan: Plan, draw: random.Random, at_s: float, for_s: float) -> Fault:
    """Each side has a source, some relays and half of the edges."""
    relays = draw.sample(plan.relays, draw.randint(1, max(1, len(plan.relays) - 1)))
    side = [SOURCES[0], *relays, *draw.sample(plan.edges, len(plan.edges) // 2)]
    return Fault(at_s, "split", "", for_s, side)


def _path_episodes(plan: Plan, draw: random.Random) -> list[Episode]:
    narrow = draw.choice(plan.entitled_edges)
    return [
        [_split(plan, draw, 0, draw.uniform(5, 7))],
        [Fault(0, "sever", for_s=3)],
        [
            Fault(2.5 * turn + draw.random(), "rebind", edge, 0.1, [what])
            for turn, what in enumerate(draw.sample(["port", "address"], 2))
            for edge in plan.behind_nat
        ],
        [Fault(0, "drop_large", draw.choice(plan.relays), 6)],
        [Fault(0, "drop_large", narrow, 9), Fault(0.5, "doctor", narrow)],
        [
            Fault(5 * turn, "kill", edge, draw.uniform(0.2, 1), [disk])
            for turn, disk in enumerate(("empty", "kept"))
            for edge in plan.downlinks_mbps
        ],
    ]


def _server_episodes(plan: Plan, draw: random.Random) -> list[Episode]:
    def relay() -> str:
        return draw.choice(plan.relays)

    def length() -> float:
        return draw.uniform(2, 4)

    def control(at_s: float, *words: str) -> Fault:
        return Fault(at_s, "command", draw.choice(SOURCES), words=list(words))

    banned, pinned, drained = relay(), draw.choice(plan.entitled_edges), relay()
    single_edges = [edge for edge in plan.entitled_edges if edge not in plan.sites]
    by_hand, absent, forgetful = draw.sample(single_edges, 3)
    episodes = [[Fault(0, "kill", relay(), length(), [disk])] for disk in ("empty", "old")]
    episodes += [[Fault(0, do, relay(), length())] for do in ("freeze", "isolate", "mute")]
    episodes += [[Fault(0, "kill", s, length(), [draw.choice(["empty", "old"])])] for s in SOURCES]
    episodes += [
        [Fault(0, do, draw.choice(SOURCES), length())] for do in ("freeze", "isolate", "cut_input")
    ]
    episodes += [
        [Fault(0, "terminate", relay(), 4, ["kept"])],
        [Fault(0, "command", drained, words=["drain"]), Fault(4, "kill", drained, 0.5, ["kept"])],
        [Fault(0, "ten_percent", for_s=8), Fault(3, "kill", relay(), 4, ["empty"])],
        [Fault(0, "kill", s, length(), [draw.choice(["empty", "old"])]) for s in SOURCES],
        [Fault(0, "partition", draw.choice(REGIONS[1:]), length())],
        [Fault(0, "add_output", by_hand), Fault(0, "doctor", draw.choice(plan.edges), 4)],
        # The plan keeps the output that is added by hand, whichever comes first.
        [
            Fault(0, "kill", absent, 3, ["kept"]),
            Fault(1, "apply", relay(), 5, [by_hand, absent, forgetful]),
            Fault(8, "kill", forgetful, 0.2, ["empty"]),
            Fault(14, "apply", draw.choice(SOURCES)),
        ],
        [control(0, "ban", banned), control(6, "unban", banned)],
        [control(0, "pin", pinned, relay()), control(6, "unpin", pinned)],
        # An old disk must not bring back a control that has been undone.
        [control(0, "latency", "1500ms"), control(5, "latency", "default")]
        + [Fault(3, "keep_disk", source) for source in SOURCES]
        + [Fault(9, "kill", draw.choice(SOURCES), 1, ["old"])],
        [Fault(0, "date_step", s, words=[str(draw.uniform(-4000, 4000))]) for s in SOURCES],
        [Fault(0, "drift", s, words=[str(draw.uniform(-50, 50))]) for s in SOURCES],
    ]
    episodes += _backlog_episodes(draw) + _path_episodes(plan, draw)
    episodes += _half_failing_episodes(plan, draw)
    if not plan.two_encoders:
        episodes += _input_episodes(plan, draw)
    if not plan.video:
        episodes.append(
            [control(0, "off-air"), Fault(1, "stop_encoder", STUDIO, 3), control(5, "on-air")]
        )
    return episodes


def _spares_episode(plan: Plan) -> Episode:
    """One of each pair fails, and then the other: lines, twins, legs and feeds. Rights come and go.

    No server fails until the end, so any frame that is lost meanwhile has been lost to these.
    """
    episode = [
        Fault(at_s, "line_down", edge, 9, [line])
        for edge in plan.two_line_edges
        for at_s, line in ((0, "0"), (13, "1"))
    ]
    for first, second in (hosts for hosts in plan.hosts_by_site().values() if len(hosts) > 1):
        episode += [Fault(0, "kill", first, 5, ["kept"])]
        episode += [Fault(10, "terminate", second, 1, ["kept"])]
        episode += [Fault(at_s, "freeze", first, 0.04) for at_s in (16, 18.3, 20.6, 22.9)]
    episode += [
        Fault(0, "lossy_legs", STUDIO, 4),
        Fault(5, "cut_leg", STUDIO, 3, ["0"]),
        Fault(10, "cut_leg", STUDIO, 3, ["1"]),
        Fault(17, "stop_encoder", STUDIO, 5, feed=SECOND),
        Fault(0, "withdraw", plan.relays[0], words=[plan.guest]),
        Fault(3, "grant_between", SOURCES[0], words=[plan.guest, "3", "10"]),
        # This relay's file still holds the right that was withdrawn.
        Fault(24, "kill", plan.relays[-1], 0.2, ["empty"]),
        Fault(24, "kill", plan.guest, 0.2, ["empty"]),
        Fault(28, "grant", plan.relays[0], 2, [plan.guest]),
    ]
    return episode + [Fault(14, "lose_audio", STUDIO, 3)] * (not plan.video)


def _keep_lines_busy(plan: Plan, quiet_s: float) -> None:
    """Nearly all the time. Both ways at once only where the edge does not have to lock anew.

    It may have to at any time after `quiet_s`, when faults come from outside.
    """
    draw = random.Random(plan.seed)
    for edge in (edge for edge in plan.queues_ms if edge not in plan.two_line_edges):
        own = [f for f in plan.faults if f.node == edge and f.do in ("kill", "terminate")]
        now_s = WARM_UP_S + draw.uniform(1, 3)
        while (for_s := min(draw.uniform(10, 40), plan.seconds - now_s - 3)) > 5:
            ways = draw.choice([["download"], ["download"], ["upload"], ["download", "upload"]])
            restarts = any(now_s - f.for_s - 5 < f.at_s < now_s + for_s + 2 for f in own)
            restarts = restarts or now_s + for_s > quiet_s
            plan.faults += [Fault(now_s, way, edge, for_s) for way in ways[: 2 - restarts]]
            now_s += for_s + draw.uniform(2, 4)


def _edge_fault(edge: str, draw: random.Random) -> Fault:
    kinds: list[Callable[[], Fault]] = [
        lambda: Fault(
            0, "kill", edge, draw.uniform(0.2, 3), [draw.choice(["empty", "old", "kept"])]
        ),
        lambda: Fault(0, "freeze", edge, draw.choice([0.03, 0.3, 3]) * draw.uniform(0.7, 1.3)),
        lambda: Fault(0, "isolate", edge, draw.uniform(2, 5)),
        lambda: Fault(0, "mute", edge, draw.uniform(2, 5)),
        lambda: Fault(0, "date_step", edge, words=[str(draw.choice([-1, 0.02, 3600, -4e7, 4e7]))]),
        lambda: Fault(0, "drift", edge, words=[str(draw.uniform(-50, 50))]),
        lambda: Fault(0, "command", edge, words=["reload"]),
    ]
    return draw.choices(kinds, [3, 2, 3, 1, 2, 1, 1])[0]()


def draw_faults(
    plan: Plan, only: list[str], network: bool, quiet_end_s: float, most_s: float
) -> None:
    """One failure of a server at a time, in a random order, with an edge's failure beside each.

    The run ends with a spell of no faults, in which a real network's can be brought about by hand.
    """
    draw = random.Random(plan.seed)

    def wanted(episode: Episode) -> bool:
        kinds = {fault.do for fault in episode}
        is_possible = network or kinds.isdisjoint(NETWORK_FAULTS)
        return is_possible and bool(kinds.intersection(only or kinds))

    episodes = _server_episodes(plan, draw)
    draw.shuffle(episodes)
    episodes = [episode for episode in [_spares_episode(plan), *episodes] if wanted(episode)]
    now_s = WARM_UP_S + 3
    for episode in episodes:
        others = [edge for edge in plan.edges if all(fault.node != edge for fault in episode)]
        beside = _edge_fault(draw.choice(others), draw)
        beside.at_s = draw.uniform(0, 1)
        end_s = max(fault.at_s + fault.for_s for fault in [*episode, beside])
        if now_s + end_s + 5 + quiet_end_s + ENDING_S > most_s:
            continue
        for fault in [*episode, beside] if wanted([beside]) else episode:
            fault.at_s += now_s
            plan.faults.append(fault)
        now_s = max(fault.at_s + fault.for_s for fault in plan.faults) + draw.uniform(4, 5)
    _finish(plan, now_s + quiet_end_s, now_s if quiet_end_s else math.inf)


def _chaotic_fault(plan: Plan, node: str, draw: random.Random) -> Fault:
    kinds = ["kill", "kill", "freeze", "isolate", "mute", "date_step", "drift"]
    kinds += ["cut_input", "lose_input", "thin", "starve"] * (node in SOURCES)
    kinds += ["rebind"] * (node in plan.behind_nat)
    do = draw.choice(kinds + ["line_down"] * 3 * (node in plan.two_line_edges))
    if do in ("thin", "starve"):
        return Fault(0, do, node, draw.uniform(0.5, 6), _half_failure(plan, do, draw))
    words = {
        "line_down": draw.choice("01"),
        "lose_input": draw.choice(["hidden", str(int(300 ** draw.random()))]),
        "rebind": draw.choice(["port", "address"]),
        "kill": draw.choice(["empty", "old", "kept"]),
        "date_step": str(draw.uniform(-4000, 4000)),
        "drift": str(draw.uniform(-50, 50)),
    }
    return Fault(0, do, node, 0.02 * 300 ** draw.random(), [words[do]] if do in words else [])


def draw_chaos(plan: Plan) -> None:
    """Every node fails again and again, for 20 ms to 6 s, whatever the others are doing.

    No frame is owed until 10 s after the last fault, but none may be wrong or untimely.
    """
    draw = random.Random(plan.seed)
    for node in plan.nodes:
        mean_gap_s = 4 if node in SOURCES else 8 if node in plan.relays else 20
        now_s = WARM_UP_S + 1
        while (now_s := now_s + 0.3 + draw.expovariate(1 / mean_gap_s)) < _CHAOS_ENDS_S:
            plan.faults.append(_chaotic_fault(plan, node, draw))
            plan.faults[-1].at_s = now_s
            now_s += plan.faults[-1].for_s
    for at_s in range(20, _CHAOS_ENDS_S, 15):
        plan.faults.append(Fault(at_s, "partition", draw.choice(REGIONS), draw.uniform(0.2, 6)))
        plan.faults.append(_split(plan, draw, at_s + draw.uniform(6, 9), 0.1 * 50 ** draw.random()))
        if not plan.video:
            stop_s = at_s + draw.uniform(0, 10)
            do = draw.choice(["stop_encoder", "stutter"])
            plan.faults.append(Fault(stop_s, do, STUDIO, draw.uniform(0.05, 4)))
    plan.owed_from_s = max(fault.at_s + fault.for_s for fault in plan.faults) + 10
    _finish(plan, plan.owed_from_s + 10)


def _finish(plan: Plan, now_s: float, quiet_s: float = math.inf) -> None:
    """Revokes the last edge, which then restarts empty along with two relays."""
    edge = plan.edges[-1]
    plan.faults.append(Fault(now_s, "revoke", plan.relays[0], words=[edge]))
    for after_s, relay in zip((5, 11), plan.relays):
        plan.faults += [Fault(now_s + after_s, "kill", n, 0.2, ["empty"]) for n in (edge, relay)]
    plan.seconds = now_s + ENDING_S
    _keep_lines_busy(plan, quiet_s)
    plan.faults.sort(key=lambda fault: fault.at_s)
