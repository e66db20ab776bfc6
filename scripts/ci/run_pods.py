"""Runs the pods of deploy/kubernetes as plain processes, pays through them, and restarts them.

Each pod gets a folder in place of its file system, and ports on loopback in place of its network.
"""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import yaml

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = sys.argv[1]
FIRST_PORT = int(os.environ.get("FIRST_PORT", "7700"))
PORTS = {port: FIRST_PORT + index for index, port in enumerate([7400, 7401, 7402, 7403, 7500])}
HOME = "var/lib/tidewater"
TOKEN = "a-token-for-the-tests"
PATIENCE_S = 180
OBJECTS = {
    (it["kind"], it["metadata"]["name"]): it
    for path in sorted(ROOT.glob("deploy/kubernetes/*.yaml"))
    for it in yaml.safe_load_all(path.read_text())
}
PODS = {
    name: OBJECTS["StatefulSet", name]["spec"]["template"]["spec"]
    for name in ["signer", "validator", "connector"]
}
# The contents of each secret and config map, by its name.
Sources = dict[str, dict[str, str]]


def tidewater(arguments: str) -> str:
    return subprocess.check_output([PROGRAM, *arguments.split()], text=True).strip()


def found_network() -> tuple[Sources, str]:
    """Holds a ceremony of one member. Also gives a wallet to pay."""
    issuer, recovery, payee = (tidewater(f"wallet new {it}.key") for it in ["treasury", "r", "p"])
    charter = (ROOT / "docs/ceremony.md").read_text().split("```toml")[1].split("```")[0]
    Path("charter.toml").write_text(
        charter.replace("ISSUER", issuer).replace("RECOVERY", recovery).replace("HOLDER", payee)
    )
    tidewater(
        "genesis join --network kelpline --name north --region here --signer-address signer:7403 "
        f"--peer-address 127.0.0.1:{PORTS[7401]} --client-url https://127.0.0.1:{PORTS[7400]}"
    )
    tidewater("genesis assemble --charter charter.toml entry.json")
    certify = (
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=north -keyout tls.key -out tls.crt "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    subprocess.run(certify.split(), check=True, capture_output=True)
    files = {
        "genesis": ["genesis.json"],
        "validator-keys": ["validator.key"],
        "validator-tls": ["tls.crt", "tls.key"],
        "connector-keys": ["treasury.key"],
    }
    sources = {name: {it: Path(it).read_text() for it in names} for name, names in files.items()}
    settings = OBJECTS["ConfigMap", "validator"]["data"]
    sources["validator"] = {name: localize("validator", text) for name, text in settings.items()}
    credential = json.loads(tidewater("--json credential connector"))
    sources["validator"]["node.toml"] += credential["settings"]
    (member,) = json.loads(Path("genesis.json").read_text())["validators"]
    sources["connector-settings"] = {
        "TIDEWATER_VALIDATOR": member["governance_key"],
        "TIDEWATER_TOKEN": credential["token"],
        "TIDEWATER_API_TOKEN": TOKEN,
        "TIDEWATER_PASS": tidewater("pass --genesis genesis.json --member governance.key"),
        "TIDEWATER_AUTHORITY": str(Path("tls.crt").resolve()),
    }
    return sources, payee


def root_of(pod: str) -> Path:
    return Path("pods", pod).resolve()


def localize(pod: str, text: str) -> str:
    text = re.sub(r"/(etc|var/lib)/tidewater", lambda it: f"{root_of(pod)}{it[0]}", text)
    return re.sub(r"(0\.0\.0\.0|signer):(\d+)", lambda it: f"127.0.0.1:{PORTS[int(it[2])]}", text)


def mount_volumes(pod: str, sources: Sources) -> None:
    volumes = {it["name"]: it for it in PODS[pod].get("volumes", [])}
    for mount in PODS[pod]["containers"][0]["volumeMounts"]:
        folder = root_of(pod) / mount["mountPath"].lstrip("/")
        folder.mkdir(parents=True)
        if volume := volumes.get(mount["name"]):
            source = volume.get("secret") or volume["configMap"]
            (folder / "..data").mkdir()
            for name, text in sources[source.get("secretName") or source["name"]].items():
                (folder / name).symlink_to(f"..data/{name}")
                (folder / name).write_text(text)
                # Only a file of root's may be open to the group.
                mask = 0o777 if os.geteuid() == 0 else 0o700
                (folder / name).chmod(source.get("defaultMode", 0o644) & mask)


def call(port: int, path: str, body: dict[str, str] | None = None) -> bytes:
    """Repeats a request until it succeeds."""
    headers = {
        "Authorization": f"Bearer {TOKEN}",
        "Content-Type": "application/json",
        "Idempotency-Key": "INV-1",
    }
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(f"http://127.0.0.1:{PORTS[port]}{path}", data, headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return opener.open(request, timeout=PATIENCE_S).read()
        except OSError as error:
            if time.monotonic() > deadline:
                sys.exit(f"gave up on {path} at port {port}: {error}")
            time.sleep(0.2)


@contextlib.contextmanager
def running(pod: str, sources: Sources) -> Iterator[None]:
    (container,) = PODS[pod]["containers"]
    environment = {"PATH": os.environ["PATH"], "HOME": str(root_of(pod) / HOME)}
    for it in container.get("envFrom", []):
        environment |= sources[it["secretRef"]["name"]]
    place: dict[str, Any] = {"cwd": root_of(pod) / HOME, "env": environment}
    for it in PODS[pod].get("initContainers", []):
        subprocess.run(it["command"] + it["args"], check=True, timeout=PATIENCE_S, **place)
    process = subprocess.Popen([PROGRAM, *(localize(pod, it) for it in container["args"])], **place)
    try:
        for probe in ["startupProbe", "livenessProbe", "readinessProbe"]:
            if probe in container:
                call(**container[probe]["httpGet"])
        yield
        # A container's first process ends on SIGTERM only if it handles that itself.
        process.terminate()
        assert process.wait(PATIENCE_S) == 0, f"the {pod} ended with {process.returncode}"
    finally:
        process.kill()
        process.wait()


def main() -> None:
    sources, payee = found_network()
    for pod in PODS:
        mount_volumes(pod, sources)
    shutil.move("opening-balances.bin", root_of("validator") / HOME)
    shutil.copy("genesis.json", "signer")
    shutil.move("signer", root_of("signer") / HOME)
    answers = []
    for _ in range(2):
        # As Kubernetes may do for `fsGroup`.
        subprocess.run(["chmod", "-R", "g+rw", *(root_of(pod) / HOME for pod in PODS)], check=True)
        with contextlib.ExitStack() as pods:
            for pod in PODS:
                pods.enter_context(running(pod, sources))
            payment = {"to": payee, "amount": "5.00", "currency": "USD"}
            answers.append(json.loads(call(7500, "/v1/payments", payment)))
    assert "applied" in answers[0].values() and answers[0]["id"] == answers[1]["id"], answers


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main()
