"""Any domains on loopback, with several routers a member, different interface numbers at a link's ends, and a model of the paths."""

import json
import os
import subprocess
import threading
import time
from collections import Counter
from itertools import count
from pathlib import Path

from harness import joining
from harness.commands import call, pki
from harness.firewall import drop, heal
from harness.pages import Pages
from harness.process import Process, daemon
from harness.segments import ask
from harness.setting import LINE_CLIENT, TESSA
from harness.timing import Later, wait_for
from harness.verdict import need

FAR = {"core": "core", "child": "parent", "peer": "peer"}


def at(ip, port):
    return f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"


class Node(Process, Pages):
    def __init__(self, member, name):
        self.member, self.name, self.env, self.program = member, name, None, TESSA
        self.move()

    def move(self):
        self.ip = self.member.new_ip()
        self.pages = at(self.ip, 9100)

    def start(self):
        self.log = Path(f"{self.member.name}-{self.name}.log")
        self.launch(
            *daemon(self.name, self.member.name, self.program), stderr=self.log, env=self.env or self.member.world.env
        )

    def ask(self, first, last, fresh=False):
        return ask(at(self.ip, 30252), *(getattr(it, "isd_as", it) for it in (first, last)), fresh)

    def __repr__(self):
        return f"{self.member.name}/{self.name}"


class Member:
    def __init__(self, world, name, isd, core, routers, replicas, v6, settings):
        self.world, self.name, self.isd, self.core, self.settings, self.v6 = world, name, isd, core, settings, v6
        self.number = len(world.members) + 1
        self.isd_as, self.mtu = f"{isd}-ff00:0:{self.number}", 1472
        self.octets, self.ids = count(1), count(self.number * 100 + 1)
        self.routers = [Node(self, f"router-{chr(65 + n)}") for n in range(routers)]
        self.replicas = [Node(self, f"control-{n + 1}") for n in range(replicas)]

    def __repr__(self):
        return self.name

    def new_ip(self):
        if not self.v6:
            return f"127.0.{self.number}.{next(self.octets)}"
        ip = f"fd00:{self.number}::{next(self.octets)}"
        call("ip", "addr", "add", f"{ip}/128", "dev", "lo", "nodad")
        return ip

    @property
    def nodes(self):
        return self.routers + self.replicas

    def write(self):
        ends = [(link, side) for link in self.world.links for side in (0, 1)]
        topology = {
            "isd_as": self.isd_as,
            "attributes": ["core"] * self.core,
            "mtu": self.mtu,
            "dispatched_ports": "1024-65535",
            "border_routers": {
                r.name: {
                    "internal_addr": at(r.ip, 30042),
                    "interfaces": {link.ids[s]: link.end(s) for link, s in ends if link.routers[s] is r},
                }
                for r in self.routers
            },
            "control_service": {r.name: {"addr": at(r.ip, 30252)} for r in self.replicas},
        }
        nodes = {it.name: {"metrics": it.pages} | ({"threads": 2} if it in self.routers else {}) for it in self.nodes}
        own = [(link, s) for link, s in ends if link.members[s] is self]
        settings = {
            "nodes": nodes,
            "latency_ms": {link.ids[s]: link.latency for link, s in own},
            "drained": [link.ids[s] for link, s in own if link.drained[s]],
        }
        Path(self.name).mkdir(exist_ok=True)
        for name, content in ("topology", topology), ("tessa", settings | self.settings):
            Path(f"{self.name}.new").write_text(json.dumps(content, indent=1))
            os.rename(f"{self.name}.new", f"{self.name}/{name}.json")

    def reload(self):
        self.write()
        for node in self.nodes:
            if hasattr(node, "process"):
                node.reload()

    def paths(self, to, *options):
        done = call(
            TESSA, "paths", to.isd_as, "--net", self.name, "--json", "--timeout", 3, "--max", 500, *options, check=False
        )
        self.listing, self.error = json.loads(done.stdout or "{}"), done.stderr.strip()[-300:]
        return {tuple(hop["egress"] for hop in path["hops"][:-1]) for path in self.listing.get("paths", [])}


