"""Runs `tidewater-lab bench` for the scripts that judge its report."""

import json
import os
import pathlib
import subprocess
import sys
import tempfile
from typing import Any

PROGRAMS = os.environ.get("PROGRAMS", pathlib.Path(__file__).resolve().parents[2] / "target/release")


def run_bench(*options: object, is_quiet: bool = False) -> tuple[dict[str, Any], str]:
    """Returns the report, and the log if the run is quiet. A broken promise is in the report."""
    with tempfile.NamedTemporaryFile(suffix=".json") as file:
        command = [f"{PROGRAMS}/tidewater-lab", "bench", *map(str, options), "--json", file.name]
        run = subprocess.run(command, check=False, capture_output=is_quiet, text=True)
        log = run.stderr or ""
        if run.returncode not in (0, 1):
            sys.exit(f"{log}the run could not be made")
        return json.loads(pathlib.Path(file.name).read_text()), log


def set_cpus_apart() -> list[str]:
    """Returns the options that keep the validators to their CPUs."""
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 4:
        sys.exit("this needs at least 4 CPUs")
    os.sched_setaffinity(0, cpus[len(cpus) // 4 :])
    return ["--validator-cpus", ",".join(map(str, cpus[: len(cpus) // 4]))]
