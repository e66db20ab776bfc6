"""Runs the scenarios of sdk/once.json, which sdk/once.md explains."""

import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest import mock

import pytest
from conftest import ROOT

from tidewater import (
    Expired,
    HoldTerms,
    Leg,
    NoPolicy,
    Outbox,
    Outcome,
    Policy,
    ReferenceInUse,
    Refused,
    SigningKey,
    UnknownOutcome,
    Wallet,
    reference,
    reference_text,
)

CASES = json.loads((ROOT / "sdk/once.json").read_text())
SCENARIOS = CASES["scenarios"]
DAMAGE = {
    "empty": lambda data: b"",
    "truncate": lambda data: data[:-1],
    "halve": lambda data: data[: len(data) // 2],
    "flip": lambda data: bytes(it ^ (at == len(data) // 2) for at, it in enumerate(data)),
}


def test_each_scenario(localnet):
    def run(number):
        try:
            Run(localnet, localnet.folder / f"scenario-{number}", SCENARIOS[number]).all()
        except BaseException as error:
            error.add_note(SCENARIOS[number]["name"])
            raise

    longest_first = sorted(
        range(len(SCENARIOS)), key=lambda it: "age" not in SCENARIOS[it]["needs"]
    )
    with ThreadPoolExecutor(6) as threads:
        runs = [threads.submit(run, it) for it in longest_first]
    if failures := [it.exception() for it in runs if it.exception()]:
        raise BaseExceptionGroup("scenarios have failed", failures)


class Run:
    def __init__(self, localnet, folder, scenario):
        self.localnet, self.folder, self.scenario = localnet, folder, scenario
        self.client, self.outboxes, self.ids, self.unsent = localnet.client(), {}, {}, {}
        self.keys = {name: Wallet(os.urandom(32)) for name in scenario["wallets"]}

    def all(self):
        for wallet, amount in self.scenario["wallets"].items():
            if amount:
                self.fund({"wallet": wallet, "amount": amount})
        for step in self.scenario["steps"]:
            self.step(step)
        for name, amount in self.scenario["balances"].items():
            assert self.client.balance(self.keys[name].address, "USD").amount == amount, name

    def step(self, step):
        """Its answer, and its transfer's id."""
        try:
            answer, receipt = getattr(self, step["do"])(step) or (None, None)
        except ReferenceInUse:
            answer, receipt = "conflict", None
        except UnknownOutcome as unknown:
            answer, receipt = "unclear" if "without an outbox" in str(unknown) else "error", None
        except Expired:
            answer, receipt = "unpaid", None
        except Refused as refusal:
            answer, receipt = "hold_ended" if refusal.reason == "no_hold" else "unpaid", None
        expected = step.get("expect", answer)
        assert answer in (expected if isinstance(expected, list) else [expected]), step
        if "reason" in step:
            assert receipt.outcome.name.lower() == step["reason"], step
        if "same" in step:
            assert receipt.id == self.ids[step["same"]], step
        if "shown" in step:
            assert reference_text(self.client.lookup(receipt.id).reference) == step["shown"]
        if "as" in step and receipt:
            self.ids[step["as"]] = receipt.id
        return answer, receipt and receipt.id

    def outbox(self, step):
        name = step.get("outbox", "main")
        if name not in self.outboxes:
            client = self.localnet.client()
            self.outboxes.setdefault(name, (client, Outbox(client, self.folder / name)))
        return self.outboxes[name]

    def order(self, client, step):
        """The order, and the keys that sign it."""
        if "hold" in step:
            who, hold = self.keys[step["by"]], client.lookup(self.ids[step["hold"]]).transfer
            end = client.settle if "amount" in step else client.release
            order, keys = end(who, hold, *[[step["amount"]]] if "amount" in step else []), [who]
        else:
            given = step.get("legs", [step])
            address = {name: it.address for name, it in self.keys.items()}
            legs = [
                Leg(address[it["from"]], address[it["to"]], "USD", it["amount"]) for it in given
            ]
            keys = [
                self.keys[it] for it in step.get("with", dict.fromkeys(it["from"] for it in given))
            ]
            for payer in step.get("payers", [given[0]["from"]]):
                client.pay_as(address[payer])
            if "resolver" in step:
                expiry_us = client.now_us() + step["life_s"] * 10**6
                order = client.hold(HoldTerms(legs, address[step["resolver"]], expiry_us))
            else:
                order = client.draft(legs)
            order = replace(order, signers=tuple(it.party for it in keys))
        if "cut_off_ms" in step:
            order = replace(order, deadline_us=client.now_us() + step["cut_off_ms"] * 1000)
        memo = step.get("memo", "").encode()
        return replace(order, reference=reference(step["key"]), memo=memo), keys

    def pay(self, step):
        client, outbox = self.outbox(step)
        order, keys = self.order(client, step)
        return answer_of(outbox.submit(order, lambda it: it.signed_by(*keys)))

    hold = settle = release = pay

    def cancel(self, step):
        record = self.outbox(step)[1].cancel(self.keys[step["from"]], reference(step["key"]))
        is_note = record.receipt.applied and not record.paid
        return ("cancelled", record.receipt) if is_note else answer_of(record.receipt)

    def kill(self, step):
        (client, outbox), sign = self.outbox(step), mock.Mock(side_effect=InterruptedError)
        order, keys = self.order(client, step)
        with pytest.raises(InterruptedError):
            outbox.submit(order, sign)
        self.unsent[step["as"]] = sign.call_args.args[0].signed_by(*keys)
        self.ids[step["as"]] = self.unsent[step["as"]].id
        del self.outboxes[step.get("outbox", "main")]

    def submit(self, step):
        return answer_of(self.client.submit(self.unsent[step["order"]]))

    def plain(self, step):
        order, keys = self.order(self.client, step)

        def transfers():
            for number in range(step.get("times", 1)):
                time.sleep(0.01)
                yield replace(order, deadline_us=order.deadline_us + number).signed_by(*keys)

        receipts = self.client.submit_many(transfers())
        assert all(it.applied for it in receipts)
        return "applied", receipts[0]

    def race(self, step):
        with ThreadPoolExecutor(len(step["steps"])) as threads:
            ended = list(threads.map(self.step, step["steps"]))
        assert sorted(answer for answer, _ in ended) in step["one_of"], (step, ended)
        paid = {}
        for each, (answer, id) in zip(step["steps"], ended, strict=True):
            key = each.get("key") or reference_text(self.unsent[each["order"]].order.reference)
            assert answer != "applied" or paid.setdefault(key, id) == id, step

    def apply(self, order, *keys):
        assert self.client.submit(order.signed_by(*keys)).applied

    def fund(self, step):
        issuer, to = self.localnet.wallet("issuer"), self.keys[step["wallet"]].address
        self.apply(self.client.order(issuer, to, "USD", step["amount"]), issuer)

    def new_key(self, name, wallet):
        return self.keys.setdefault(name, Wallet(os.urandom(32), self.keys[wallet].address))

    def rekey(self, step):
        old, new = self.keys[step["wallet"]], self.new_key(step["key"], step["wallet"])
        self.apply(self.client.change(old, "USD", SigningKey(new.key)), old, new)

    def policy(self, step):
        new = [self.new_key(it, step["wallet"]) for it in step["keys"]]
        present = [self.keys[it] for it in step.get("with", [step["wallet"]])]
        setting = Policy([it.key for it in new], step["threshold"]) if new else NoPolicy()
        keys = present + new[: step.get("threshold", 0)]
        order = self.client.change(present[0], "USD", setting)
        self.apply(replace(order, signers=tuple(it.party for it in keys)), *keys)

    def age(self, _):
        time.sleep(self.client.epochs.newest.max_deadline_ahead_s + 31)

    def stop(self, step):
        name = step.get("outbox", "main")
        self.outboxes.pop(name, None)
        (self.folder / name).mkdir(parents=True, exist_ok=True)
        return self.folder / name, self.folder / f"{name}-backup"

    def backup(self, step):
        folder, backup = self.stop(step)
        shutil.rmtree(backup, ignore_errors=True)
        shutil.copytree(folder, backup)

    def restore(self, step):
        folder, backup = self.stop(step)
        shutil.rmtree(folder)
        shutil.copytree(backup, folder)

    def damage(self, step):
        folder, backup = self.stop(step)
        if step["how"] == "mix":
            for path in files_in(backup)[::2]:
                shutil.copy(path, folder / path.relative_to(backup))
        elif step["how"] == "delete":
            shutil.rmtree(folder)
        else:
            for path in files_in(folder):
                path.write_bytes(DAMAGE[step["how"]](path.read_bytes()))


def files_in(folder):
    return sorted(it for it in folder.rglob("*") if it.is_file())


def answer_of(receipt):
    if receipt.outcome is Outcome.NO_HOLD:
        return "hold_ended", receipt
    return "applied" if receipt.applied else "rejected", receipt
