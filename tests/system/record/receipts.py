"""Asks for receipts while a record is made, and judges what they say against the books."""

import asyncio
import hashlib
import json
import random
from urllib.parse import quote

from harness.gateways import MEMBERS, stamp
from harness.setting import TESSA, write
from record.check import answer_of, unix
from record.load import IDS, SEED, note, shell

PER_SECOND, VERIFIED_SHARE = 20, 0.1
# No clock in a record is further off.
SKEW_S = 21


async def ask(payment, dice):
    """Sometimes of another instance than the one that decided."""
    payer, to = payment.bank.hosts[payment.payer], dice.choice(payment.addresses)
    target = f"/v1/receipts/{payment.key}?timeout=2" + f"&to={quote(to)}" * (dice.random() < 0.5)
    status, reply = await payer.ask("GET", target, [f"Tessa-Log: {payment.log}"])
    refusal = None
    if status == 200 and dice.random() < VERIFIED_SHARE:
        file = write(f"receipt-{next(IDS)}.json", json.dumps(reply, separators=",:"))
        code, _, error = await shell(TESSA, "gateway", "verify", "--trc", "carol/certs", file)
        refusal = code and f"{code}: {error}"
    members = [MEMBERS[payment.bank.hosts[it].member] for it in (payment.payer, payment.instances[0])]
    note("receipt", key=payment.key, status=status, said=reply.get("statement"), members=members, refusal=refusal)


async def watch(banks):
    """Mostly for new keys, whose verdicts are still on their way to some seat."""
    dice = random.Random(SEED)

    async def one_after_another():
        while not all(it.is_over for it in banks):
            await asyncio.sleep(8 / PER_SECOND)
            if payments := dice.choice(banks).payments[-dice.choice([5, 100, 100_000]) :]:
                await ask(dice.choice(payments), dice)

    await asyncio.gather(*(one_after_another() for _ in range(8)))


def judge(of):
    key, booked, answer = of["key"][0], of["booked"], answer_of(of["key"][0]["key"]).encode()
    for it in (it for it in of["receipt"] if it["said"]):
        said = it["said"]
        if not booked or booked[0]["at"] > it["at"] or said["outcome"] != booked[0]["outcome"]:
            yield "a receipt has a false outcome"
        about = [said["payer"], said["payee"], said["key"], f"sha256:{said['body_sha256']}"]
        if about != [*it["members"], key["key"], key["digest"]]:
            yield "a receipt is for another payment"
        if said["answer_sha256"] not in (None, hashlib.sha256(answer).hexdigest()):
            yield "a receipt has a false answer"
        has_answered = any(was["manner"] in ("ok", "slow") for was in of["seen"])
        if not (of["settle"] if said["by_operator"] else has_answered):
            yield "a receipt names the wrong judge"
        # A ledger does not say which try it has decided, so its receipts have no time.
        taken_at, is_by_ledger = said["received_at"], booked and booked[0]["deadline"]
        if taken_at if is_by_ledger else not (taken_at and is_of_try(unix(taken_at), key, booked)):
            yield "a receipt has a false time"
        if it["refusal"]:
            yield "a receipt does not verify"


def is_of_try(time, key, booked):
    return booked and key["at"] - SKEW_S < time < booked[0]["at"] + SKEW_S


def doctorings():
    def forge(refusal=None, **fields):
        def change(of):
            key, at = of["key"][0], of["booked"][0]["at"]
            said = {"payer": "a", "payee": "b", "key": key["key"], "body_sha256": key["digest"][7:]}
            said |= {"outcome": of["booked"][0]["outcome"], "by_operator": False, "answer_sha256": None}
            said |= {"received_at": None if of["booked"][0]["deadline"] else stamp(at)} | fields
            of["receipt"].append({"at": at, "said": said, "members": ["a", "b"], "refusal": refusal})

        return change

    return {
        "a receipt has a false outcome": forge(outcome="rejected"),
        "a receipt is for another": forge(body_sha256="00"),
        "a receipt has a false answer": forge(answer_sha256="00"),
        "a receipt names the wrong": forge(by_operator=True),
        "a receipt has a false time": forge(received_at=stamp(0)),
        "a receipt does not verify": forge("1"),
    }
