"""Answers obey both ends' policies across a cut.

10,000 payments (1,000 without --full) each get an answer of 16 KiB, across a silent cut of the answers' carrier. Of
four carriers, each end forbids one of the two nearest. Every answer must be whole and come within 1 s. Once the
gateways have exchanged their policies, none of their packets may touch a carrier that either forbids. Control: nothing
is cut.
"""

import asyncio
import socket
import time
from contextlib import suppress
from threading import Thread

from harness import timing
from harness.bank import read_message
from harness.domains import Network, cut
from harness.gateways import MEMBERS, Gateway
from harness.payer import Payer, at_rate, numbered
from harness.setting import CONTROL, FULL, PORTS, WORK
from harness.verdict import judge, need

COUNT, RATE = (10_000, 500) if FULL else (1_000, 200)
CARRIERS = [f"1-ff00:0:{n}" for n in range(1, 5)]


def start_network():
    """Returns each carrier's link to Alice. The last two carriers reach Bob through a further network."""
    net, links = Network(), {}
    cores = [net.add(f"core{n}", it, core=True) for n, it in enumerate(CARRIERS)]
    alice, bob = (net.add(name, MEMBERS[name]) for name in ("alice", "bob"))
    for n, core in enumerate(cores):
        below = bob if n < 2 else net.add(f"via{n}", f"1-ff00:0:5{n}")
        links[core.isd_as] = net.link(core, "child", alice)
        net.link(core, "child", below)
        if below is not bob:
            net.link(below, "child", bob)
        if n:
            net.link(cores[0], "core", core)
    net.found(*cores)
    net.start()
    timing.wait("paths through every carrier", lambda: alice.reaches(bob, cores) and bob.reaches(alice, cores), 60)
    return links


def watch(link):
    """Returns a list that gets an entry for each packet between the gateways on a link."""

    def read(tap):
        while True:
            # A SCION header has the two hosts side by side, and only the gateways have this address.
            seen.extend([link] * tap.recv(1 << 16).count(socket.inet_aton("127.0.0.1") * 2))

    seen = []
    for end in 1, 2:
        tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
        tap.bind((f"127.1.{link}.{end}", 0))
        Thread(target=read, args=[tap], daemon=True).start()
    return seen


def answer_to(key):
    return key.ljust(16) * 1024


async def converse(reader, writer):
    with suppress(OSError, EOFError, asyncio.CancelledError):
        while True:
            answer = answer_to((await read_message(reader))[1]["idempotency-key"])
            writer.write(f"HTTP/1.1 200 X\r\nContent-Length: 16384\r\n\r\n{answer}".encode())


def gateway(name, forbidden, application=None):
    (policy := WORK / f"{name}.yaml").write_text(f"acl: {[*(f'- {it}' for it in forbidden), '+']}")
    return Gateway(name, application, policy=policy, state=WORK / f"log-{next(PORTS)}")


def prove_taps(taps, port):
    """Other gateways pay through each watched carrier alone, which its tap must see. They are killed afterwards."""
    receiver = Gateway("bob", port)
    for carrier, seen in zip(CARRIERS[:2], taps, strict=True):
        sender = gateway("alice", set(CARRIERS) - {carrier})
        seen.clear()
        sender.warm(receiver)
        need(timing.wait_for(seen.copy, 5), f"a payment through {carrier} was not seen, so other packets might not be")
        sender.kill()
    receiver.kill()


async def check(counts_packets):
    links, port = start_network(), next(PORTS)
    await asyncio.start_server(converse, "127.0.0.1", port, backlog=1024)
    forbidden, keys = [watch(links[it]) for it in CARRIERS[:2]], numbered(COUNT)
    await asyncio.to_thread(prove_taps, forbidden, port)
    payer = Payer(gateway("alice", CARRIERS[:1]), gateway("bob", CARRIERS[1:2], port))
    for seen in forbidden:
        seen.clear()
    await payer.post("first")
    await asyncio.sleep(1)
    before, began = sum(map(len, forbidden)), time.monotonic()

    def carriers_of(key):
        return set(payer.answers.get(key, {}).get("networks", [])) & set(CARRIERS)

    async def pay(key):
        await payer.post(key)
        return time.monotonic() - began - int(key.partition("-")[2]) / RATE

    load = asyncio.create_task(at_rate(RATE, keys, pay))
    await asyncio.sleep(COUNT / RATE / 2)
    in_use = min(carriers_of(next(reversed(payer.answers))))
    if not CONTROL:
        await asyncio.to_thread(cut, links[in_use])
    times, strays = sorted(await asyncio.gather(*(await load).values())), sum(map(len, forbidden)) - before
    need(CONTROL or in_use not in carriers_of(keys[-1]), "the cut moved nothing")
    wrong = sum(
        payer.answers.get(key, {}).get("body") != answer_to(key) or not carriers_of(key) <= set(CARRIERS[2:])
        for key in ["first", *keys]
    )
    words = (
        f"{wrong} of {COUNT + 1} answers were missing or strayed; the median took {times[COUNT // 2] * 1000:.1f} ms "
        f"and the slowest {times[-1] * 1000:.0f} ms; {strays} packets crossed a forbidden carrier, after {before} at first"
    )
    return bool(wrong) or times[-1] > 1 or (counts_packets and strays > 0), words, words


def test_answers_obey_both_ends_across_a_cut() -> None:
    judge(*asyncio.run(check(counts_packets=False)))


def test_no_packet_crosses_what_either_end_forbids() -> None:
    judge(*asyncio.run(check(counts_packets=True)))
