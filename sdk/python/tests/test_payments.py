"""Payments of several legs, the control of a wallet, statements and idempotency."""

import json
import pickle
import secrets
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from conftest import Localnet, signed

from tidewater import (
    Consent,
    Expired,
    Leg,
    Order,
    Outbox,
    Outcome,
    Party,
    Receipt,
    RecoveryKey,
    ReferenceInUse,
    Refused,
    SigningKey,
    Transfer,
    UnknownOutcome,
    Wallet,
    reference,
)


def test_both_legs_of_an_exchange_apply_or_neither_does(localnet: Localnet) -> None:
    client, alice = localnet.client(), localnet.alice
    provider, maria = localnet.wallet("provider"), localnet.wallet("maria")
    endings = {2**64 - 1: (Outcome.INSUFFICIENT_FUNDS, 1), 426_25: (Outcome.APPLIED, 0)}
    for centavos, ending in endings.items():
        legs = (
            Leg(alice.address, provider.address, "USD", 25_00),
            Leg(provider.address, maria.address, "MXN", centavos),
        )
        ours = client.draft(legs).signed_by(alice)
        assert ours.missing() == [provider.party]
        key = "localnet/wallets/provider.key"
        theirs = Transfer.parse(localnet.run("payment", "sign", str(ours), "--yes", "--key", key))
        assert theirs.order.legs == legs and theirs.data == ours.signed_by(provider).data
        receipt = client.submit(theirs)
        assert (receipt.outcome, receipt.leg) == ending
    assert client.balance(provider.address, "USD").amount == 1_000_025_00
    assert client.balance(maria.address, "MXN").amount == 426_25


def test_a_co_signers_bad_signature_is_no_reason_to_sign_anew(localnet: Localnet) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    legs = Leg(alice.address, bob.address, "USD", 500), Leg(bob.address, alice.address, "USD", 1)
    ours = client.draft(legs).signed_by(alice)
    with pytest.raises(Refused, match="bad_signature") as refused:
        client.submit(Transfer(ours.data[:-64] + bytes([1] * 64)))
    assert client.submit(ours.signed_by(bob)).applied
    assert not refused.value.is_permanent


def test_bytes_that_cannot_be_read_are_no_reason_to_sign_anew() -> None:
    assert not Refused(bytes(32), "malformed").is_permanent


def test_keys_consent_and_a_freeze(localnet: Localnet) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    recovery, fresh = (Wallet(secrets.token_bytes(32), bob.address) for _ in range(2))
    issuer, legs = localnet.wallet("issuer"), [Leg(alice.address, bob.address, "USD", 1)]

    def outcome(order: Order, *signers: Wallet) -> str:
        try:
            return client.submit(order.signed_by(*signers)).outcome.name.lower()
        except Refused as refused:
            return refused.reason

    assert outcome(client.change(bob, "USD", RecoveryKey(recovery.key)), bob, recovery) == "applied"
    replacement = client.change(recovery, "USD", SigningKey(fresh.key))
    assert outcome(replacement, recovery, fresh) == "applied"
    assert outcome(client.order(bob, alice.address, "USD", 1), bob) == "wrong_key"
    assert outcome(client.change(fresh, "USD", Consent(True)), fresh) == "applied"
    assert outcome(client.order(alice, bob.address, "USD", 1), alice) == "consent_required"
    assert outcome(client.freeze(issuer, bob.address, "USD"), issuer) == "applied"
    assert outcome(client.draft(legs), alice, fresh) == "frozen"
    assert outcome(client.freeze(issuer, bob.address, "USD", frozen=False), issuer) == "applied"
    assert outcome(client.draft(legs), alice, fresh) == "applied"
    assert client.balance(bob.address, "USD").amount == 1_000_025_01


def test_a_statement_reads_the_same_as_on_the_command_line(localnet: Localnet) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    moves = [(alice, bob, 100, b"=1+1"), (bob, bob, 5, b'a,"b"\n'), (bob, alice, 30, b"\xff")]
    times = []
    for sender, payee, cents, memo in [*moves, (alice, bob, 9, b"")]:
        order = replace(client.order(sender, payee.address, "USD", cents), memo=memo)
        time_us = client.submit(order.signed_by(sender)).timestamp_us
        times.append(datetime.fromtimestamp(0, UTC) + timedelta(microseconds=time_us))
    statement = client.statement(bob.address, "USD", times[0], times[-1])
    assert [line.amount for line in statement.lines] == [100, -5, 5, -30]
    assert (statement.opening, statement.closing) == (1_000_025_00, 1_000_025_70)
    since, until = (f"{it:%FT%T.%fZ}" for it in [times[0], times[-1]])
    command = ["statement", bob.address, "--since", since, "--until", until]
    assert statement.to_csv() == localnet.run(*command, "--csv")
    by_command = json.loads(localnet.run(*command, "--json"))
    assert by_command["height"] >= statement.lines[-1].record.receipt.height
    assert json.loads(statement.to_json()) == by_command | {"height": statement.height}


