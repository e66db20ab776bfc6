"""Has the command and the SDKs of a2ceeff6 each give final answers from a folder, for scripts/compatibility/make-old-samples.

`answers.json` is as in old_outboxes.py: each answer is written as the `send` that repeats it. One without a receipt has no
outcome, and unless a loss has undone it, a part of the command's `error`.
"""

import json
import shutil
import subprocess
from typing import Any

from old_clients import GENESIS, Release
from old_network import Network, old_folder, wallet
from old_outboxes import finish

# Given a payee and an amount they pay, and otherwise they cancel. They print the id that they were told.
PYTHON = """
import sys
from dataclasses import replace
from tidewater import Client, Genesis, Outbox, ReferenceInUse, Wallet, reference
genesis, key, name, *payment = sys.argv[1:]
client, key = Client(Genesis.load(genesis)), Wallet.load(key)
client.read_as(key)
outbox = Outbox(client, "python")
try:
    if payment:
        order = client.order(key, payment[0], "USD", client.currency("USD").parse(payment[1]))
        print(outbox.submit(replace(order, reference=reference(name)), lambda it: it.signed_by(key)).id.hex())
    else:
        print(outbox.cancel(key, reference(name)).receipt.id.hex())
except ReferenceInUse as error:
    print(error.id.hex())
"""
JAVA = """
import java.nio.file.Path;
import tidewater.*;
public class Give {
  public static void main(String[] words) throws Exception {
    var key = Wallet.load(Path.of(words[1]));
    try (var client = new Client(Genesis.load(Path.of(words[0])))) {
      client.readAs(key);
      var outbox = new Outbox(client, Path.of("java"));
      if (words.length > 3) {
        var order = client.order(key, Address.parse(words[3]), client.currency("USD").amount(words[4]));
        System.out.println(outbox.submit(order.withReference(Reference.of(words[2])), it -> it.signedBy(key.signer())).id());
      } else {
        System.out.println(outbox.cancel(key, Reference.of(words[2])).id());
      }
    } catch (NoReceiptException.ReferenceInUse error) {
      System.out.println(error.id());
    }
  }
}
"""
PAYERS = {"rust": wallet("alice"), "python": wallet("carol"), "java": wallet("provider")}
BOB, STRANGER = wallet("bob"), "stranger.key"


class Outboxes:
    def __init__(self, network: Network) -> None:
        self.network, self.answers = network, list[Any]()
        self.release = Release(network.program, old_folder("a2ceeff6"), "a2ceeff6:sdk")
        (self.release.folder / "Give.java").write_text(JAVA)

    def call(self, *command: object) -> str:
        done = subprocess.run([str(it) for it in command], cwd=self.network.folder, capture_output=True, text=True, check=False)
        # The command prints a conflict as an error, with the exit code 1.
        assert done.stdout or done.stderr.startswith('{"error"'), done
        return (done.stdout or done.stderr).strip()

    def give(self, sdk: str, name: str, payee: str = "", amount: str = "") -> str:
        payer, built = PAYERS[sdk], self.release.folder
        payment = [self.call(self.network.program, "wallet", "show", payee).split()[-1], amount] if payee else []
        if sdk == "python":
            return self.call(built / "venv/bin/python", "-c", PYTHON, GENESIS, payer, name, *payment)
        if sdk == "java":
            target = built / "sdk/java/client/target"
            return self.call("java", "-cp", f"{target}/classes:{target}/lib/*", built / "Give.java", GENESIS, payer, name, *payment)
        words = ["send", "--to", payee, "--amount", amount] if payee else ["cancel"]
        told = json.loads(self.call(self.network.program, "--json", *words, "--from", payer, "--reference", name, "--outbox", sdk))
        return str(told.get("id") or told["error"].split("transfer ")[1][:64])

    def note(self, sdk: str, key: str, payee: str, amount: str, code: int, error: str | None = None) -> None:
        name = f"{sdk}-{key}"
        if "CANCELLED" in key:
            self.give(sdk, name)
        id = self.give(sdk, name, payee, amount)
        receipt = json.loads(self.call(self.network.program, "--json", "receipt", "get", id, "--outbox", "saved"))["receipt"]
        outcome = None if code == 1 else receipt["inclusion"]["entry"]["outcome"]
        command = f"send --from {PAYERS[sdk]} --to {payee} --amount {amount} --reference {name}"
        self.answers.append({"outbox": sdk, "command": command, "code": code, "id": id, "outcome": outcome, "error": error})


def outboxes_of_a2ceeff6(network: Network, port: int) -> None:
    """A cent is too little to open the stranger's account, which it has in the end."""
    outboxes = Outboxes(network)
    network.run(f"wallet new {STRANGER}")
    for sdk in PAYERS:
        outboxes.note(sdk, "PAID", BOB, "1", 0)
        outboxes.note(sdk, "PAID-UNDER-A-LONG-NAME", BOB, "1", 0)
        outboxes.note(sdk, "PAID", BOB, "2", 1, "other contents")
        outboxes.note(sdk, "NO", STRANGER, "0.01", 3)
        outboxes.note(sdk, "CANCELLED", BOB, "1", 1, "was cancelled")

    # The members lose a rejection, a cancellation and the cause of a conflict.
    network.stop_localnet()
    members, image = [*network.folder.glob("localnet/validator-*"), *network.folder.glob("localnet/signer-*")], network.folder / "saved"
    for it in members:
        shutil.copytree(it, image / it.name)
    network.start_localnet(port)
    for sdk in PAYERS:
        outboxes.note(sdk, "UNDONE-NO", STRANGER, "0.01", 1)
        outboxes.note(sdk, "UNDONE-CANCELLED", BOB, "1", 1)
        outboxes.give(sdk, f"{sdk}-UNDONE-CONFLICT", BOB, "1")
        outboxes.note(sdk, "UNDONE-CONFLICT", BOB, "2", 1)
    network.stop_localnet()
    for it in members:
        shutil.rmtree(it)
        shutil.move(image / it.name, it)
    network.start_localnet(port)
    network.run(f"send --from {BOB} --to {STRANGER} --amount 5")
    finish(network, outboxes.answers)
