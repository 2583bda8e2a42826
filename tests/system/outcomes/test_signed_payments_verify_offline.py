"""1,000 signed payments (20,000 with --full) verify offline, after their keys were replaced and their certificates ended.

They are made with mutual TLS, between hosts that have only grants, and the payer is behind a NAT. Meanwhile the root is
replaced with no grace, both members move to their next keys, and each gateway is killed.
Control: no rollover and no kill.
"""

import http.client
import json
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from harness.bank import Bank
from harness.commands import call, run, tell
from harness.domains import Network, replace_root
from harness.gateways import stamp
from harness.nat import Nat, grant
from harness.setting import CONTROL, FULL, TESSA
from harness.timing import wait_for
from harness.verdict import judge, need, say

COUNT, CLIENTS = (20_000 if FULL else 1000), 16
# The last payments wait until every fault is over.
HELD_BACK = 100


def certificate(name):
    """A file with a certificate that is its own authority, and its key."""
    words = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -addext basicConstraints=CA:FALSE -keyout -"
    names = "subjectAltName=IP:127.0.0.1"
    Path(name).write_text(run("openssl", "req", *words.split(), "-subj", f"/CN={name}", "-addext", names))
    return name


def context(purpose, shown):
    tls = ssl.create_default_context(purpose, cafile="tls.pem")
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.load_cert_chain(shown)
    return tls


class Client(threading.local):
    def __init__(self, port, place, shown="tls.pem"):
        self.place = place
        tls = context(ssl.Purpose.SERVER_AUTH, shown)
        self.connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=90, context=tls)

    def ask(self, method, target, key=""):
        """The status and the text, or None and why. A key is its own body."""
        try:
            with self.place():
                self.connection.request(method, target, key, {"Idempotency-Key": key} if key else {})
            reply = self.connection.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return None, repr(error)


def verify(text, trcs, *more):
    """On a machine with no network, ten years on."""
    command = [TESSA, "gateway", "verify", *(f"--trc={it}" for it in trcs), *more, "-"]
    return call("unshare", "--net", "faketime", "-f", "+10y", *command, input=text, check=False)


