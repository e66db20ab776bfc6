"""The three outboxes behind one interface: Rust's through the command, Python's and Java's."""

import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import BINARY, ROOT

HERE = Path(__file__).parent
JARS = f"{ROOT}/sdk/java/client/target/*:{ROOT}/sdk/java/client/target/lib/*"
PROGRAMS = {
    "python": [sys.executable, HERE / "pay_once.py"],
    "java": ["java", "-cp", JARS, HERE / "PayOnce.java"],
}
ANSWERS = {0: "applied", 3: "rejected", 4: "expired", 5: "refused", 6: "unknown"}
PROVIDER = "localnet/wallets/provider.key"


def for_each_sdk(localnet, case, commands_wallet="alice"):
    """Runs the case for all three at once, each with a wallet and a folder of its own."""
    names = {"command": commands_wallet, "python": "bob", "java": "carol"}
    with ThreadPoolExecutor(3) as threads:
        runs = {it: threads.submit(case, Payer(localnet, it, name)) for it, name in names.items()}
    for sdk, run in runs.items():
        if run.exception():
            run.exception().add_note(f"through {sdk}")
    if failures := [run.exception() for run in runs.values() if run.exception()]:
        raise ExceptionGroup("the case has failed", failures)


class Payer:
    def __init__(self, localnet, sdk, name):
        self.localnet, self.sdk, self.key = localnet, sdk, f"localnet/wallets/{name}.key"
        self.wallet, self.to = localnet.wallet(name), localnet.wallet("maria").address
        self.folder = localnet.folder / sdk

    def lose_outbox(self):
        shutil.rmtree(self.folder, ignore_errors=True)

    def paid(self, reference):
        """How often its statement has a payment to Maria, or to the provider, under this name."""
        lines = json.loads(self.localnet.run("--json", "statement", self.key))["lines"]
        return sum(it["reference"] == reference and it["amount"][0] == "-" for it in lines)

    def pay(self, reference, cents=500, **more):
        """Pays Maria, and gives the answer in one word."""
        given = {"key": self.key, "outbox": self.sdk, "to": self.to}
        given |= {"reference": reference, "cents": cents, **more}
        if self.sdk in PROGRAMS:
            ended = self._run(*PROGRAMS[self.sdk], *(f"{name}={it}" for name, it in given.items()))
            return ended.stdout.strip() or ended.stderr
        ended = self._command(given)
        if "other contents" in ended.stderr or "needs a new reference" in ended.stderr:
            return "referenceinuse"
        return ANSWERS.get(ended.returncode, ended.stderr)

    def _command(self, given):
        amount, key = f"{given['cents'] / 100:.2f}", given["key"]
        terms = ["--reference", given["reference"], "--outbox", given["outbox"]]
        for name, option in ("life_s", "--valid-for"), ("horizon_s", "--horizon"):
            terms += [option, f"{given[name]}s"] if name in given else []
        if "hold" in given:
            return self._run(BINARY, "settle", given["hold"], "--key", key, *terms)
        if "provider" not in given:
            payment = ["--from", key, "--to", given["to"], "--amount", amount, "--currency", "USD"]
            return self._run(BINARY, "send", *payment, *terms)
        own, via = (self.localnet.run("wallet", "show", it).strip() for it in (key, PROVIDER))
        terms += ["--leg", own, via, amount, "USD", "--leg", via, given["to"], amount, "MXN"]
        ended = self._run(BINARY, "payment", "draft", "--payer", given["payer"], *terms)
        if ended.returncode:
            return ended
        for each in key, PROVIDER:
            ended = self._run(BINARY, "payment", "sign", ended.stdout, "--key", each)
        return self._run(BINARY, "submit", ended.stdout)

    def _run(self, *words):
        folder, nothing = self.localnet.folder, subprocess.DEVNULL
        return subprocess.run(words, cwd=folder, stdin=nothing, capture_output=True, text=True)
