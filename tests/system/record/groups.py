"""Groups of three gateways pay each other while their seats fail, and all is written down for `group_truth.py`.

The group a is alice's, and b and n are bob's. a and b have ledgers, and n has none. a pays b and n, and both pay a. Clients
reach each group through HAProxy, and its seats' clocks are up to 2 s apart.
carol's lone gateway w never fails: its steady payments to and from each group time the pauses.
"""

import asyncio
import gc
import json
import os
import random
import shutil
import signal
import time
from base64 import b64decode, b64encode
from itertools import count

from harness.commands import run
from harness.gateways import MEMBERS, stamp
from harness.pages import fetch
from harness.proxies import Balancer
from harness.setting import CONTROL, PORTS, TESSA
from harness.timing import wait
from harness.verdict import fault, need, say
from record import load, receipts, snapshots
from record.load import RATE, SEED, note, pick, plays, shell, spawn
from record.snapshots import must

NAMES = {"ledger@BANKDEFF": "b1 b2 b3", "plain@BANKDEFF": "n1 n2 n3"}
TO_ALICE = ["a1 a2 a3", "a2 a3 a1", "a3 a1 a2", "a2"]
ROUTES = {"a": [*NAMES, *NAMES, "b1 b2 b3", "b3 b2", "b1", "n2 n3 n1", "n3"], "b": TO_ALICE, "n": TO_ALICE}
# These take no confirmed record from a disk, so one may come on top of any other fault.
PASSING = "kill restart power pause cut_off split half_split lossy isolate clock".split()
KINDS = PASSING + "empty old copied swapped full start_full hung start_hung failed blackout storm".split()
OF_ALL = "blackout", "storm", "all_old"
PULSE_S, WHOLE_WITHIN_S = 3 / RATE, 60
# The keys of one round are not asked for in the next, so a run may outlast --keep.
ROUNDS = int(os.environ.get("ROUNDS", "1"))
# So many files a second are stored besides, which makes a group write checkpoints and cut its Raft log.
FILES, FILE_BYTES, FILES_TO_FILL = float(os.environ.get("FILES", "0")), 1 << 20, 3


class Seat(snapshots.Machine):
    def __init__(self, group, number, member, ledger):
        super().__init__(f"{group.name}{number}", member, ledger)
        self.group, self.number, self.books, self.group_port = group, number, group.books, next(PORTS)
        self.command += ["--ledger", member] * (ledger is not None and "--ledger" not in self.command)
        self.skew = (number - 2) * plays("clock")
        self.set_clock(self.skew)
        self.takes_batches = (number != 2 or ledger is None) and plays("batches")
        if self.takes_batches:
            self.command[self.command.index("--deliver-to")] = "--deliver-batches-to"

    async def serve(self, line, head, body):
        """Each message of a batch fares as it would alone. Now and then a proxy loses the reply to all."""
        if line[0] != "POST" or not self.takes_batches:
            return await super().serve(line, head, body)
        requests, responses = json.loads(body)["requests"], []
        note("delivered", host=self.name, size=len(requests))
        bodies = [b64decode(it["base64"]) if "base64" in it else it["body"].encode() for it in requests]
        serve_one = super().serve
        replies = await asyncio.gather(
            *map(serve_one, [line] * len(bodies), [it["headers"] for it in requests], bodies)
        )
        for request, reply in zip(requests, replies, strict=True):
            if reply:
                headers = dict(it.split(": ") for it in reply[1].splitlines())
                responses.append({"id": request["id"], "status": reply[0], "headers": headers, "body": reply[2]})
        pick.shuffle(responses)
        if load.Faults.are_on and plays("proxy") and self.ledger is not None and pick.random() < 0.01:
            return pick.choice([None, (502, "", ""), (503, "Retry-After: 1\r\n", "")])
        return 200, "", json.dumps({"responses": responses})

    def way_to(self, other):
        """Each seat calls each other at an address of its own, so that a firewall can tell them apart."""
        return "0.0.0.0" if other is self else f"127.{self.group.number}.{self.number}.{other.number}"

    def sent_to(self, other):
        """What a firewall matches of its packets to the other seat, whichever has called."""
        return [f"ip daddr {self.way_to(other)}", f"ip saddr {other.way_to(self)}"]

    async def start(self, *more):
        """It is started again and again, as by its unit."""
        places = ",".join(f"{self.way_to(it)}:{it.group_port}" for it in self.group.seats)
        end = time.monotonic() + WHOLE_WITHIN_S
        while not await self.launch("--group", places, "--seat", self.number, "--group-key", self.group.key, *more):
            await self.process.wait()
            need(time.monotonic() < end, f"{self.name} does not start: {self.last_words()}")
            await asyncio.sleep(0.5)

    async def status(self):
        return (await self.ask("GET", "/status"))[1]


