"""Writes one line of JSON each second, with this host's counters and its validator's metrics.

    python3 scripts/phases/sample.py ADMIN_PORT > RUN/moments/host-INDEX

It runs until it is stopped.
"""

import json
import re
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

Readings = Iterator[tuple[str, float]]

TICK_S = 0.01
CPU_COLUMNS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
DISK_COLUMNS = {"read_bytes": (5, 512), "written_bytes": (9, 512), "busy_s": (12, 0.001)}


def kernel() -> Readings:
    """The cores' time, the disks, and what TCP had to send again."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    yield from (
        (f"cpu/{name}", int(count) * TICK_S)
        for name, count in zip(CPU_COLUMNS, ticks, strict=False)
    )
    for row in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if Path("/sys/block", row[2], "device").exists():
            for name, (column, unit) in DISK_COLUMNS.items():
                yield f"disk/{name}", int(row[column]) * unit
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    yield from ((f"tcp/{name}", int(tcp[name])) for name in ["OutSegs", "RetransSegs"])


def processes() -> Readings:
    """CPU time by program. The lab's program counts by its step, such as `load`."""
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (folder / "cmdline").read_text(errors="replace").split("\0")
            fields = (folder / "stat").read_text(errors="replace").rpartition(")")[2].split()
            name = Path(words[0]).name or "kernel"
            if name.startswith("tidewater"):
                name = "validator" if words[1] == "node" else words[1]
            yield f"process/{name}", (int(fields[11]) + int(fields[12])) * TICK_S


def metrics(port: int) -> Readings:
    """The validator's metrics without their buckets, summed over peers. None while it is down."""
    with (
        suppress(OSError),
        urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=0.8) as page,
    ):
        for name, labels, value in re.findall(
            r"^tidewater_(\w+)(\S*) (\S+)$", page.read().decode(), re.M
        ):
            if not name.endswith("_bucket"):
                kept = [it for key, it in re.findall(r'(\w+)="(.*?)"', labels) if key != "peer"]
                yield "/".join([name, *kept]), float(value)


def main() -> None:
    """Samples at each whole second."""
    while True:
        time.sleep(1 - time.time() % 1)
        sums: Counter[str] = Counter()
        for name, value in [
            ("time", time.time()),
            *kernel(),
            *processes(),
            *metrics(int(sys.argv[1])),
        ]:
            sums.update({name: value})
        print(json.dumps({name: round(it, 3) for name, it in sums.items() if it}), flush=True)


if __name__ == "__main__":
    main()