class Link:
    numbers = count(1)

    def __init__(self, a, kind, b, latency, mtu):
        self.routers, self.members, self.kind = [a, b], [a.member, b.member], kind
        self.ids = [next(it.ids) for it in self.members]
        self.latency, self.mtus, self.drained, self.rule, self.more = (
            latency,
            [mtu, mtu],
            [False, False],
            None,
            [{}, {}],
        )
        self.number = next(Link.numbers)

    def __repr__(self):
        return f"{self.routers[0]}#{self.ids[0]}-{self.kind}-{self.routers[1]}#{self.ids[1]}"

    def end(self, side):
        local, remote = (f"127.1.{self.number}.{s + 1}:50000" for s in (side, 1 - side))
        end = {
            "isd_as": self.members[1 - side].isd_as,
            "link_to": FAR[self.kind] if side else self.kind,
            "mtu": self.mtus[side],
            "underlay": {"local": local, "remote": remote},
        }
        return end | ({"remote_interface_id": self.ids[1 - side]} if self.kind == "peer" else {}) | self.more[side]

    def cut(self, only=""):
        self.rule = drop(f"ip daddr 127.1.{self.number}.0/24 {only}")

    def mend(self):
        heal(self.rule)
        self.rule = None

    def reload(self):
        for it in self.members:
            it.reload()

    @property
    def is_up(self):
        return not self.rule and not any(self.drained)


class Host(Process):
    ids = count(1)

    def __init__(self, member, env=None):
        self.member, self.ip, self.ends, self.got, self.lock = member, member.new_ip(), {}, Counter(), threading.Lock()
        self.address, self.opened = f"{member.isd_as},{at(self.ip, 31000)}/1", threading.Event()
        self.launch(
            LINE_CLIENT,
            "host",
            member.name,
            at(self.ip, 31000),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=env or member.world.env,
        )
        Later(self._read)
        self.tell("open 1")
        need(self.opened.wait(20), f"no host in {member}")

    def tell(self, line):
        with self.lock:
            print(line, file=self.process.stdin)

    def _read(self):
        for words in map(str.split, self.process.stdout):
            if words[1] == "opened":
                self.opened.set()
            elif words[1] == "got":
                self.got[int(words[2])] += 1
            elif words[1] == "end":
                self.ends[int(words[2])] = (words[4], float(words[0]) - float(words[3]), " ".join(words[5:6]))

    def submit(self, to, size=200, timeout=3):
        number = next(Host.ids)
        self.tell(f"send 1 {to.address} {number} {size} {int(timeout * 1000)}")
        return number

    def pay(self, to, size=200, timeout=3):
        number = self.submit(to, size, timeout)
        return wait_for(lambda: self.ends.get(number), timeout + 10, "an outcome")

    def first(self, to):
        wait_for(lambda: self.pay(to)[0] == "acknowledged", 40, f"a first payment from {self.member} to {to.member}")


class Load:
    """Each pair sends `rate` payments a second."""

    def __init__(self, pairs, rate=5, sizes=(200, 3000), timeout=3):
        self.sent, self.began, self.is_on = [], time.monotonic(), True

        def run():
            for n in count():
                for a, b in pairs if self.is_on else ():
                    size = sizes[n % len(sizes)]
                    self.sent.append((time.monotonic(), a, b, size, a.submit(b, size, timeout)))
                time.sleep(1 / rate)

        Later(run)

    def trouble(self, since, slow=1.0):
        """By pair: what was not acknowledged in time, of those sent since then."""
        bad = {}
        for when, a, b, size, number in list(self.sent):
            end = a.ends.get(number)
            if when >= since and end:
                wrong = b.got[number] > 1 or end[0] == "not_sent" and b.got[number]
                if wrong or end[0] != "acknowledged" or end[1] > slow:
                    what = "WRONG" if wrong else "slow" if end[0] == "acknowledged" else f"{end[0]}:{end[2]}"
                    bad.setdefault(f"{a.member}>{b.member}", []).append((when - since, f"{what}/{size}"))
        return {k: f"{v[0][0]:.1f}..{v[-1][0]:.1f} s {dict(Counter(w for _, w in v))}" for k, v in bad.items()}


