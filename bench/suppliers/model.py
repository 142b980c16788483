#!/usr/bin/env python3
"""A small model of one edge whose main relay dies: what does each design cost, and what is lost?

The edge is one of `tight`'s in Asia. Each trial draws its paths and bursts, and follows the groups
of symbols that fall due before a request to a far relay can be answered.
"""
import math
import random
from typing import Callable

HEADERS, LOSS, BURST, IN_BURST, SYMBOLS_PER_MS = 1.08, 0.05, 0.3, 0.04, 0.88
Result = tuple[float, float]  # The wire with no fault, and the milliseconds of feed lost at the death.


def rows_for(members: int, loss: float, risk: float) -> int:
    rows = 0
    while sum(math.comb(members + rows, k) * loss**k * (1 - loss) ** (members + rows - k)
              for k in range(rows + 1)) < 1 - risk:
        rows += 1
    return rows


LONG, SHORT = 100, 27
ROWS = {members: rows_for(members, BURST, 0.01) for members in (2, SHORT, LONG)}


def arrive(packets: int, loss: float) -> int:
    return sum(random.random() > loss for _ in range(packets))


def far_loss() -> float:
    return BURST if random.random() < IN_BURST else LOSS


def guarded(members: int, exposed_ms: float) -> float:
    loss, group_ms = far_loss(), members / SYMBOLS_PER_MS
    return sum(group_ms for _ in range(math.ceil(exposed_ms / group_ms))
               if arrive(members + ROWS[members], loss) < members)


def failover(left_ms: float, round_trip: float) -> Result:
    return HEADERS * 1.02, max(0.0, 80 + round_trip + 30 - left_ms)


def two_copies(left_ms: float, round_trip: float) -> Result:
    return HEADERS * (1.02 + 1 + ROWS[LONG] / LONG), guarded(LONG, round_trip)


def parity_from_three(left_ms: float, round_trip: float) -> Result:
    each, losses = 68, (far_loss(), far_loss())
    lost = sum(LONG / SYMBOLS_PER_MS for _ in range(2)
               if sum(arrive(each, loss) for loss in losses) < LONG)
    return HEADERS * 3 * each / LONG, lost


def ladder(left_ms: float, round_trip: float) -> Result:
    """The far relay sends only what the edge still lacks at that relay's last chance."""
    if left_ms < round_trip + 55:
        return two_copies(left_ms, round_trip)
    return HEADERS * (1.02 + (2 + ROWS[2]) / SHORT), guarded(SHORT, round_trip)


DESIGNS: list[Callable[[float, float], Result]] = [failover, two_copies, parity_from_three, ladder]
for latency in (400, 450, 500, 700):
    for design in DESIGNS:
        random.seed(1)
        trials = [design(latency - random.uniform(125, 190), random.uniform(160, 260))
                  for _ in range(4000)]
        wire, lost_ms = (sum(column) / len(trials) for column in zip(*trials))
        print(f"{latency} ms {design.__name__:18} wire {wire:.2f}, {lost_ms * 0.06:.3f} frames a death")
