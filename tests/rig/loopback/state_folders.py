"""What can befall the state folder of a host that `desk` has started."""

import shutil
import time
from pathlib import Path

from ..case import given
from .desk import file, kill, nodes, start
from .sandbox import spawn_node


def _folder_of(name: str) -> Path:
    return Path(file(name)).with_suffix(".state")


def copy_disk(state: str, copy: str) -> None:
    shutil.copytree(state, copy, ignore=shutil.ignore_patterns("*.sock", "*.new"))


def restart_with_empty_disk(name: str) -> None:
    kill(name)
    shutil.rmtree(_folder_of(name))
    start(name)


def start_unable_to_read(name: str, pattern: str, seconds: float) -> None:
    """Starts a host that may not read these files for a while. Their bytes are not touched."""
    files = [path for path in _folder_of(name).glob(pattern) if path.is_file()]
    given(files, f"{name} has no state file {pattern}")
    for path in files if seconds else ():
        path.chmod(0)
    nodes[name] = spawn_node(name, file(name), ["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
    time.sleep(seconds)
    for path in filter(Path.exists, files):
        path.chmod(0o600)
