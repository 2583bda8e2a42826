"""Pays through two gateways under random faults, and writes down all that is asked and told. `check.py` judges it.

alice has the payers p1 and p2. bob has l1 and l2 before one ledger, and n1 and n2 with none. carol has c1 and c2 before
another ledger. All three are children of three cores. One BIC moves between bob and carol. p1, n1 and n2 are never restored.
"""

import asyncio
import hashlib
import json
import multiprocessing
import os
import random
import shutil
import signal
import struct
import time
from contextlib import asynccontextmanager, suppress
from itertools import combinations, count
from urllib.parse import urlencode

from harness.bank import read_message
from harness.commands import run
from harness.disks import Volume
from harness.domains import Network
from harness.gateways import MEMBERS, note_no_ends, stamp
from harness.pages import fetch
from harness.process import allow_many_files
from harness.setting import CONTROL, PORTS, TESSA, WORK, write
from harness.timing import wait
from harness.verdict import judge_faults, need, on_exception, say
from record import check, tap

SEED, LOAD_S = int(os.environ.get("SEED", "1")), float(os.environ.get("LOAD_S", "70"))
RATE, WITHOUT = float(os.environ.get("RATE", "60")), os.environ.get("WITHOUT", "").split(",")
AT_ONCE, DISK_MIB = int(os.environ.get("AT_ONCE", "4")), int(os.environ.get("DISK_MIB", "160"))
CORES, NAME = [f"1-ff00:0:{n}" for n in (1, 2, 3)], "payments@BANKDEFF"
RECORD, PIPE = WORK / "record", asyncio.subprocess.PIPE
NOISE = random.Random(0).randbytes(3 << 20)
pick, HISTORY, TASKS, IDS = random.Random(SEED), [], set(), count(1)

CLOCKS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile long *dial;

