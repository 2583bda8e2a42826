"""Each payment of a gateway behind a NAT is booked once, and acknowledged with its whole answer within 1 s.

There are 1,000 (10,000 with --full), with small and 16 KiB answers in turn. The NAT gives each of the payer's two
routers another port. Its table is flushed, and later flushed again as the link in use is silently cut.
Control: no NAT, and the same cut.
"""

import asyncio
import time
from collections import Counter
from contextlib import nullcontext, suppress
from statistics import median

from harness import timing
from harness.bank import read_message
from harness.gateways import Gateway
from harness.machines import Network
from harness.nat import Nat, grant
from harness.payer import Payer, at_rate, numbered
from harness.process import Program
from harness.setting import CONTROL, FULL, PORTS
from harness.verdict import judge, need

COUNT, RATE = (10_000, 500) if FULL else (1_000, 200)


class Site(Gateway):
    """A gateway that chooses its own address."""

    def __init__(self, folder, *options):
        self.port = next(PORTS)
        self.address = Program("gateway", "--net", folder, "--listen", f"127.0.0.1:{self.port}", *options).first_line()


def start_network():
    """Returns it, with each carrier's link to Alice."""
    net, links = Network(), {}
    cores = [net.member(name, core=True) for name in ("north", "south")]
    alice, bob = net.member("alice", routers=2, replicas=3), net.member("bob")
    net.link(*cores)
    for router, core in enumerate(cores):
        links[core.ia] = net.link(core, alice, (0, router))
        net.link(core, bob)
    net.enrol().start()
    for near, far in (alice, bob), (bob, alice):
        timing.wait("four paths", lambda: near.paths(far).count(far.ia) >= 4, 60)
    return net, links


def number(key):
    return int(key.partition("-")[2])


def answer_to(key):
    return key.ljust(16) * (1024 if number(key) % 2 else 1)


def test_payer_behind_nat_outlasts_a_flush_and_a_cut() -> None:
    KEYS, BOOKS = numbered(COUNT), Counter()

    async def converse(reader, writer):
        with suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                key = (await read_message(reader))[1]["idempotency-key"]
                BOOKS[key] += 1
                writer.write(
                    f"HTTP/1.1 200 X\r\nContent-Length: {len(answer_to(key))}\r\n\r\n{answer_to(key)}".encode()
                )

    async def pay_across_faults(payer, flush, cut):
        """Returns how long after its turn each payment ended."""

        async def pay(key):
            await payer.post(key)
            return time.monotonic() - began - number(key) / RATE

        def carrier_of(key):
            return payer.answers.get(key, {}).get("networks", [None] * 2)[-2]

        first = await payer.post("first-1")
        need(first == (200, "acknowledged"), f"the first payment ended as {first}")
        began = time.monotonic()
        load = asyncio.create_task(at_rate(RATE, KEYS, pay))
        await asyncio.sleep(COUNT / RATE * 0.2)
        await asyncio.to_thread(flush)
        await asyncio.sleep(COUNT / RATE * 0.4)
        in_use = carrier_of(next(reversed(payer.answers)))
        await asyncio.to_thread(lambda: (cut(in_use), flush()))
        times = await asyncio.gather(*(await load).values())
        need(carrier_of(KEYS[-1]) != in_use, "the cut moved nothing")
        return times

    async def check():
        def cut(carrier):
            with nat.outside():
                net.cut(links[carrier])

        (net, links), nat, port = start_network(), Nat(), next(PORTS)
        await asyncio.start_server(converse, "127.0.0.1", port, backlog=1024)
        payee = Site("bob", "--deliver-to", f"http://127.0.0.1:{port}/")
        grant("teller", "alice")
        with nullcontext() if CONTROL else nat.inside():
            payer = Payer(Site("alice" if CONTROL else "teller"), payee)
            times = await pay_across_faults(payer, nat.flush, cut)
        wrong = sum(
            (BOOKS[key], [it[0] for it in payer.told[key]], payer.answers.get(key, {}).get("body"))
            != (1, ["acknowledged"], answer_to(key))
            for key in KEYS
        )
        words = (
            f"{wrong} of {COUNT} payments were not booked once, acknowledged and answered; the median took "
            f"{median(times[::2]) * 1000:.1f} ms with a small answer and {median(times[1::2]) * 1000:.1f} ms with 16 KiB; "
            f"the slowest took {max(times[: COUNT // 2]) * 1000:.0f} ms across the flush, "
            f"and {max(times[COUNT // 2 :]) * 1000:.0f} ms across the cut"
        )
        return bool(wrong) or max(times) > 1, words, words

    judge(*asyncio.run(check()))