def test_a_past_period_of_a_long_statement_has_its_own_lines_and_balances(
    localnet: Localnet,
) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    receipts = [client.submit(signed(client, alice, bob, cents)) for cents in [1, 2, 3, 4]]
    quiet_us = client.submit(signed(client, alice, localnet.wallet("carol"), 1)).timestamp_us
    with ThreadPoolExecutor(25) as threads:
        list(threads.map(client.submit, [signed(client, alice, bob, 5 + it) for it in range(100)]))
    epoch = datetime.fromtimestamp(0, UTC)
    since, until = (epoch + timedelta(microseconds=it.timestamp_us) for it in receipts[1::2])
    statement = client.statement(bob.address, "USD", since, until)
    assert [line.amount for line in statement.lines] == [2, 3]
    assert (statement.opening, statement.closing) == (1_000_025_01, 1_000_025_06)
    assert client._accounts.closing_height("USD", receipts[3].timestamp_us) == receipts[3].height

    # For five seconds, validators know an old balance without being told the next movement.
    forgotten_us = client.balance(bob.address, "USD").timestamp_us + 6e6
    while client.balance(bob.address, "USD").timestamp_us < forgotten_us:
        time.sleep(0.2)
    moment = epoch + timedelta(microseconds=quiet_us)
    quiet = client.statement(bob.address, "USD", moment, moment)
    assert (len(quiet.lines), quiet.opening, quiet.closing) == (0, 1_000_025_10, 1_000_025_10)


def test_a_reference_is_paid_once_by_rival_threads_and_by_the_command_line(
    localnet: Localnet,
) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    outbox = Outbox(client, localnet.folder / "localnet/outbox")

    def pay(cents: int) -> Receipt:
        order = replace(signed(client, alice, bob, cents).order, reference=reference("INV-42"))
        return outbox.submit(order, lambda transfer: transfer.signed_by(alice))

    with ThreadPoolExecutor() as threads:
        assert {receipt.position for receipt in threads.map(pay, [7] * 4)} == {1}
    with pytest.raises(ReferenceInUse):
        pay(8)
    send = "send --from localnet/wallets/alice.key --amount 0.07 --reference INV-42 --to"
    assert pay(7).id.hex() in localnet.run(*send.split(), bob.address)
    assert client.balance(bob.address, "USD").amount == 1_000_025_07


def test_a_wallet_is_given_as_text_and_a_wrong_one_is_explained(localnet: Localnet) -> None:
    client, bob = localnet.client(), localnet.bob.address
    assert client.balance(bob.upper(), "USD").amount == 1_000_025_00
    for mistyped in [bob[:-1], bob[:9] + bob[10:] + "q", "ab" * 32]:
        with pytest.raises(ValueError, match="not an address, or mistyped"):
            client.order(localnet.alice, mistyped, "USD", 1)
    with pytest.raises(TypeError, match="give a wallet as its address"):
        client.balance(bytes(32), "USD")  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="no currency EUR"):
        client.balance(bob, "EUR")


def test_a_reference_is_paid_once_whatever_the_order_of_its_legs(localnet: Localnet) -> None:
    client, alice, carol = localnet.client(), localnet.alice, localnet.wallet("carol")
    outbox, bob = Outbox(client, localnet.folder / "localnet/outbox"), localnet.bob.address
    legs = [Leg(it.address, bob, "USD", 100) for it in (alice, carol)]

    def pay(order: Order) -> Receipt:
        named = replace(order, reference=reference("REMIT-1"))
        return outbox.submit(named, lambda it: it.signed_by(alice, carol))

    receipt = pay(order := client.draft(legs))
    for others in (legs[::-1], legs[:1], legs[1:]):
        with pytest.raises(ReferenceInUse):
            pay(client.draft(others))
    assert pay(replace(order, signers=order.signers[::-1])) == receipt
    send = "send --from localnet/wallets/carol.key --amount 1 --reference REMIT-1 --to"
    with pytest.raises(subprocess.CalledProcessError):
        localnet.run(*send.split(), bob)
    assert client.balance(bob, "USD").amount == 1_000_027_00
    for spelling in (" REMIT-1", "REMIT-1\n", "\ufeffREMIT-1", "REMIT-1\xa0"):
        with pytest.raises(ValueError, match="invisible"):
            reference(spelling)


def test_a_draft_that_a_crash_left_is_paid_at_most_once(localnet: Localnet) -> None:
    """The command drafts for two payers, and this SDK goes on in the same folder."""
    client, bob, folder = localnet.client(), localnet.bob.address, localnet.folder / "outbox"
    payers = sorted([localnet.alice, localnet.wallet("carol")], key=lambda it: it.address)
    legs = [Leg(it.address, bob, "USD", 100) for it in payers]

    def crash(name: str) -> Transfer:
        words = [word for it in payers for word in ("--leg", it.address, bob, "1.00", "USD")]
        draft = localnet.run("payment", "draft", "--outbox=outbox", f"--reference={name}", *words)
        return Transfer.parse(draft).signed_by(*payers)

    def pay(name: str, first: int) -> Receipt:
        order = replace(client.draft(legs[first:]), reference=reference(name))
        return Outbox(client, folder).submit(order, lambda it: it.signed_by(*payers[first:]))

    left = crash("ONE"), crash("TWO")
    assert pay("ONE", 0).applied and pay("TWO", 1).applied
    assert not any(client.submit(it).applied for it in left)
    for name, first in (("ONE", 1), ("TWO", 0)):
        with pytest.raises(ReferenceInUse):
            pay(name, first)
    assert client.balance(bob, "USD").amount == 1_000_028_00