class Group(load.Server):
    """Requests to it pass its load balancer."""

    def __init__(self, name, number, member, ledger):
        self.name, self.number, self.key, self.books, self.pool = name, number, f"{name}.key", {}, []
        self.member, self.batch = member, {}
        self.seats = [Seat(self, it, member, ledger) for it in (1, 2, 3)]
        run("openssl", "genpkey", "-algorithm", "ed25519", "-out", self.key)
        self.listen = Balancer([it.listen for it in self.seats], repeats=SEED % 2 == 1).port

    async def ask(self, method, target, headers=(), body=b""):
        """Half of the POSTs that are answered soon wait for others, to go in one batch."""
        query, named = target.partition("?")[2], dict(it.split(": ") for it in headers)
        is_short = method == "POST" and "wait=8" not in query and len(body) < FILE_BYTES
        if not (is_short and plays("batches") and pick.random() < 0.5) or named["Idempotency-Key"] in self.batch:
            return await super().ask(method, target, headers, body)
        if not self.batch:
            spawn(self.send_batch())
        request = {"query": query, "headers": named, "base64": b64encode(body).decode()}
        self.batch[named["Idempotency-Key"]] = request, (response := asyncio.Future())
        return await response

    async def send_batch(self):
        await asyncio.sleep(pick.choice([0.02, 0.2, 0.5]))
        batch, self.batch = list(self.batch.values()), {}
        text = json.dumps({"requests": [it for it, _ in batch]})
        status, reply = await super().ask("POST", "/v1/batch", (), text.encode())
        note("batch", host=self.name, size=len(batch), status=status)
        each = reply["responses"] if status == 200 else [{"status": status, "body": reply}] * len(batch)
        for (_, response), it in zip(batch, each, strict=True):
            response.set_result((it["status"], it["body"]))

    async def found(self):
        founder = pick.choice(self.seats)
        await asyncio.gather(*(it.open_application() for it in self.seats))
        await asyncio.gather(*(it.start(*["--found", "--new-log"] * (it is founder)) for it in self.seats))
        await self.leader_once_whole()
        await asyncio.gather(*(it.take_snapshot() for it in self.seats))

    async def leader_once_whole(self):
        """Waits until any seat may fail, as an operator must."""
        end = time.monotonic() + WHOLE_WITHIN_S
        while time.monotonic() < end:
            each = await asyncio.gather(*(it.status() for it in self.seats))
            leaders = {it.get("is_ready") and it.get("has_caught_up") and it.get("leader") for it in each}
            if len(leaders) == 1 and (leader := leaders.pop()):
                return self.seats[leader - 1]
            await asyncio.sleep(0.1)
        fault(f"the group {self.name} does not become whole: {[it.get('alarms') for it in each]}")


class Bank(snapshots.Bank):
    # Whether a deadline of about a minute stores a message depends on whose clock is asked.
    names, stored_for = NAMES, (60.5, 61, 70, 3600)

    def __init__(self, hosts, payer, routes):
        super().__init__(hosts)
        self.payers, self.routes = [payer], routes

    def store_file(self):
        async def store():
            plain = {"deadline": stamp(time.time() + 3600)}, FILE_BYTES
            self.payments.append(payment := snapshots.Payment(self, *await self.some_id(), plain=plain))
            await payment.repeat("POST")

        self.stories.append(spawn(store()))

    async def pulse(self, group, side):
        """A plain payment at each beat, whatever became of the last."""

        async def pay(log, payer):
            self.payments.append(payment := snapshots.Payment(self, log, payer, plain=({"timeout": 5}, 2400)))
            began = time.time()
            note("pulse", host=group, side=side, began=began, outcome=await payment.ask("POST", 8))

        log = await self.some_id()
        while not self.is_over:
            self.stories.append(spawn(pay(*log)))
            await asyncio.sleep(PULSE_S)


