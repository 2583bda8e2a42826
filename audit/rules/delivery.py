"""Promise 6: once, intact and within policy, for messages and for the tunnel."""

from collections import Counter

from audit.record import Delivery, Message, Transfer
from audit.rules.case import BAN_S, Case, Findings
from audit.topology import network_of, returns_to_a_domain

_DEADLINE_S = 6


def delivered_once_and_intact(case: Case) -> Findings:
    """Acknowledged: exactly once. Not sent: never. Anything else: at most once, and reported."""
    findings = Findings()
    messages = {message.name: message for message in case.record.all(Message)}
    copies = Counter(delivery.name for delivery in case.record.all(Delivery))
    for delivery in case.record.all(Delivery):
        sent = messages.get(delivery.name)
        if sent is None or sent.receiver != delivery.receiver:
            findings.check("nobody sent this there", delivery.at, delivery.at, delivery)
    for message in messages.values():
        flaw = None
        if copies[message.name] > 1:
            flaw = "delivered more than once"
        elif message.outcome == "ack" and not copies[message.name]:
            flaw = "acknowledged but not delivered"
        elif message.outcome == "refuse" and copies[message.name]:
            flaw = "delivered although reported as not sent"
        elif message.outcome == "silent" and not _sender_killed(case, message):
            flaw = "the sender never learned the outcome"
        findings.check(flaw, message.start, message.end, message)
    return findings


def _sender_killed(case: Case, message: Message) -> bool:
    faults = case.hit(message.sender, message.start - 1, message.start + _DEADLINE_S)
    return any(fault.do == "kill" for fault in faults)


def senders_learn_in_time(case: Case) -> Findings:
    """A running host of the lab has each outcome within 1 s of the message's 5 s timeout."""
    findings = Findings()
    for message in case.record.all(Message):
        if message.warm and not case.hit(message.sender, message.start - 1, message.end):
            took = message.end - message.start
            flaw = f"told after {took:.2f} s" if took > _DEADLINE_S else None
            findings.check(flaw, message.start, message.end, message)
    return findings


def messages_obey_the_policy(case: Case) -> Findings:
    """No path that a message or a resend took enters a forbidden network, or a domain twice."""
    findings = Findings()
    for message in case.record.all(Message):
        sender = network_of(message.sender)
        for path in message.paths:
            entered = [network_of(case.topology.far_end[end]) for end in path]
            denied = [network for network in entered if case.topology.forbids(sender, network)]
            flaw = f"it entered {denied}" if denied else None
            if returns_to_a_domain([*map(network_of, path[:1]), *entered]):
                flaw = "it left a domain and entered it again"
            findings.check(flaw, message.start, message.end, message)
    return findings


def tunnels_keep_bytes(case: Case) -> Findings:
    """What comes back is what was sent, and a connection that ends cleanly is whole."""
    findings = Findings()
    for transfer in case.record.all(Transfer):
        whole = transfer.echoed == transfer.sent or transfer.error
        flaw = None if transfer.intact and whole else "changed or cut short without a reset"
        findings.check(flaw, transfer.start, transfer.end, transfer)
    return findings


def tunnels_outlast_faults(case: Case) -> Findings:
    """No fault lasts the 30 s that a tunnel waits, so only a ban of one end may fail it."""
    findings = Findings()
    for transfer in case.record.all(Transfer):
        ends = transfer.source, transfer.destination
        if not case.bans(ends, transfer.end - BAN_S, transfer.end):
            findings.check(transfer.error, transfer.start, transfer.end, transfer)
    return findings


def banned_members_are_shut_out(case: Case) -> Findings:
    """From 5 s into a member's ban, no new sender or tunnel connection gets through, either way."""
    findings = Findings()

    def judge(ends: tuple[str, str], passed: bool, attempt: Message | Transfer) -> None:
        for ban in case.bans(ends, attempt.start, attempt.end):
            if ban.certain + BAN_S < attempt.start and attempt.end < ban.end:
                findings.check("it passed" if passed else None, ban.start, attempt.end, attempt)

    for message in case.record.all(Message):
        if not message.warm:
            ends = network_of(message.sender), network_of(message.receiver)
            judge(ends, message.outcome == "ack", message)
    for transfer in case.record.all(Transfer):
        judge((transfer.source, transfer.destination), transfer.echoed > 0, transfer)
    return findings
