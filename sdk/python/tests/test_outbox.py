"""A reference is paid once, whatever becomes of the folder that remembers it."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest import mock

import pytest
from conftest import Localnet, signed

from tidewater import (
    Expired,
    Forbidden,
    Leg,
    Order,
    Outbox,
    Outcome,
    Receipt,
    ReferenceInUse,
    Transfer,
    UnknownOutcome,
    Wallet,
    reference,
)
from tidewater._book import Book
from tidewater._book_reads import BookReads

BOBS_BALANCE = 100_002_500


def invoice(localnet: Localnet, name: str, cents: int, valid_for_s: float = 30) -> Order:
    transfer = signed(localnet.client(), localnet.alice, localnet.bob, cents, valid_for_s)
    return replace(transfer.order, reference=reference(name))


def never(_: Transfer) -> Transfer:
    pytest.fail("a second order is signed")


def test_a_reference_is_paid_once_after_its_outbox_is_restored_or_lost(localnet: Localnet) -> None:
    client, folder, order = localnet.client(), localnet.folder, invoice(localnet, "INV-42", 7, 50)
    shutil.copytree(folder / "localnet/outbox", folder / "backup")
    outbox = Outbox(client, folder / "localnet/outbox")
    paid = outbox.submit(order, lambda it: it.signed_by(localnet.alice))
    pesos = client.order(localnet.alice, localnet.bob.address, "MXN", 7)
    for name in ("backup", "new"):
        outbox = Outbox(client, folder / name)
        with pytest.raises(ReferenceInUse):
            outbox.submit(replace(pesos, reference=order.reference), never)
        assert outbox.submit(invoice(localnet, "INV-42", 7), never) == paid

    # What one process has read, the next does not read again.
    with mock.patch.object(BookReads, "_page", side_effect=AssertionError):
        assert Outbox(client, folder / "new").submit(invoice(localnet, "INV-42", 7), never) == paid


def test_outboxes_that_sign_at_once_get_the_winners_receipt_or_an_error(localnet: Localnet) -> None:
    client, all_signing = localnet.client(), threading.Barrier(3, timeout=60)

    def sign(transfer: Transfer) -> Transfer:
        all_signing.wait()
        return transfer.signed_by(localnet.alice)

    def pay(rival: int, name: str, cents: int) -> Receipt | ReferenceInUse:
        order = invoice(localnet, name, cents, 30 + 5 * rival)
        try:
            return Outbox(client, localnet.folder / str(rival)).submit(order, sign)
        except ReferenceInUse as error:
            return error

    with ThreadPoolExecutor(3) as threads:
        same = list(threads.map(pay, range(3), ["SAME"] * 3, [1] * 3))
        assert isinstance(same[0], Receipt) and same[0].applied and same == [same[0]] * 3
        assert client.balance(localnet.bob.address, "USD").amount == BOBS_BALANCE + 1
        differing = list(threads.map(pay, range(3), ["OTHER"] * 3, [1, 2, 3]))
    assert sum(isinstance(it, Receipt) for it in differing) == len({it.id for it in differing}) == 1


def test_an_order_in_flight_from_a_lost_outbox_is_the_only_one_paid(localnet: Localnet) -> None:
    client, alice = localnet.client(), localnet.alice
    crash = mock.Mock(side_effect=InterruptedError)
    with pytest.raises(InterruptedError):
        Outbox(client, localnet.folder / "lost").submit(invoice(localnet, "R", 7, 50), crash)
    in_flight = crash.call_args.args[0].signed_by(alice)

    def sign(transfer: Transfer) -> Transfer:
        assert client.submit(in_flight).applied
        return transfer.signed_by(alice)

    receipt = Outbox(client, localnet.folder / "new").submit(invoice(localnet, "R", 7), sign)
    assert receipt.id == in_flight.id
    assert client.balance(localnet.bob.address, "USD").amount == BOBS_BALANCE + 7


def test_payments_share_a_reading_and_a_slow_one_makes_none_expire(localnet: Localnet) -> None:
    client = localnet.client()
    outbox, catch_up = Outbox(client, localnet.folder / "new"), Book._read

    def slowly(book: Book) -> None:
        catch_up(book)
        time.sleep(5)

    lasting = mock.patch("tidewater._book._MAX_AGE_S", 60)
    with lasting, mock.patch.object(Book, "_read", autospec=True, side_effect=slowly) as reading:
        for name in "ABC":
            order = invoice(localnet, name, 1, 5)
            # A short default, since a chosen deadline is a cut-off.
            client._lifetimes.note_default(order.deadline_us)
            assert outbox.submit(order, lambda it: it.signed_by(localnet.alice)).applied
    assert reading.call_count == 1


@pytest.mark.parametrize("localnet", ["--private"], indirect=True)
def test_an_outbox_reads_with_the_key_that_gave_the_order(localnet: Localnet) -> None:
    client, alice = localnet.client(), localnet.alice
    order = client.order(alice, localnet.bob.address, "USD", 7)
    with pytest.raises(Forbidden):
        Outbox(localnet.client(), localnet.folder / "keyless").submit(order, never)
    paid = Outbox(client, localnet.folder / "lost").submit(order, lambda it: it.signed_by(alice))
    assert Outbox(client, localnet.folder / "new").submit(order, never) == paid


@pytest.mark.parametrize("localnet", ["--private"], indirect=True)
def test_two_banks_and_their_provider_each_have_their_own_references(localnet: Localnet) -> None:
    provider, maria = localnet.wallet("provider"), localnet.wallet("maria")
    pesos = Leg(provider.address, maria.address, "MXN", 5000)
    for bank in (localnet.alice, localnet.bob, provider):
        client, dollars = localnet.client(), Leg(bank.address, provider.address, "USD", 300)
        client.read_as(bank)
        order = replace(client.draft([dollars, pesos]), reference=reference("R"))
        outbox = Outbox(client, localnet.folder / bank.address)
        assert outbox.submit(order, lambda it, bank=bank: it.signed_by(bank, provider)).applied


@pytest.mark.parametrize("localnet", ["--private"], indirect=True)
@pytest.mark.parametrize("paid_to", ["provider", "maria"])
def test_a_reference_is_its_customers_own_in_an_exchange(localnet: Localnet, paid_to: str) -> None:
    def exchange(customer: Wallet, provider: Wallet, folder: str) -> Receipt:
        credit = Leg(provider.address, customer.address, "USD", 200)
        debit = Leg(customer.address, localnet.wallet(paid_to).address, "USD", 300)
        client = localnet.client()
        client.read_as(customer)
        order = replace(client.draft([credit, debit]), reference=reference("R"))
        outbox = Outbox(client, localnet.folder / folder)
        return outbox.submit(order, lambda it: it.signed_by(customer, provider))

    provider = localnet.wallet("provider")
    assert exchange(localnet.alice, provider, "lost").applied
    assert exchange(localnet.bob, provider, "bobs").applied
    with pytest.raises(ReferenceInUse):
        exchange(localnet.alice, localnet.wallet("carol"), "new")


@pytest.mark.parametrize("names_its_payer", [False, True])
def test_a_providers_pass_does_not_make_the_reference_the_providers(
    localnet: Localnet, names_its_payer: bool
) -> None:
    def exchange(customer: Wallet, name: str) -> Receipt:
        client, provider = localnet.client(), localnet.wallet(name)
        client.show_pass(localnet.run("pass", "--wallet", f"localnet/wallets/{name}.key"))
        if names_its_payer:
            client.pay_as(customer.address)
        debit = Leg(customer.address, provider.address, "USD", 300)
        onward = Leg(provider.address, localnet.wallet("maria").address, "USD", 200)
        order = replace(client.draft([debit, onward]), reference=reference("R"))
        outbox = Outbox(client, localnet.folder / f"{customer.address}-{name}")
        return outbox.submit(order, lambda it: it.signed_by(customer, provider))

    assert exchange(localnet.alice, "provider").applied
    with pytest.raises(ReferenceInUse):
        exchange(localnet.alice, "carol")
    if names_its_payer:
        assert exchange(localnet.bob, "provider").applied


def test_a_payment_that_knows_no_payer_counts_for_every_debited_wallet(localnet: Localnet) -> None:
    client, alice = localnet.client(), localnet.alice

    def exchange(provider: Wallet) -> Receipt:
        credit = Leg(provider.address, alice.address, "USD", 200)
        debit = Leg(alice.address, localnet.bob.address, "USD", 300)
        order = replace(client.draft([credit, debit]), reference=reference("R"))
        outbox = Outbox(client, localnet.folder / provider.address)
        return outbox.submit(order, lambda it: it.signed_by(alice, provider))

    assert exchange(localnet.wallet("provider")).applied
    client.read_as(alice)
    with pytest.raises(ReferenceInUse):
        exchange(localnet.wallet("carol"))


def test_a_slow_reading_moves_a_default_deadline_and_no_chosen_one(localnet: Localnet) -> None:
    client, stop, find = localnet.client(), mock.Mock(side_effect=InterruptedError), Book.search

    def is_moved(order):
        slow = mock.patch.object(Book, "search", lambda *it: time.sleep(1) or find(*it))
        with slow, pytest.raises(InterruptedError):
            Outbox(client, localnet.folder / order.reference.hex()).submit(order, stop)
        return stop.call_args.args[0].order.deadline_us > order.deadline_us

    assert is_moved(client.order(localnet.alice, localnet.bob.address, "USD", 1))
    assert not is_moved(invoice(localnet, "R", 1))


def test_a_short_default_life_is_mostly_kept(localnet: Localnet) -> None:
    client, stop = localnet.client(), mock.Mock(side_effect=InterruptedError)
    for name in "ABC":
        order = invoice(localnet, name, 1, 1.2)
        client._lifetimes.note_default(order.deadline_us)
        with pytest.raises(InterruptedError):
            Outbox(client, localnet.folder / "outbox").submit(order, stop)
        assert stop.call_args.args[0].order.deadline_us >= order.deadline_us - 300_000
        time.sleep(0.4)


def test_a_near_cut_off_is_not_rounded_up(localnet: Localnet) -> None:
    client, stop = localnet.client(), mock.Mock(side_effect=InterruptedError)
    cut_off_us = client.now_us() // 10**6 * 10**6 + 1_900_000
    order = replace(invoice(localnet, "R", 1), deadline_us=cut_off_us)
    with pytest.raises(InterruptedError):
        Outbox(client, localnet.folder / "outbox").submit(order, stop)
    assert stop.call_args.args[0].order.deadline_us <= cut_off_us


def test_without_an_outbox_a_bare_id_that_was_sent_is_called_expired(localnet: Localnet) -> None:
    late = signed(localnet.client(), localnet.alice, localnet.bob, 1, -5)
    with pytest.raises(UnknownOutcome):
        localnet.client().resolve(late.id.hex())
    with pytest.raises(Expired):
        localnet.client().submit(late)
    with pytest.raises(Expired):
        localnet.client().resolve(late.id.hex())


def test_a_strangers_credits_add_nothing_to_an_outboxs_work(localnet: Localnet) -> None:
    client, alice = localnet.client(), localnet.alice
    client.submit_many(signed(client, localnet.bob, alice, 1) for _ in range(200))
    with mock.patch.object(client._roster, "record", wraps=client._roster.record) as verified:
        outbox = Outbox(client, localnet.folder / "outbox")
        assert outbox.submit(invoice(localnet, "R", 1), lambda it: it.signed_by(alice)).applied
    assert verified.call_count < 100, "it reads every credit"


def test_many_are_paid_once_across_a_crash_and_with_a_rival(localnet: Localnet) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob.address
    before = client.balance(bob, "USD").amount
    amounts = [("0", 1), ("0", 1), ("0", 2), ("big", 10**12), *((f"R{it}", 1) for it in range(200))]

    def pay(folder: str, sign=lambda it: it.signed_by(alice)) -> list:
        orders = (
            replace(client.order(alice, bob, "USD", cents), reference=reference(name))
            for name, cents in amounts
        )
        return Outbox(client, localnet.folder / folder).submit_many(orders, sign)

    with pytest.raises(InterruptedError):
        pay("own", crash := mock.Mock(side_effect=InterruptedError))
    assert crash.call_count == 1
    with ThreadPoolExecutor() as threads:
        runs = list(threads.map(pay, ["own", "own", "rival"]))
    for first, same, other, big, *rest in runs:
        assert first.applied and first == same and isinstance(other, ReferenceInUse)
        assert not big.applied and rest == runs[0][4:] and all(it.applied for it in rest)
    assert client.balance(bob, "USD").amount == before + 201

    assert pay("new", never)[4:] == runs[0][4:]


def test_an_order_that_has_gone_stale_is_signed_again(localnet: Localnet) -> None:
    client, alice, search = localnet.client(), localnet.alice, Book.search
    outbox, heads = Outbox(client, localnet.folder / "outbox"), iter([bytes(20)])
    sign = mock.Mock(side_effect=lambda it: it.signed_by(alice))
    with mock.patch.object(Book, "search", lambda *it: next(heads, None) or search(*it)):
        assert outbox.submit(invoice(localnet, "R", 7), sign).applied
    stale, _ = (call.args[0] for call in sign.call_args_list)
    assert client.resolve(stale.id).outcome is Outcome.STALE_BOOK


def test_a_note_makes_no_key_look_paid(localnet: Localnet) -> None:
    client, alice = localnet.client(), localnet.alice
    outbox = Outbox(client, localnet.folder / "outbox")
    paid = outbox.submit(invoice(localnet, "PAID", 7), lambda it: it.signed_by(alice))
    note = outbox._note(alice.party, reference("UNPAID"), f"carried {paid.id.hex()}".encode())
    assert outbox.submit(note, lambda it: it.signed_by(alice)).applied
    with pytest.raises(ReferenceInUse):
        outbox.submit(invoice(localnet, "UNPAID", 7), never)
    with pytest.raises(ReferenceInUse):
        outbox.cancel(alice, reference("UNPAID"))


def test_a_rejection_that_cannot_be_stored_is_not_told(localnet: Localnet) -> None:
    outbox, order = (
        Outbox(localnet.client(), localnet.folder / "full"),
        invoice(localnet, "R", 10**12),
    )
    with mock.patch("os.fsync", side_effect=OSError("full")), pytest.raises(UnknownOutcome):
        outbox.submit(order, lambda it: it.signed_by(localnet.alice))
    assert outbox.submit(order, never).outcome is Outcome.INSUFFICIENT_FUNDS