class Faults(snapshots.Faults):
    """One group's, one after another. They come to each seat in turn, and every other one to the leader."""

    # With a larger step back, a short deadline would store its message, which then waits out the step.
    clock_steps = -20, -3, 3, 20

    def __init__(self, group, bank, kinds, round_number):
        self.group, self.bank, self.dice = group, bank, random.Random(f"{SEED} {group.name} {round_number}")
        self.kinds = [it for it in kinds if plays(it)]

    async def run(self, end, share):
        """However short the run, it plays that `share` of three of the kinds."""
        deck = random.Random(SEED).sample(self.kinds, len(self.kinds))[share::3]
        least, leader = len(deck), await self.group.leader_once_whole()
        for turn in count():
            deck = deck or self.dice.sample(self.kinds, len(self.kinds))
            if not deck or turn >= least and time.monotonic() > end:
                return
            seat = leader if turn % 2 else self.group.seats[turn // 2 % 3]
            faults = [(deck.pop(), seat, 0)]
            if faults[0][0] not in OF_ALL and plays("second") and self.dice.random() < 0.2:
                other = self.dice.choice([it for it in self.group.seats if it is not seat])
                faults.append((self.dice.choice(PASSING), other, self.dice.choice([0, 0.4, 1, 2])))
            await asyncio.gather(*(self.play(*it, leader, len(faults) == 1) for it in faults))
            leader = await self.group.leader_once_whole()
            if self.dice.random() < 0.3:
                await self.dice.choice(self.group.seats).take_snapshot()
            await asyncio.sleep(self.dice.choice([0, 0.5, 1]))

    async def play(self, kind, seat, delay, leader, is_alone):
        await asyncio.sleep(delay)
        began, seconds = time.time(), self.dice.choice([0.05, 0.4, 1.5, 1.5, 3, 6])
        playing = spawn(getattr(self, f"play_{kind}")(seat, seconds, self.dice))
        await asyncio.wait([playing], timeout=1.5 * WHOLE_WITHIN_S)
        need(playing.done(), f"{kind} of {seat.name} does not end: {seat.last_words()}")
        facts = {"seconds": seconds, "has_led": seat is leader, "is_alone": is_alone}
        note("fault", kind=kind, target=seat.name, host=self.group.name, began=began, **facts)

    def between(self, seat):
        """What a firewall matches of each way between this seat and another."""
        others = [it for it in self.group.seats if it is not seat]
        return [way for it in others for way in (seat.sent_to(it), it.sent_to(seat))]

    async def play_kill(self, seat, seconds, dice, number=signal.SIGKILL):
        await seat.stop(number)
        await asyncio.sleep(seconds / 2)
        await seat.start()

    async def play_cut_off(self, seat, seconds, dice):
        ports = [("udp", seat.port), ("tcp", seat.listen), ("tcp", seat.inbox)]
        own = [f"{protocol} {end} {port}" for protocol, port in ports for end in ("sport", "dport")]
        await self.drop(own + sum(self.between(seat), []), seconds)

    async def play_split(self, seat, seconds, dice):
        """Its clients, its application and the network still reach it."""
        await self.drop(sum(self.between(seat), []), seconds)

    async def play_half_split(self, seat, seconds, dice):
        await self.drop(dice.choice(self.between(seat)), seconds)

    async def play_clock(self, seat, seconds, dice):
        await super().play_clock(seat, seconds, dice)
        seat.set_clock(seat.skew)

    async def play_lossy(self, seat, seconds, dice):
        await self.drop([f"{it} numgen random mod 100 < 20" for way in self.between(seat) for it in way], seconds)

    async def play_storm(self, seat, seconds, dice):
        """Each seat has brief faults, whatever the others have, so that take-overs are cut short."""

        async def harry(seat, dice, end):
            while time.monotonic() < end:
                await asyncio.sleep(dice.random())
                await getattr(self, f"play_{dice.choice(PASSING)}")(seat, dice.uniform(0.2, 0.8), dice)

        end = time.monotonic() + 1 + seconds
        await asyncio.gather(*(harry(it, random.Random(dice.random()), end) for it in self.group.seats))

    async def play_empty(self, seat, seconds, dice):
        await seat.stop(signal.SIGKILL)
        await asyncio.to_thread(shutil.rmtree, seat.state)
        await asyncio.sleep(seconds / 2)
        await seat.start()

    async def play_old(self, seat, seconds, dice):
        await seat.go_back(dice.randrange(len(seat.snapshots)))
        await asyncio.sleep(seconds / 2)
        await seat.start()

    async def play_copied(self, seat, seconds, dice):
        """It comes back on a backup of its files."""
        await seat.stop(signal.SIGKILL)
        await must("cp", "-a", seat.state, f"{seat.name}.backup")
        await seat.start()
        await asyncio.sleep(seconds)
        await seat.stop(signal.SIGKILL)
        await asyncio.to_thread(shutil.rmtree, seat.state)
        await must("mv", f"{seat.name}.backup", seat.state)
        await must("sync", "--file-system", seat.state)
        await seat.start()

    async def play_swapped(self, seat, seconds, dice):
        """It comes back on a snapshot of another seat's disk."""
        other = dice.choice([it for it in self.group.seats if it is not seat])
        await seat.stop(signal.SIGKILL)
        await seat.replace_disk(dice.choice(other.snapshots)[1])
        await seat.start()

    async def play_all_old(self, seat, seconds, dice):
        """Each goes back to a snapshot of its own, so the group loses records. No receiver may, without a ledger."""
        if seat.ledger is not None:
            await asyncio.gather(*(it.go_back(dice.randrange(len(it.snapshots))) for it in self.group.seats))
            await asyncio.gather(*(it.start() for it in self.group.seats))

    async def use_up_room(self, seat, seconds):
        """A seat takes its room ahead, so it meets a full disk only once it has been sent some files."""
        for _ in range(FILES_TO_FILL):
            self.bank.store_file()
        await asyncio.sleep(seconds)
        note("full", host=seat.name, alarms=(await seat.status()).get("alarms"))
        seat.volume.free()

    async def play_full(self, seat, seconds, dice):
        await asyncio.to_thread(seat.volume.fill)
        await self.use_up_room(seat, seconds)

    async def play_start_full(self, seat, seconds, dice):
        await seat.stop(signal.SIGKILL)
        await asyncio.to_thread(seat.volume.fill)
        await asyncio.gather(seat.start(), self.use_up_room(seat, seconds))

    async def play_failed(self, seat, seconds, dice):
        """It runs on, with a disk that fails every call."""
        seat.is_doomed = True
        seat.volume.fail()
        await asyncio.sleep(seconds)
        await self.play_power(seat, 0, dice)

    async def play_hung(self, seat, seconds, dice):
        await must("fsfreeze", "--freeze", seat.volume.path)
        await asyncio.sleep(seconds)
        await must("fsfreeze", "--unfreeze", seat.volume.path)

    async def play_start_hung(self, seat, seconds, dice):
        await seat.stop(signal.SIGKILL)
        await must("fsfreeze", "--freeze", seat.volume.path)
        starting = spawn(seat.start())
        await asyncio.sleep(seconds)
        await must("fsfreeze", "--unfreeze", seat.volume.path)
        await starting

    async def play_blackout(self, seat, seconds, dice):
        """All three lose their power at once."""
        await asyncio.gather(*(self.play_power(it, seconds, dice) for it in self.group.seats))


async def follow(payer):
    position = "0"
    while True:
        log = (await payer.ask("GET", "/v1/log"))[1].get("log")
        status, page = await payer.ask("GET", f"/v1/outcomes?after={position}&wait=1", [f"Tessa-Log: {log}"])
        for it in page["outcomes"] if status == 200 else []:
            note("listed", host=payer.name, **{name: it[name] for name in ("n", "key", "outcome", "deadline")})
        if log and status not in (None, 200, 507):
            note("unlisted", host=payer.name, status=status, reason=page.get("reason"))
        # The last release gives only a number.
        position = page.get("position", page.get("next")) or position
        await asyncio.sleep(0.1)


async def read_audit(seat):
    await seat.stop(signal.SIGTERM)
    code, lines, error = await shell(TESSA, "gateway", "audit", "--state", seat.state)
    need(code == 0, f"the audit record of {seat.name} cannot be read: {error}")
    for it in map(json.loads, lines.splitlines()):
        if it["outcome"] != "unknown":
            note("audit", host=seat.name, **{name: it[name] for name in ("key", "outcome", "deadline")})


async def wind_up(payments, unledgered):
    """No repeat may bring back a message that a log has lost, so they are first only asked for."""
    for phase, method in ("questions", "GET"), ("repeats", "POST"), ("deletes", "DELETE"):
        await snapshots.wind_up(payments, unledgered, phase, method)
        say(f"the {phase} are over")


async def play_round(groups, hosts, kinds, number):
    """Faults under load, and then questions until every key has settled."""
    payers = [Bank(hosts, it.name, ROUTES[it.name]) for it in groups]
    banks = list(payers)
    for it in groups:
        banks += [Bank(hosts, it.name, ["w"]), Bank(hosts, "w", [" ".join(seat.name for seat in it.seats)])]
        for bank, side in zip(banks[-2:], ("pays", "receives"), strict=True):
            spawn(bank.pulse(it.name, side))
    await asyncio.sleep(2)
    load.Faults.are_on, end = not CONTROL, time.monotonic() + max(load.LOAD_S, 5)
    faults = [spawn(Faults(it, payers[n], kinds, number).run(end, n)) for n, it in enumerate(groups)]
    proving = spawn(receipts.watch(banks))
    while time.monotonic() < end or not all(it.done() for it in faults):
        await asyncio.sleep(pick.expovariate(RATE))
        bank = pick.choices(payers, [2, 1, 1])[0]
        bank.stories.append(spawn(bank.pay()))
        if pick.random() < FILES / RATE:
            payers[0].store_file()
    load.Faults.are_on = False
    for it in banks:
        it.is_over = True
    await asyncio.gather(proving, *(story for it in banks for story in it.stories))
    payments = [payment for it in banks for payment in it.payments]
    say(f"{len(payments)} keys")
    await wind_up(payments, hosts["n"].seats[:1])


async def play(kinds=KINDS):
    # A collection would stop this process for as long as a take-over lasts.
    gc.disable()
    groups = [Group("a", 11, "alice", {}), Group("b", 12, "bob", {}), Group("n", 13, "bob", None)]
    witness, seats = snapshots.Machine("w", "carol", {}), [seat for it in groups for seat in it.seats]
    hosts = {it.name: it for it in [*groups, *seats, witness]}
    run(TESSA, "name", "give", "BANKDEFF", MEMBERS["bob"], "--net", "core1")
    for name, instances in NAMES.items():
        run(TESSA, "name", "publish", name, *(hosts[it].address for it in instances.split()), "--ahead", "--net", "bob")
    await asyncio.gather(witness.open_application(), witness.start(), *(it.found() for it in groups))
    pages = [(("127.0.0.1", groups[0].listen), f"/v1/names/{it}") for it in NAMES]
    wait("the names", lambda: all(fetch(*it)[0] == 200 for it in pages), 60)
    watchers = [spawn(follow(it)) for it in groups]
    for number in range(ROUNDS):
        await play_round(groups, hosts, kinds, number)
    await asyncio.sleep(3)
    for it in watchers:
        it.cancel()
    for seat in seats:
        status, text = fetch(("127.0.0.1", seat.listen), "/health")
        note("health", host=seat.name, status=status, text=text, horizon=(await seat.status()).get("horizon"))
    await asyncio.gather(*(read_audit(it) for it in seats))
