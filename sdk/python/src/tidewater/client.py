"""The client: paying, and reading the ledger."""

import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from datetime import datetime
from functools import partial

from ._accounts import Accounts
from ._address import canonical
from ._deadline_claims import not_claiming
from ._endings import Endings
from ._following import LogFollower, follow_wallet
from ._history import History
from ._lifetime import Lifetimes
from ._proving import Prover
from ._quickest import Quickest
from ._roster import Roster
from ._sent_ids import SentIds
from ._submission import Submission
from ._window import send_all
from .actions import (
    Action,
    Change,
    Freeze,
    Hold,
    HoldTerms,
    Leg,
    Pay,
    Policy,
    RecoveryKey,
    Release,
    Seize,
    Setting,
    Settle,
    SigningKey,
)
from .committee import Committee
from .configuration import Currency
from .endpoint import Connection, Endpoint
from .epochs import Epochs
from .errors import (
    Expired,
    Forbidden,
    Forgery,
    HandoversNotSaved,
    InvalidProof,
    NoReceipt,
    Refused,
    Unavailable,
    UnknownOutcome,
)
from .genesis import Genesis
from .proofs import (
    Balance,
    FreezeStatus,
    HoldStatus,
    Receipt,
    Record,
    Settings,
    Supply,
    expired_statement,
)
from .statement import FOREVER_US, Statement, microseconds, with_misdated
from .transfer import Order, Party, Signer, Transfer, TransferId, deadline_s

_POLL_S = 0.2
_ABSENT = (
    "it is not in this network's log, but it may have been paid on another;"
    " ask by its full id, ID@NETWORK, before signing anew"
)


