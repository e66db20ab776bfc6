"""Four real validators that archive to a slow store, for scripts/bench/soak and scripts/bench/old-reads."""

import os
import re
import subprocess
import urllib.request
from pathlib import Path

from slow_store import SlowStore

PROGRAMS = Path(os.environ.get("PROGRAMS", Path(__file__).resolve().parents[2] / "target/release"))
FIRST_PORT = int(os.environ.get("FIRST_PORT", 7400))
MEMBERS = range(4)
PORTS_EACH = 8
STORE_PORT = FIRST_PORT + PORTS_EACH * len(MEMBERS)
STORE_DELAY_S = 0.03
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Network:
    """Leaving its `with` ends all of its processes."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self.store = SlowStore(self.folder / "store", STORE_PORT, STORE_DELAY_S)

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *_: object) -> None:
        self.lab("stop")

    def command(self, step: str, options: str = "") -> list[str]:
        return [f"{PROGRAMS}/tidewater-lab", step, "--dir", str(self.folder), *options.split()]

    def lab(self, step: str, options: str = "") -> str:
        return subprocess.check_output(self.command(step, options), text=True)

    def home(self, member: int) -> Path:
        return self.folder / f"validator-{member}"

    def process(self, member: int) -> Path:
        return Path("/proc", (self.home(member) / "pid").read_text().split()[0])

    def configure(self, member: int, **settings: object) -> None:
        path = self.home(member) / "node.toml"
        for name, value in settings.items():
            path.write_text(re.sub(f"(?m)^{name} = .*", f"{name} = {value}", path.read_text()))

    def use_store(self, member: int) -> None:
        key, endpoint = self.home(member) / "s3.key", f'"http://127.0.0.1:{STORE_PORT}"'
        endpoint += "" if key.exists() else '\ncredentials = "s3.key"'
        key.write_text("tester\nnot-a-secret\n")
        self.configure(member, location=f'"s3://bucket/{member}"', endpoint=endpoint)

    def metrics(self, member: int) -> dict[str, float]:
        with HTTP.open(f"http://127.0.0.1:{FIRST_PORT + PORTS_EACH * member + 2}/metrics", timeout=30) as answer:
            lines = [line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line[:1].isalpha()]
        return {name.removeprefix("tidewater_"): float(value) for name, value in lines}