def test_a_reference_has_one_spelling() -> None:
    assert reference("a\xf1o") != reference("INV 42")
    inside = ["an\u0303o", "\u212b-1", "INV\xa042", "INV\u200b-42", "INV\t42"]
    for text in [*inside, "INV-42\xad", "INV-42\ufe0f", "INV-42\U000e0020"]:
        with pytest.raises(ValueError, match="reference"):
            reference(text)


def test_a_transfer_of_another_network_is_not_called_expired(localnet: Localnet) -> None:
    """It may have been paid there, and the caller has taken the wrong genesis file."""
    client, alice, folder = localnet.client(), localnet.alice, localnet.folder / "shared"
    order = replace(signed(client, alice, localnet.bob, 1, -60).order, network=bytes(16))
    with pytest.raises(Refused, match=r"wrong_network.*only that one"):
        client.submit(order.signed_by(alice))
    with pytest.raises(Refused, match="wrong_network"):
        Outbox(client, folder).submit(order, lambda _: pytest.fail("a second order is signed"))


def test_an_id_that_may_be_another_networks_is_not_called_expired(localnet: Localnet) -> None:
    client = localnet.client()
    own = signed(client, localnet.alice, localnet.bob, 1, -60)
    foreign = replace(own.order, network=bytes(16)).signed_by().id
    ids: list[bytes | str] = [foreign, foreign.full(), bytes(foreign), foreign.hex()]
    for id, error in zip(ids, [Refused, Refused, UnknownOutcome, UnknownOutcome], strict=True):
        assert client.lookup(id) is None
        with pytest.raises(error, match="another"):
            client.resolve(id)
    for id in (own.id, own.id.full(), pickle.loads(pickle.dumps(own.id))):
        with pytest.raises(Expired):
            client.resolve(id)


def test_a_key_in_a_security_module_can_give_every_order(localnet: Localnet) -> None:
    client, bob = localnet.client(), localnet.bob.address
    wallets = localnet.alice, localnet.wallet("issuer"), Wallet(bytes(range(32)))
    alice, issuer, new = (SimpleNamespace(key=it.key, sign=it.sign) for it in wallets)
    change = client.change(alice, "USD", SigningKey(new.key))
    assert client.submit(change.signed_by(alice, new)).applied
    payment = client.order(Party(alice.key, new.key), bob, "USD", 1)
    assert client.submit(payment.signed_by(new)).applied
    assert client.submit(client.order(issuer, bob, "USD", 1).signed_by(issuer)).applied
    assert client.submit(client.freeze(issuer, bob, "USD").signed_by(issuer)).applied


def test_a_reference_that_was_read_as_latin_1_or_windows_1252_is_refused() -> None:
    for text in ("a\xf1o", "A\xd1O", "5\u20ac", "\u8acb\u6c42", "\U0001f4b6"):
        reference(text)
        for encoding in ("latin-1", "cp1252"):
            with pytest.raises(ValueError):
                reference(text.encode().decode(encoding))
    for text in ("S\xc3O", "N\xba 5", "\xc9\u2013\xe9", "\xc9\u2013\u010c", "\xe0\xa1"):
        reference(text)


def test_czech_and_slovak_words_are_not_taken_for_misread() -> None:
    for text in ("VÝŠKU", "TÉŽ", "NÍŽE", "MÔŽE", "RÓŽA", "Úžas", "Úšklebek"):
        reference(text)
    for text in ("Ď", "Úžas"):
        with pytest.raises(ValueError):
            reference(text.encode().decode("cp1252"))


def test_a_reference_with_a_lost_or_a_rare_invisible_character_is_refused() -> None:
    lost = "a\u00f1o".encode().decode("ascii", "replace")
    for text in (lost, "INV\ufff9", "INV\U0001bca0", "INV\U0001d173"):
        with pytest.raises(ValueError, match="invisible"):
            reference(text)


def test_chained_statements_repeat_no_payment_that_was_dated_ahead(
    localnet: Localnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, bob = localnet.client(), localnet.bob.address
    slow = SimpleNamespace(time_ns=lambda: time.time_ns() - 3600 * 10**9)
    with monkeypatch.context() as patch:
        patch.setattr("tidewater.statement.time", slow)
        first = json.loads(client.statement(bob, "USD").to_json())
    since = datetime.fromisoformat(first["until"])
    second = json.loads(client.statement(bob, "USD", since).to_json())
    assert (first["lines"], first["closing"]) == ([], second["opening"])
    assert first["post_dated"] == second["lines"] != []
