"""Builds the rig's C and C++ programs when they are first needed."""

import os
import subprocess
import tempfile
import zlib
from pathlib import Path

_RECIPES = {
    "clock": "cc -Wall -Wextra clock.c -shared -fPIC",
    "idle": "cc -Wall -Wextra idle.c -pthread",
    "probe": "g++ -std=c++20 probe.cpp -pthread",
    "wire": "cc -Wall -Wextra wire.c -pthread -lm",
}


def build(name: str) -> Path:
    """Returns the program's path, which is outside the source tree, since that may be read-only."""
    here = Path(__file__).parent
    checksum = zlib.crc32(next(here.glob(f"{name}.c*")).read_bytes())
    program = Path(tempfile.gettempdir(), f"lockstep-rig-{os.getuid()}", f"{name}-{checksum:08x}")
    if not program.exists():
        program.parent.mkdir(mode=0o700, exist_ok=True)
        # Cases that run side by side may each build it.
        fresh = program.with_suffix(f".{os.getpid()}")
        subprocess.run([*_RECIPES[name].split(), "-O2", "-o", fresh], cwd=here, check=True)
        fresh.rename(program)
    return program


def preloading(library: object) -> str:
    """A value for LD_PRELOAD that lays this library over the lane's clock, if the case is in a lane."""
    return f"{library}:{os.environ.get('LD_PRELOAD', '')}".rstrip(":")
