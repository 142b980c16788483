"""Runs a host from the image that ./run image has built. It needs root, skopeo and umoci.

This starts no container. It runs the image's program and libraries as a plain process, with the image's
user, command and environment, and under qemu-user if they are another processor's. That user can write
only the state folder.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

from ..case import PROGRAMS_TREE
from .sandbox import Process, sh, spawn

PROCESSORS = {"amd64": "x86_64", "arm64": "aarch64"}


class Image:
    def __init__(self, name: str, architecture: str = "amd64") -> None:
        self.name, self.processor = name, PROCESSORS[architecture]
        archive = max((PROGRAMS_TREE / "dist").glob("*.oci.tar"), key=os.path.getmtime)
        sh(
            f"umask 022 && chmod o+x . && skopeo --override-arch {architecture} copy --quiet "
            f"'oci-archive:{archive}' oci:{name}.oci:it && umoci unpack --image {name}.oci:it {name}.image"
        )
        os.chmod(f"{name}.image", 0o755)
        self.root = Path(f"{name}.image/rootfs").resolve()
        self.process = json.loads(Path(f"{name}.image/config.json").read_text())["process"]

    def give(self, folder: str) -> None:
        """Puts the folder's files in /etc/lockstep, with the owner and mode of a Kubernetes secret."""
        for file in Path(folder).iterdir():
            copy = shutil.copy(file, self.root / "etc/lockstep")
            os.chown(copy, 0, self.process["user"]["gid"])
            os.chmod(copy, 0o440)

    def start(self) -> Process:
        """Its log is added to NAME.log."""
        with open(f"{self.name}.log", "a") as log:
            return spawn(self._words(*self.process["args"][1:]), stderr=log)

    def run(self, *words: str) -> tuple[int, str]:
        """Runs a command, whose paths are the image's. Returns its exit code and output."""
        done = subprocess.run(
            self._words(*words), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60
        )
        return done.returncode, done.stdout

    def _words(self, *words: str) -> list[str]:
        user = self.process["user"]
        folders = [self.root / top / f"{self.processor}-linux-gnu" for top in ("lib", "usr/lib")]
        return [
            *("setpriv", f"--reuid={user['uid']}", f"--regid={user['gid']}", "--clear-groups", "env", "-i"),
            *(variable.replace("=/", f"={self.root}/") for variable in self.process["env"]),
            *([] if self.processor == os.uname().machine else [f"/usr/bin/qemu-{self.processor}"]),
            *(str(next(folders[0].glob("ld-linux*"))), "--library-path", ":".join(map(str, folders))),
            *(f"{self.root}{word}" if word[:1] == "/" else word for word in (self.process["args"][0], *words)),
        ]
