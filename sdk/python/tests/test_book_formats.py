"""The bytes of claims and books, and the file that caches a copy."""

import os
import random
from dataclasses import replace
from types import SimpleNamespace

import pytest
from test_vectors import VECTORS

from tidewater import Genesis, Note, Outcome, Record, Transfer, Wallet, reference, reference_text
from tidewater._book_cache import BookCache, Extent
from tidewater._book_entries import Entry, first_head, head_after, unpack
from tidewater._told import Told
from tidewater.proofs import BookStatus
from tidewater.transfer import carried_text

BOOKS = VECTORS["books"]
GENESIS = Genesis(BOOKS["genesis"])


@pytest.mark.parametrize("vector", BOOKS["transfers"], ids=lambda it: it["name"])
def test_transfer(vector):
    transfer = Transfer.parse(vector["bytes"])
    order, keys = transfer.order, [Wallet(bytes.fromhex(it)) for it in vector["seeds"]]
    claims = [{"signer": n, "head": head.hex(), "key": key.hex()} for n, head, key in order.claims]
    assert (transfer.id.hex(), claims) == (vector["id"], vector["claims"])
    assert (order.text.hex(), reference_text(order.reference)) == (vector["text"], vector["shown"])
    assert isinstance(order.action, Note) == (vector["action"]["kind"] == "note")
    assert Transfer.parse(vector["unsigned"]).signed_by(*keys).data == transfer.data
    if vector["short"] or not order._is_short():
        assert order.signed_by(*keys).data == transfer.data
    for case in vector["entries"]:
        outcome = case["outcome"]
        receipt = SimpleNamespace(position=case["position"], applied=outcome == "applied")
        for book in case["books"]:
            for entry in unpack(bytes.fromhex("".join(book["entries"]))):
                assert entry.stands_for(book["wallet"], Record(transfer, receipt))
                assert not entry._replace(key=bytes(16)).stands_for(
                    book["wallet"], Record(transfer, receipt)
                )


def test_any_bytes_are_a_transfer_or_a_value_error():
    choice, parsed = random.Random(7), 0
    for _ in range(20_000):
        data = bytearray.fromhex(choice.choice(BOOKS["transfers"] + BOOKS["refused"])["bytes"])
        data[choice.randrange(len(data))] = choice.randrange(256)
        try:
            Transfer(bytes(data[: choice.choice([None, choice.randrange(len(data))])]))
            parsed += 1
        except ValueError:
            pass
    assert 0 < parsed < 20_000


def test_book():
    head = first_head(GENESIS.network, BOOKS["book"]["wallet"])
    assert head.hex() == BOOKS["book"]["first_head"]
    for vector in BOOKS["book"]["entries"]:
        [entry] = unpack(packed := bytes.fromhex(vector["bytes"]))
        head = head_after(head, packed)
        assert (head.hex(), entry.position) == (vector["head"], vector["position"])
        assert (entry.is_paid, entry.is_opening) == (vector["paid"], vector["key"] is None)
        if entry.is_opening:
            debits = {"currency": entry.currency, "count": entry.debit_count}
            assert debits == vector["earlier_debits"]


def test_status_and_outcome():
    stated = BOOKS["status"]["certified"]["statement"]
    status = BookStatus.read(stated["wallet"], stated)
    assert GENESIS.committee.message(status.statement()).hex() == BOOKS["status"]["message"]
    assert Outcome.STALE_BOOK.value == BOOKS["outcomes"][0]["code"]


def test_a_text_travels_and_is_shown_only_if_it_gives_the_reference():
    for vector in BOOKS["texts"]:
        assert carried_text(reference(vector["text"])).hex() == vector["carried"]
    order = Transfer.parse(BOOKS["transfers"][0]["bytes"]).order
    for false in b"INV-43", b"\xff", b" INV-42":
        assert reference_text(replace(order, text=false).signed_by().order.reference) == "INV-42"


def test_a_damaged_cache_gives_only_a_beginning_of_what_was_saved(tmp_path):
    path, choice = tmp_path / "books/ours", random.Random(1)
    steps = [(Extent(f"{n:040x}", n), [Entry(os.urandom(16), n)]) for n in range(1, 6)]
    cache = BookCache(path)
    for extent, entries in steps:
        cache.save(extent, entries, entries)
    whole, lengths = path.read_bytes(), set()
    assert list(BookCache(path).load()) == steps
    assert not list(BookCache(path.rename(path.with_name("theirs"))).load())
    for _ in range(500):
        start = choice.randrange(len(whole))
        end = choice.choice([start, start + 1, choice.randrange(len(whole))])
        path.write_bytes(whole[:start] + choice.randbytes(choice.randrange(3)) + whole[end:])
        loaded = list(BookCache(path).load())
        assert loaded == steps[: len(loaded)]
        lengths.add(len(loaded))
    assert lengths == set(range(6))


def test_a_torn_answer_costs_no_other(tmp_path):
    path, answers = tmp_path / "books/told", {os.urandom(16): os.urandom(32) for _ in range(3)}
    for key, id in answers.items():
        Told(path).add({key: id})
        with path.open("ab") as file:
            file.write(f"\n{key.hex()} {id.hex()[:9]}".encode())
    (told := Told(path)).read()
    assert told.ids == answers
