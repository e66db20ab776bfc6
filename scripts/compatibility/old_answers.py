"""Has real releases give final answers through the connector and `pay-file`, for scripts/compatibility/make-old-samples.

`answers.json` lists each call with what the release last said to it. PostgreSQL's database is in `postgres.sql`.
"""

import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from old_network import Network, old_program, wait_until, wallet

TOKEN = "A" * 32
NOBODY = 65534
BOTH_WALLETS = f"--key {wallet('alice')} --key {wallet('carol')}"


class Connector:
    """A connector of the network's program, whose calls are noted under its database's name."""

    def __init__(self, network: Network, port: int, options: str, calls: list[Any]) -> None:
        self.network, self.port, self.calls = network, port, calls
        network.spawn("connector", f"connect --listen 127.0.0.1:{port} --api-token {TOKEN} {options}")

    def call(self, path: str, key: str = "", body: object = None) -> tuple[int, Any]:
        options = ["-s", "--oauth2-bearer", TOKEN, "-H", f"idempotency-key: {key}", "-w", "\n%{http_code}"]
        options += [] if body is None else ["--json", json.dumps(body)]
        for _ in range(120):
            url = f"http://127.0.0.1:{self.port}/v1/{path}"
            text, status = subprocess.run(["curl", *options, url], capture_output=True, text=True, check=False).stdout.rsplit("\n", 1)
            if int(status) not in (0, 503):
                return int(status), json.loads(text)
            time.sleep(1)
        raise TimeoutError(text)

    def order(self, path: str, key: str, body: object) -> Any:
        self.calls.append({"path": path, "key": key, "body": body})
        return self.call(path, key, body)[1]

    def stop(self) -> None:
        """Repeats each call, notes the answers, and kills it."""
        for it in self.calls:
            it["status"], it["answer"] = self.call(it["path"], it["key"], it["body"])
            it["found"] = self.call(f"payments?reference={it['key']}")[1]
        time.sleep(2)
        self.network.kill("connector")


def address(network: Network, key_file: str) -> str:
    return str(network.run(f"wallet show {key_file}")["wallet"])


def new_address(network: Network, name: str) -> str:
    network.run(f"wallet new {name}.key")
    return address(network, f"{name}.key")


def give_answers(connector: Connector, prefix: str) -> None:
    """Each rejected payment could be paid afterwards, since its payee then gets an account."""
    network = connector.network
    alice, bob, carol = (address(network, wallet(it)) for it in ["alice", "bob", "carol"])
    stranger = new_address(network, prefix)

    def payment(payer: str, to: str = bob, amount: str = "1") -> dict[str, str]:
        return {"from": payer, "to": to, "amount": amount, "currency": "USD"}

    connector.call("watched", body={"wallets": [bob]})
    for name, payer in [("ALICE", alice), ("CAROL", carol)]:
        connector.order("payments", f"{prefix}-PAID-BY-{name}", payment(payer))
        connector.order("payments", f"{prefix}-NO-{name}", payment(payer, stranger, "0.01"))
    connector.order("payments", f"{prefix}-PAID-BY-CAROL", payment(alice))
    connector.order("payments", f"{prefix}-PAID-BY-ALICE", payment(alice, amount="2"))
    hold = connector.order("holds", f"{prefix}-HOLD", {"payment": payment(alice), "expires_in": "30d"})
    connector.order(f"holds/{hold['id']}/settle", f"{prefix}-END", {})
    # Its settlement is none of the connector's debits.
    hold = network.run(f"hold --from {wallet('bob')} --to {carol} --amount 1 --resolver {alice} --expires-in 30d")
    connector.order(f"holds/{hold['id']}/settle", f"{prefix}-RESOLVED", {})
    connector.order("payments", f"{prefix}-RESOLVED", payment(alice))
    network.run(f"send --from {wallet('alice')} --to {stranger} --amount 5")
    connector.stop()


def pay_file(network: Network, prefix: str) -> None:
    """Leaves `PREFIX.csv` and its results."""
    bob, stranger = address(network, wallet("bob")), new_address(network, f"{prefix}-row")
    rows = f"to,amount,reference\n{bob},1,{prefix}-ROW\n{bob},2,{prefix}-ROW-WITH-A-LONG-NAME\n{stranger},0.01,{prefix}-NO-ROW\n"
    (network.folder / f"{prefix}.csv").write_text(rows)
    words = f"pay-file {prefix}.csv --from {wallet('alice')} --results {prefix}-results.csv"
    assert subprocess.run([network.program, *words.split()], cwd=network.folder, check=False).returncode == 3
    network.run(f"send --from {wallet('alice')} --to {stranger} --amount 5")


