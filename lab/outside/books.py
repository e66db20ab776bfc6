"""The rules B1 to B8 of docs/spec/ledger.md. Those who wrote the ledger's rules wrote these too."""

from bisect import bisect_left
from dataclasses import dataclass, field

import formats
from formats import HOLD, NOTE, PAY, RELEASE, SEIZE, SETTLE, Transfer
from state import State, codes

# An account's credits stop moving its cursor after so many in a row, or so many movements in all.
CREDITS_IN_A_ROW, MOVEMENTS = 63, 2**20


@dataclass(slots=True)
class Book:
    opened_at: int  # a position
    entries: list[bytes]
    heads: list[bytes]  # before each entry, and after the last
    # For each entry but the opening ones.
    positions: list[int] = field(default_factory=list)
    last_height: int = -1
    # Until when each is in the window.
    replaced_heads: dict[bytes, int] = field(default_factory=dict)
    keys: dict[bytes, int] = field(default_factory=dict)

    def add(self, entry: bytes) -> None:
        self.entries.append(entry)
        self.heads.append(formats.next_head(self.heads[-1], entry))


class Books:
    def __init__(self, state: State, network: bytes) -> None:
        self.state, self.network = state, network
        self.open: dict[bytes, Book] = {}
        self.window_end = self.epoch_began = 0
        self.have_claims_passed = False

    def cursor(self, account: tuple[bytes, str], debits: set[int], end: int) -> int:
        """E23, when the log had the length `end`."""
        moves = {it for it in self.state.movements[account] if it < end}
        cursor = count = credits = 0
        is_held = False
        for position in sorted(moves | debits):
            if position in debits or not is_held:
                cursor = position
            count += position in moves
            credits = 0 if position in debits else credits + 1
            is_held |= position not in moves or credits == CREDITS_IN_A_ROW or count == MOVEMENTS
        return cursor

    def opening(self, wallet: bytes, end: int) -> Book:
        book = Book(end, [], [formats.first_head(self.network, wallet)])
        for currency in self.state.currencies:
            if debits := {it for it in self.state.debits[wallet, currency] if it < end}:
                cursor = self.cursor((wallet, currency), debits, end)
                book.add(formats.opening_entry(currency, len(debits), cursor))
        return book

    def as_of(self, wallet: bytes, end: int) -> tuple[Book, int]:
        """The book, and how many of its entries it had when the log had the length `end`."""
        book = self.open.get(wallet)
        if not book or book.opened_at >= end:
            book = self.opening(wallet, end)
        return book, len(book.entries) - len(book.positions) + bisect_left(book.positions, end)

    def has_account(self, wallet: bytes) -> bool:
        return any(
            wallet == issuer or self.state.get((wallet, currency)).exists
            for currency, (issuer, _) in self.state.currencies.items()
        )

    def extend_window(self) -> int:
        self.window_end = max(self.window_end, self.state.now + self.state.limit + 30 * 10**6)
        return self.window_end

    def check(self, position: int, transfer: Transfer) -> list[int]:
        """B3 and B6, once keys and approvals have passed."""
        state = self.state
        known = {it for it, _, _ in transfer.claims if it in self.open or self.has_account(it)}
        # No run is long enough to fill the room for resolvers without an account.
        exempt = {transfer.signers[0][0]} if transfer.kind in (SETTLE, RELEASE) else set()
        if any(it.wallet not in known | exempt for it in transfer.claims):
            return codes(no_account=True)
        for wallet in known - self.open.keys():
            self.open[wallet] = self.opening(wallet, position)
            self.extend_window()
        for wallet, named, key in transfer.claims:
            head = formats.head_in_epoch(named, self.epoch_began)
            book = self.open.get(wallet) or self.opening(wallet, position)
            is_present = head == book.heads[-1] and book.last_height < state.height
            if not is_present and book.replaced_heads.get(head, -1) < state.now:
                return codes(stale_book=True)
            if book.keys.get(key, -1) >= state.now or state.is_claimed("group", wallet, key):
                return codes(duplicate_reference=True)
        self.have_claims_passed = True
        return []

    def enter(self, position: int, transfer: Transfer, is_applied: bool) -> None:
        """B4 and B5."""
        have_passed, self.have_claims_passed = self.have_claims_passed, False
        is_entered = is_applied or (
            have_passed and transfer.claims and transfer.kind in (PAY, HOLD)
        )
        seizes = transfer.kind == SEIZE and not transfer.claims and self.state.version >= 8
        keys = [(transfer.signers[0][0], transfer.reference)] if seizes else transfer.keys()
        for wallet, key in keys if is_entered else []:
            if (transfer.claims or seizes) and wallet not in self.open:
                self.open[wallet] = self.opening(wallet, position)
            if book := self.open.get(wallet):
                end = self.extend_window()
                if book.last_height < self.state.height:
                    book.replaced_heads[book.heads[-1]] = end
                if book.keys.get(key, -1) < self.state.now:
                    book.keys[key] = end
                book.last_height = self.state.height
                book.positions.append(position)
                book.add(formats.entry(key, position, is_applied and transfer.kind != NOTE))
