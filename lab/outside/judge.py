"""Holds the record of a run against each promise. Each check yields what it finds broken."""

import hashlib
import multiprocessing
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from decimal import Decimal
from functools import cached_property
from itertools import accumulate

import formats
from formats import address, key_of, outcome_code, u32, unhex
from replay import Replay
from state import codes

# An order lives for 30 s by default. The rest is for the connector's idea of the ledger's time.
CONNECTORS_LEAST_LIFE_US = 29 * 10**6
LOST_RACE = "duplicate_reference", "stale_book"
RECOVERY_LIMIT_US = 10_000_000
# What F12 of crates/client/README.md allows the Rust SDK. The others name no limit.
SDK_LIMIT_US = 20_000_000
# The refusals of which docs/spec/api.md says that the bytes can never take effect.
FINAL_REFUSALS = set("memo_too_long too_many_legs wrong_network zero_amount weak_key".split())
# A co-signer could correct these. Our clients never do, so such an order must stay out of the log.
SIGNATURE_REFUSALS = {"malformed", "bad_signature", "missing_signature", "surplus_signature"}
PASSING_REFUSALS = set(
    "busy over_limit behind deadline_passed deadline_too_far unknown_sender unknown_currency "
    "wrong_key".split()
)
CALLS = ["submit", "lookup", "balance", "settings", "statement", "page"]
CALLS += ["hold", "supply", "debits", "debit_page", "book", "book_page"]
KINDS = ["payments", "changes", "freezes", "governance entries", "holds", "settlements", "releases"]
KINDS += ["notes", "seizures"]

# Whether a claim's signature verifies. The runs on tampered records share it.
VERIFIED = {}


def compact(record):
    """A log record as its position, height, time, outcome, bytes and date."""
    fields = [record[it] for it in ["position", "height", "timestamp"]]
    date = record.get("date", record["timestamp"])
    return [*fields, outcome_code(record["outcome"]), record["transfer"]["bytes"], date]


def digest_of(log):
    return hashlib.sha256("".join(map(repr, log)).encode()).hexdigest()


def is_undone(code):
    """Whether legs had moved before the rejection. Claims and limits are checked before any has."""
    early = "duplicate_reference", "approval_required", "stale_book"
    return code >= 32 and formats.REJECTIONS[code % 32 - 1] not in early


def reference_of(transfer):
    return transfer.reference.rstrip(b"\0").decode(errors="replace")


