"""Clients follow the manual while disks go back, and all that they ask and are told is written down for `truth.py`.

alice has the payers p1 and p2 behind a balancer, which picks one at random for each request. The rest are bob's: l1 and l2
share a ledger, o1 and o2 each have their own, and n1, n2 and r1 have none. n1 and n2 never lose anything, and r1 gets
`--new-id` whenever it does, as the manual asks. The other disks also go back with no word to their gateways.
"""

import asyncio
import json
import os
import shutil
import signal
import time
from urllib.parse import urlencode

from harness.commands import run
from harness.gateways import MEMBERS, stamp, start_network
from harness.process import allow_many_files
from harness.setting import CONTROL, LAST_RELEASE, TESSA, write
from harness.timing import wait
from harness.verdict import AT_END, judge_faults, need, say
from record import check, load, receipts, truth
from record.load import HISTORY, IDS, NOISE, RATE, RECORD, SEED, digest, for_all, note, pick, plays, shell, spawn

NAMES = {"ledger@BANKDEFF": "l1 l2", "sites@BANKDEFF": "n1 n2"}
ROUTES = [*NAMES, *NAMES, "l1", "l1 l2", "l2 l1", "o1 o2", "o2 l1", "n1", "n1 n2", "n2 n1", "n2 l1", "r1", "r1 n1"]
# How long keys get to settle once the faults are over. Only a run that fails needs it all.
SETTLE_S = float(os.environ.get("SETTLE_S", "90"))
# Whether gateways reach their witnesses, so that nobody need take care after a rollback.
IS_WITNESSED = False


async def must(*command):
    code, _, error = await shell(*command)
    need(code == 0, f"{command[0]} failed: {error}")


class Machine(load.Gateway):
    def __init__(self, name, member, ledger=None, books=None):
        super().__init__(name, member, ledger)
        if books:
            self.command[-1] = books
        if name in os.environ.get("OLD", "").split(","):
            self.command[0] = LAST_RELEASE
        # Each has its time and its file, oldest first. All lie in the past of the present disk.
        self.snapshots = []

    async def take_snapshot(self):
        file, began = f"{self.name}-{next(IDS)}.snapshot", time.time()
        await must("fsfreeze", "--freeze", self.volume.path)
        await must("cp", "--sparse=always", self.volume.image, file)
        await must("fsfreeze", "--unfreeze", self.volume.path)
        self.snapshots.append((began, file))
        if len(self.snapshots) > 4:
            os.remove(self.snapshots.pop(1)[1])

    def drop_snapshots(self, first=0):
        while self.snapshots[first:]:
            os.remove(self.snapshots.pop()[1])

    async def replace_disk(self, image):
        await asyncio.to_thread(self.volume.unmount)
        await must("cp", "--sparse=always", image, self.volume.image)
        await must("mount", "-o", "loop", self.volume.image, self.volume.path)

    async def go_back(self, number):
        await self.stop(signal.SIGKILL)
        self.drop_snapshots(number + 1)
        await self.replace_disk(self.snapshots[number][1])
        note("lost", host=self.name, since=self.snapshots[number][0])

    async def open_tries(self):
        lines = (await shell(TESSA, "gateway", "audit", "--state", self.state))[1].splitlines()
        last = {it["key"]: it for it in map(json.loads, lines)}
        return [it for it in last.values() if it["outcome"] == "unknown"]

    async def settle_open_keys(self):
        """The operator of a receiver with no ledger says what the books have."""
        for it in await self.open_tries():
            key, word = it["key"], self.books.get(it["key"], "not_sent")
            sender = it["from"].partition(",")[0]
            if sender != MEMBERS[self.member]:
                at = "--at", f"127.0.0.1:{self.listen}", "--from", sender, "--deadline", it["deadline"]
                code, _, said = await shell(TESSA, "gateway", "settle", *at, key, word)
                note("settle", host=self.name, key=key, word=word, code=code, said=said)

    async def start_unawares(self):
        """Returns whether its log was found out, and has taken a new id."""
        former = self.log
        await self.start()
        if is_renamed := load.log_of(self.log) != load.log_of(former):
            self.drop_snapshots()
            note("replaced", host=self.name, log=former)
            await self.take_snapshot()
        return is_renamed

    async def start_as_copy(self):
        """A log that has been replaced must never run again, so its snapshots go."""
        self.drop_snapshots()
        note("replaced", host=self.name, log=self.log)
        await self.start(f"--new-id={self.log}")
        await self.take_snapshot()