__attribute__((constructor)) static void start(void) {
    dial = mmap(0, 2 * sizeof(long), PROT_READ, MAP_SHARED, open(getenv("DIAL"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (dial && clock == CLOCK_MONOTONIC) time->tv_sec += dial[0];
    if (dial && clock == CLOCK_REALTIME) time->tv_sec += dial[1];
    return result;
}

/* A wait until a time is by the kernel's clock. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    struct timespec until;
    if (dial && number == SYS_futex && (b & ~FUTEX_PRIVATE_FLAG & 0xffff) == FUTEX_WAIT_BITSET && d) {
        until = *(struct timespec *)d;
        until.tv_sec = until.tv_sec > dial[0] ? until.tv_sec - dial[0] : 0;
        d = (long)&until;
    }
    return real(number, a, b, c, d, e, f);
}
"""


def plays(kind):
    return not CONTROL and kind not in WITHOUT and kind in os.environ.get("ONLY", kind).split(",")


def note(event, **fields):
    HISTORY.append({"event": event, "at": time.time(), **fields})


def spawn(work):
    def on_done(task):
        TASKS.discard(task)
        if not task.cancelled() and (error := task.exception()):
            on_exception(type(error), error, error.__traceback__)

    TASKS.add(task := asyncio.create_task(work))
    task.add_done_callback(on_done)
    return task


async def shell(*command, text=""):
    process = await asyncio.create_subprocess_exec(*map(str, command), stdin=PIPE, stdout=PIPE, stderr=PIPE)
    out, err = await process.communicate(text.encode())
    return process.returncode, out.decode(), err.decode()[-300:]


def log_of(run_id):
    return run_id[:16]


class Server:
    """Whatever answers a payer's requests at the port `listen`. `pool` has the idle connections."""

    async def ask(self, method, target, headers=(), body=b""):
        head = [f"{method} {target} HTTP/1.1", "Host: 127.0.0.1", f"Content-Length: {len(body)}", *headers, "", ""]
        writer = None
        try:
            async with asyncio.timeout(100):
                opened = self.pool.pop() if self.pool else await asyncio.open_connection("127.0.0.1", self.listen)
                reader, writer = opened
                writer.write("\r\n".join(head).encode() + body)
                (_, status, *_), said, text = await read_message(reader)
        except (OSError, EOFError) as error:
            if writer:
                writer.close()
            return None, {"reason": type(error).__name__}
        if said.get("connection") == "close" or len(self.pool) > 50:
            writer.close()
        else:
            self.pool.append(opened)
        # A proxy's own page is no reply of a gateway.
        return (
            (None, {"reason": f"a proxy's {status}"}) if text.startswith(b"<html>") else (int(status), json.loads(text))
        )


class Gateway(Server):
    """With its application. `ledger` is the table that its instances share."""

    def __init__(self, name, member, ledger=None):
        self.name, self.member, self.ledger = name, member, ledger
        self.port, self.listen, self.inbox = next(PORTS), next(PORTS), next(PORTS)
        self.address = f"{MEMBERS[member]},127.0.0.1:{self.port}/0"
        self.volume = Volume(DISK_MIB)
        self.state, self.dial, self.older = self.volume.path / "state", write(f"{name}.dial", bytes(16)), 0
        self.pool, self.talks, self.log, self.books = [], set(), None, {}
        self.forbid(None)
        self.command = [TESSA, "gateway", "--net", member, "--bind", f"127.0.0.1:{self.port}", "--keep", "10m"]
        self.command += ["--listen", f"127.0.0.1:{self.listen}", "--deliver-to", f"http://127.0.0.1:{self.inbox}/"]
        self.command += ["--state", self.state, "--policy", f"{name}.yaml"] + ["--ledger", member] * (ledger == {})

    def forbid(self, network):
        write("policy.new", "acl: [" + f"'- {network}', " * bool(network) + "'+']").rename(f"{self.name}.yaml")
        note("policy", host=self.name, forbids=network)

    def set_clock(self, wall):
        with open(self.dial, "r+b") as file:
            file.write(struct.pack("ll", self.older, wall))

    async def launch(self, *more):
        """Returns whether it has started."""
        env = os.environ | {"LD_PRELOAD": str(WORK / "clocks.so"), "DIAL": str(self.dial)}
        log = os.open(RECORD / f"{self.name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        words = map(str, [*self.command, *more])
        self.process = await asyncio.create_subprocess_exec(*words, stdout=PIPE, stderr=log, env=env)
        os.close(log)
        if has_started := await self.process.stdout.readline():
            self.is_doomed, self.watcher = False, spawn(self.watch())
        return bool(has_started)

    def last_words(self):
        return (RECORD / f"{self.name}.log").read_text()[-400:]

    async def start(self, *more):
        if not await self.launch(*more, *["--new-log"] * (not self.state.exists())):
            need(False, f"{self.name} did not start: {self.last_words()}")
        self.log = (await self.ask("GET", "/v1/log"))[1].get("log")

    async def watch(self):
        note("exit", host=self.name, code=await self.process.wait(), expected=self.is_doomed)
        while self.pool:
            self.pool.pop()[1].close()

    def signal(self, number):
        if self.process.returncode is None:
            os.kill(self.process.pid, number)

    async def stop(self, number):
        self.is_doomed = True
        self.signal(number)
        await self.watcher

    async def open_application(self):
        self.application = await asyncio.start_server(self.converse, "127.0.0.1", self.inbox, backlog=2048)

    async def converse(self, reader, writer):
        self.talks.add(writer)
        with suppress(OSError, EOFError):
            while reply := await self.serve(*await read_message(reader)):
                status, headers, body = reply
                writer.write(f"HTTP/1.1 {status} X\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        self.talks.discard(writer)
        writer.close()

    async def serve(self, line, head, body):
        """Before a ledger stands a proxy, which may give up on a request that is committed all the same."""
        if line[0] == "OPTIONS":
            return 204, "", ""
        odd, proxy = Faults.are_on and plays("odd"), Faults.are_on and plays("proxy") and self.ledger is not None
        manners = {"ok": 85, "slow": 5, "busy": 4 * odd, "early": odd, "late": odd, "mute": odd}
        manners |= {"retry": proxy * plays("retry") / 2, "delayed": proxy}
        manner, key = pick.choices(list(manners), list(manners.values()))[0], head["idempotency-key"]
        note("seen", host=self.name, key=key, method=line[0], manner=manner, deadline=head["tessa-deadline"])
        if self.ledger is None and manner in ("early", "late", "mute"):
            spawn(self.settle(key, pick.choice([0.1, 2, 8])))
        if manner in ("busy", "early"):
            return 429 if manner == "busy" else 500, "", ""
        if manner == "delayed":
            asyncio.get_running_loop().call_later(pick.choice([0.05, 1, 7]), self.commit, line[0], head, body)
            return 504, "", ""
        if manner == "slow":
            await asyncio.sleep(pick.choice([0.05, 0.3, 1.2]))
        outcome = self.commit(line[0], head, body)
        if manner in ("late", "mute", "retry"):
            return {"late": (502, "", ""), "retry": (503, "Retry-After: 1\r\n", "")}.get(manner)
        word = f"Tessa-Outcome: {outcome}\r\n" * (self.ledger is not None)
        return 409 if outcome == "rejected" else 200, word, check.answer_of(key) * (outcome in check.VERDICTS)

    def commit(self, method, head, body):
        key, deadline, fingerprint = head["idempotency-key"], head["tessa-deadline"], head.get("tessa-fingerprint")
        row = {} if self.ledger is None else self.ledger.setdefault(key, {})
        if "outcome" not in row and row.get("voided", "") < deadline:
            if method == "DELETE":
                row["voided"] = deadline
            else:
                self.books[key] = "rejected" if key.endswith("7") else "acknowledged"
                row |= {"outcome": self.books[key], "fingerprint": fingerprint}
                booked = {"digest": digest(body), "deadline": None if self.ledger is None else deadline}
                note("booked", host=self.name, key=key, outcome=row["outcome"], **booked)
        is_other = fingerprint and row.get("fingerprint", fingerprint) != fingerprint
        return "conflict" if is_other else row.get("outcome", "not_sent")

    async def settle(self, key, delay=0, receiver=None):
        """The operator says what the books have. A payer's has asked the `receiver`."""
        await asyncio.sleep(delay)
        began, word = time.time(), (receiver or self).books.get(key, "not_sent")
        at = ["--at", f"127.0.0.1:{self.listen}"] + ["--from", MEMBERS["alice"]] * (not receiver)
        code, out, err = await shell(TESSA, "gateway", "settle", *at, key, word)
        note("settle", host=self.name, key=key, word=word, code=code, said=(out + err)[:200], began=began)


def digest(body):
    return "sha256:" + hashlib.sha256(body).hexdigest()


class Payment:
    """One key, and a random story of requests for it."""

    def __init__(self, hosts, earlier):
        self.number, self.hosts = next(IDS), hosts
        self.key = f"k{self.number}"
        self.payer, self.other = pick.sample([hosts["p1"], hosts["p2"]], 2)
        self.route = pick.choice(["l1", "l1 l2", "l2 l1", "n1", "n1 n2", "n2 l1", "c1 c2", "l2 c1"] + ["name"] * 4)
        self.to = [NAME] if self.route == "name" else [hosts[it].address for it in self.route.split()]
        self.size = pick.randint(0, pick.choices([1, 3000, 70_000, 2 << 20], [20, 950, 28, 2])[0])
        self.log, self.terms, self.more, self.heard = self.payer.log, {}, {}, set()
        self.renew(pick.choice(["timeout", "deadline", "deadline", "both", "stored"]))
        leads = [it for it in earlier[-12:] if it.payer is self.payer and log_of(it.log) == log_of(self.log)]
        for option, value in ("priority", "bulk"), ("protected", "true"), ("after", leads and pick.choice(leads).key):
            if value and pick.random() < 0.1:
                self.more[option] = value
        note("key", key=self.key, route=self.route, digest=digest(self.body()), log=log_of(self.log), **self.more)

    def body(self):
        return NOISE[self.number : self.number + self.size]

    def some_instances(self):
        """A repeat may name others of the same members."""
        least = 2 if self.route == "l2 c1" else 1
        return self.to if self.number % 2 else pick.sample(self.to, pick.randint(least, len(self.to)))

    def renew(self, kind):
        short = pick.choice([0.03, 0.5, 2, 5, 5, 12])
        deadline = stamp(time.time() + {"stored": pick.choice([62, 75, 3600]), "both": 30}.get(kind, short))
        if deadline > self.terms.get("deadline", ""):
            self.terms = {"timeout": short} if kind in ("timeout", "both") else {}
            self.terms |= {} if kind == "timeout" else {"deadline": deadline}

    async def ask(self, op, wait=None):
        gateway, log, body, path = self.payer, self.log, b"", f"/v1/messages/{self.key}"
        method = {"get": "GET", "inherited": "GET", "post": "POST", "other_body": "POST"}.get(op, "DELETE")
        query = {} if wait is None else {"wait": wait}
        if method == "POST":
            path, body = "/v1/messages", self.body() + b"x" * (op == "other_body")
            query |= {"to": self.some_instances()} | self.terms | self.more
        elif op == "foreign":
            gateway, query["to"] = self.other, self.to
        elif op == "inherited":
            log = gateway.log
        elif op == "delete":
            query |= {"to": self.to} | {name: it for name, it in self.terms.items() if name == "deadline"}
        headers = [f"Tessa-Log: {log}"] + [f"Idempotency-Key: {self.key}"] * (method == "POST")
        began = time.time()
        status, reply = await gateway.ask(method, f"{path}?{urlencode(query, True)}", headers, body)
        reply.pop("paths", None)
        if "body" in (reply.get("answer") or {}):
            reply["answer"]["body"] = check.short(reply["answer"]["body"])
        query.pop("to", None)
        # Once its log has been replaced, only the ledger is asked.
        op = "foreign" if op == "delete" and log_of(reply.get("log") or log) != log_of(log) else op
        if "outcome" in reply and op != "other_body":
            self.heard.add(query.get("deadline"))
        note("asked", key=self.key, op=op, host=gateway.name, began=began, query=query, status=status, reply=reply)
        return status, reply

    async def play(self):
        def some_wait():
            return pick.choice([0, 0, 0.2, 3] + [None] * 3 * ("timeout" in self.terms))

        first = spawn(self.ask("delete" if pick.random() < 0.01 else "post", some_wait()))
        asked = [first]
        for _ in range(pick.choice([0, 1, 2, 3, 5])):
            await asyncio.sleep(pick.choice([0, 0.002, 0.05, 0.6, 2, 6]))
            op = pick.choices(["post", "later", "get", "delete", "foreign", "other_body"], [6, 6, 6, 2, 1, 1])[0]
            if op == "later":
                self.renew(pick.choice(["deadline", "both", "stored"]))
            if op == "foreign" and (self.route[0] == "n" or self.route == "l2 c1"):
                continue
            if op != "other_body" or first.done() and "outcome" in first.result()[1]:
                asked.append(spawn(self.ask("post" if op == "later" else op, some_wait())))
        await asyncio.gather(*asked)
        if plays("operator") and self.route == "n1" and (await self.ask("get", 8))[1].get("outcome") == "unknown":
            await self.payer.settle(self.key, receiver=self.hosts["n1"])


class Faults:
    are_on, clock_steps = False, (-90, -20, -3, 3, 20)

    def __init__(self, hosts, links, members):
        self.hosts, self.dice, self.busy, self.owner = hosts, random.Random(SEED), set(), "bob"
        self.members, everyone = {it.name: it for it in members}, [*hosts, "p1", "p2"]
        targets = dict.fromkeys(["kill", "restart", "pause", "isolate", "policy", "clock", "power", "full"], everyone)
        targets |= {
            "application": list(hosts)[2:],
            "cut": list(links),
            "lossy": list(links),
            "restore": ["p2", "p2", "l1", "c2"],
        }
        targets |= {"move": ["names"], "publish": ["names"], "node": list(self.members), "shuffle": ["lo"]}
        self.targets = {kind: it for kind, it in targets.items() if plays(kind)}

    async def run(self):
        Faults.are_on, end = True, time.monotonic() + LOAD_S

        async def one_after_another(dice):
            while time.monotonic() < end:
                await asyncio.sleep(dice.choice([0.1, 1, 3]))
                kind = self.targets and dice.choice(list(self.targets))
                if kind and (target := dice.choice(self.targets[kind])) not in self.busy:
                    self.busy.add(target)
                    began, play = time.time(), getattr(self, f"play_{kind}")
                    await play(self.hosts.get(target, target), dice.choice([0.05, 0.4, 1.5, 3, 6]), dice)
                    note("fault", kind=kind, target=target, began=began)
                    self.busy.remove(target)

        await asyncio.gather(*(one_after_another(random.Random(self.dice.random())) for _ in range(AT_ONCE)))
        Faults.are_on = False

    async def play_kill(self, host, seconds, dice, number=signal.SIGKILL):
        await host.stop(number)
        await asyncio.sleep(seconds / 2)
        if plays("policy") and dice.random() < 0.3:
            host.forbid(dice.choice([None, *CORES]))
        await host.start()

    async def play_restart(self, host, seconds, dice):
        await self.play_kill(host, seconds, dice, signal.SIGTERM)

    async def play_restore(self, host, seconds, dice):
        # So that the backup's last start had no --new-id.
        await self.play_kill(host, 0, dice)
        await host.stop(signal.SIGKILL)
        shutil.copytree(host.state, f"{host.name}.backup")
        await host.start()
        await asyncio.sleep(seconds)
        await host.stop(signal.SIGKILL)
        shutil.rmtree(host.state)
        shutil.move(f"{host.name}.backup", host.state)
        await host.start("--new-id")

    async def play_power(self, host, seconds, dice):
        await host.stop(signal.SIGKILL)
        await asyncio.to_thread(host.volume.cut_power)
        await host.start()

    async def play_full(self, host, seconds, dice):
        await asyncio.to_thread(host.volume.fill)
        await asyncio.sleep(seconds)
        host.volume.free()
        await asyncio.sleep(1)

    async def play_shuffle(self, _, seconds, dice):
        """Damages a byte in some packets to gateways, and sends others twice."""
        some = "ip daddr 127.0.0.1 meta l4proto udp meta mark 0 numgen random mod 100 <"
        rules = f"{some} 3 @th,1200,8 set 77 udp checksum set 0\n{some} 20 meta mark set 1 dup to 127.0.0.1\n"
        await self.filter("output", rules, seconds)

    async def play_pause(self, host, seconds, dice):
        host.signal(signal.SIGSTOP)
        await asyncio.sleep(seconds)
        host.signal(signal.SIGCONT)

    async def play_clock(self, host, seconds, dice):
        host.set_clock(dice.choice(self.clock_steps))
        await asyncio.sleep(seconds)
        host.set_clock(0)

    async def play_policy(self, host, seconds, dice):
        host.forbid(dice.choice([None, *CORES]))
        host.signal(signal.SIGHUP)
        await asyncio.sleep(check.RELOAD_S)

    async def drop(self, matches, seconds):
        await self.filter("input", "".join(f"{it} drop\n" for it in matches), seconds)

    async def filter(self, hook, rules, seconds):
        async with self.filtering(hook, rules):
            await asyncio.sleep(seconds)

    @asynccontextmanager
    async def filtering(self, hook, rules):
        table = f"f{next(IDS)}"
        chain = f"chain c {{\ntype filter hook {hook} priority 0;\n{rules}}}\n"
        need((await shell("nft", "-f", "-", text=f"table ip {table} {{\n{chain}}}\n"))[0] == 0, "nft failed")
        yield
        await shell("nft", "delete", "table", "ip", table)

    async def play_isolate(self, host, seconds, dice):
        await self.drop(dice.sample([f"udp sport {host.port}", f"udp dport {host.port}"], dice.randint(1, 2)), seconds)

    async def play_cut(self, link, seconds, dice, only=""):
        await self.drop([f"ip daddr 127.1.{link}.{n} {only}" for n in dice.sample([1, 2], dice.randint(1, 2))], seconds)

    async def play_lossy(self, link, seconds, dice):
        await self.play_cut(link, seconds, dice, dice.choice(["meta length > 900", "numgen random mod 100 < 30"]))

    async def play_application(self, host, seconds, dice):
        host.application.close()
        for writer in list(host.talks):
            writer.transport.abort()
        await asyncio.sleep(seconds)
        await host.open_application()

    async def play_node(self, name, seconds, dice):
        node = dice.choice(["router", 1])
        self.members[name].signal("KILL", node)
        await asyncio.sleep(seconds + 0.3)
        self.members[name].start(node)

    async def play_move(self, _, seconds, dice):
        self.owner, began = "carol" if self.owner == "bob" else "bob", time.time()
        code, *_ = await shell(TESSA, "name", "give", "BANKDEFF", MEMBERS[self.owner], "--move", "--net", "core1")
        note("move", member=MEMBERS[self.owner], code=code, began=began)
        await asyncio.sleep(seconds)

    async def play_publish(self, _, seconds, dice):
        member, names = dice.choice([("bob", ["l1", "l2"]), ("carol", ["c1", "c2"])])
        listed = [f"{self.hosts[it].address}={dice.randint(1, 3)}" for it in dice.sample(names, dice.randint(1, 2))]
        await shell(TESSA, "name", "publish", NAME, *listed, "--ahead", "--net", member)


async def watch_name(payer):
    while True:
        began = time.time()
        status, reply = await payer.ask("GET", f"/v1/names/{NAME}")
        note("name", host=payer.name, began=began, member=reply.get("member"), status=status)
        await asyncio.sleep(0.2)


async def follow(payer):
    log, after = "", 0
    while True:
        if log_of(log) != log_of(payer.log):
            log, after = payer.log, 0
        status, page = await payer.ask("GET", f"/v1/outcomes?after={after}&wait=1", [f"Tessa-Log: {log}"])
        for it in page["outcomes"] if status == 200 else []:
            note(
                "listed",
                host=payer.name,
                log=log_of(it["log"]),
                **{name: it[name] for name in ("n", "key", "outcome", "deadline")},
            )
        after = page.get("position") or after
        await asyncio.sleep(0.1)


async def for_all(payments, ask):
    todo = iter(payments)

    async def work():
        for payment in todo:
            await ask(payment)

    await asyncio.gather(*(work() for _ in range(32)))


async def wind_up(payments, hosts):
    """Waits until all has settled, with the operator's help where there is no ledger."""
    end, left, settled = time.monotonic() + check.SETTLE_S, set(payments), set()

    async def look(payment):
        status, reply = await payment.ask("get")
        if reply.get("outcome") != "unknown":
            left.remove(payment)
        if status == 421:
            await payment.ask("inherited", 0.5)
        for host in hosts["n1"], hosts["n2"]:
            if payment in left and reply.get("to") == host.address and (payment, host) not in settled:
                settled.add((payment, host))
                await host.settle(payment.key)

    while left and time.monotonic() < end:
        await asyncio.sleep(5)
        await for_all(list(left), look)
    note("phase", name="last")
    await for_all(payments, lambda it: it.ask("get"))
    await asyncio.sleep(3)


async def forget(payments, hosts):
    """Steps the time for which the gateways have run past --keep. Only a deadline that is over or far off is fair then."""
    now = time.time()
    fair = [it for it in payments if not stamp(now - 3) < it.terms.get("deadline", stamp(now)) < stamp(now + 1000)]
    # Nor can a gateway keep to one that never reached it.
    fair = [it for it in fair if it.terms["deadline"] in it.heard]
    note("phase", name="forgotten")
    for seconds in 61, 680:
        for host in hosts.values():
            host.older += seconds
            host.set_clock(0)
        await asyncio.sleep(6)
    await for_all(fair, lambda it: it.ask(pick.choice(["post", "delete"]), 0.2))
    await asyncio.sleep(3)


def start_network():
    net, links = Network(), {}
    cores = [net.add(f"core{n + 1}", it, core=True) for n, it in enumerate(CORES)]
    banks = [net.add(name, MEMBERS[name]) for name in ("alice", "bob", "carol")]
    for a, b in [*combinations(cores, 2), *((core, bank) for core in cores for bank in banks)]:
        links[net.link(a, "core" if b.core else "child", b)] = [a.isd_as, b.isd_as]
    net.found(*cores)
    net.start()
    wait("paths", lambda: all(banks[0].reaches(it, cores) and it.reaches(banks[0], cores) for it in banks[1:]), 60)
    multiprocessing.Process(target=tap.listen, args=(links, WORK / "wire"), daemon=True).start()
    return links, net.members


async def load(links, members):
    bobs, carols = {}, {}
    sites = [("p", "alice", None), ("l", "bob", bobs), ("n", "bob", None), ("c", "carol", carols)]
    hosts = {f"{kind}{n}": Gateway(f"{kind}{n}", member, ledger) for kind, member, ledger in sites for n in (1, 2)}
    note("setup", hosts={it.name: {"address": it.address, "port": it.port} for it in hosts.values()})
    run(TESSA, "name", "give", "BANKDEFF", MEMBERS["bob"], "--net", "core1")
    for member, kind in ("bob", "l"), ("carol", "c"):
        run(TESSA, "name", "publish", NAME, *(hosts[f"{kind}{n}"].address for n in (1, 2)), "--ahead", "--net", member)
    if plays("policy"):
        for host in hosts.values():
            host.forbid(pick.choice([None, *CORES]))
    await asyncio.gather(*(it.open_application() for it in hosts.values()), *(it.start() for it in hosts.values()))
    # A ledger's word must hold even though a log that was declared lost runs on.
    note_no_ends("alice")
    for host, other in (hosts["p1"], hosts["p2"]), (hosts["p2"], hosts["p1"]):
        host.command += ["--lost-log", other.log]
        await host.stop(signal.SIGTERM)
        await host.start()
    await asyncio.sleep(6)
    watchers = [spawn(work(hosts[it])) for work in (watch_name, follow) for it in ("p1", "p2")]
    payments, stories, faults = [], [], spawn(Faults(hosts, links, members).run())
    end = time.monotonic() + LOAD_S + 5
    while time.monotonic() < end:
        await asyncio.sleep(pick.expovariate(RATE))
        payments.append(Payment(hosts, payments))
        stories.append(spawn(payments[-1].play()))
    await asyncio.gather(faults, *stories)
    say(f"{len(payments)} keys")
    await wind_up(payments, hosts)
    for task in watchers:
        task.cancel()
    for host in hosts.values():
        (status, text), (_, metrics) = (fetch(("127.0.0.1", host.listen), it) for it in ("/health", "/metrics"))
        gauges = [it for it in metrics.splitlines() if it.startswith("tessa_gateway_")]
        note("health", host=host.name, status=status, text=text, gauges=gauges)
        for line in (await shell(TESSA, "gateway", "audit", "--state", host.state))[1].splitlines():
            kept = "key", "id", "outcome", "deadline", "digest", "networks", "estimated"
            note("audit", host=host.name, **{name: it for name, it in json.loads(line).items() if name in kept})
    if plays("forget"):
        await forget(payments, hosts)
    await asyncio.gather(*(it.stop(signal.SIGKILL) for it in hosts.values()))


def main():
    allow_many_files()
    RECORD.mkdir()
    run("cc", "-shared", "-fPIC", "-O1", "-o", "clocks.so", write("clocks.c", CLOCKS), "-ldl")
    asyncio.new_event_loop().run_until_complete(load(*start_network()))
    wire = (WORK / "wire").read_text().rpartition("\n")[0]
    (RECORD / "history.jsonl").write_text("".join(json.dumps(it) + "\n" for it in HISTORY) + wire)
    if keep := os.environ.get("KEEP"):
        shutil.copytree(RECORD, keep, dirs_exist_ok=True)
    broken, missed = check.report(RECORD)
    need(not missed, f"the checker missed doctored records: {missed}")
    judge_faults(broken, f"the record of seed {SEED} breaks no rule")
