"""Loads a small network through every kind of client, and plays random faults. Importing it starts that network.

It only writes down what was sent and what came back; `check.py` judges that.
"""

import asyncio
import hashlib
import json
import os
import random
import shutil
import signal
import time
from collections import Counter
from datetime import datetime
from itertools import count
from pathlib import Path
from urllib.parse import urlencode

from harness.gateways import Follower
from harness.lab import ALICE, ALLOW_ALL, BOB, NORTH, SOUTH, Network, avoiding
from harness.pages import log_header
from harness.segments import isd_as_number
from harness.setting import CONTROL, TESSA, WORK, write
from harness.verdict import fault, held, on_exception, unsure
from soak import check

SEED = int(os.environ.get("SEED", "1"))
LOAD_S = float(os.environ.get("LOAD_S", "60"))
AT_ONCE = int(os.environ.get("AT_ONCE", "3"))
ODD = os.environ.get("ODD") != "0" and not CONTROL
# After the last fault the load goes on for so long, to show that everything recovers.
CALM_S = 14
RECORD = WORK / "record"
RECORD.mkdir()
NET = Network()
HISTORY = os.fdopen(os.open(RECORD / "history.jsonl", os.O_WRONLY | os.O_CREAT), "w")
NOISE = random.Random(0).randbytes(17 << 20)
IDS, PORTS, TASKS = count(1), count(17000), set()
pick = random.Random(SEED)
PIPE = asyncio.subprocess.PIPE


def note(event, **fields):
    HISTORY.write(json.dumps({"event": event, "at": time.time(), **fields}) + "\n")


def spawn(work):
    task = asyncio.create_task(work)
    TASKS.add(task)
    task.add_done_callback(on_done)
    return task


def on_done(task):
    TASKS.discard(task)
    if not task.cancelled() and (error := task.exception()):
        on_exception(type(error), error, error.__traceback__)


def content(number, size):
    start = number * 7919 % (1 << 20)
    return (b"%015d\n" % number + NOISE[start : start + size])[:size]


def digest(body):
    return "sha256:" + hashlib.sha256(body).hexdigest()


def some_size():
    top = pick.choices([300, 3000, 70_000, 600_000, 5 << 20], [600, 330, 60, 9, 1])[0]
    return pick.randint(16, top)


def unix(text):
    return datetime.fromisoformat(text).timestamp()


class Host:
    """A program that keeps its Tessa address when it is started again."""

    def __init__(self, name, member, *arguments):
        self.name, self.member, self.port = name, member, next(PORTS)
        self.socket = f"{NET.ip(member)}:{self.port}"
        self.address = f"{member},{self.socket}/0"
        self.command = [TESSA, *arguments, "--net", NET.net(member), "--bind", self.socket]

    async def start(self):
        log = os.open(RECORD / f"{self.name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.process = await asyncio.create_subprocess_exec(
            *map(str, self.command), stdin=PIPE, stdout=PIPE, stderr=log, env=os.environ | {"SYNC": "1"}
        )
        os.close(log)
        self.is_doomed, ready = False, asyncio.Event()
        self.watcher = spawn(self.watch(self.process, ready))
        self.greet()
        await ready.wait()

    def greet(self):
        pass

    def hear(self, words):
        pass

    async def watch(self, process, ready):
        async for line in process.stdout:
            ready.set()
            if line.endswith(b"\n"):
                self.hear(line.decode().split())
        note("exit", host=self.name, code=await process.wait(), expected=self.is_doomed)
        ready.set()

    def signal(self, number):
        if self.process.returncode is None:
            os.kill(self.process.pid, number)

    async def stop(self, number):
        self.is_doomed = True
        self.signal(number)
        await self.watcher


