"""What happens to the validators while the clients work, and the reading back at the end."""

import asyncio
import json
import re
import shutil
import signal

from access_checks import ask_without_a_pass
from book_clients import BookClients
from connector_clients import ConnectorClients
from file_checks import pay_files
from firm_clients import FirmClients
from formats import address
from impostor import LIES, Impostor
from judge import compact, digest_of
from network import ADMIN, SPONSOR
from record import now

RECOVERY_LIMIT_S = 10
READ_BACK_LIMIT_S = 300
CLOCKS_AHEAD_S = 12


class Faults:
    def __init__(self, network, clients, connectors):
        self.payers = ConnectorClients(clients, connectors)
        self.network, self.clients, self.record = network, clients, network.record
        self.everyone, self.f = network.members, network.max_faulty
        self.step, self.has_new_keys = None, None

    async def run(self):
        """Gives the length of the final log."""
        steps = [
            self.first_start,
            self.stop_leaders_in_turn,
            self.kill_leaders,
            self.pause_leaders,
            self.stop_an_elected_leader_and_wipe_it,
            self.pause_all,
            self.cut_off_leaders,
            self.split_without_quorum,
            self.wipe_in_turn,
            self.one_more_restarts,
            self.kill_all_and_restore_old_disks,
            self.move_to_a_clean_machine,
            self.archives_are_mounted_late,
            self.all_lose_power,
            self.clocks_jump_ahead,
            self.disks_fill_and_all_restart,
            self.leaders_lie,
            self.liars_answer_the_sdks,
            self.amend_under_lies_and_power_loss,
            self.change_keys_while_leaders_are_cut_off,
            self.replace_a_member_while_one_is_killed,
            self.disks_from_before_the_handovers,
            self.an_old_quorum_is_alone,
        ]
        began = now()
        for step in steps:
            self.step = step.__name__.replace("_", " ")
            print(f"{(now() - began) / 1e6:5.0f} s  {self.step}", flush=True)
            await step()
            await self.network.wait_for("/ready", self.everyone)
        await self.clients.finish()
        await self.payers.finish()
        print(
            f"{(now() - began) / 1e6:5.0f} s  all clocks are ahead, and are set right", flush=True
        )
        await self.all_clocks_are_ahead()
        print(f"{(now() - began) / 1e6:5.0f} s  kill all, and read back", flush=True)
        return await self.read_back()

    async def expect_receipts(self, at_least_s=2):
        """A quorum can talk from now on. Leaves things as they are until P6 is kept or broken."""
        began = now()
        self.record("stable", step=self.step)
        await asyncio.sleep(at_least_s)
        while self.clients.newest_settled < began and now() - began < (RECOVERY_LIMIT_S + 1) * 1e6:
            await asyncio.sleep(0.1)

    async def leaders(self, count):
        status = await self.network.call(self.everyone[0], "/v1/status", timeout_s=20)
        indices = dict.fromkeys([*status["body"]["leaders"], *range(len(self.everyone))])
        return [self.everyone[it] for it in indices][:count]

    async def first_start(self):
        self.network.start(self.everyone)
        await self.network.wait_for("/ready", self.everyone)
        self.clients.begin()
        FirmClients(self.clients).begin()
        BookClients(self.clients).begin()
        self.payers.begin()
        self.clients.spawn(pay_files(self.clients))
        self.clients.spawn(self.clients.every(0.2, lambda: ask_without_a_pass(self.clients)))
        await self.expect_receipts(3)

    async def kill_leaders(self):
        victims = await self.leaders(self.f)
        self.network.kill(victims)
        await self.expect_receipts(4)
        self.network.start(victims)

    async def pause_leaders(self):
        victims = await self.leaders(self.f)
        self.network.signal(victims, signal.SIGSTOP)
        await self.expect_receipts(6)
        self.network.signal(victims, signal.SIGCONT)

    async def failed_rounds(self, node):
        page = await self.network.call(node, "/metrics", door=ADMIN, timeout_s=20)
        return float(re.search(r"^tidewater_failed_rounds\S* (\S+)", page["body"], re.M)[1])

    async def stop_the_leader(self, was_elected):
        await self.network.wait_for("/ready", self.everyone)
        node, witness = await self.leaders(2)
        before, sent = await self.failed_rounds(witness), now()
        ending = {"code": await self.network.stop(node), "took_us": now() - sent}
        await self.expect_receipts()
        failed = await self.failed_rounds(witness) - before
        self.record("stop", node=node, was_elected=was_elected, failed_rounds=failed, **ending)
        return node

    async def stop_leaders_in_turn(self):
        """No leader has failed yet, so none has a long least stay (L3)."""
        for _ in range(3):
            self.network.start([await self.stop_the_leader(was_elected=False)])

    async def stop_an_elected_leader_and_wipe_it(self):
        """The status 0 allows that."""
        node = await self.stop_the_leader(was_elected=True)
        self.replace_disk(node, with_backup=False)
        self.network.start([node])
        await self.expect_whole(node)

    async def all_clocks_are_ahead(self):
        """The ledger's time then leads for a while, and the answers must show the true date.

        The other clients have ended, since most of them count deadlines from their own clocks.
        """
        self.step = "all clocks are set right"
        self.record("outage")
        self.network.kill(self.everyone)
        self.network.start(self.everyone, in_lab=True)
        await self.network.wait_for("/ready", self.everyone)
        self.network.strike(["clock-skew"], self.everyone, amount=CLOCKS_AHEAD_S * 1000)
        await asyncio.sleep(7)
        self.network.strike([], [])
        await asyncio.sleep(1)  # The lab's validators learn of that a moment later.
        self.clients.orders.lead_s = CLOCKS_AHEAD_S
        self.clients.is_running = True
        self.clients.spawn(
            self.clients.every(0.1, lambda: self.clients.submit(self.clients.orders, 10))
        )
        self.clients.spawn(self.clients.every(0.1, self.clients.read_balance))
        await self.expect_receipts(8)
        await self.clients.finish()

    async def pause_all(self):
        self.network.signal(self.everyone, signal.SIGSTOP)
        for node in self.everyone:
            shutil.copytree(self.network.home(node) / "data", self.network.home(node) / "backup")
        await asyncio.sleep(2)
        self.network.signal(self.everyone, signal.SIGCONT)
        await self.expect_receipts()

    async def cut_off_leaders(self):
        self.network.relays.cut_off(await self.leaders(self.f))
        await self.expect_receipts(6)
        self.network.relays.cut_off([])

    async def split_without_quorum(self):
        self.network.relays.cut_off(await self.leaders(len(self.everyone) // 2))
        await asyncio.sleep(6)
        self.network.relays.cut_off([])
        await self.expect_receipts()

    async def expect_whole(self, node):
        """Once a validator says that it is whole, any part of the log must be readable there."""
        await self.network.wait_for("/whole", [node])
        for tenth in range(8):
            await self.clients.read_log(node, self.clients.log_length * tenth // 10, is_due=True)

    def replace_disk(self, node, with_backup):
        self.record_saved_evidence(node)
        home = self.network.home(node)
        shutil.rmtree(home / "data")
        if with_backup:
            shutil.copytree(home / "backup", home / "data")

    async def wipe_in_turn(self):
        """The steps of docs/operations.md. The second loses its archive too."""
        for turn, node in enumerate(await self.leaders(2)):
            await self.network.wait_for("/safe-to-stop", [node])
            self.network.kill([node])
            self.replace_disk(node, with_backup=False)
            if turn == 1:
                self.network.mount_empty_archive(node)
            self.network.start([node])
            await asyncio.gather(self.expect_receipts(), self.expect_whole(node))

    async def one_more_restarts(self):
        last, *victims = await self.leaders(self.f + 1)
        self.network.kill(victims)
        await self.expect_receipts()
        self.network.kill([last])
        self.network.start([last])
        await self.expect_receipts()
        self.network.start(victims)

    async def kill_all_and_restore_old_disks(self):
        victims = await self.leaders(self.f)
        self.network.kill(self.everyone)
        for node in victims:
            self.replace_disk(node, with_backup=True)
        self.network.start(self.everyone)
        await asyncio.gather(self.expect_receipts(), *map(self.expect_whole, victims))

    async def move_to_a_clean_machine(self):
        """Only the keys and the settings come along."""
        (node,) = await self.leaders(1)
        await self.network.wait_for("/safe-to-stop", [node])
        self.network.kill([node])
        self.replace_disk(node, with_backup=False)
        self.network.mount_empty_archive(node)
        (self.network.folder / f"signer-{node}" / "signer.mark").unlink()
        self.network.start([node])
        await asyncio.gather(self.expect_receipts(), self.expect_whole(node))

    async def archives_are_mounted_late(self):
        """Whatever goes under an empty mount point is hidden once the mount is there."""
        homes = list(map(self.network.home, self.everyone))
        self.network.kill(self.everyone)
        for home in homes:
            (home / "archive").rename(home / "unmounted")
        self.network.start(self.everyone)
        await self.expect_receipts(8)
        self.network.kill(self.everyone)
        for home in homes:
            shutil.rmtree(home / "archive", ignore_errors=True)
            (home / "unmounted").rename(home / "archive")
        self.network.start(self.everyone)
        await asyncio.gather(self.expect_receipts(), *map(self.expect_whole, self.everyone))

    async def restart_all(self, in_lab):
        """Killing a validator that runs in the lab loses all that it has not synced."""
        self.network.kill(self.everyone)
        self.network.start(self.everyone, in_lab)
        await self.expect_receipts()

    async def all_lose_power(self):
        for _ in range(3):
            await self.restart_all(in_lab=True)

    async def clocks_jump_ahead(self):
        """One after another, f+1 clocks are two minutes ahead for half a second."""
        for node in await self.leaders(self.f + 1):
            self.network.strike(["clock-skew"], [node], amount=120_000)
            await asyncio.sleep(0.5)
            self.network.strike([], [])
            await self.expect_receipts()

    async def disks_fill_and_all_restart(self):
        """With 100 MB left, a validator still votes, but writes neither batches nor commits."""
        self.network.strike(["full-disk"], self.everyone, amount=100)
        await asyncio.sleep(5)
        self.network.kill(self.everyone)
        self.network.start(self.everyone, in_lab=True)
        await asyncio.sleep(3)
        self.network.strike([], [])
        await self.expect_receipts()

    def lie(self, kinds, liars):
        self.record("liars", nodes=liars)
        self.clients.liars = liars
        self.network.strike(kinds, liars)

    async def leaders_lie(self):
        liars = await self.leaders(self.f)
        for kinds in ["split-votes forge", "withhold swap-data replay", "lie-to-clients"]:
            self.lie(kinds.split(), liars)
            await self.expect_receipts(4)

    async def liars_answer_the_sdks(self):
        impostor, liars = Impostor(self.network), []
        await impostor.start()
        members = json.loads((self.network.folder / "genesis.json").read_text())["validators"]
        for node in self.clients.liars:
            liars.append({"member": members[node]["governance_key"], "url": impostor.url(node)})
        await asyncio.gather(*(it.question_liars(liars, rounds=8) for it in self.clients.banks))
        await self.lie_only_in_statements(impostor, liars)
        self.record("effects", counts=impostor.told)
        await impostor.runner.cleanup()

    async def lie_only_in_statements(self, impostor, liars):
        """A statement begins with a balance, and an SDK asks no page of whoever lied about that."""
        self.network.strike([], [])
        impostor.lies = {"statement": LIES["statement"]}
        for bank in self.clients.banks:
            impostor.false_answers = 0
            await bank.ask_for_statements(liars, count=12)
            impostor.told[f"false pages for the {bank.sdk} SDK"] = impostor.false_answers
        self.network.strike(["lie-to-clients"], self.clients.liars)

    async def propose(self, name, command, signers):
        await self.network.must(f"governance {command} --out {name}.json")
        for node in signers:
            key = f"validator-{node}/governance.key"
            await self.network.must(f"governance sign {name}.json --key {key} --out {name}.{node}")
        signatures = " ".join(f"{name}.{node}" for node in signers)
        await self.network.must(f"governance submit {name}.json {signatures}")

    async def amend_under_lies_and_power_loss(self):
        orders = self.clients.orders
        orders.write_key(self.network.folder / "euro.key", orders.issuers["EUR"])
        signing, recovery, euro_recovery = (address(orders.new_key()) for _ in range(3))
        await self.network.must(
            "governance currency EUR --exponent 2 --reserve 1.00 --issuer euro.key "
            f"--recovery-key {euro_recovery} --out euro.json"
        )
        changes = (
            "--add-currency euro.json --set issuer_opens_EUR=1 "
            "--set key_change_interval_ms=10000 "
            f"--reset-issuer MXN --signing-key {signing} --recovery-key {recovery}"
        )
        await self.propose("amendment", f"draft {changes}", self.everyone[self.f :])
        self.record("reset", epoch=1, currency="MXN", signing=signing, recovery=recovery)
        await asyncio.sleep(self.clients.random.uniform(0.3, 1.2))
        await self.restart_all(in_lab=True)
        await self.network.must("governance wait amendment.json")
        await self.expect_receipts()
        self.network.kill(self.everyone)
        self.record("effects", counts=self.network.effects())
        self.lie([], [])
        self.network.start(self.everyone)
        await self.expect_receipts()

    async def change_keys_while_leaders_are_cut_off(self):
        *sleepers, node = await self.leaders(self.f + 1)
        self.network.relays.cut_off(sleepers)
        await self.expect_receipts()
        keys = self.network.home(node) / "validator.key"
        options = f"--member v{node:02} --keys {keys} --new-keys {keys}.2"
        await self.propose("keys", f"change-keys {options}", [node])
        await self.network.must("governance wait keys.json")
        keys.with_suffix(".key.2").replace(keys)
        self.has_new_keys = node
        await self.expect_receipts()
        self.network.relays.cut_off([])

    async def replace_a_member_while_one_is_killed(self):
        leaver, victim = [it for it in await self.leaders(3) if it != SPONSOR][:2]
        newcomer = self.network.founders
        await self.network.must(f"governance apply {self.network.identity(newcomer)}")
        self.network.configure(newcomer)
        self.network.start([newcomer])
        changes = f"--remove v{leaver:02} --admit validator-{newcomer}/application.json"
        await self.propose("members", f"draft {changes}", self.everyone[self.f :])
        await asyncio.sleep(self.clients.random.uniform(0, 2))
        self.network.kill([victim])
        self.network.start([victim])
        await self.network.must("governance wait members.json")
        self.everyone[self.everyone.index(leaver)] = newcomer
        await self.expect_receipts()
        self.network.kill([leaver])
        await self.expect_whole(newcomer)

    async def disks_from_before_the_handovers(self):
        founders = [it for it in await self.leaders(3) if it < self.network.founders][:2]
        await self.network.wait_for("/whole", self.everyone)
        self.network.kill(founders)
        for node, with_backup in zip(founders, [True, False], strict=True):
            self.replace_disk(node, with_backup)
        self.network.start(founders)
        await asyncio.gather(self.expect_receipts(), *map(self.expect_whole, founders))

    async def an_old_quorum_is_alone(self):
        """A quorum of epoch 0 get their data folders of that epoch, and could revive it.

        The load rests first, so that the two others hold all that is taken from these.
        """
        keepers = [self.has_new_keys, self.network.founders]
        restored = [it for it in self.everyone if it not in keepers]
        self.record("outage")
        self.clients.is_resting = True
        await asyncio.sleep(6)
        await self.network.wait_for("/whole", self.everyone)
        self.network.kill(self.everyone)
        for node in restored:
            self.replace_disk(node, with_backup=True)
        self.network.start(restored)
        self.clients.is_resting = False
        for _ in range(24):
            await asyncio.sleep(0.5)
            for node in restored:
                self.record("alone", **await self.network.call(node, "/ready", door=ADMIN))
        self.network.start(keepers)
        await self.network.wait_for("/ready", self.everyone)
        await asyncio.gather(self.expect_receipts(), *map(self.expect_whole, restored))

    async def read_back(self):
        self.record("effects", counts={"partition": self.network.relays.held.value})
        archived = list(self.network.folder.glob("validator-*/archive/*/chunks/*/chunk-*"))
        self.record("effects", counts={"archiving": len(archived)})
        self.network.kill(self.everyone)
        self.network.start(self.everyone)
        await self.network.wait_for("/whole", self.everyone)
        # Batches from before the restart may still be ordered, until their deadlines have passed.
        last_deadline = max(it["deadline"] for it in self.clients.sent)
        await asyncio.sleep((last_deadline - now()) / 1e6 + 1)
        audit = asyncio.create_task(self.network.command("audit --validator 0", kill_after_s=90))
        logs = await asyncio.gather(*map(self.read_all_from, self.everyone))
        # This blocks for seconds, which would count against any call that was still open.
        self.record("log", entries=logs[0])
        for node, log in zip(self.everyone, logs, strict=True):
            self.record_digest("digest", node, log)
        code, output, errors = await audit
        self.record("audit", code=code, output=output + errors)
        return len(logs[0])

    def record_digest(self, kind, node, log):
        self.record(kind, node=node, length=len(log), digest=digest_of(log))

    async def read_log_from(self, node):
        call, log, began = self.network.call, [], now()
        while True:
            page = await call(node, f"/v1/log?from={len(log)}&limit=1024", timeout_s=30)
            if page["status"] != 200:
                # The run has failed. It reads on, so that the other promises get a verdict too.
                self.record("page", **page, start=len(log), is_due=True)
                if now() - began > READ_BACK_LIMIT_S * 1e6:
                    raise RuntimeError(f"validator {node} is whole, but gave {page}")
                await asyncio.sleep(0.5)
                continue
            if not page["body"]["records"]:
                return log
            log += map(compact, page["body"]["records"])

    async def read_all_from(self, node):
        call, log = self.network.call, await self.read_log_from(node)
        self.record("handovers", **await call(node, "/v1/handovers", timeout_s=30))
        self.record("evidence", **await call(node, "/evidence", door=ADMIN, timeout_s=30))
        self.record_saved_evidence(node)
        random, sent = self.clients.random, self.clients.sent
        for number in random.sample(range(len(sent)), 60):
            await self.clients.look_up(node, number, is_due=True)
        return log

    def record_saved_evidence(self, node):
        """`/evidence` shows only the present epoch's. The data folder has the earlier ones too."""
        files = self.network.home(node).glob("data/evidence-*.json")
        self.record("evidence", node=node, body=[json.loads(it.read_text()) for it in files])
