"""The last release is upgraded one process at a time, under load and faults, and all is written down.

The gateways and routes are those of `snapshots.py`, but no disk goes back. Each payer is cut off before its turn, so
that its outbox is full. Every other gateway's turn begins with a power cut, and the rest with SIGTERM.
"""

import asyncio
import signal
import time

from harness.gateways import start_network
from harness.setting import CONTROL, LAST_RELEASE, TESSA
from harness.verdict import need, say
from record import group_truth, groups, load, receipts, snapshots
from record.load import RATE, note, pick, plays, spawn

OLD = TESSA if CONTROL else LAST_RELEASE
# Of each payer's stored messages, so many must be taken by the last release and paid by this one.
LEAST_INHERITED, CUT_OFF_S = 5, 3


class Bank(groups.Bank):
    names, stored_for, old_clients = snapshots.NAMES, (600, 3600), 0


class Faults(load.Faults):
    def __init__(self, hosts, members):
        super().__init__(hosts, [], members)
        targets = dict.fromkeys(["kill", "restart", "pause", "isolate", "power"], list(hosts))
        targets |= {"application": list(hosts)[2:], "cut": [2, 3, 4, 5], "node": list(self.members)}
        self.targets = {kind: it for kind, it in targets.items() if plays(kind)}
        self.programs = {(it.name, node): OLD for it in members for node in it.running}

    async def play_node(self, name, seconds, dice, node=None):
        member, node = self.members[name], node or dice.choice(["router", 1])
        member.signal("KILL", node)
        await asyncio.sleep(seconds + 0.3)
        member.start(node, program=self.programs[name, node])

    async def upgrade_node(self, name, node):
        await asyncio.to_thread(self.members[name].stop, node)
        self.programs[name, node] = TESSA
        self.members[name].start(node)

    async def upgrade_gateway(self, name, is_planned):
        host = self.hosts[name]
        async with self.filtering("input", f"udp sport {host.port} drop\n" * (host.member == "alice")):
            await asyncio.sleep(CUT_OFF_S)
            await host.stop(signal.SIGTERM if is_planned else signal.SIGKILL)
        if not is_planned:
            await asyncio.to_thread(host.volume.cut_power)
        host.command[0] = TESSA
        note("upgrade", host=name)
        await host.start()

    async def upgrade(self):
        """In the changelog's order."""
        nodes = sorted(self.programs, key=lambda it: it[1] != "router")
        gateways = enumerate(self.dice.sample(list(self.hosts), len(self.hosts)))
        steps = [(name, self.upgrade_node, node) for name, node in nodes]
        steps += [(name, self.upgrade_gateway, number % 2) for number, name in gateways]
        for name, step, how in steps:
            await asyncio.sleep(load.LOAD_S / 2 / len(steps))
            while name in self.busy:
                await asyncio.sleep(0.01)
            self.busy.add(name)
            await step(name, how)
            self.busy.remove(name)
        await asyncio.sleep(2)


class World(group_truth.World):
    def witnesses(self, key, booking):
        """Another instance of a ledger may have learnt the verdict in place of the one that booked it."""
        return {key["payer"]} | ({booking["host"]} - {"l1", "l2"})

    def inherited(self, payer):
        """The stored messages that the last release took, and that were booked after the payer's upgrade."""
        (upgrade,) = (it["at"] for it in self.of["upgrade"] if it["host"] == payer)
        each = (of for of in self.stories.values() if of["key"][0]["payer"] == payer and of["booked"])
        stored = (of for of in each if any(it["told"].get("stored") and it["at"] < upgrade for it in of["asked"]))
        return sum(of["booked"][0]["at"] > upgrade for of in stored)

    def count(self):
        counts = super(group_truth.World, self).count()
        for payer in "p1", "p2":
            need(self.inherited(payer) >= LEAST_INHERITED, f"{payer} had only {self.inherited(payer)} stored messages")
            counts["stored messages that were paid across the upgrade"] += self.inherited(payer)
        return counts


async def play(members):
    bank = await snapshots.open_bank(OLD)
    hosts, faults = bank.hosts, Faults(bank.hosts, list(members.values()))
    banks = [Bank(hosts, it, snapshots.ROUTES) for it in bank.payers]
    watchers = [spawn(groups.follow(hosts[it])) for it in bank.payers]
    playing, end = [spawn(faults.run()), spawn(faults.upgrade())], time.monotonic() + load.LOAD_S
    playing.append(spawn(receipts.watch(banks)))
    while time.monotonic() < end or not playing[1].done():
        await asyncio.sleep(pick.expovariate(RATE))
        (bank := pick.choice(banks)).stories.append(spawn(bank.pay()))
    for it in banks:
        it.is_over = True
    await asyncio.gather(*playing, *(story for it in banks for story in it.stories))
    payments = [payment for it in banks for payment in it.payments]
    say(f"{len(payments)} keys")
    await groups.wind_up(payments, [it for it in hosts.values() if it.ledger is None and it.member == "bob"])
    await asyncio.sleep(3)
    for it in watchers:
        it.cancel()
    await asyncio.gather(*map(groups.read_audit, hosts.values()))


def main(seconds):
    members = {}
    snapshots.main(seconds, lambda: play(members), World, lambda: members.update(start_network(OLD)))