class Bank:
    """The payer's side."""

    payers, routes, names, stored_for = ["p1", "p2"], ROUTES, NAMES, (70, 3600)
    # The share of its clients that were written for 0.4, and name the log only once they are told to.
    old_clients = 0.1

    def __init__(self, hosts):
        self.hosts, self.payments, self.stories, self.ids, self.is_over = hosts, [], [], [], False

    def balance(self):
        return self.hosts[pick.choice(self.payers)]

    async def some_id(self):
        """Mostly the newest, and else one that was fetched up to a few seconds ago."""
        if self.ids and pick.random() < 0.15:
            return pick.choice(self.ids[-200:])
        while True:
            payer = self.balance()
            if log := (await payer.ask("GET", "/v1/log"))[1].get("log"):
                self.ids.append((log, payer.name))
                return self.ids[-1]
            await asyncio.sleep(0.1)

    async def pay(self, invoice=None):
        self.payments.append(payment := Payment(self, *await self.some_id(), invoice))
        await payment.play()

    async def resend(self, payer):
        """The operator's steps for a restored outbox."""
        held = {it["key"] for it in await payer.open_tries() if "held" in (it["reason"] or "")}
        if keys := [it.key for it in self.payments if it.key in held and not it.void_until]:
            code, *_ = await shell(TESSA, "gateway", "resend", "--at", f"127.0.0.1:{payer.listen}", *keys)
            note("resend", host=payer.name, keys=len(keys), code=code)


class Payment:
    def __init__(self, bank, log, payer, invoice=None, plain=None):
        """A `plain` one has no options, and those terms and that many bytes."""
        self.bank, self.log, self.payer, self.number = bank, log, payer, next(IDS)
        self.key, self.route = f"k{self.number}", pick.choice(bank.routes)
        self.invoice, self.instances = invoice or self.key, bank.names.get(self.route, self.route).split()
        self.addresses = [bank.hosts[it].address for it in self.instances]
        self.body = NOISE[self.number :][: pick.choices([0, 2400, 70_000], [2, 96, 2])[0]]
        self.terms, self.more, self.void_until, self.last = {}, {}, "", None
        self.names_log = pick.random() > bank.old_clients
        self.renew(pick.choice(["timeout", "deadline", "deadline", "both", "stored", "stored"]))
        leads = [it.key for it in bank.payments[-12:] if it.log == log]
        for option, value in ("priority", "bulk"), ("protected", "true"), ("after", leads and pick.choice(leads)):
            if value and pick.random() < 0.07:
                self.more[option] = value
        if plain:
            self.terms, self.body, self.more, self.names_log = plain[0], NOISE[self.number :][: plain[1]], {}, True
        facts = {"route": self.route, "instances": self.instances, "digest": digest(self.body), "log": log}
        note("key", key=self.key, invoice=self.invoice, payer=payer, **facts, **self.more)

    def renew(self, kind):
        short = pick.choice([0.03, 0.5, 2, 5])
        lasts = {"stored": pick.choice(self.bank.stored_for), "both": 30}.get(kind, short)
        deadline = stamp(time.time() + lasts)
        if deadline > max(self.terms.get("deadline", ""), self.void_until):
            self.terms = {"timeout": short} if kind in ("timeout", "both") else {}
            self.terms |= {} if kind == "timeout" else {"deadline": deadline}

    def may_post(self):
        """A try that was called `not_sent` is never POSTed again, unless witnesses make that safe."""
        if IS_WITNESSED and "deadline" in self.terms:
            return True
        return self.terms.get("deadline", "") > self.void_until or not self.void_until

    async def ask(self, method, wait):
        """Asks until the balancer has picked the gateway with the payment's log, or both have said that they lack it."""
        refused, is_by_name = set(), self.route in self.bank.names
        while len(refused) < len(self.bank.payers):
            if method == "POST" and not self.may_post():
                method = "GET"
            payer, path, query = self.bank.balance(), f"/v1/messages/{self.key}", {"wait": wait}
            to = [self.route] if is_by_name else self.addresses
            if method == "POST":
                path, query = "/v1/messages", query | self.terms | self.more
            query |= {} if method == "GET" else {"to": to}
            headers = [f"Tessa-Log: {self.log}"] * (self.names_log or method != "POST")
            headers += [f"Idempotency-Key: {self.key}"] * (method == "POST")
            began, body = time.time(), self.body * (method == "POST")
            status, reply = await payer.ask(method, f"{path}?{urlencode(query, True)}", headers, body)
            told = {name: reply[name] for name in ("outcome", "deadline", "reason", "stored") if name in reply}
            told |= {"answer": check.short(it["body"])} if "body" in (it := reply.get("answer") or {}) else {}
            terms = {name: query[name] for name in ("deadline", "timeout") if name in query}
            note("asked", key=self.key, method=method, host=payer.name, began=began, status=status, **terms, told=told)
            self.names_log |= status == 428
            if status == 421 and is_by_name and "the addresses that it had" in reply["reason"]:
                is_by_name = False
            elif status == 421:
                refused.add(payer.name)
            elif status == 500 and method == "POST":
                method = "GET"
            elif status != 428:
                break
        self.last = status, reply.get("outcome")
        if reply.get("outcome") == "not_sent":
            self.void_until = max(self.void_until, "9999" if method == "DELETE" else reply["deadline"])
        return reply.get("outcome")

    async def repeat(self, method):
        for _ in range(4):
            outcome = await self.ask(method, pick.choice([0, 0.2, 3]))
            if outcome not in (None, "unknown") or self.bank.is_over:
                break
            await asyncio.sleep(pick.choice([0.05, 0.6, 2]))
        return outcome

    async def withdraw(self):
        if await self.repeat("DELETE") == "not_sent" and self.invoice == self.key:
            self.invoice = None
            await self.bank.pay(self.key)

    async def play(self):
        asked = [spawn(self.repeat("POST"))]
        for _ in range(pick.choice([0, 1, 2, 3, 4])):
            await asyncio.sleep(pick.choice([0, 0.002, 0.05, 0.6, 2, 4]))
            step = pick.choices(["POST", "later", "GET", "DELETE"], [6, 6, 4, 3])[0]
            if self.bank.is_over:
                break
            # Only a reply tells a client what is later than a try with no deadline of its own.
            if step == "later" and ("deadline" in self.terms or self.void_until):
                self.renew(pick.choice(["deadline", "both", "stored"]))
            method = "POST" if step == "later" else step
            asked.append(spawn(self.withdraw() if step == "DELETE" else self.repeat(method)))
        await asyncio.gather(*asked)


