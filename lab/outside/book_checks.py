"""Holds the log and the answers about books against their promises. Spoiled ones must fail."""

from bisect import bisect_right
from collections.abc import Iterator

import formats
from formats import HOLD, PAY, key_of
from judge import VERIFIED, Judge
from state import codes
from tamper import last

# The rejections that enter no key (B4).
EARLY = codes(wrong_key=1, approval_required=1, no_account=1, stale_book=1, duplicate_reference=1)


def keys_are_used_once(judge: Judge) -> Iterator[str]:
    """No claim is entered once its wallet has used that key, however long before."""
    used: set[tuple[bytes, bytes]] = set()
    for (position, _, _, code, *_), transfer in zip(judge.log, judge.transfers, strict=True):
        is_kept = transfer.claims and transfer.kind in (PAY, HOLD) and code % 32 not in EARLY
        if code == 0 or is_kept:
            judge.seen["claims entered"] += len(transfer.claims)
            if transfer.claims and used.intersection(transfer.keys()):
                yield f"position {position} uses the key {transfer.reference!r} again"
            used.update(transfer.keys())


def true_books(judge: Judge) -> Iterator[str]:
    """A book's head, count and entries are the replay's at their height, and the head is signed."""
    books, claims = judge.replayed[0].books, []
    for event in judge.honest("book"):
        told = event["body"]
        end = bisect_right(judge.heights, told["height"])
        book, count = books.as_of(key_of(event["wallet"]), end)
        judge.seen[f"heads of {'open' if book.opened_at < end else 'unopened'} books"] += 1
        if (told["head"], told["count"]) != (book.heads[count].hex(), count):
            yield f"the replay says otherwise: {event}"
        claims.append(judge.share_claim(formats.BOOK, formats.book_bytes(told), told["share"]))
    judge.verify(claims)
    yield from (f"a book's head does not verify: {it}" for it in claims if not VERIFIED[it])
    for event in judge.honest("book_page"):
        book, _ = books.as_of(key_of(event["wallet"]), bisect_right(judge.heights, event["height"]))
        told, end = event["body"], event["end"]
        start = end - len(told["entries"]) // 48
        judge.seen["pages of books"] += 1
        truth = book.heads[start].hex(), b"".join(book.entries[start:end]).hex()
        if start == end or (told["head_before"], told["entries"]) != truth:
            yield f"{event['node']} gave a wrong page for {event['path']}"


def apply_a_claim_despite(judge: Judge, reason: str) -> None:
    """Every such claim, since not each that has a stale head is also a repeat."""
    for entry, transfer in zip(judge.log, judge.transfers, strict=True):
        if transfer.claims and entry[3] in codes(0, **{reason: True}):
            entry[3] = 0


def pay_a_key_twice(judge: Judge) -> None:
    apply_a_claim_despite(judge, "duplicate_reference")


def take_a_stale_head(judge: Judge) -> None:
    apply_a_claim_despite(judge, "stale_book")


def redate_a_signed_head(judge: Judge) -> None:
    last(judge, "book")["body"]["timestamp"] += 1


def change_an_entry(judge: Judge) -> None:
    body = last(judge, "book_page")["body"]
    body["entries"] = "ff" + body["entries"][2:]


CHECKS = [keys_are_used_once, true_books]
TAMPERINGS = [
    (pay_a_key_twice, keys_are_used_once),
    (take_a_stale_head, Judge.honest_money),
    (redate_a_signed_head, true_books),
    (change_an_entry, true_books),
]