class World:
    def __init__(self):
        self.members, self.links, self.env = [], [], None

    def member(self, name, isd=1, core=False, routers=1, replicas=1, v6=False, **settings):
        self.members.append(Member(self, name, isd, core, routers, replicas, v6, settings))
        return self.members[-1]

    def link(self, a, b, kind=None, latency=1, mtu=1472):
        a, b = (it.routers[0] if isinstance(it, Member) else it for it in (a, b))
        self.links.append(Link(a, kind or ("core" if b.member.core else "child"), b, latency, mtu))
        return self.links[-1]

    def keys(self, approve=""):
        self.trcs, self.cas = {}, {}
        for isd in sorted({it.isd for it in self.members}):
            own = [it for it in self.members if it.isd == isd]
            cores = [it for it in own if it.core]
            self.trcs[isd], self.cas[isd] = joining.found(cores[:1], cores), cores[0]
            for it in own:
                joining.enrol(it, cores[0], self.trcs[isd], approve)

    def start(self, approve=""):
        self.keys(approve)
        for it in self.members:
            it.write()
        for node in self.nodes:
            node.start()
        wait_for(
            lambda: all(r.metric("tessa_store_ready") for it in self.members for r in it.replicas), 40, "the stores"
        )
        for isd, ca in self.cas.items():
            for other, trc in self.trcs.items():
                if other != isd:
                    pki(f"admit {trc} --net {ca.name}")

    @property
    def nodes(self):
        return [node for it in self.members for node in it.nodes]

    def alarms(self):
        return {str(it): h[:250] for it in self.nodes if (h := it.health()) != "ok"}

    def true_paths(self, src, dst):
        steps = [
            (link.members[s], link.members[1 - s], FAR[link.kind] if s else link.kind, link.ids[s])
            for link in self.links
            if link.is_up
            for s in (0, 1)
        ]
        after = {
            "parent": ("parent", "core", "peer", "child"),
            "core": ("core", "child"),
            "peer": ("child",),
            "child": ("child",),
        }
        found = set()

        def walk(seen, last, ids):
            if seen[-1] is dst:
                return found.add(ids)
            for a, b, kind, number in steps:
                if (
                    a is seen[-1]
                    and kind in after[last]
                    and b not in seen
                    and (b.isd == a.isd or all(it.isd != b.isd for it in seen))
                ):
                    walk([*seen, b], kind, (*ids, number))

        walk([src], "parent", ())
        return found

    def differences(self, pairs, *options):
        def one(a, b):
            given, true = a.paths(b, *options), self.true_paths(a, b)
            lacks = true - given if len(given) < 20 else set()
            return (
                (given - true or lacks)
                and f"{a}>{b} false {sorted(given - true)[:3]} lacks {len(lacks)} of {len(true)} {sorted(lacks)[:3]} {'' if given else a.error}"
            )

        return [r for it in [Later(one, a, b) for a, b in pairs] if (r := it.result())]


STAMPS = r"""
#include <sys/socket.h>
int recvmmsg(int fd, struct mmsghdr *all, unsigned n, int flags, struct timespec *limit) {
    static int (*next)(int, struct mmsghdr *, unsigned, int, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "recvmmsg");
    int got = next(fd, all, n, flags, limit);
    for (int i = 0; i < got; i++)
        for (struct cmsghdr *c = CMSG_FIRSTHDR(&all[i].msg_hdr); c; c = CMSG_NXTHDR(&all[i].msg_hdr, c))
            if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMPNS) ((struct timespec *)CMSG_DATA(c))->tv_sec += *dial;
    return got;
}
"""


def wall_clock():
    """A wall clock that can be set by whole seconds, with the kernel's stamps on packets."""
    from harness.clocks import HOOK, Hook

    step = "if (clock == CLOCK_REALTIME) time->tv_sec += *dial;"
    if not Path("wall.so").exists():
        Path("whole.c").write_text(HOOK.replace("STATEMENT", step) + STAMPS)
        call("cc", "-shared", "-fPIC", "-O1", "-o", "wall.so", "whole.c", "-ldl")
    return Hook("wall", step)