class Faults(load.Faults):
    def __init__(self, bank):
        self.bank = bank
        super().__init__(bank.hosts, [], [])
        everyone, payers = list(bank.hosts), ["p1", "p2"]
        targets = dict.fromkeys(["kill", "restart", "pause", "isolate", "power", "full"], everyone + payers)
        targets |= {"application": everyone[2:], "cut": [2, 3, 4, 5], "restore": ["p2", "l1", "o1", "r1"]}
        targets |= dict.fromkeys(["snapshot", "rollback", "quick_rollback"], payers * 4 + ["l1", "l2", "o1", "r1"])
        self.targets = {kind: it for kind, it in targets.items() if plays(kind)}

    async def play_snapshot(self, host, seconds, dice):
        """Of a gateway that runs, or of one that has stopped or lost its power."""
        if number := dice.choice([None, None, signal.SIGTERM, signal.SIGKILL]):
            await host.stop(number)
            await asyncio.to_thread(host.volume.cut_power)
        await host.take_snapshot()
        if number:
            await host.start()

    async def play_rollback(self, host, seconds, dice, number=None):
        await host.go_back(number or dice.randrange(len(host.snapshots)))
        if not IS_WITNESSED:
            await (host.start_as_copy() if host.name == "r1" else host.start())
        elif await host.start_unawares() and host.member == "alice":
            await self.bank.resend(host)

    async def play_quick_rollback(self, host, seconds, dice):
        """To a snapshot of the same run."""
        await host.take_snapshot()
        await asyncio.sleep(seconds)
        await self.play_rollback(host, seconds, dice, len(host.snapshots) - 1)

    async def play_restore(self, host, seconds, dice):
        since = time.time()
        await host.stop(signal.SIGKILL)
        await must("cp", "-a", host.state, f"{host.name}.backup")
        await host.start()
        await asyncio.sleep(seconds)
        await host.stop(signal.SIGKILL)
        shutil.rmtree(host.state)
        await must("mv", f"{host.name}.backup", host.state)
        note("lost", host=host.name, since=since)
        await host.start_as_copy()
        if host.member == "alice":
            await self.bank.resend(host)