def test_signed_payments_verify_offline() -> None:
    net = Network()
    house = net.add("house", "1-ff00:0:1", core=True)
    alice, bob = net.add("alice", "1-ff00:0:10"), net.add("bob", "1-ff00:0:20")
    net.link(house, "child", alice)
    net.link(house, "child", bob)
    first_trc = net.found(house)
    net.start()
    teller, vault, pem = alice.host("teller"), bob.host("vault"), certificate("tls.pem")
    bank = Bank(ledger=True, pause=0.005 if FULL else 0.1, tls=context(ssl.Purpose.CLIENT_AUTH, pem))
    deliver = f"--deliver-to https://127.0.0.1:{bank.port} --deliver-ca {pem} --deliver-cert {pem} --ledger books"
    ports = {teller: 8001, vault: 8002}
    teller.ip, places = f"[{grant(teller.name, alice.name)}]", {teller: Nat().inside, vault: nullcontext}

    def start(host):
        listen = f"--listen 127.0.0.1:{ports[host]} --tls-cert {pem} --tls-client-ca {pem}"
        with places[host]():
            host.serve(f"gateway {listen} {deliver * (host is vault)}")

    start(teller)
    start(vault)
    payer, payee = (Client(ports[it], places[it]) for it in (teller, vault))
    keys, receipts, calm, faults = [f"payment-{n}" for n in range(COUNT)], {}, threading.Event(), []

    def expect(what, got, right):
        faults.extend([f"{what}: {str(got)[:300]}, and not {str(right)[:300]}"] * (got != right))

    def pay(number):
        """Every other one is stored. A try that a kill has ended is followed by another."""
        if number >= COUNT - HELD_BACK:
            calm.wait()
        key, ends = keys[number], time.time() + 60
        while time.time() < ends:
            deadline = stamp(time.time() + (3600 if number % 2 else 20))
            status, text = payer.ask("POST", f"/v1/messages?to={vault.address}&signed=true&deadline={deadline}", key)
            if status == 200:
                expect(f"the word on the receipt of {key}", json.loads(text).get("receipt"), True)
                status, text = payer.ask("GET", f"/v1/receipts/{key}")
            if status == 200:
                return receipts.update({key: text})
            time.sleep(0.1)
        judge(True, f"{key} has no receipt: {text}", "")

    def after(share):
        wait_for(lambda: len(receipts) >= COUNT * share, 120, "the payments")

    def kill(host):
        say(f"killing {host.name} after {len(receipts)} payments")
        host.stop("KILL")
        start(host)

    pool = ThreadPoolExecutor(CLIENTS)
    paying = pool.map(pay, range(COUNT))
    if not CONTROL:
        for member in alice, bob:
            member.reload("--next")
        after(0.15)
        kill(vault)
        after(0.3)
        tell(f"retire {alice.isd_as} {bob.isd_as} --net house")
        need(replace_root(house, [house], first_trc, grace="0s").returncode == 0, "the root was not replaced")
        after(0.55)
        kill(teller)
        after(0.7)
        kill(vault)
        for host in teller, vault:
            wait_for(Path(f"{host.name}/certs/ISD1-B1-S2.trc").exists, 30, "the new TRC")
    calm.set()
    list(paying)

    expect("bookings", {key: len(it) for key, it in bank.booked().items()} == dict.fromkeys(keys, 1), True)
    for client, query in (payer, ""), (payee, f"?from={alice.isd_as}"):
        changed = [key for key in keys if client.ask("GET", f"/v1/receipts/{key}{query}") != (200, receipts[key])]
        expect(f"receipts that differ from the first{query}", changed, [])
    stranger = Client(ports[teller], places[teller], certificate("other.pem"))
    expect("a client with a wrong certificate", stranger.ask("GET", f"/v1/receipts/{keys[0]}")[0], None)
    for host in teller, vault:
        host.stop("KILL")
        began, printed = time.time(), run(TESSA, "gateway", "receipts", "--net", host.name)
        say(f"printed in {time.time() - began:.2f} s")
        expect(f"the log of {host.name} has them", sorted(printed.splitlines(True)) == sorted(receipts.values()), True)
        warrants = len(list(Path(host.name).glob("data/payments/*/warrants/*")))
        expect(f"its {warrants} warrants are few", 2 <= warrants <= 6, True)

    trcs = sorted(Path("teller/certs").glob("*.trc"))
    began, done = time.time(), verify("".join(receipts[key] for key in keys), trcs)
    took, proven = time.time() - began, [json.loads(line) for line in done.stdout.splitlines()]
    expect("the check", (done.returncode, done.stderr.strip()), (0, f"{COUNT} verified, 0 failed"))
    for half, host in ("offer", teller), ("verdict", vault):
        expect(f"hosts behind each {half}", {it[half]["host_key"] for it in proven}, {host.digest})
        expect(f"member keys behind each {half}", len({it[half]["member_key"] for it in proven}), 1 if CONTROL else 2)

    first, last = json.loads(receipts[keys[0]]), json.loads(receipts[keys[-1]])
    Path("body").write_text(keys[0])
    expect("the body", verify(json.dumps(first), trcs, "--body=body").returncode, 0)
    wrong = [
        (first | {"key": keys[1]}, trcs, "offer fails: a signature"),
        (first | {"outcome": "rejected", "status": 422}, trcs, "verdict fails: a signature"),
        (first | {"verdict": last["verdict"]}, trcs, "verdict fails: a signature"),
        (first | {"verdict": first["verdict"] | {"warrant": first["offer"]["warrant"]}}, trcs, "another member's"),
        (last, trcs, "another body"),
        *[(last, trcs[:1], "in no known TRC"), (first, trcs[1:], "in no known TRC")] * (not CONTROL),
    ]
    for receipt, trusted, cause in wrong:
        done = verify(json.dumps(receipt), trusted, "--body=body")
        expect(f"the failure for {cause!r} ({done.stderr})", (done.returncode, cause in done.stderr), (1, True))
    judge(faults, "; ".join(faults[:8]), f"{COUNT} receipts are the same at both ends, and verified in {took:.2f} s")
