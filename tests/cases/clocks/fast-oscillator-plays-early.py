#!/usr/bin/python3 -B
"""Four edges start on oscillators that run 2% fast, 2% slow, 0.6% fast and 0.6% slow. Their processes restart at 20 s.

Right outcome: none ever plays over 16.7 ms from a fifth edge, and each that is dark names its oscillator.
Control: the oscillators are ordinary, and all play."""
from tests.rig.case import main
from tests.rig.internet.tournament import Tournament

DRIFTS_PPM = {"fast": 20000, "slow": -20000, "bit-fast": 6000, "bit-slow": -6000}
END = 40


class WithFaultyOscillators(Tournament):
    drifts_ppm = {}

    def start_process(self, node):
        if node in self.drifts_ppm:
            self.clocks[node].change(drift_ppm=self.drifts_ppm[node])
        super().start_process(node)


def check(control):
    with WithFaultyOscillators(sources={"s1": "na"}, relays={"r1": "na", "r2": "eu"}, edges=dict.fromkeys((*DRIFTS_PPM, "calm"), "eu"),
                               feeds={"a": 0.2}, lossy=False) as rig:
        rig.drifts_ppm = {} if control else DRIFTS_PPM
        rig.start(seconds=END)
        rig.wait_until(20)
        for edge in DRIFTS_PPM:
            rig.world.kill(edge)
            rig.start_process(edge)
        playout = rig.finish()["a"]
        silent = [edge for edge in DRIFTS_PPM if playout.first_after(edge, END - 5) > END and not rig.events(edge, "clock_unsteady")]
    calm = playout.played["calm"]
    off = {edge: sum(abs(at - calm[n]) > 0.0167 for n, at in playout.played[edge].items() if n in calm) for edge in DRIFTS_PPM}
    lacks = sum(n not in calm for n in playout.due(12, END))
    return rig.verdict(not any(off.values()) and not silent and lacks < 60,
                       f"frames over 16.7 ms off: {off}; {silent} were dark and did not name the oscillator; the sound edge lacks {lacks} frames")


main(check)