class Judge:
    def __init__(self, events):
        self.events, self.seen = events, Counter()
        self.genesis = events["genesis"][0]["genesis"]
        self.network = formats.network_id(self.genesis)
        self.log = events["log"][0]["entries"]
        self.chain = events["handovers"][0]["body"]["handovers"]
        self.epochs = [self.genesis] + [it["statement"]["configuration"] for it in self.chain]
        self.last_heights = [it["statement"]["last"]["height"] for it in self.chain]
        self.transfers = [formats.parse(unhex(it[4])) for it in self.log]
        self.positions = {it.id: index for index, it in enumerate(self.transfers)}
        self.heights = [it[1] for it in self.log]

    def is_honest(self, event):
        """Whether the validator was not told to lie at any time during this call."""
        spells = self.events["liars"]
        ends = [it["time"] for it in spells[1:]] + [float("inf")]
        return not any(
            event["node"] in spell["nodes"]
            and spell["time"] < event["time"]
            and event["sent"] < end
            for spell, end in zip(spells, ends, strict=False)
        )

    def answered(self, kind):
        return [it for it in self.events[kind] if it["status"] == 200]

    def honest(self, kind):
        return filter(self.is_honest, self.answered(kind))

    def claim(self, kind, statement, epoch, signers, signature):
        members = self.epochs[epoch]["validators"] if epoch < len(self.epochs) else []
        keys = tuple(members[it]["public_key"] for it in set(signers) if it < len(members))
        return keys, self.network + u32(epoch) + bytes([kind]) + statement, signature

    def verify(self, claims):
        new = list(set(claims) - VERIFIED.keys())
        if len(new) > 100:
            with multiprocessing.Pool(4) as pool:
                VERIFIED.update(zip(new, pool.starmap(formats.is_signed_by, new), strict=True))
        else:
            VERIFIED.update((it, formats.is_signed_by(*it)) for it in new)

    def threshold(self, epoch, is_quorum):
        size = len(self.epochs[min(epoch, len(self.chain))]["validators"])
        faulty = (size - 1) // 3
        return (size + faulty) // 2 + 1 if is_quorum else faulty + 1

    def given_receipts(self):
        """Every receipt in the record, with its call and the id that it should be for."""
        for event in self.answered("submit"):
            for number, answer in zip(event["numbers"], event["body"]["answers"], strict=False):
                yield event, self.events["signed"][number]["id"], answer.get("receipt")
        for event in self.answered("lookup"):
            yield event, event["id"], event["body"].get("receipt")
        for event in self.answered("page") + self.answered("statement"):
            for it in event["body"]["records"]:
                yield event, formats.parse(unhex(it["transfer"]["bytes"])).id, it.get("receipt")

    def are_proven(self, results, claim):
        """By their own signatures, by a seal's, or by the handover that began their epoch."""
        epoch = results["statement"]["epoch"]
        needs_quorum = results["statement"]["basis"] != "committed"
        if "anchor" in results:
            root, seal = formats.anchored_root_of(results), results["anchor"].get("seal")
            self.seen[f"receipts under a {'seal' if seal else 'handover'}"] += 1
            if needs_quorum or (seal and root != seal["results_root"]):
                return False
            if not seal:
                began = [it["statement"] for it in self.chain if it["statement"]["epoch"] == epoch]
                is_unsigned = not results["signers"] and results["signature"] == "00" * 96
                return is_unsigned and [root] == [it.get("results_root") for it in began]
            needs_quorum = True
        return VERIFIED[claim] and len(claim[0]) >= self.threshold(epoch, needs_quorum)

    @cached_property
    def receipts(self):
        """The receipts that verify, and those that do not."""
        given, claims, sound, false = [it for it in self.given_receipts() if it[2]], [], [], []
        for _, _, receipt in given:
            results, statement = receipt["results"], receipt["results"]["statement"]
            signed = formats.RESULTS, formats.results_bytes(statement), statement["epoch"]
            if seal := results.get("anchor", {}).get("seal"):
                signed = formats.SEAL, formats.seal_bytes(seal, signed[2]), signed[2]
            claims.append(self.claim(*signed, results["signers"], results["signature"]))
        self.verify(claims)
        for (event, name, receipt), claim in zip(given, claims, strict=True):
            entry, block = receipt["inclusion"]["entry"], receipt["results"]["statement"]
            is_sound = (
                self.are_proven(receipt["results"], claim)
                and entry["id"] == name
                and 0 <= entry["position"] - block["first_position"] < block["entry_count"]
                and formats.root_of(receipt["inclusion"]) == block["root"]
            )
            (sound if is_sound else false).append((event, entry, block))
        return sound, false

    @cached_property
    def replayed(self):
        """The replay of the whole log, and the outcomes that it does not agree with."""
        replay, wrong = Replay(self.events["genesis"][0]["opening"], self.network), []
        starts, entered = [0] + [it + 1 for it in self.last_heights], 0
        for entry, transfer in zip(self.log, self.transfers, strict=True):
            position, height, now, code, _, date = entry
            while entered < len(starts) and starts[entered] <= height:
                resets = [it for it in self.events["reset"] if it["epoch"] == entered]
                began = self.chain[entered - 1]["statement"]["last"]["timestamp"] if entered else 0
                replay.enter_epoch(starts[entered], began, self.epochs[entered], resets)
                entered += 1
            if transfer.kind == formats.GOVERN:
                continue
            if any(it[2] not in replay.currencies for it in transfer.legs()):
                wrong.append(f"position {position} names a currency that its epoch lacks")
            elif code not in (allowed := replay.execute(position, height, now, date, transfer)):
                wrong.append(f"position {position} has outcome {code}, and should have {allowed}")
        return replay, wrong

    def differing_logs(self, kind, name):
        digest = digest_of(self.log)
        for it in self.events[kind]:
            self.seen[f"{name} logs compared"] += 1
            if it["digest"] != digest:
                yield f"the log of {it['node']} differs: {it['length']} of {len(self.log)} entries"

    def coding_loses_nothing(self):
        """Once members have dropped their copies, the pieces give the same log."""
        yield from self.differing_logs("coded_digest", "coded")

    def one_log(self):
        """P1: all logs are the same, at the end and whenever they were read."""
        yield from self.differing_logs("digest", "whole")
        for event in self.honest("page"):
            page = list(map(compact, event["body"]["records"]))
            self.seen["log pages read under load"] += bool(page)
            if page != self.log[event["start"] :][: len(page)]:
                yield f"{event['node']} gave another log for {event['path']}"
        blocks = {}
        for _, _, block in self.receipts[0]:
            if blocks.setdefault(block["height"], block["block"]) != block["block"]:
                yield f"receipts name two blocks at height {block['height']}"

    def acked_is_saved(self):
        """P2, P5: each receipt is in the final log, and a whole validator gives any part again."""
        for event, entry, block in self.receipts[0]:
            self.seen[f"receipts of basis {block['basis']}"] += 1
            self.seen[f"receipts signed in epoch {block['epoch']}"] += 1
            at = self.positions.get(entry["id"])
            told = [entry["position"], block["height"], block["timestamp"]]
            if at is None or self.log[at][:4] != [*told, outcome_code(entry["outcome"])]:
                yield f"the log does not bear out the receipt from {event['node']} for {entry}"
        for event, entry, _ in self.receipts[1]:
            self.seen["false receipts from liars"] += 1
            if self.is_honest(event):
                yield f"{event['node']} gave a receipt that does not verify, for {entry}"
        for event in self.events["page"]:
            if event.get("is_due") and not (event["status"] == 200 and event["body"]["records"]):
                yield f"{event['node']} was whole, but answered {event['path']}: {event['body']}"
        for event in self.events["lookup"]:
            due = ["applied", "rejected"] if event["id"] in self.positions else ["expired"]
            if event.get("is_due") and (
                event["status"] != 200 or event["body"]["status"] not in due
            ):
                yield f"{event['node']} was whole, but said {event['body']} in place of {due}"

    def at_most_once(self):
        """P3: no id twice or after its deadline, and no reference twice through one outbox."""
        if len(self.positions) != len(self.log):
            yield f"{len(self.log) - len(self.positions)} ids are in the log again"
        paid, tries = Counter(), defaultdict(list)
        for it in self.events["paid"]:
            end = it["sent"] + (it["life_s"] or float("inf")) * 10**6
            tries[it["reference"].encode().ljust(16, b"\0")].append((it["sent"], end))
        # A connector repeats paid references. Its order has a deadline of its own, and must lose.
        asked = {it["key"]: it["sent"] for it in reversed(self.events["key"])}
        for (position, _, time, code, *_), transfer in zip(self.log, self.transfers, strict=True):
            paid[transfer.reference] += code == 0
            if time > transfer.deadline:
                yield f"position {position} took effect after its deadline"
            # The second is for the start of a process, and for the ledger's clock.
            ends = [end for sent, end in tries.get(transfer.reference, []) if sent <= time + 10**6]
            earliest = asked.get(reference_of(transfer), 2**63) + CONNECTORS_LEAST_LIFE_US
            has_lost = code and formats.REJECTIONS[code % 32 - 1] in LOST_RACE
            is_connectors = has_lost and paid[transfer.reference] and transfer.deadline >= earliest
            if ends and transfer.deadline > max(ends) + 10**6 and not is_connectors:
                yield f"position {position} could take effect after the end of --valid-for"
        told = defaultdict(list)
        for event in self.events["paid"]:
            told[event["reference"]].append(event["code"])
            self.seen["payers killed"] += event["code"] < 0
        late = {it["reference"] for it in self.events["paid"] if not it["life_s"]}
        if len(late) > len(told) / 10:
            yield f"{len(late)} of {len(told)} references were not paid with --valid-for"
        for reference, endings in told.items():
            times = paid[reference.encode().ljust(16, b"\0")]
            self.seen["references paid through an outbox"] += times
            if times != 1 or 0 not in endings or not set(endings) <= {-9, 0, 4, 6}:
                yield f"{reference} was paid {times} times, and `send` ended with {endings}"

    def no_skipping(self):
        """P4: no gaps, time moves on, each block has the entries that were signed for it."""
        if [it[0] for it in self.log] != list(range(len(self.log))):
            yield "the positions have a gap"
        for before, after in zip(self.log, self.log[1:], strict=False):
            if before[1:3] != after[1:3] and not (before[1] < after[1] and before[2] < after[2]):
                yield f"height or time goes back at position {after[0]}"
        for _, _, block in self.receipts[0]:
            if self.span(block["height"]) != (block["first_position"], block["entry_count"]):
                yield f"the log has other entries at height {block['height']} than were signed"
        yield from (f"the audit says: {it['output']}" for it in self.events["audit"] if it["code"])

    def span(self, height):
        first = bisect_left(self.heights, height)
        return first, bisect_right(self.heights, height) - first

    def every_answer_is_documented(self):
        """P5: each transfer gets an answer, no read says "not found", and no refusal misleads."""
        for event in filter(self.is_honest, (it for kind in CALLS for it in self.events[kind])):
            if event["status"] in (0, 200, 429, 503):
                continue
            excuses = ["unknown_currency"] * (event.get("currency") == "EUR")
            excuses += ["height_too_old"] * (
                "height=" in event["path"] and "next=" not in event["path"]
            )
            if event["body"]["reason"] not in excuses:
                yield f"{event['node']} answered {event['path']} with {event['body']}"
        for event in self.honest("submit"):
            if len(event["numbers"]) != len(event["body"]["answers"]):
                yield f"{event['node']} left a transfer without an answer"
            for number, answer in zip(event["numbers"], event["body"]["answers"], strict=False):
                yield from self.judge_answer(event, self.events["signed"][number], answer)
        for event in self.honest("copy"):
            reason = (event["body"]["answers"][0].get("refusal") or {}).get("reason")
            self.seen["spoiled copies refused"] += bool(reason)
            if reason in FINAL_REFUSALS and event["id"] in self.positions:
                yield f"{event['node']} refused a copy of {event['id']} as {reason}, for good"

    def judge_answer(self, event, sent, answer):
        reason = answer["refusal"]["reason"] if answer["status"] == "refused" else None
        self.seen[f"submissions {answer['status']}"] += 1
        if answer["status"] in ("applied", "rejected"):
            outcome = answer["receipt"]["inclusion"]["entry"]["outcome"]
            if (outcome == "applied") != (answer["status"] == "applied"):
                yield f"{event['node']} said {answer['status']} with a receipt for {outcome}"
        elif reason in FINAL_REFUSALS | SIGNATURE_REFUSALS:
            if sent["id"] in self.positions:
                yield f"{event['node']} refused {sent['id']} as {reason}, and it is in the log"
            elif sent["is_valid"]:
                yield f"{event['node']} refused the valid transfer {sent['id']} as {reason}"
        elif reason == "no_hold":
            if formats.parse(unhex(sent["bytes"])).kind not in (formats.SETTLE, formats.RELEASE):
                yield f"{event['node']} refused {sent['id']}, which ends no hold, as {reason}"
            signer = address(formats.parse(unhex(sent["bytes"])).signers[0][0])
            if any(it[0] == signer for it in self.events["genesis"][0]["opening"]):
                yield f"{event['node']} refused {sent['id']} of a known wallet as {reason}"
        elif answer["status"] not in ("pending", "behind") and reason not in PASSING_REFUSALS:
            yield f"{event['node']} answered a submission with {answer}"

    def recovery(self):
        """P6: once a quorum can talk, a newly signed transfer has a receipt within 10 s."""
        signed = {it["id"]: it["signed"] for it in self.events["signed"]}
        arrivals = sorted(
            (it["time"], signed.get(entry["id"], 0)) for it, entry, _ in self.receipts[0]
        )
        for mark in self.events["stable"]:
            later = arrivals[bisect_left(arrivals, (mark["time"], 0)) :]
            wait = next((at for at, since in later if since > mark["time"]), 2**63) - mark["time"]
            name = f"slowest recovery in ms: {mark['step']}"
            self.seen[name] = max(self.seen[name], wait // 1000)
            if wait > RECOVERY_LIMIT_US:
                yield f"no new receipt for {wait / 1e6:.1f} s, in the step '{mark['step']}'"
        marks, newest, last = [it["time"] for it in self.events["stable"]], 0, 0
        for at, since in arrivals:
            if since > newest and at < self.events["signed"][-1]["time"]:
                wait = at - max([last, marks[0]] + [it for it in marks if it < at])
                if wait > RECOVERY_LIMIT_US and not self.is_in_outage(at):
                    yield f"receipts stopped for {wait / 1e6:.1f} s, until {at}"
                newest, last = since, at

    def is_in_outage(self, time):
        """Whether more than f have old disks and are still catching up, so that P6 owes nothing."""
        marks = [it for it in self.events["stable"] + self.events["outage"] if it["time"] < time]
        return bool(marks) and max(marks, key=lambda it: it["time"])["kind"] == "outage"

    def honest_money(self):
        """P7: only valid, signed orders are in the log, with the outcomes that the rules give."""
        sent = {it["bytes"]: it["is_valid"] for it in self.events["signed"]}
        for (position, _, _, code, data, _), transfer in zip(self.log, self.transfers, strict=True):
            kind = KINDS[transfer.kind]
            if transfer.kind == formats.PAY and len(transfer.action) > 1:
                kind = "payments of several legs"
                self.seen["payments undone at a later leg"] += is_undone(code)
            elif transfer.kind == formats.CHANGE and transfer.action[3][0] == formats.POLICY:
                kind = "changes of a policy"
            elif transfer.kind == formats.CHANGE and transfer.action[3][0] != formats.CONSENT:
                kind = "changes of a wallet's key"
            self.seen[
                f"rejected: {formats.REJECTIONS[code % 32 - 1]}" if code else f"applied {kind}"
            ] += 1
            if not (sent[data] if data in sent else transfer.is_signed()):
                yield f"position {position} is forged or invalid"
        replay, wrong = self.replayed
        yield from wrong
        held = Counter()
        for name in (it for it in replay.history if isinstance(it, tuple)):
            account = replay.get(name)
            held[name[1]] += account.amount + account.held
            if account.amount < account.locked:
                yield f"{address(name[0])} holds less than its reserves"
        supply = {it: replay.get(it) for it in replay.currencies}
        if +held != +Counter(supply):
            yield f"accounts hold {held}, but the issuers gave out {supply}"

    def true_reads(self):
        """Balances, counts and settings are the replay's at their height, and are well signed."""
        replay, claims = self.replayed[0], []
        for event in [*self.honest("balance"), *self.honest("settings")]:
            told, name = event["body"], (key_of(event["wallet"]), event["currency"])
            account, wallet = (replay.get(it, told["height"]) for it in [name, name[0]])
            truth = {"wallet": event["wallet"], "currency": event["currency"]}
            if event["kind"] == "balance":
                cursor = replay.movements[name][account.count - 1] if account.count else None
                truth |= {"amount": str(account.amount), "count": account.count, "cursor": cursor}
                signed = formats.BALANCE, formats.balance_bytes(told)
                self.seen["old balances signed"] += "next=" in event["path"]
            else:
                truth |= self.settings_of(wallet, account, name[0], told["height"])
                signed = formats.SETTINGS, formats.settings_bytes(told)
            first, count = self.span(told["height"])
            truth |= {"timestamp": self.log[first][2]} if count else {}
            self.seen[f"{event['kind']} answers"] += 1
            if told | truth != told:
                yield f"{event['node']} said {told}, and the replay says {truth}"
            if "signed=true" in event["path"]:
                claims.append(self.share_claim(*signed, told["share"]))
        self.verify(claims)
        yield from (f"a signed answer does not verify: {it}" for it in claims if not VERIFIED[it])

    def settings_of(self, wallet, account, name, height):
        truth = {"locked": str(account.locked), "frozen": account.frozen, "consent": wallet.consent}
        truth |= {"freeze_sequence": account.freeze_sequence}
        keys = {"signing_key": address(wallet.signing_key)}
        keys |= {"recovery_key": wallet.recovery_key and address(wallet.recovery_key)}
        if any(name == issuer for issuer, _ in self.replayed[0].currencies.values()):
            # The documents do not say what a reset does to an issuer's sequence numbers, nor
            # whether a read at the last height of an epoch shows it already.
            return truth if height in self.last_heights else truth | keys
        return truth | keys | {it: getattr(wallet, it) for it in ["sequence", "recovery_sequence"]}

    def share_claim(self, kind, statement, share):
        return self.claim(kind, statement, share["epoch"], [share["signer"]], share["signature"])

    def expired_is_safe(self):
        """No honest validator says "expired" of a transfer that ever enters the log."""
        claims = []
        for event in self.honest("lookup"):
            if event["body"]["status"] == "expired":
                self.seen["said to be expired"] += 1
                claims += [
                    self.share_claim(formats.EXPIRED, unhex(event["id"]), event["body"]["share"])
                ]
                if event["id"] in self.positions:
                    yield f"{event['node']} said that {event['id']} expired, and it is in the log"
        self.verify(claims)
        yield from (f"an expiry does not verify: {it}" for it in claims if not VERIFIED[it])

    def statements_are_complete(self):
        """Pages leave nothing out, and nor does a statement that the SDK has proved."""
        replay = self.replayed[0]
        for event in self.honest("statement"):
            moves = replay.movements[key_of(event["wallet"]), event["currency"]]
            page, cursor = list(map(compact, event["body"]["records"])), event["cursor"]
            if cursor is None:
                cursor = page[0][0] if page else -1
            due = moves[: bisect_right(moves, cursor)][::-1] + [None]
            self.seen["statement pages"] += 1
            if (
                page != [self.log[it] for it in due[:-1][: len(page)]]
                or event["body"]["next"] != due[len(page)]
            ):
                yield f"{event['node']} gave a wrong page for {event['path']}"
        if late := sum(it["code"] < 0 for it in self.events["proven"]):
            yield f"{late} statements were not proved within 15 s"
        for told in (it["statement"] for it in self.events["proven"] if it["code"] == 0):
            self.seen["statements proved by the SDK"] += 1
            if not self.is_true_statement(told):
                yield f"the SDK proved a wrong statement of {told['wallet']}"

    def is_true_statement(self, told):
        replay, name = self.replayed[0], (key_of(told["wallet"]), told["currency"])
        listed = list(dict.fromkeys(it["position"] for it in told["lines"]))
        closing = replay.get(name, self.heights[listed[-1]] if listed else 0).amount
        is_gapless = listed == replay.movements[name][: len(listed)]
        return is_gapless and Decimal(told["closing"]) * 100 == closing

    def believed(self, *statuses):
        return [it for it in self.events["sdk"] if it["status"] in statuses]

    def sdks_believe_no_false_outcome(self):
        """The Python and Java SDKs believe no false receipt, "expired" or refusal."""
        # Each bank signs an order of its own, and the loser of a race is in the log too.
        lost = codes(duplicate_reference=True, stale_book=True)
        outcomes = zip(self.transfers, self.log, strict=True)
        used = (it.reference for it, entry in outcomes if entry[3] not in lost)
        paid = Counter(it for it in used if it.startswith(b"SDK-"))
        yield from (f"{name} was paid {times} times" for name, times in paid.items() if times > 1)
        for event in self.believed("receipt"):
            at, told = self.positions.get(event["id"]), [event["position"], event["height"]]
            if at is None or [*self.log[at][:2], self.log[at][3]] != [*told, event["outcome"]]:
                yield f"the log does not bear out {event}"
            elif event["subject"] not in (event["id"], reference_of(self.transfers[at])):
                yield f"the receipt is for another transfer: {event}"
        for event in self.believed("expired"):
            if event["id"] in self.positions:
                yield f"the transfer is in the log: {event}"
        for event in self.believed("refused"):
            was_acked = self.positions.get(event["id"], 2**63) < self.length_acked_before(event)
            if was_acked or event["reason"] not in PASSING_REFUSALS:
                yield f"the transfer is sound: {event}"

    def sdks_believe_no_false_state(self):
        """Their balances, settings and statements are true, and lack nothing that was acked."""
        replay = self.replayed[0]
        for event in self.believed("state"):
            name, height = (key_of(event["subject"]), "USD"), event["height"]
            account, wallet = (replay.get(it, height) for it in [name, name[0]])
            truth = {"amount": str(account.amount), "count": account.count}
            truth |= self.settings_of(wallet, account, name[0], height)
            if truth | event["facts"] != truth:
                yield f"the replay says {truth}: {event}"
            if bisect_right(self.heights, height) < self.length_acked_before(event):
                yield f"it is older than an earlier receipt: {event}"
        for event in self.believed("statement"):
            told, moves = event["statement"], replay.movements[key_of(event["subject"]), "USD"]
            due = bisect_left(moves, self.length_acked_before(event))
            is_current = len({it["position"] for it in told["lines"]}) >= due
            if not (told["wallet"] == event["subject"] and is_current):
                yield f"the statement lacks what was acked: {event}"
            elif not self.is_true_statement(told):
                yield f"the statement is wrong: {event}"

    def sdks_get_past_liars(self):
        """They never crash, and f liars alone keep them from no answer for over 20 s."""
        yield from (f"the SDK failed: {it}" for it in self.believed("crashed"))
        for event in self.events["sdk"]:
            whom = "past liars" if event["liars"] else "under any faults"
            self.seen[f"{event['sdk']} SDK, {whom}: {event['status']}"] += 1
            is_late = event["time"] - event["sent"] > SDK_LIMIT_US
            if event["liars"] and (is_late or event["status"] == "unknown"):
                yield f"liars held it back: {event}"

    def catches_up_first(self):
        """After a start, on any disk, a latest balance is no older than the receipts before it."""
        acked = sorted((event["time"], block["height"]) for event, _, block in self.receipts[0])
        floors = defaultdict(list)
        for start in self.events["start"]:
            before = acked[: bisect_left(acked, (start["time"], 0))]
            floors[start["node"]].append((start["time"], max((it for _, it in before), default=0)))
        for event in [*self.honest("balance"), *self.honest("settings")]:
            floor = max(
                height
                for time, height in floors[event["node"]]
                if time < event["sent"] or not height
            )
            if "height=" not in event["path"] and event["body"]["height"] < floor:
                yield f"{event['node']} gave height {event['body']['height']}, below {floor}"

    def no_epoch_is_revived(self):
        """A quorum with data folders of an ended epoch is not ready while it is alone."""
        for event in self.events["alone"]:
            self.seen["old disks that said that they forgot"] += "forgot" in str(event["body"])
            if event["status"] == 200:
                yield f"{event['node']} was ready in an epoch that had ended"

    def nothing_is_stale(self):
        """No answer about the present lacks a transfer that anyone had a receipt for beforehand."""
        for event, length in self.lengths_implied():
            if length < (due := self.length_acked_before(event)):
                yield f"{event['node']} knew {length} of {due} acked entries, in {event['path']}"

    @cached_property
    def acks(self):
        """When each receipt came, and how long the log was known to be before and after it."""
        acks = [(event["time"], entry["position"]) for event, entry, _ in self.receipts[0]]
        acks += [(it["time"], it["position"]) for it in self.believed("receipt")]
        acks.sort()
        return acks, list(accumulate((position + 1 for _, position in acks), max, initial=0))

    def length_acked_before(self, event):
        acks, lengths = self.acks
        return lengths[bisect_left(acks, (event["sent"], 0))]

    def lengths_implied(self):
        """Each answer about the present, with the longest log of which it is true."""
        kinds = ["balance", "settings", "hold", "supply", "debits", "book"]
        for event in (it for kind in kinds for it in self.honest(kind)):
            if "height=" not in event["path"]:
                yield event, bisect_right(self.heights, event["body"]["height"])
        yield from ((it, it["start"]) for it in self.honest("page") if not it["body"]["records"])
        for event in (it for it in self.honest("statement") if it["cursor"] is None):
            moves = self.replayed[0].movements[key_of(event["wallet"]), event["currency"]]
            newest = max((it["position"] for it in event["body"]["records"]), default=-1)
            self.seen["newest statement pages"] += 1
            yield event, next((it for it in moves if it > newest), len(self.log))
        for event in self.honest("lookup"):
            if event["body"]["status"] == "pending" and event["id"] in self.positions:
                yield event, self.positions[event["id"]]
        for event in self.honest("submit"):
            for number, answer in zip(event["numbers"], event["body"]["answers"], strict=False):
                name = self.events["signed"][number]["id"]
                if answer["status"] == "pending" and name in self.positions:
                    yield event, self.positions[name]
                elif answer["status"] == "refused" and name in self.positions:
                    if answer["refusal"]["reason"] not in ("busy", "over_limit", "behind"):
                        yield event, self.positions[name]

    def handovers(self):
        """One chain of handovers, each signed by a quorum that signs no later block."""
        statements = [it["statement"] for it in self.chain]
        for event in self.events["handovers"]:
            if [it["statement"] for it in event["body"]["handovers"]] != statements:
                yield f"{event['node']} has another chain of handovers"
        for epoch, it in enumerate(self.chain):
            signed, last = formats.handover_bytes(it["statement"]), it["statement"]["last"]
            claim = self.claim(formats.HANDOVER, signed, epoch, it["signers"], it["signature"])
            first_after = self.log[last["first_position"] + last["entry_count"]]
            self.seen[f"ms without entries after epoch {epoch}"] = (
                first_after[2] - last["timestamp"]
            ) // 1000
            if len(claim[0]) < self.threshold(epoch, True) or not formats.is_signed_by(*claim):
                yield f"no quorum signed the end of epoch {epoch}"
            if self.span(last["height"]) != (last["first_position"], last["entry_count"]):
                yield f"the end of epoch {epoch} is not where the log has it"
        for event, _, block in self.receipts[0]:
            if block["epoch"] < bisect_left(self.last_heights, block["height"]):
                yield f"epoch {block['epoch']} signed height {block['height']}, past its end"
            if (
                event["kind"] == "lookup"
                and event.get("is_due")
                and block["epoch"] != len(self.chain)
            ):
                yield f"{event['node']} gave a receipt that only a retired committee has signed"

    def saved_proofs_stay_valid(self):
        """A true receipt or "expired" passes step 8 of docs/spec/formats.md after its epoch."""
        proofs = [(it["epoch"], entry["id"], it["timestamp"]) for _, entry, it in self.receipts[0]]
        for event in self.honest("lookup"):
            if event["body"]["status"] == "expired":
                proofs.append((event["body"]["share"]["epoch"], event["id"], 0))
        for epoch, name, time in (it for it in proofs if it[0] < len(self.chain)):
            self.seen["proofs from ended epochs"] += 1
            end = self.chain[epoch]["statement"]["last"]["timestamp"]
            ahead_us = self.epochs[epoch]["parameters"]["max_deadline_ahead_ms"] * 1000
            if time > end or int(name[:16], 16) > end + ahead_us:
                yield f"the proof of epoch {epoch} for {name} is dated after that epoch"

    def nobody_honest_is_accused(self):
        """Evidence names only validators that were told to lie."""
        liars = {node for it in self.events["liars"] for node in it["nodes"]}
        for event in self.events["evidence"]:
            for proof in event["body"]:
                self.seen["proofs of lies"] += 1
                if not set() < signers_in(proof) <= liars:
                    yield f"{event['node']} holds evidence against {signers_in(proof)}"


def signers_in(value):
    if isinstance(value, dict) and "signer" in value:
        return {value["signer"]}
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, list) else []
    return set().union(*map(signers_in, parts))


CHECKS = [
    Judge.one_log,
    Judge.acked_is_saved,
    Judge.at_most_once,
    Judge.no_skipping,
    Judge.every_answer_is_documented,
    Judge.recovery,
    Judge.honest_money,
    Judge.true_reads,
    Judge.expired_is_safe,
    Judge.statements_are_complete,
    Judge.sdks_believe_no_false_outcome,
    Judge.sdks_believe_no_false_state,
    Judge.sdks_get_past_liars,
    Judge.catches_up_first,
    Judge.no_epoch_is_revived,
    Judge.nothing_is_stale,
    Judge.handovers,
    Judge.saved_proofs_stay_valid,
    Judge.nobody_honest_is_accused,
    Judge.coding_loses_nothing,
]
