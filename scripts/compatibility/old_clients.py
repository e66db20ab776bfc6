"""Every kind of client pays by reference through an upgrade, for `upgrade-check --clients`.

Each kind has a wallet. Its old program pays from it without a break, and its new program races for
the same references from an empty folder. In the end, the new program takes over the old folder or
database, and repeats every payment.
"""

import csv
import json
import re
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from old_network import HTTP, ROOT, Network, wait_until, wallet

GENESIS, TOKEN = "localnet/genesis.json", "a-token-for-the-upgrade-check"
# Both programs are the examples of the SDKs' pages, in a loop.
PYTHON = """
import sys
from dataclasses import replace
from tidewater import Client, Genesis, Outbox, Wallet, reference
client, key = Client(Genesis.load(sys.argv[1])), Wallet.load(sys.argv[2])
outbox = Outbox(client, sys.argv[3])
for name, payee, amount in (it.split(",") for it in sys.argv[4:]):
    order = client.order(key, payee, "USD", client.currency("USD").parse(amount))
    receipt = outbox.submit(replace(order, reference=reference(name)), lambda it: it.signed_by(key))
    print(name, receipt.applied, flush=True)
"""
JAVA = """
import java.nio.file.Path;
import tidewater.*;
public class Pay {
  public static void main(String[] words) throws Exception {
    var key = Wallet.load(Path.of(words[1]));
    try (var client = new Client(Genesis.load(Path.of(words[0])))) {
      var outbox = new Outbox(client, Path.of(words[2]));
      for (int at = 3; at < words.length; at++) {
        var row = words[at].split(",");
        var order = client.order(key, Address.parse(row[1]), client.currency("USD").amount(row[2]));
        order = order.withReference(Reference.of(row[0]));
        var receipt = outbox.submit(order, it -> it.signedBy(key.signer()));
        System.out.println(row[0] + (receipt.isApplied() ? " True" : " False"));
      }
    }
  }
}
"""

# Whether each reference was paid, if that is final.
Answers = dict[str, bool]


@dataclass(frozen=True)
class Payment:
    """No two of a wallet have the same amount, so the log shows one that was paid twice."""

    reference: str
    payee: str
    cents: int

    @property
    def amount(self) -> str:
        return f"{self.cents / 100:.2f}"

    def __str__(self) -> str:
        return f"{self.reference},{self.payee},{self.amount}"


class Release:
    """A command, and the SDKs of git's `tree`, which are built in the folder."""

    def __init__(self, program: Path, folder: Path, tree: str) -> None:
        self.program, self.folder = program, folder
        self.help = subprocess.check_output([program, "--help"], text=True)
        if not (self.folder / "Pay.class").exists():
            self.folder.mkdir(parents=True, exist_ok=True)
            files = subprocess.check_output(["git", "archive", "--prefix=sdk/", tree], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=files, cwd=self.folder, check=True)
            (self.folder / "Pay.java").write_text(JAVA)
            for command in [
                "mvn --batch-mode --quiet --file sdk/java package -DskipTests",
                f"{sys.executable} -m venv venv",
                "venv/bin/pip install --quiet --disable-pip-version-check ./sdk/python",
                "javac -cp sdk/java/client/target/classes Pay.java",
            ]:
                subprocess.run(command.split(), cwd=self.folder, check=True)