class Client:
    """A connection to a whole network. Threads may share one.

    The orders that it makes have a random reference, no memo, and a deadline half as far ahead as
    is allowed. Use `dataclasses.replace` to change them before signing. Wallets are given as
    addresses, and amounts in minor units: `Currency.parse` reads decimals. Who gives an order is a
    `Wallet`, a `Signer` that is its wallet's first key, or a `Party`.
    """

    def __init__(
        self,
        network: Genesis | Epochs,
        endpoints: Sequence[Endpoint] = (),
        *,
        only_listed: bool = False,
        seeds: Sequence[str] = (),
        authority: str | None = None,
        resolve_timeout_s: float = 30,
    ) -> None:
        """The client follows the handovers and keeps them beside genesis, or where `Epochs` says.

        `endpoints` are the preferred members. The others follow in a random order, unless
        `only_listed`: proving "expired" or a balance takes f+1. `seeds` are the URLs of any present
        validators, for when none that is known is still there. `authority` is as in `Endpoint`, for
        all. `resolve_timeout_s` is how long past a deadline to keep asking about a transfer.
        """
        self.epochs = network if isinstance(network, Epochs) else Epochs(network)
        self.epochs.check_can_save()
        self.genesis = self.epochs.genesis
        self._roster = Roster(self.epochs, endpoints, only_listed, seeds, authority)
        self._accounts = Accounts(self._roster)
        self._resolve_timeout_s = resolve_timeout_s
        self._sent_ids = SentIds(self.epochs._file)
        self._signers: dict[Party, Signer] = {}
        self._own_wallets: set[str] = set()
        self._lifetimes = Lifetimes()
        self._quickest = Quickest(self._roster)

    def read_as(self, signer: Signer, wallet: str | None = None) -> None:
        """From now on, reads a wallet's data with its own signing key or recovery key.

        Name the `wallet` if `signer` is neither a `Wallet` nor its wallet's first key.
        """
        wallet = canonical(wallet or _party_of(signer).wallet)
        self._roster.passes.add_signer(wallet, signer)
        self.pay_as(wallet)

    def pay_as(self, wallet: str) -> None:
        """Says that this wallet is yours, so that an outbox's references belong to it.

        `read_as` says so too. A pass does not, since it may be a provider's.
        """
        self._own_wallets.add(canonical(wallet))

    def show_pass(self, text: str) -> None:
        """From now on, shows what `tidewater pass` printed with every read that it covers."""
        self._roster.passes.add(text)

    def currency(self, code: str) -> Currency:
        """A currency of the newest epoch, for reading and writing its amounts."""
        return self._accounts.currency(code)

    def now_us(self) -> int:
        """The time from which to count a deadline.

        It is this machine's, unless f+1 validators sign that the ledger's time is ahead of that.
        """
        return int(self._accounts.now_s() * 1e6)

    def deadline_at(self, cut_off_us: int) -> int:
        """The deadline of an order that must take no effect after this time of this machine's.

        While the ledger's time is ahead, that runs at half speed.
        """
        clock = self._roster.clock
        clock.hint(0)
        self.now_us()
        # Nothing is added to the signed time, since the ledger's may have stood still since.
        signed_us = int(clock.estimate_s(most_added_s=0) * 1e6)
        left_us = cut_off_us - time.time_ns() // 1000
        return max(cut_off_us, signed_us + left_us // 2) if left_us > 0 else cut_off_us

    def order(self, wallet: Signer | Party, payee: str, currency: str, amount: int) -> Order:
        """A payment of one leg, which only the sender signs."""
        party = self._meet(wallet)
        leg = Leg(party.wallet, payee, self.currency(currency).code, amount)
        return self._order([party], Pay((leg,)))

    def draft(self, legs: Sequence[Leg]) -> Order:
        """A payment whose legs all apply, or none.

        It asks the validators who must sign: each debited wallet and each credited one that
        requires consent, with the keys that they have now. A wallet that this client has no pass to
        read is taken to have changed no setting. Of a policy it lists the first keys: to choose
        others, use `Order.with_keys`.
        """
        pay = Pay(tuple(legs))
        return self._order(self._parties(pay.legs), pay)

    def hold(self, terms: HoldTerms) -> Order:
        """An order that places a hold. Its signers are found as in `draft`."""
        return self._order(self._parties(terms.legs, terms.resolver), Hold(terms))

    def settle(
        self,
        resolver: Signer | Party,
        hold: Transfer,
        amounts: Sequence[int] | None = None,
        secret: bytes | None = None,
    ) -> Order:
        """An order that pays out what `hold` placed: all of it, or one amount for each leg.

        It has the hold's memo. The ledger ends a hold only once, so it needs no outbox. Its random
        reference makes it another order than that of a second desk, which must not get its receipt.
        """
        terms = _terms_of(hold)
        paid = tuple((leg.amount for leg in terms.legs) if amounts is None else amounts)
        return self._end_hold(resolver, hold, Settle(terms, hold.id, paid, secret))

    def release(self, who: Signer | Party, hold: Transfer) -> Order:
        """The same for giving all of it back. After its expiry, any wallet may."""
        return self._end_hold(who, hold, Release(_terms_of(hold), hold.id))

    def _end_hold(self, who: Signer | Party, hold: Transfer, action: Action) -> Order:
        return replace(self._order([self._meet(who)], action), memo=hold.order.memo)

    def _parties(self, legs: Sequence[Leg], resolver: str | None = None) -> list[Party]:
        debited = {leg.sender: leg.currency for leg in legs}
        wallets = debited | {leg.payee: leg.currency for leg in legs if leg.payee != resolver}
        return [
            Party(wallet, key)
            for wallet, currency in wallets.items()
            for key in self._keys(wallet, currency, wallet in debited)
        ]

    def _keys(self, wallet: str, currency: str, is_debited: bool) -> Sequence[str]:
        """Those that must sign for a party."""
        try:
            now = self.settings(wallet, currency)
        except Forbidden:
            if self._roster.passes.has_one_for(wallet):
                raise
            return [wallet] if is_debited else []
        policy = now.policy or Policy((now.signing_key,), 1)
        return policy.keys[: policy.threshold if is_debited else int(now.consent)]

    def change(self, owner: Signer | Party, currency: str, setting: Setting) -> Order:
        """An order that changes a setting of a wallet. A new key must sign it as well.

        `owner` holds the signing key or the recovery key. A wallet's first change locks a reserve
        in its account in `currency`. Of a new policy, the first keys sign up to its threshold.
        """
        party = self._meet(owner)
        self._read_for(party)
        now, signers = self.settings(party.wallet, currency), [party]
        is_recovery = party.key == now.recovery_key and not now.policy
        sequence = now.recovery_sequence if is_recovery else now.sequence
        if isinstance(setting, Policy):
            others = [Party(party.wallet, key) for key in setting.keys if key != party.key]
            signers += others[: setting.threshold - (party.key in setting.keys)]
        if isinstance(setting, SigningKey | RecoveryKey):
            signers.append(Party(party.wallet, setting.key))
        return self._order(signers, Change(party.wallet, currency, sequence, setting))

    def freeze(
        self, issuer: Signer | Party, wallet: str, currency: str, frozen: bool = True
    ) -> Order:
        """An order by which a currency's issuer freezes or thaws an account."""
        party = self._meet(issuer)
        self._read_for(party)
        now = self._accounts.recent(FreezeStatus, wallet, currency)
        action = Freeze(now.wallet, currency, now.count, frozen)
        return self._order([party], action)

    def seize(self, issuer: Signer | Party, wallet: str, currency: str, amount: int) -> Order:
        """An order by which an issuer takes minor units from a frozen account, if it may."""
        party = self._meet(issuer)
        return self._order([party], Seize(Leg(wallet, party.wallet, currency, amount)))

    def submit(self, transfer: Transfer) -> Receipt:
        """Returns the verified receipt, which says whether it was *applied or rejected*.

        Submitting the same transfer again, at any time and from any process, is safe and gives
        the same outcome. Raises `Expired`, `Refused` or `UnknownOutcome`. To be safe across
        crashes, use an `Outbox`.
        """
        return _unwrap(self._submit([transfer])[0])

    def submit_many(self, transfers: Iterable[Transfer]) -> list[Receipt | NoReceipt]:
        """Like `submit` for each, in order, but errors are returned: one harms no other.

        It takes transfers only as fast as they are sent, so a generator that signs them may be of
        any length. If the iterable raises, the error's `results` are those of what it had given.
        """
        return send_all(transfers, self._submit)

    def resolve(self, id: bytes | str) -> Receipt:
        """Waits for a transfer's outcome without sending it. Raises as `submit` does.

        Give it `transfer.id` or `transfer.id.full()`. A bare id is called expired only if its
        transfer was lately sent from here.
        """
        return _unwrap(self._resolve(TransferId.of(id), time.time()))

    def lookup(self, id: bytes | str) -> Record | None:
        """Asks once: the transfer and its receipt, or `None` if nothing is certain.

        Raises `Unavailable`, and `Expired` once f+1 validators have signed that of an id that names
        their network.
        """
        answer = self._find(TransferId.of(id))
        if isinstance(answer, Expired):
            raise answer
        return answer if isinstance(answer, Record) else None

    def balance(self, wallet: str, currency: str) -> Balance:
        """Signed by f+1 validators, and no older than any receipt that anybody holds."""
        return self._accounts.recent(Balance, wallet, currency)

    def settings(self, wallet: str, currency: str) -> Settings:
        """Signed by f+1 validators, and no older than any receipt that anybody holds."""
        return self._accounts.recent(Settings, wallet, currency)

    def is_frozen(self, wallet: str, currency: str) -> bool:
        """As in the `settings`, but the currency's issuer may ask too."""
        return self._accounts.recent(FreezeStatus, wallet, currency).amount != 0

    def held(self, balance: Balance) -> int:
        """What the account had in open holds, beside a `balance` that has just been read."""
        account = balance.wallet, balance.currency
        return self._accounts.confirm(Settings, *account, balance.height).held

    def supply(self, currency: str) -> Balance:
        """Its `amount` is all that is in circulation. Who may read the issuer's wallet may ask."""
        return self._accounts.recent(Supply, self.currency(currency).issuer, currency)

    def hold_status(self, hold: Transfer) -> HoldStatus:
        """Signed by f+1 validators, and no older than any receipt that anybody holds."""
        return self._accounts.hold_status(hold.id, _terms_of(hold).legs[0].currency)

    def hold_ending(self, hold: Record, wallet: str) -> Record | None:
        """The settlement or release of a hold, if it is on the statement of this party.

        A payer's statement shows either. A payee's shows only a settlement that paid it.
        """
        wallet, legs = canonical(wallet), _terms_of(hold.transfer).legs

        def ending(record: Record) -> Record | None:
            action = record.transfer.order.action
            ends_it = isinstance(action, Settle | Release) and action.hold == hold.transfer.id
            return record if ends_it else None

        if not (currencies := {it.currency for it in legs if wallet in (it.sender, it.payee)}):
            raise ValueError(f"{wallet} is no payer or payee of the hold")
        for currency in currencies:
            history = History(self._accounts, self.balance(wallet, currency), ending)
            if found := history.since(hold.receipt.timestamp_us):
                return found[0]
        return None

    def with_holds(self, records: Iterable[Record]) -> list[Record]:
        """Gives each applied settlement or release its `hold`, and so its payers' `reference`.

        Statements and `follow_wallet` do this by themselves. Readers of the whole log call it.
        """
        return self._endings.with_holds(records)

    def statement(
        self,
        wallet: str,
        currency: str,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> Statement:
        """Every movement from `since` to just before `until` or now, proven complete.

        It raises `ValueError` if `until` has not come.
        """
        since_us, until_us = _period(since, until)
        self._accounts.await_block_after(until_us if until else since_us)
        history = History(self._accounts, self.balance(wallet, currency), _whole)
        end_us, closing, records = history.period(since_us, until_us)
        records = self._endings.with_holds(records, until_us)
        of = partial(Statement.of, self.currency(currency), closing, records)
        return with_misdated(of, since_us, end_us, until_us)

    def balance_at(self, wallet: str, currency: str, at: datetime) -> int:
        """The balance just before that moment, apart from any holds, proven as a statement is."""
        return self.statement(wallet, currency, at, at).closing

    def prove_statement(
        self,
        wallet: str,
        currency: str,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> str:
        """A file's text for `tidewater verify`. For a balance at a moment, begin and end there."""
        asked = wallet, currency, *_period(since, until)
        self._accounts.await_block_after(asked[3] if until else asked[2])
        return Prover.write(self._roster, lambda it: it.statement(*asked, self._endings))

    def prove_balance(self, wallet: str, currency: str, at: datetime | None = None) -> str:
        """The same for a balance and what is on hold. It lists every movement since `at`."""
        self._accounts.await_block_after(at_us := microseconds(at) if at else None)
        return Prover.write(self._roster, lambda it: it.balance(wallet, currency, at_us))

    def prove_supply(self, currency: str, at: datetime | None = None) -> str:
        """The same for what is in circulation, or was just before `at`."""
        self._accounts.await_block_after(at_us := microseconds(at) if at else None)
        return Prover.write(self._roster, lambda it: it.supply(currency, at_us))

    def follow_wallet(
        self, wallet: str, currency: str, after: Balance | None = None
    ) -> Iterator[tuple[list[Record], Balance]]:
        """An account's applied transfers as they come, none skipped or repeated, without end.

        Each group comes with the balance after it. To resume, save that and give it as `after`.
        It raises `Undone` if the log has gone back, and logs a warning while a failure lasts.
        """
        return follow_wallet(self._accounts, (wallet, currency), after, self.with_holds)

    def follow(self, position: int = 0, *, after: Receipt | None = None) -> Iterator[Record]:
        """The log from `position` on, verified, without gaps or repeats, and without end.

        To resume, give the last record's receipt as `after`. It fails as `follow_wallet` does.
        """
        return iter(LogFollower(self._accounts, position, after))

    @property
    def _endings(self) -> Endings:
        return Endings(self._look_up_one_of_many, self._resolve_timeout_s)

    def _look_up_one_of_many(self, id: bytes) -> Record | None:
        found = self._quickest.run(partial(self._find, TransferId(id)))
        return found if isinstance(found, Record) else None

    def _meet(self, who: Signer | Party) -> Party:
        if isinstance(who, Party):
            return who
        self._signers[party := _party_of(who)] = who
        return party

    def _read_for(self, party: Party) -> None:
        """Reads the party's wallet with its key, if an order was made with that."""
        if signer := self._signers.get(party):
            self._roster.passes.add_signer(party.wallet, signer)

    def _order(self, signers: list[Party], action: Action) -> Order:
        deadline_us = self.now_us() + int(self.epochs.newest.max_deadline_ahead_s / 2 * 1e6)
        self.epochs.check_saved()
        return Order(
            network=self.genesis.network,
            deadline_us=self._lifetimes.note_default(not_claiming(deadline_us)),
            signers=tuple(signers),
            action=action,
        )

    def _submit(self, group: list[Transfer]) -> list[Receipt | NoReceipt]:
        # Our validators would sign that another network's transfer has expired, even a paid one.
        sent = {it.id: it for it in reversed(group) if it.order.network == self.genesis.network}
        self._sent_ids.note(sent)
        firsts = [it for it in group if sent.get(it.id) is it]
        results = Submission(firsts, self._accounts).run()
        # The time runs anew after each outcome, or a slow validator could use it up for the rest.
        since = time.time()

        def result(transfer: Transfer) -> Receipt | NoReceipt:
            nonlocal since
            if transfer.id not in sent:
                return Refused(transfer.id, "wrong_network")
            found = results.get(transfer.id)
            # An id leaves out the signature, so this copy may be sound where the one sent was not.
            if isinstance(found, Refused) and transfer.data != sent[transfer.id].data:
                return self._submit([transfer])[0]
            ending = found or self._resolve(transfer.id, since)
            if not found and not isinstance(ending, UnknownOutcome):
                since = time.time()
            return ending

        return [result(it) for it in group]

    def _resolve(self, id: TransferId, since: float) -> Receipt | NoReceipt:
        lead_s = self._roster.clock.estimate_s() - time.time()
        deadline = min(deadline_s(id) - lead_s, since + self.epochs.newest.max_deadline_ahead_s)
        while time.time() < max(deadline, since) + self._resolve_timeout_s:
            try:
                if found := self._find(id):
                    return found.receipt if isinstance(found, Record) else found
            except (Forgery, HandoversNotSaved):
                break
            except Unavailable:
                pass
            time.sleep(_POLL_S)
        return UnknownOutcome(id)

    def _find(self, id: TransferId, first: Connection | None = None) -> Record | NoReceipt | None:
        """Validators sign "expired" for any id that is not in their log, even another network's."""
        if id.network not in (None, self.genesis.network):
            return Refused(id, "wrong_network")
        found = self._roster.in_newest_epoch(partial(self._look_up, id, first=first))
        if isinstance(found, Expired) and id.network is None:
            is_ours = TransferId(id, self.genesis.network) in self._sent_ids
            return found if is_ours else UnknownOutcome(id, _ABSENT)
        return found

    def _look_up(
        self, id: bytes, committee: Committee, first: Connection | None = None
    ) -> Record | Expired | None:
        return self._roster.of_the_present(partial(self._canvass_about, id, committee, first))

    def _canvass_about(
        self, id: bytes, committee: Committee, first: Connection | None, held_s: float
    ) -> Record | Expired | None:
        signatures: dict[int, bytes] = {}
        pending, copies = 0, list[bytes]()
        for member, answer in self._roster.canvass(
            partial(self._ask_about, id, held_s), first=first
        ):
            if isinstance(answer, Record):
                # An id leaves out the signatures. Validators admit a few that our library does not.
                copies.append(data := answer.transfer.data)
                if not answer.transfer.missing() or copies.count(data) == committee.one_honest:
                    return answer
            elif answer is None:
                pending += 1
            elif member in committee.urls:
                signatures[committee.index_of(member)] = answer
            if len(signatures) == committee.one_honest:
                return Expired(id, committee.epoch, signatures)
            if pending == committee.one_honest:
                break
        return None

    def _ask_about(
        self, id: bytes, held_s: float, connection: Connection
    ) -> tuple[str, Record | bytes | None]:
        """One member's verified record, its signature on "expired", or `None` for pending."""
        answer, member = connection.call(f"transfers/{id.hex()}", wait_s=held_s), connection.member
        if answer["status"] == "pending":
            return member, None
        if answer["status"] == "behind":
            raise Unavailable(f"{connection.endpoint.url} is behind")
        if answer["status"] == "expired":
            return member, self._roster.share(connection, expired_statement(id), answer["share"])
        record = self._roster.record(connection, answer)
        if record.transfer.id != id:
            raise InvalidProof("the answer is about another transfer")
        return member, record


def _period(since: datetime | None, until: datetime | None) -> tuple[int, int]:
    return microseconds(since) if since else 0, microseconds(until) if until else FOREVER_US


def _party_of(signer: Signer) -> Party:
    return getattr(signer, "party", Party(signer.key, signer.key))


def _terms_of(hold: Transfer) -> HoldTerms:
    if not isinstance(action := hold.order.action, Hold):
        raise ValueError(f"the transfer {hold.id.hex()} places no hold")
    return action.terms


def _whole(record: Record) -> Record:
    return record


def _unwrap(result: Receipt | NoReceipt) -> Receipt:
    if isinstance(result, NoReceipt):
        raise result
    return result
