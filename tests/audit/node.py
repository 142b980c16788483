"""One lockstep process: starts it, records its log, and does to it what the plan says."""

import contextlib
import json
import math
import os
import random
import shutil
import signal
import subprocess
import time
import uuid
from datetime import UTC, datetime
from pathlib import Path

from tests.rig.threads import in_background
from tests.rig.wrong_clock import WrongClock

from .deploy import ADMITTING_KEY, PLAN_FILE, with_rtp_output, with_rtp_outputs
from .plan import SECOND, Fault, load_plan
from .record import Recorder, now_us
from .status_port import status_of

_WITH_BOOT_ID = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
_MOST_DRIFT_US = 30_000
_DAY_NS = 86400 * 10**9
_SAMPLE_S = 0.1
_LONG_RUN_US, _LONG_WAIT_US = 50_000, 15_000


class Node:
    def __init__(self, name: str, files: Path, home: Path, recorder: Recorder, seed: int) -> None:
        self._files = files
        self._home = home
        self._recorder = recorder
        home.mkdir(parents=True, exist_ok=True)
        for file in (files / "hosts" / name).iterdir():
            Path(shutil.copy(file, home)).chmod(0o600)
        (files / ADMITTING_KEY).chmod(0o600)
        self._draw = random.Random(f"{seed} {name}")
        self._clock = WrongClock(home / "clock", files / "clock")
        self._boot_id = home / "boot-id"
        self._draw_new_clock()
        self._start()

    def suffer(self, fault: Fault) -> None:
        """Returns when the fault is over."""
        self._recorder.add("fault", fault.do, fault.words)
        if fault.do in ("kill", "terminate"):
            self.stop(signal.SIGKILL if fault.do == "kill" else signal.SIGTERM)
            time.sleep(fault.for_s)
            self._reboot(disk=fault.words[0])
        elif fault.do == "freeze":
            self._recorder.add("down", "freeze")
            self._process.send_signal(signal.SIGSTOP)
            time.sleep(fault.for_s)
            self._process.send_signal(signal.SIGCONT)
            self._recorder.add("up", "freeze")
        elif fault.do == "starve":
            self._starve(fault.for_s, *map(float, fault.words))
        elif fault.do == "keep_disk":
            self.keep_disk_for_later()
        elif fault.do == "date_step":
            self._clock.change(step_ms=1000 * float(fault.words[0]))
        elif fault.do == "drift":
            self._clock.change(drift_ppm=float(fault.words[0]))
        elif fault.do == "add_output":
            file = self._home / "node.toml"
            file.write_text(with_rtp_output(file.read_text()))
            self.command("reload")
        elif fault.do == "apply":
            self._apply(fault.words)
        elif fault.do == "doctor":
            self.command("doctor")
        elif fault.do == "command":
            self.command(*fault.words)
        elif fault.do == "revoke":
            self.command("revoke", str(self._files / f"{fault.words[0]}.revocation"))
        elif fault.do in ("grant", "withdraw"):
            self._recorder.add("right", fault.do == "grant", 0)
            self.command(fault.do, SECOND, fault.words[0])
        elif fault.do == "grant_between":
            self._grant_between(fault.words[0], *map(float, fault.words[1:]))

    def _apply(self, edges: list[str]) -> None:
        """Gives these edges an RTP output in the plan. With none, it only compares."""
        file = self._files / PLAN_FILE
        # On real machines each has its own copy, which an earlier `apply` elsewhere has not edited.
        named = [edge for f in load_plan(self._files).faults if f.do == "apply" for edge in f.words]
        file.write_text(with_rtp_outputs(file.read_text(), named))
        self._run(["apply", *["--check"] * (not edges)], [str(file)])

    def _starve(self, for_s: float, every_s: float, share: float) -> None:
        """The host runs the node for only this share of the time."""
        self._recorder.add("down", "starve")
        end_s = time.time() + for_s
        while (left_s := end_s - time.time()) > 0:
            self._process.send_signal(signal.SIGSTOP)
            time.sleep(min(left_s, every_s * (1 - share)))
            self._process.send_signal(signal.SIGCONT)
            time.sleep(every_s * share)
        self._recorder.add("up", "starve")

    def _grant_between(self, edge: str, *after_s: float) -> None:
        """A right's times go by the feed's date, which is as wrong as its source's."""
        date_s = datetime.fromisoformat(status_of(SECOND)["date"]).timestamp()
        words = []
        for option, by_s in zip(("--from", "--until"), after_s, strict=True):
            at_s = math.ceil(date_s + by_s)
            self._recorder.add("right", option == "--from", at_s - date_s)
            words += [option, datetime.fromtimestamp(at_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")]
        self.command("grant", SECOND, edge, *words)

    def command(self, verb: str, *words: str) -> None:
        key = [str(self._files / ADMITTING_KEY)] * (verb in ("grant", "withdraw"))
        self._run([verb, *words], [*key, str(self._home / "node.toml")])

    def _run(self, words: list[str], files: list[str]) -> None:
        command = ["lockstep", words[0], *files, *words[1:]]
        began_us = now_us()
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        is_json = "--json" in words and result.returncode == 0
        text = result.stdout + result.stderr * (not is_json)
        self._recorder.add("command", words, result.returncode, text, at_us=began_us)

    def stop(self, how: signal.Signals) -> None:
        self._recorder.add("down", "process")
        if self._process.poll() is not None:
            self._recorder.add("crashed", f"it had ended by itself with {self._process.returncode}")
        self._process.send_signal(how)
        try:
            if self._process.wait(20) not in (0, -signal.SIGKILL):
                self._recorder.add(
                    "crashed", f"{how.name} ended it with {self._process.returncode}"
                )
        except subprocess.TimeoutExpired:
            self._recorder.add("crashed", f"{how.name} did not end it in 20 s")
            self._process.kill()
        self._log_reader.join()

    def keep_disk_for_later(self) -> None:
        # A temporary file may be renamed while the rest are copied.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(
                self._home / "state",
                self._home / "old",
                ignore=shutil.ignore_patterns("*.sock"),
                dirs_exist_ok=True,
            )

    def _reboot(self, disk: str) -> None:
        if disk != "kept":
            # Two faults may come so close that the node has made none in between.
            shutil.rmtree(self._home / "state", ignore_errors=True)
        if disk == "old":
            shutil.copytree(self._home / "old", self._home / "state")
        # Otherwise only the process had ended, and its host has run on.
        if disk != "kept" or self._draw.random() < 0.5:
            self._draw_new_clock()
        self._start()

    def _draw_new_clock(self) -> None:
        """A new boot id and oscillator, and a date that is wrong by seconds or by up to a month."""
        self._boot_id.write_text(f"{uuid.uuid4()}\n")
        wrong_ns = self._draw.randrange(10**10, 30 * _DAY_NS)
        drift_ppm = self._draw.randint(-50_000, 50_000) / 1000
        reach_ns = self._draw.choice([2 * 10**9, 30 * _DAY_NS])
        self._clock.boot(wrong_ns, drift_ppm, self._draw.randint(-reach_ns, reach_ns))

    def _start(self) -> None:
        command = "chrt --other 0 setpriv --pdeathsig KILL unshare --mount sh -c".split()
        command += [_WITH_BOOT_ID, str(self._boot_id)]
        command += ["lockstep", "run", str(self._home / "node.toml")]
        environment = os.environ | self._clock.environment
        self._process = subprocess.Popen(command, env=environment, stderr=subprocess.PIPE)
        self._recorder.add("up", "process")
        self._log_reader = in_background(self._record_log)
        in_background(self._record_main_thread, self._process)

    def _record_log(self) -> None:
        assert self._process.stderr
        for line in self._process.stderr:
            try:
                event = json.loads(line)
                self._recorder.add("log", event, at_us=self._true_time_us(event["time"]))
            except ValueError:
                self._recorder.add(
                    "log", {"event": "not_json", "text": line.decode(errors="replace")}
                )

    def _true_time_us(self, date: str) -> int:
        """When the node made a line, which on a busy host is well before the line gets here."""
        date_us = int(datetime.fromisoformat(date).timestamp() * 1e6)
        # The date may have been stepped in between, and it drifts a little.
        for since_us, offset_us in reversed(self._clock.date_offsets_us):
            if since_us - _MOST_DRIFT_US <= date_us - offset_us <= now_us() + _MOST_DRIFT_US:
                return min(date_us - offset_us, now_us())
        return now_us()

    def _record_main_thread(self, process: "subprocess.Popen[bytes]") -> None:
        """How long it ran and how long it waited for a processor, when either was long."""
        path = Path(f"/proc/{process.pid}/schedstat")
        before_us, ran_ns, waited_ns = now_us(), 0, 0
        with contextlib.suppress(OSError):
            while process.returncode is None:
                time.sleep(_SAMPLE_S)
                totals_ns = [int(word) for word in path.read_text().split()]
                ran_us = (totals_ns[0] - ran_ns) // 1000
                waited_us = (totals_ns[1] - waited_ns) // 1000
                span_us = now_us() - before_us
                if ran_us > _LONG_RUN_US or waited_us > _LONG_WAIT_US:
                    self._recorder.add("main_thread", span_us, ran_us, waited_us, at_us=before_us)
                before_us, ran_ns, waited_ns = before_us + span_us, totals_ns[0], totals_ns[1]
