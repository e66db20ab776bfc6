"""Has each release give final answers through an outbox of its own, for scripts/compatibility/make-old-samples.

`answers.json` lists each command with its outbox, its exit code, and the id and the outcome of its receipt.
"""

import json
import shutil
import subprocess
from typing import Any

from old_network import Network, old_program, wallet

ALICE, BOB, CAROL, PROVIDER, MARIA = (wallet(it) for it in ["alice", "bob", "carol", "provider", "maria"])


class Outbox:
    def __init__(self, network: Network, name: str, answers: list[Any]) -> None:
        self.network, self.name, self.answers = network, name, answers

    def give(self, command: str, key: str, code: int) -> Any:
        words = f"{command} --reference {self.name}-{key}"
        done = subprocess.run([self.network.program, "--json", *words.split(), "--outbox", self.name], cwd=self.network.folder, capture_output=True)
        assert done.returncode == code, done
        return self.note(words, code, json.loads(done.stdout))

    def note(self, command: str, code: int, verdict: Any) -> Any:
        outcome = verdict["receipt"]["inclusion"]["entry"]["outcome"] if "receipt" in verdict else None
        self.answers.append({"outbox": self.name, "command": command, "code": code, "id": verdict["id"], "outcome": outcome})
        return verdict

    def reject(self, *keys: str) -> None:
        """Each could be paid afterwards, since its payee then gets an account."""
        stranger = f"{self.name}-{keys[0]}.key"
        self.network.run(f"wallet new {stranger}")
        for key in keys:
            self.give(f"send --from {ALICE} --to {stranger} --amount 0.01", key, 3)
        self.network.run(f"send --from {ALICE} --to {stranger} --amount 5")

    def pay(self) -> None:
        send = f"send --from {ALICE} --to {BOB} --amount 1"
        self.give(send, "PAID", 0)
        self.give(send, "PAID-UNDER-A-LONG-NAME", 0)
        self.reject(*(f"NO-{number}" for number in range(5)))
        draft = f"payment draft --leg {ALICE} {PROVIDER} 2 USD --leg {PROVIDER} {MARIA} 40 MXN --reference {self.name}-FX"
        self.network.run(f"{draft} --outbox {self.name} --out {self.name}.draft")
        for key in [ALICE, PROVIDER]:
            self.network.run(f"payment sign {self.name}.draft --key {key} --yes")
        self.note(draft, 0, self.network.run(f"submit {self.name}.draft"))
        # It is stored, and never sent.
        self.network.run(f"{send} --reference {self.name}-UNSENT --outbox {self.name} --sign-only")

    def pay_after_a_fee(self) -> None:
        """The first two releases read no debits."""
        self.network.run(f"send --from {ALICE} --to {BOB} --amount 0.05 --reference {self.name}-FEE --outbox fees")
        self.give(f"send --from {ALICE} --to {BOB} --amount 1", "FEE", 0)

    def hold(self) -> None:
        """The settlement is none of its resolver's debits."""
        hold = self.give(f"hold --from {BOB} --to {CAROL} --amount 1 --resolver {ALICE} --expires-in 30d", "HOLD", 0)
        self.give(f"settle {hold['id']} --key {ALICE} --yes", "END", 0)


def finish(network: Network, answers: list[Any]) -> None:
    (network.folder / "answers.json").write_text(json.dumps({"answers": answers, "balances": network.balances()}))
    network.stop_localnet()


def first_outbox(network: Network, commit: str) -> list[Any]:
    outbox = Outbox(network, commit, [])
    outbox.pay()
    outbox.pay_after_a_fee()
    return outbox.answers


def outbox_of_eaedd3b(network: Network) -> None:
    finish(network, first_outbox(network, "eaedd3b"))


def later_outboxes(network: Network, port: int) -> None:
    """It begins with 0ee91255. The folder `vetoed` is b1e7e849's, and 5a038357 has made its vetoes."""
    answers = first_outbox(network, "0ee91255")

    def use(commit: str) -> Outbox:
        network.stop_localnet()
        network.program = old_program(commit)
        network.start_localnet(port)
        return Outbox(network, commit, answers)

    outbox, vetoed = use("b1e7e849"), Outbox(network, "vetoed", answers)
    outbox.pay()
    outbox.hold()
    vetoed.reject("NO")
    outbox = use("5a038357")
    network.amend("version", "--raise-version 6")
    network.run("governance wait version.json")
    vetoed.give(f"send --from {ALICE} --to {BOB} --amount 1", "PAID", 0)
    outbox.pay()
    outbox.hold()

    # The members lose a rejection that it has told.
    network.stop_localnet()
    members, image = [*network.folder.glob("localnet/validator-*"), *network.folder.glob("localnet/signer-*")], network.folder / "saved"
    for it in members:
        shutil.copytree(it, image / it.name)
    network.start_localnet(port)
    network.run("wallet new undone.key")
    outbox.give(f"send --from {ALICE} --to undone.key --amount 0.01", "UNDONE", 3)
    answers[-1].update(code=1, outcome=None)
    network.stop_localnet()
    for it in members:
        shutil.rmtree(it)
        shutil.move(image / it.name, it)
    network.start_localnet(port)
    network.run(f"send --from {ALICE} --to undone.key --amount 5")
    finish(network, answers)