@contextmanager
def postgres(port: int, dump: Path) -> Iterator[str]:
    programs = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
    user, url = os.geteuid() or NOBODY, f"postgres://bank@127.0.0.1:{port}/postgres"
    with tempfile.TemporaryDirectory() as folder:
        os.chown(folder, user, -1)
        subprocess.check_output([programs / "initdb", *"-D data -U bank -A trust -E UTF8".split()], cwd=folder, user=user)
        words = f"-D data -h 127.0.0.1 -p {port} --unix_socket_directories="
        with subprocess.Popen([programs / "postgres", *words.split()], cwd=folder, user=user) as server:
            try:
                wait_until("PostgreSQL is up", lambda: subprocess.run(["pg_isready", "-qd", url], check=False).returncode == 0)
                yield url
                subprocess.run(["pg_dump", "--no-owner", "-f", dump, url], check=True)
            finally:
                server.terminate()


def answer_everywhere(network: Network, port: int, url: str, prefix: str, answers: dict[str, list[Any]]) -> None:
    for name, database in [("sqlite", "sqlite:connector.db?mode=rwc"), ("postgres", url)]:
        connector = Connector(network, port + 18, f"{BOTH_WALLETS} --database {database}", answers.setdefault(name, []))
        give_answers(connector, prefix + name[0].upper())
    pay_file(network, prefix)


def answers_of_b1e7e849(network: Network, port: int) -> None:
    answers: dict[str, list[Any]] = {}
    with postgres(port + 19, network.folder / "postgres.sql") as url:
        answer_everywhere(network, port, url, "OLD", answers)
    network.stop_localnet()
    (network.folder / "answers.json").write_text(json.dumps(answers))


def answers_of_5a038357(network: Network, port: int) -> None:
    """b1e7e849 has begun its databases, so it has made vetoes. Only `undone.db` is its own. That has told a
    rejection, which the members have then lost."""
    answers: dict[str, list[Any]] = {}
    with postgres(port + 19, network.folder / "postgres.sql") as url:
        answer_everywhere(network, port, url, "OLD", answers)
        network.stop_localnet()
        network.program = old_program("5a038357")
        network.start_localnet(port)
        network.amend("version", "--raise-version 6")
        network.run("governance wait version.json")
        answer_everywhere(network, port, url, "NEW", answers)

    network.stop_localnet()
    members, image = [*network.folder.glob("localnet/validator-*"), *network.folder.glob("localnet/signer-*")], network.folder / "saved"
    for it in members:
        shutil.copytree(it, image / it.name)
    network.start_localnet(port)
    options = f"--key {wallet('provider')} --database sqlite:undone.db?mode=rwc"
    connector = Connector(network, port + 18, options, answers.setdefault("undone", []))
    stranger = new_address(network, "undone")
    assert connector.order("payments", "UNDONE", {"to": stranger, "amount": "0.01", "currency": "USD"})["status"] == "rejected"
    network.stop_localnet()
    for it in members:
        shutil.rmtree(it)
        shutil.move(image / it.name, it)
    network.start_localnet(port)
    network.run(f"send --from {wallet('alice')} --to {stranger} --amount 5")
    connector.stop()
    network.stop_localnet()
    (network.folder / "answers.json").write_text(json.dumps(answers))


def connector_of_a2ceeff6(network: Network, port: int) -> None:
    """Its connector has also cancelled a key, and refunded 6.00 of 10.00. `movements.json` is its feed."""
    calls: list[Any] = []
    connector = Connector(network, port + 18, f"{BOTH_WALLETS} --group-key {wallet('alice')}", calls)
    alice, bob = (address(network, wallet(it)) for it in ["alice", "bob"])
    payment = {"from": alice, "to": bob, "amount": "6", "currency": "USD"}
    connector.order("payments/cancel", "CANCELLED", {"from": alice})
    connector.order("payments", "CANCELLED", payment)
    connector.order("payments", "AÑO-1", payment | {"to": f"{bob}:007-84"})
    credit = network.run(f"send --from {wallet('bob')} --to {alice} --amount 10 --outbox bobs")
    connector.order("payments", "REFUND", payment | {"refund_of": credit["id"]})
    connector.order("payments", "REFUND-AGAIN", payment | {"refund_of": credit["id"]})
    fee = {"from": alice, "to": bob, "amount": "1", "currency": "USD"}
    connector.order("payments", "WITH-A-FEE", payment | {"to": f"{bob}:007-84", "more_legs": [fee]})
    time.sleep(2)
    (network.folder / "movements.json").write_text(json.dumps(connector.call("movements")[1]["movements"]))
    give_answers(connector, "OLD")
    (network.folder / "answers.json").write_text(json.dumps(calls))
    network.stop_localnet()
