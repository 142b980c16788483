"""What the decoders saw of one feed."""

from dataclasses import dataclass


@dataclass
class Playout:
    captured: list[float]  # When the encoder sent each frame.
    played: dict[str, dict[int, float]]  # By edge: when each frame that came whole began to come.
    latency_s: float

    def due(self, start: float, end: float) -> list[int]:
        """The frames due at the decoders in this time. They stop listening when the encoder ends."""
        end = min(end, self.captured[-1] - 0.3)
        return [n for n, at in enumerate(self.captured) if start <= at + self.latency_s < end]

    def missed(self, edge: str, start: float, end: float) -> int:
        return sum(n not in self.played[edge] for n in self.due(start, end))

    def count(self, edge: str, start: float, end: float) -> int:
        """How many of the frames captured in this time the edge played, as a report counts them."""
        return sum(start <= self.captured[n] < end for n in self.played[edge])

    def first_after(self, edge: str, start: float) -> float:
        return min((at for at in self.played[edge].values() if at > start), default=float("inf"))

    def timing(self, start: float, end: float) -> tuple[float, float, float]:
        """The least and greatest delay, and the greatest skew, in ms, of the frames due then."""
        delays = [
            [(times[n] - self.captured[n]) * 1e3 for times in self.played.values() if n in times]
            for n in self.due(start, end)
        ]
        spans = [(min(one), max(one)) for one in delays if one] or [(0, 0)]
        least, most = min(low for low, _ in spans), max(high for _, high in spans)
        return round(least, 1), round(most, 1), round(max(high - low for low, high in spans), 1)

    def gaps(self, edge: str, start: float, end: float) -> list[list[float]]:
        """Runs of missed frames: when the first was due, and how many there were."""
        runs: list[list[float]] = []
        last = None
        for n in self.due(start, end):
            if n not in self.played[edge]:
                if last != n - 1:
                    runs.append([round(self.captured[n] + self.latency_s, 2), 0])
                runs[-1][1] += 1
                last = n
        return runs