@dataclass
class Bank:
    """One kind of client. The stranger has no account, so payments below the reserve fail."""

    kind: str
    network: Network
    port: int
    database: str | None = None
    batches: list[list[Payment]] = field(default_factory=list)
    answers: list[tuple[str, Answers]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.key = f"{self.kind}.key"
        files = [self.key, f"{self.kind}-payee.key", f"{self.kind}-stranger.key"]
        self.address, self.payee, self.stranger = (
            self.network.run(f"wallet new {it}")["wallet"] for it in files
        )
        # The first two gateways pay only through a provider. This one has a rate of 1.
        self.currency, self.last_payer = "USD", self.address
        if self.kind == "gateway":
            self.currency, self.last_payer = "MXN", self.network.run("wallet new fx.key")["wallet"]
            self.fund(self.last_payer, "USD")
            self.fund(self.last_payer, "MXN")
        self.fund(self.address, "USD")
        self.fund(self.payee, self.currency)

    def fund(self, address: str, currency: str) -> None:
        issuer = wallet("issuer" if currency == "USD" else "mxn-issuer")
        self.network.run(f"send --from {issuer} --to {address} --amount 5000 --currency {currency}")

    def next_batch(self) -> list[Payment]:
        number = len(self.batches)
        terms = [(self.payee, 100 + 3 * number + it) for it in range(3)]
        terms += [(self.stranger, number + 1)] * (number < 99)
        is_gateway = self.kind == "gateway"
        name = "INVOICE-OF-ACME-{:06}" if number % 2 else "ACME-INV-{:06}"
        batch = [
            Payment(str(uuid.uuid4()) if is_gateway else name.format(cents), payee, cents)
            for payee, cents in terms
        ]
        self.batches.append(batch)
        return batch

    def call(self, *command: object) -> str:
        """What it has printed. One that takes too long is killed, as a bank would."""
        with (self.network.folder / f"{self.kind}.log").open("a") as log:
            words = ["timeout", "--signal=KILL", "90", *map(str, command)]
            done = subprocess.run(
                words, cwd=self.network.folder, stdout=subprocess.PIPE, stderr=log, text=True
            )
            print(*command, done.stdout, sep=" ", file=log)
        return done.stdout

    def pay(self, release: Release, folder: str, batch: list[Payment]) -> Answers:
        payers: dict[str, Callable[[Release, str, list[Payment]], Answers]] = {
            "command": self.send,
            "python": self.with_sdk,
            "java": self.with_sdk,
            "gateway": self.with_gateway,
            "pay-file": self.pay_file,
        }
        answers = payers.get(self.kind, self.post)(release, f"{self.kind}-{folder}", batch)
        self.answers.append((folder, answers))
        return answers

    def has_paid(self) -> bool:
        return any(any(answers.values()) for _, answers in self.answers)

    def send(self, release: Release, outbox: str, batch: list[Payment]) -> Answers:
        answers = {}
        for it in batch:
            terms = f"--to {it.payee} --amount {it.amount} --reference {it.reference}"
            words = f"--json send --from {self.key} {terms} --outbox {outbox}".split()
            said = json.loads(self.call(release.program, *words) or "{}")
            if said.get("status") in ["applied", "rejected"]:
                answers[it.reference] = said["status"] == "applied"
        return answers

    def with_sdk(self, release: Release, outbox: str, batch: list[Payment]) -> Answers:
        client = release.folder / "sdk/java/client/target"
        program: list[object] = [release.folder / "venv/bin/python", "-c", PYTHON]
        if self.kind == "java":
            program = ["java", "-cp", f"{release.folder}:{client}/classes:{client}/lib/*", "Pay"]
        lines = self.call(*program, GENESIS, self.key, outbox, *batch).splitlines()
        return {name: said == "True" for name, said in map(str.split, lines)}

    def with_gateway(self, release: Release, outbox: str, batch: list[Payment]) -> Answers:
        gateway = release.folder / "sdk/java/iso20022"
        sample = (gateway / "pacs.008.xml").read_text()
        head, one, tail = re.split("(<CdtTrfTxInf>.*</CdtTrfTxInf>)", sample, flags=re.DOTALL)
        message = head.replace("<NbOfTxs>1", f"<NbOfTxs>{len(batch)}")
        for it in batch:
            text = one.replace("25.00", it.amount).replace("INV-42", f"INV-{it.cents}")
            text = text.replace("BANKMXMM", "BANKMXMM" if it.payee == self.payee else "NEWBMXMM")
            message += re.sub("<UETR>[^<]*", f"<UETR>{it.reference}", text)
        changes = {"outbox": outbox, "key": self.key, "salt": "the same in every release"}
        changes |= {"provider.key": "fx.key", "provider.rate": "1"}
        changes |= {"bank.BANKMXMMXXX": self.payee, "bank.NEWBMXMMXXX": self.stranger}
        example = (gateway / "gateway.properties").read_text().splitlines()
        lines = [it for it in example if it.split(" = ")[0] not in changes]
        settings = "\n".join(lines + [f"{name} = {value}" for name, value in changes.items()])
        files = [self.network.folder / f"{outbox}.{it}" for it in ["properties", "xml"]]
        for path, text in zip(files, [settings, message + tail], strict=True):
            path.write_text(text)
        report = self.call("java", "-jar", gateway / "target/gateway.jar", *files)
        found = re.findall(r"OrgnlUETR>([\w-]+)<.*?TxSts>(\w+)<", report, flags=re.DOTALL)
        return {uetr: status == "ACSC" for uetr, status in found if status != "PDNG"}

    def pay_file(self, release: Release, outbox: str, batch: list[Payment]) -> Answers:
        rows, results = (self.network.folder / f"{outbox}{it}.csv" for it in ["", "-results"])
        rows.write_text("reference,to,amount\n" + "".join(f"{it}\n" for it in batch))
        results.unlink(missing_ok=True)
        command = [release.program, "pay-file", rows, "--from", self.key, "--outbox", outbox]
        if "cancel" in release.help:
            if not (seen := json.loads(self.call(*command, "--json", "--dry-run") or "{}")).get(
                "rows"
            ):
                return {}
            count = seen["rows"]
            command += ["--run", f"run-{batch[0].cents}", "--count", count]
            command += ["--total", seen["total"].get("USD", "0")]
        self.call(*command, "--results", results)
        lines = results.read_text().splitlines() if results.exists() else []
        final = [it for it in csv.DictReader(lines) if it["status"] in ["applied", "rejected"]]
        return {it["reference"]: it["status"] == "applied" for it in final}

    def ask(self, name: str, path: str, body: object = None, key: str = "") -> Any:
        port = self.port + ["old", "rival", "empty"].index(name.rsplit("-", 1)[1])
        headers = {"authorization": f"Bearer {TOKEN}", "idempotency-key": key}
        headers["content-type"] = "application/json"
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{port}/v1/{path}", data, headers)
        try:
            with HTTP.open(request, timeout=90) as answer:
                return json.load(answer)
        except OSError as error:
            with (self.network.folder / f"{self.kind}.log").open("a") as log:
                print(name, path, key, error, getattr(error, "read", str)(), file=log)
            return {}

    def post(self, release: Release, name: str, batch: list[Payment]) -> Answers:
        if name not in self.network.processes:
            place = ["old", "rival", "empty"].index(name.rsplit("-", 1)[1])
            database = self.database if place == 0 else None
            (self.network.folder / name).mkdir(exist_ok=True)
            options = f"--listen 127.0.0.1:{self.port + place} --handovers {name}/handovers.json"
            options += f" --database {database or f'sqlite:{name}/connector.db?mode=rwc'}"
            options += f" --key {self.key} --api-token {TOKEN}"
            self.network.spawn(name, f"connect {options}", release.program)
            if not self.batches[1:] and place == 0:
                watch = {"wallets": [self.address]}
                wait_until("the connector watches", lambda: self.ask(name, "watched", watch))
        answers = {}
        for it in batch:
            body = {"to": it.payee, "amount": it.amount, "currency": "USD"}
            if status := self.ask(name, "payments", body, it.reference).get("status"):
                answers[it.reference] = status == "applied"
        return answers

    def feed(self) -> list[Any]:
        movements: list[Any] = []
        after = "0"
        while (page := self.ask(f"{self.kind}-old", f"movements?after={after}")).get("movements"):
            movements, after = movements + page["movements"], page["next"]
        return movements

    def take_over(self, new: Release) -> None:
        """The stranger gets an account first, so that a forgotten rejection would be paid."""
        self.fund(self.stranger, self.currency)
        size = 1 if self.kind == "pay-file" else 10
        batches = [
            sum(self.batches[it : it + size], []) for it in range(0, len(self.batches), size)
        ]
        for folder in ["old", "empty"]:
            for batch in batches:
                wait_until(
                    f"{self.kind} has final answers from its {folder} folder",
                    lambda: len(self.pay(new, folder, batch)) == len(batch),  # noqa: B023
                )

    def check(self, log: list[Any], filed: list[Any]) -> str:
        legs = (
            (leg, it["position"])
            for it in log
            for leg in it["transfer"]["action"].get("legs", [])
            if it["outcome"] == "applied" and leg["from"] == self.last_payer != leg["to"]
        )
        debits = [((leg["to"], int(leg["amount"])), position) for leg, position in legs]
        counts = Counter(terms for terms, _ in debits)
        payments = {it.reference: it for batch in self.batches for it in batch}
        for folder, answers in self.answers:
            for reference, is_paid in answers.items():
                it = payments[reference]
                count = counts[it.payee, it.cents]
                assert count == is_paid, f"{self.kind}-{folder}: {is_paid}, but {count} of {it}"
        if filed:
            positions = {position for _, position in debits}
            if not self.feed():
                # It asks whether a loss was accepted while b1e7e849 ran.
                self.ask(f"{self.kind}-old", "watched", {"wallets": [], "acknowledge": 0})
            wait_until("all is filed", lambda: positions <= {it["position"] for it in self.feed()})
            feed = self.feed()
            assert feed[: len(filed)] == filed, f"the feed of {self.kind} has changed"
            assert sum(it["position"] in positions for it in feed) == len(debits)
        return f"{self.kind} {len(debits)} paid and {len(payments) - len(debits)} rejected"


class Clients:
    """All kinds that the old release has."""

    def __init__(
        self, network: Network, old: Release, new: Release, port: int, postgres: str | None
    ) -> None:
        self.network, self.old, self.new = network, old, new
        kinds = ["command", "python", "java", "gateway"]
        self.has_claims = "connect" in old.help
        kinds += ["pay-file", "sqlite"] * self.has_claims
        self.banks = [Bank(it, network, port) for it in kinds]
        if postgres and self.has_claims:
            self.banks.append(Bank("postgres", network, port + 3, postgres))
        self.is_ending, self.threads = False, list[threading.Thread]()
        self.filed: dict[str, list[Any]] = {}

    def start(self) -> None:
        def pay(bank: Bank) -> None:
            while not self.is_ending:
                bank.pay(self.old, "old", bank.next_batch())
                if bank.kind in ["sqlite", "postgres"]:
                    self.filed[bank.kind] = bank.feed() or self.filed.get(bank.kind, [])
                time.sleep(4)

        self.run(pay)
        wait_until("all have paid", lambda: all(it.has_paid() for it in self.banks))

    def race(self) -> None:
        """The changelog forbids this beside the releases that send plain transfers."""

        def repeat(bank: Bank) -> None:
            while not self.is_ending:
                bank.pay(self.new, "rival", bank.batches[-1])
                time.sleep(2)

        if self.has_claims:
            self.run(repeat)

    def run(self, job: Callable[[Bank], None]) -> None:
        for bank in self.banks:
            self.threads.append(threading.Thread(target=job, args=[bank], daemon=True))
            self.threads[-1].start()

    def stop(self) -> None:
        self.is_ending = True
        while self.threads:
            self.threads.pop().join()

    def take_over(self) -> None:
        self.stop()
        for name in {"sqlite-old", "postgres-old"} & set(self.network.processes):
            self.network.stop(name)
        for bank in self.banks:
            told = Counter(folder for folder, answers in bank.answers for _ in answers)
            print(f"{bank.kind} gave {told['old']} final answers, and its rival {told['rival']}")
        time.sleep(0 if self.has_claims else 60)
        with ThreadPoolExecutor(len(self.banks)) as pool:
            list(pool.map(lambda it: it.take_over(self.new), self.banks))
        log = self.network.lines("log --limit 100000000")
        results = [it.check(log, self.filed.get(it.kind, [])) for it in self.banks]
        print("every answer holds, and nothing is paid twice:", "; ".join(results))
