"""A reference is paid once, whatever becomes of the folder that remembers it."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest import mock

import pytest
from conftest import Localnet, signed

from tidewater import Forbidden, Order, Outbox, Receipt, ReferenceInUse, Transfer, reference
from tidewater._debits import Debits
from tidewater._history import History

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

    # What the command has read is not read again, even if its orders are gone.
    send = "send --from localnet/wallets/alice.key --amount 0.07 --reference INV-42 --outbox read"
    localnet.run(*send.split(), "--to", localnet.bob.address)
    next(folder.glob("read/*.0")).unlink()
    with mock.patch.object(History, "_walk", side_effect=AssertionError):
        assert Outbox(client, folder / "read").submit(invoice(localnet, "INV-42", 7), never) == paid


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
    outbox, catch_up = Outbox(localnet.client(), localnet.folder / "new"), Debits._catch_up

    def slowly(debits: Debits) -> None:
        catch_up(debits)
        time.sleep(5)

    with mock.patch.object(Debits, "_catch_up", autospec=True, side_effect=slowly) as reading:
        for name in "ABC":
            order = invoice(localnet, name, 1, 5)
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