class Gateway(Host):
    def __init__(self, name, member, policy=ALLOW_ALL):
        self.listen, self.inbox, self.policy = next(PORTS), next(PORTS), write(f"{name}.yaml", policy)
        self.follower, self.pool, self.talks = None, [], set()
        self.log = None
        options = ["--listen", f"127.0.0.1:{self.listen}", "--deliver-to", f"http://127.0.0.1:{self.inbox}/"]
        options += ["--state", RECORD / f"{name}.state"]
        super().__init__(name, member, "gateway", *options, "--policy", self.policy)

    async def start(self):
        usual, self.command = self.command, self.command + ["--new-log"] * (self.log is None)
        await super().start()
        self.command = usual
        self.follower = self.follower or Follower(RECORD / f"{self.name}.state", RECORD / f"{self.name}.audit")
        if self.log is None:
            self.log = (await asyncio.to_thread(log_header, ("127.0.0.1", self.listen)))["Tessa-Log"]

    async def open_application(self):
        self.application = await asyncio.start_server(self.converse, "127.0.0.1", self.inbox, backlog=2048)

    async def converse(self, reader, writer):
        """The application. A message's key says how to treat it."""
        self.talks.add(writer)
        try:
            while True:
                head = await read_head(reader)
                number, manner = head["idempotency-key"].split("-")
                seen = {"id": int(number), "to": self.address, "sender": head["tessa-from"]}
                note("head", **seen, limit=unix(head["tessa-deadline"]), type=head.get("content-type"))
                answer = b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (500 if manner == "fail" else 200)
                if manner == "early":
                    writer.write(answer)
                body = await reader.readexactly(int(head["content-length"]))
                note("got", **seen, digest=digest(body), accepts=manner not in ("fail", "mute"))
                if manner == "mute":
                    return
                if manner == "slow":
                    await asyncio.sleep(0.3)
                if manner != "early":
                    writer.write(answer)
        except (OSError, EOFError):
            pass
        finally:
            self.talks.discard(writer)
            writer.close()

    async def post(self, instances):
        number, timeout = next(IDS), pick.choice([0.05, 0.5, 1, 2.5, 5, 5, 5, 5, 12])
        manner = pick.choices(["ok", "slow", "fail", "mute", "early"], [92, 4, 2, 1, ODD])[0]
        body = content(number, 0 if pick.random() < 0.02 else some_size())
        to = [it.address for it in instances]
        query = [("to", it) for it in to] + [("timeout", timeout), ("protected", pick.random() < 0.2)]
        head = (
            f"POST /v1/messages?{urlencode(query)} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: x/{number}\r\n"
            f"Tessa-Log: {self.log}\r\nIdempotency-Key: {number}-{manner}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        while self.pool and (self.pool[-1][0].at_eof() or self.pool[-1][1].is_closing()):
            self.pool.pop()[1].close()
        try:
            reader, writer = self.pool.pop() if self.pool else await asyncio.open_connection("127.0.0.1", self.listen)
        except OSError:
            return
        hangs_up = ODD and pick.random() < 0.1
        sent = {"id": number, "kind": "gateway", "host": self.name, "sender": self.address, "to": to}
        writer.write(head.encode() + body)
        note("sent", **sent, timeout=timeout, size=len(body), digest=digest(body), manner=manner, hangs_up=hangs_up)
        try:
            async with asyncio.timeout(timeout + 0.3 if hangs_up else 60):
                head = await read_head(reader)
                reply = json.loads(await reader.readexactly(int(head["content-length"])))
        except (OSError, EOFError) as error:
            note("ended", id=number, outcome="no_reply", reason=type(error).__name__)
            return writer.close()
        reply["ask_after"] = unix(reply["deadline"]) + check.LATENESS_S if "deadline" in reply else None
        reply.setdefault("outcome", "refused")
        note("ended", id=number, **reply | {"status": int(head[""].split()[1])})
        if head.get("connection") == "close" or len(self.pool) > 20:
            return writer.close()
        self.pool.append((reader, writer))


async def read_head(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    return {"": first} | {name.lower(): value for name, _, value in (it.partition(": ") for it in lines)}


class Library(Host):
    """clients/line_client.rs, with three endpoints."""

    def __init__(self, name, member, mode):
        super().__init__(name, member)
        self.command = [Path(TESSA).with_name("line_client"), mode, NET.net(member), self.socket]

    def endpoint(self, number):
        return f"{self.address[:-1]}{number}"

    def greet(self):
        self.process.stdin.write(b"open 0 2\n")

    def hear(self, words):
        at, what, *rest = words
        if what == "got":
            number, to, sender, size, intact, late, action, *via = rest
            seen = {"id": int(number), "to": self.endpoint(to), "sender": sender, "at": float(at)}
            state = {"intact": intact == "true", "late": late == "true", "size": int(size)}
            note("got", **seen, **state, accepts=action == "0", declines=action == "1")
        elif what == "end":
            number, began, outcome, *why = rest
            ask_after = float(why[1]) if outcome == "unknown" else None
            times = {"at": float(at), "began": float(began), "ask_after": ask_after}
            note("ended", id=int(number), outcome=outcome, reason=" ".join(why), **times)

    async def send(self, other):
        if self.is_doomed or self.process.stdin.is_closing():
            return
        number, timeout, own = next(IDS), pick.choice([0.05, 0.5, 2.5, 5, 5, 5]), pick.randrange(3)
        size = 0 if ODD and pick.random() < 0.03 else some_size()
        manner = pick.choices(["ack", "decline", "drop"], [92, 5, 3])[0] if size else "ack"
        flags = [it for it in ("p", "l", f"r{int(timeout * 500)}") if size and pick.random() < 0.2]
        to, hold = other.endpoint(pick.randrange(3)), pick.choice([0, 0, 0, 20, 300])
        sent = {"id": number, "kind": "library", "host": self.name, "sender": self.endpoint(own), "to": [to]}
        note("sent", **sent, timeout=timeout, size=size, manner="ok" if manner == "ack" else manner)
        line = f"send {own} {to} {number} {size} {int(timeout * 1000)} {manner} {hold} {' '.join(flags)}\n"
        self.process.stdin.write(line.encode())


async def send_files(receiver):
    files = {}
    for number in (next(IDS) for _ in range(pick.randint(1, 4))):
        body = content(number, some_size())
        files[number] = write(f"file-{number}", body)
        sent = {"id": number, "kind": "send", "host": "send", "to": [receiver.address], "manner": "ok"}
        note("sent", **sent, timeout=3, size=len(body), digest=digest(body))
    command = [TESSA, "send", receiver.address, *map(str, files.values()), "--net", NET.net(ALICE), "--timeout", "3"]
    process = await asyncio.create_subprocess_exec(*command, stdout=PIPE, stderr=asyncio.subprocess.STDOUT)
    outcomes = []
    async for line in process.stdout:
        name, _, said = line.decode().strip().partition(": ")
        outcomes.append({"ack": "acknowledged", "not": "not_sent", "out": "unknown"}[said[:3]])
        ask_after = unix(said.split(" after ")[-1].split(";")[0]) if outcomes[-1] == "unknown" else None
        note("ended", id=int(name.rpartition("-")[2]), outcome=outcomes[-1], reason=said, ask_after=ask_after)
    note("send_exit", code=await process.wait(), outcomes=outcomes, files=len(files))
    for file in files.values():
        file.unlink()


async def talk(reader, writer, side, number, size):
    """Writes `size` bytes and an end, and reads to the other side's end."""

    async def write():
        body = content(number + (side == "server"), size)
        step = max(1, size // pick.randint(1, 8))
        for start in range(0, size, step):
            writer.write(body[start : start + step])
            await writer.drain()
            await asyncio.sleep(pick.choice([0, 0, 0.02, 0.4]))
        writer.write_eof()

    # One call that fails takes the socket's error, so the reader must hear of that too.
    writing, got, end = asyncio.create_task(write()), bytearray(), "closed"
    try:
        async with asyncio.timeout(70):
            while more := await reader.read(1 << 20):
                got += more
            await writing
    except TimeoutError:
        end = "hung"
    except (OSError, RuntimeError):
        end = "reset"
    writing.cancel()
    await asyncio.gather(writing, return_exceptions=True)
    writer.close()
    is_prefix = got == content(number + (side == "client"), len(got))
    note("stream_end", id=number, side=side, end=end, size=len(got), is_prefix=is_prefix)


async def serve_stream(reader, writer):
    try:
        number, size = map(int, (await reader.readline()).split())
    except (OSError, ValueError):
        return writer.close()
    await spawn(talk(reader, writer, "server", number, size))


async def dial_stream(port):
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return
    number, up, down = next(IDS), pick.choice([0, 1, 4]) * some_size() // 2, pick.choice([0, 1, 4]) * some_size() // 2
    note("stream", id=number, server=up, client=down)
    writer.write(b"%d %d\n" % (number, down))
    await talk(reader, writer, "client", number, up)


async def shell(*command, text=""):
    process = await asyncio.create_subprocess_exec(*map(str, command), stdin=PIPE, stdout=PIPE, stderr=PIPE)
    out, err = await process.communicate(text.encode())
    if process.returncode:
        unsure(f"{command} failed: {err.decode()[-300:]!r}")
    return out.decode()


class Faults:
    """`targets` lists what each kind of fault may hit, and `play_KIND` plays it."""

    def __init__(self, hosts):
        gateways = [it for it in hosts if isinstance(it, Gateway)]
        nodes, links = [it for it in NET.manifest["nodes"] if it["role"] != "host"], NET.manifest["links"]
        self.dice, self.busy = random.Random(SEED), set()
        self.targets = {
            "kill": hosts,
            "restart": [it for it in hosts if not isinstance(it, Library) and it.name != "recv"],
            "pause": hosts,
            "isolate": hosts,
            "application": gateways,
            "follower": gateways,
            "policy": [it for it in gateways if it.name == "a1"],
            "policies": [it for it in hosts if isinstance(it, Library)],
            "kill_node": nodes,
            "pause_node": nodes,
            "cut": links,
            "lossy": links,
            "degrade": [{"name": it} for it in (ALICE, BOB)],
            "shuffle": [{"name": "lo"}],
        }

    async def run(self):
        names = os.environ.get("FAULTS", ",".join(self.targets)).split(",")
        end = time.monotonic() + LOAD_S
        while time.monotonic() < end:
            kinds = self.dice.choices(names, k=self.dice.randint(1, AT_ONCE))
            await asyncio.gather(*(self.play(kind, random.Random(self.dice.random())) for kind in kinds))
            await asyncio.sleep(self.dice.choice([0.1, 1, 3]))

    async def play(self, kind, dice):
        target = dice.choice(self.targets[kind])
        name = target.name if isinstance(target, Host) else target.get("name") or target["a"]
        if name not in self.busy:
            self.busy.add(name)
            await asyncio.sleep(dice.random())
            began = time.time()
            await getattr(self, f"play_{kind}")(target, dice.choice([0.05, 0.4, 1.5, 3, 6]), dice)
            note("fault", kind=kind, target=name, began=began)
            self.busy.remove(name)

    async def play_kill(self, host, seconds, dice, number=signal.SIGKILL):
        await host.stop(number)
        await asyncio.sleep(seconds / 2)
        await host.start()

    async def play_restart(self, host, seconds, dice):
        await self.play_kill(host, seconds, dice, signal.SIGTERM)

    async def play_pause(self, host, seconds, dice):
        host.signal(signal.SIGSTOP)
        await asyncio.sleep(seconds)
        host.signal(signal.SIGCONT)

    async def drop(self, matches, seconds):
        table, rules = f"f{next(IDS)}", "".join(f"{it} drop\n" for it in matches)
        chain = f"chain c {{\ntype filter hook input priority 0;\n{rules}}}\n"
        await shell("nft", "-f", "-", text=f"table ip {table} {{\n{chain}}}\n")
        await asyncio.sleep(seconds)
        await shell("nft", "delete", "table", "ip", table)

    async def play_isolate(self, host, seconds, dice):
        await self.drop(dice.sample([f"udp sport {host.port}", f"udp dport {host.port}"], dice.randint(1, 2)), seconds)

    async def play_cut(self, link, seconds, dice, only=""):
        ends = [link[end].split(":") for end in dice.sample(["a_addr", "b_addr"], dice.randint(1, 2))]
        await self.drop([f"ip daddr {ip} udp dport {port} {only}" for ip, port in ends], seconds)

    async def play_lossy(self, link, seconds, dice):
        only = dice.choice(["meta length > 150", "meta length > 900", "numgen random mod 100 < 30"])
        await self.play_cut(link, seconds, dice, only)

    async def play_degrade(self, member, seconds, dice):
        """Hits all of a member's links alike, so that no failover helps."""
        hows = ["delay_ms: 90", "delay_ms: 900", "reorder: 0.3, duplicate: 0.3", "loss: 0.2", "mtu: 1300"]
        how = dice.choice([*hows, "bandwidth_mbit: 10", "delay_ms: 2500, one_way: true"])
        for link in 1, 2:
            event = f'{{do: degrade, link: "{member["name"]}#{link}", {how}, for_s: {seconds}}}'
            await shell(TESSA, "lab", "fault", "--dir", NET.dir, event)
        await asyncio.sleep(seconds)

    async def play_shuffle(self, _, seconds, dice):
        """Damages a byte in some packets to hosts, and sends others twice."""
        rules = (
            "udp dport 17000-17999 numgen random mod 100 < 3 @th,1200,8 set 77 udp checksum set 0\n"
            "udp dport 17000-17999 meta mark 0 numgen random mod 100 < 20 meta mark set 1 dup to 127.0.0.1\n"
        )
        chain = f"chain c {{\ntype filter hook output priority 0;\n{rules}}}\n"
        await shell("nft", "-f", "-", text=f"table ip shuffle {{\n{chain}}}\n")
        await asyncio.sleep(seconds)
        await shell("nft", "delete", "table", "ip", "shuffle")

    async def play_application(self, gateway, seconds, dice):
        gateway.application.close()
        for writer in list(gateway.talks):
            writer.transport.abort()
        await asyncio.sleep(seconds)
        await gateway.open_application()

    async def play_follower(self, gateway, seconds, dice):
        gateway.follower.signal("KILL")
        await asyncio.sleep(0.5)
        gateway.follower.wait()
        gateway.follower.start()

    async def play_policy(self, gateway, seconds, dice):
        gateway.policy.write_text(avoiding(NORTH))
        gateway.signal(signal.SIGHUP)
        await asyncio.sleep(seconds)
        gateway.policy.write_text(ALLOW_ALL)
        gateway.signal(signal.SIGHUP)

    async def play_policies(self, library, seconds, dice):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            policy = dice.choice([ALLOW_ALL, avoiding(NORTH), avoiding(SOUTH)])
            library.process.stdin.write(f"policy {dice.randrange(3)} {policy}".encode())
            await asyncio.sleep(dice.choice([0.001, 0.005, 0.05]))
        library.process.stdin.write("".join(f"policy {it} {ALLOW_ALL}" for it in range(3)).encode())

    async def play_kill_node(self, node, seconds, dice):
        os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGKILL)
        await asyncio.sleep(seconds + 0.3)
        await shell(TESSA, "lab", "start", node["name"], "--dir", NET.dir)
        await asyncio.sleep(0.5)

    async def play_pause_node(self, node, seconds, dice):
        pid = int(Path(node["pid_file"]).read_text())
        os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(seconds)
        os.kill(pid, signal.SIGCONT)


async def main():
    a1, strict = Gateway("a1", ALICE), Gateway("strict", ALICE, avoiding(NORTH))
    b1, b2, b3 = (Gateway(name, BOB) for name in ("b1", "b2", "b3"))
    gateways, inbox = [a1, strict, b1, b2, b3], WORK / "inbox"
    receiver, near, far = Host("recv", BOB, "recv", "--out", inbox), next(PORTS), next(PORTS)
    serve = Host("serve", BOB, "tunnel", "serve", "--to", f"127.0.0.1:{far}", "--allow", ALICE)
    connect = Host("connect", ALICE, "tunnel", "connect", serve.address, "--listen", f"127.0.0.1:{near}")
    host, driver = Library("host", ALICE, "host"), Library("driver", BOB, "driver")
    hosts = [*gateways, receiver, serve, connect, host, driver]
    # `strict` only sends, and is all of ALICE that b3 hears from, so none of those packets may pass a router to NORTH.
    from_alice = f"@th,{(8 + 20) * 8},64 {isd_as_number(ALICE)}"
    (out_ip, out_port), (in_ip, in_port) = (NET.router(it, "A").split(":") for it in (ALICE, BOB))
    rules = (
        f"udp sport {strict.port} ip daddr {out_ip} udp dport {out_port} counter\n"
        f"udp dport {b3.port} ip saddr {in_ip} udp sport {in_port} {from_alice} counter\n"
    )
    chain = f"chain c {{\ntype filter hook input priority -9;\n{rules}}}\n"
    await shell("nft", "-f", "-", text=f"table ip north {{\n{chain}}}\n")
    await asyncio.start_server(serve_stream, "127.0.0.1", far, backlog=2048)
    await asyncio.gather(*(it.open_application() for it in gateways), *(it.start() for it in hosts))
    note("setup", hosts={it.name: it.address for it in hosts}, forbidden={"strict": NORTH})

    async def flow(rate, work):
        while True:
            await asyncio.sleep(pick.expovariate(rate))
            requests.append(spawn(work()))

    requests = []
    flows = [
        spawn(flow(100, lambda: a1.post(pick.choice([[b1], [b2], [b1, b2], [b2, b1]])))),
        spawn(flow(30, lambda: b1.post(pick.choice([[a1], [b2], [b1], [a1, b2]])))),
        spawn(flow(0.7, lambda: b2.post([a1]))),
        spawn(flow(30, lambda: strict.post([b3]))),
        spawn(flow(60, lambda: host.send(driver))),
        spawn(flow(60, lambda: driver.send(host))),
        spawn(flow(1.5, lambda: send_files(receiver))),
        spawn(flow(6, lambda: dial_stream(near))),
    ]
    await asyncio.sleep(2)
    await (asyncio.sleep(5) if CONTROL else Faults(hosts).run())
    await asyncio.sleep(CALM_S)
    for task in flows:
        task.cancel()
    await asyncio.gather(*requests)
    await asyncio.sleep(6)
    await asyncio.gather(*(it.stop(signal.SIGTERM) for it in hosts))
    await asyncio.sleep(1)
    for name in (it.name for it in gateways):
        lines = await shell(TESSA, "gateway", "audit", "--state", str(RECORD / f"{name}.state"))
        (RECORD / f"{name}.lines").write_text(lines)
    for file in sorted(inbox.glob("[0-9]*")):
        body = file.read_bytes()
        note("got", id=int(body[:15]), to=receiver.address, at=int(file.name) / 1e9, digest=digest(body), accepts=True)
    counters = (await shell("nft", "list", "table", "ip", "north")).split("packets ")[1:]
    note("forbidden_packets", counts=[int(it.split()[0]) for it in counters])
    HISTORY.close()
    if keep := os.environ.get("KEEP"):
        shutil.copytree(RECORD, keep, dirs_exist_ok=True)
    broken = Counter(check.report(RECORD))
    if broken:
        fault("; ".join(f"{rule} ({times})" for rule, times in broken.items()))
    held(f"the record of seed {SEED} breaks no rule")


asyncio.new_event_loop().run_until_complete(main())