async def wind_up(payments, unledgered, phase, method, end=None):
    """Asks until only those keys are open that `truth.py` expects to be. Where there is no ledger, bob's operator helps.

    It gives up at `end`, or else `SETTLE_S` after it has asked for each key once.
    """
    note("phase", name=phase)
    left = list(payments)

    async def look(payment):
        await payment.ask(method, 0.2)
        if method == "GET":
            return
        if payment.last[0] in (404, 421) or payment.more.get("after") and payment.last[1] == "unknown":
            await payment.ask("DELETE", 0.2)

    while left and not (end and end < time.monotonic()):
        await asyncio.gather(*(it.settle_open_keys() for it in unledgered))
        await for_all(left, look)
        world = truth.World(HISTORY)
        left = [it for it in left if it.last[1] in (None, "unknown") and not world.why_open(it.key)]
        if method == "GET":
            left = [it for it in left if it.last[0] != 404 and "after" not in it.more]
        end = end or time.monotonic() + SETTLE_S
        await asyncio.sleep(bool(left))


async def open_bank(program=TESSA):
    """Starts the gateways and their applications, and publishes their names."""
    shared = {}
    hosts = [Machine(it, "alice") for it in ("p1", "p2")] + [Machine(it, "bob", shared) for it in ("l1", "l2")]
    hosts += [Machine(it, "bob", {}, it) for it in ("o1", "o2")] + [Machine(it, "bob") for it in ("n1", "n2", "r1")]
    bank = Bank({it.name: it for it in hosts})
    for it in hosts:
        it.command[0] = program if it.command[0] == TESSA else it.command[0]
    run(program, "name", "give", "BANKDEFF", MEMBERS["bob"], "--net", "core1")
    for name, instances in NAMES.items():
        addresses = [bank.hosts[it].address for it in instances.split()]
        run(program, "name", "publish", name, *addresses, "--ahead", "--net", "bob")
    await asyncio.gather(*(it.open_application() for it in hosts), *(it.start() for it in hosts))
    wait(
        "the names",
        lambda: all(load.fetch(("127.0.0.1", it.listen), f"/v1/names/{name}")[0] == 200 for it in hosts[:2]),
        60,
    )
    return bank


async def play():
    bank = await open_bank()
    hosts = list(bank.hosts.values())
    await asyncio.gather(*(it.take_snapshot() for it in hosts))
    faults, end = spawn(Faults(bank).run()), time.monotonic() + load.LOAD_S
    bank.stories.append(spawn(receipts.watch([bank])))
    while time.monotonic() < end:
        await asyncio.sleep(pick.expovariate(RATE))
        bank.stories.append(spawn(bank.pay()))
    bank.is_over = True
    await asyncio.gather(faults, *bank.stories)
    say(f"{len(bank.payments)} keys")
    await wind_up(bank.payments, hosts[-3:], "repeats", "POST", time.monotonic() + SETTLE_S)
    say("all were repeated")
    for host in hosts[:2] * (not CONTROL):
        await host.go_back(pick.randrange(len(host.snapshots)))
        await (host.start_unawares() if IS_WITNESSED else host.start())
    await wind_up(bank.payments, hosts[-3:], "deletes", "DELETE", time.monotonic() + SETTLE_S)
    await asyncio.gather(*(it.stop(signal.SIGKILL) for it in hosts))


def keep_record():
    if keep := os.environ.get("KEEP"):
        (RECORD / "history.jsonl").write_text("".join(json.dumps(it) + "\n" for it in HISTORY))
        shutil.copytree(RECORD, keep, dirs_exist_ok=True)


def main(seconds, play=play, world=truth.World, start_network=start_network):
    load.LOAD_S = float(os.environ.get("LOAD_S", seconds))
    allow_many_files()
    RECORD.mkdir()
    run("cc", "-shared", "-fPIC", "-O1", "-o", "clocks.so", write("clocks.c", load.CLOCKS), "-ldl")
    start_network()
    AT_END.append(keep_record)
    asyncio.new_event_loop().run_until_complete(play())
    broken, missed = truth.report([HISTORY], world)
    need(broken or not missed, f"the checker missed doctored records: {missed}")
    judge_faults(broken, f"the record of seed {SEED} breaks no rule")
