"""Promise 6: once, intact and within policy, for messages and for the tunnel."""

from collections import Counter

from audit.record import Delivery, Exit, Message, Severed, Transfer
from audit.rules.case import BAN_S, Case, Findings
from audit.topology import network_of, returns_to_a_domain

LATENESS_S = 2
_DEADLINE_S = 6
_RESET_S = {"SIGKILL": 45, "SIGTERM": 5, "abort": 5}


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


def never_handed_over_late(case: Case) -> Findings:
    """Not 2 s after the deadline, nor after the time at which the sender was told to ask.

    A host of the lab counts its timeout from when a message was due. `tessa send` began at some
    time before it printed the outcome, and so states the time itself.
    """
    findings = Findings()
    messages = {message.name: message for message in case.record.all(Message)}
    for delivery in case.record.all(Delivery):
        if (sent := messages.get(delivery.name)) and (sent.warm or sent.outcome != "killed"):
            limit = (sent.start if sent.warm else sent.end) + sent.timeout_s + LATENESS_S
            over = (delivery.handed or delivery.at) - min(limit, sent.ask_after or limit)
            flaw = f"handed over {over:.2f} s too late" if over > 0 else None
            findings.check(flaw, sent.start, delivery.at, sent)
    return findings


def exit_codes_tell_the_outcome(case: Case) -> Findings:
    """3 if any is unknown, and then with a time to ask; else 1 if any was not sent; else 0."""
    findings = Findings()
    for ended in case.record.all(Exit):
        right = 3 if "unknown" in ended.outcomes else 1 if "refuse" in ended.outcomes else 0
        findings.check(None if ended.code == right else f"not {right}", ended.at, ended.at, ended)
    for message in case.record.all(Message):
        if message.outcome == "unknown" and not message.warm:
            latest = message.end + message.timeout_s + LATENESS_S
            flaw = None if 0 < (message.ask_after or 0) <= latest else "no true time to ask"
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
    flaws: dict[tuple[str, tuple[str, ...]], str | None] = {}
    for message in case.record.all(Message):
        sender = network_of(message.sender)
        for path in message.paths:
            if (key := (sender, tuple(path))) not in flaws:
                flaws[key] = path_flaw(case, sender, path)
            findings.check(flaws[key], message.start, message.end, message)
    return findings


def path_flaw(case: Case, sender: str, path: list[str]) -> str | None:
    entered = [network_of(case.topology.far_end[end]) for end in path]
    if returns_to_a_domain([*map(network_of, path[:1]), *entered]):
        return "it left a domain and entered it again"
    denied = [network for network in entered if case.topology.forbids(sender, network)]
    return f"it entered {denied}" if denied else None


def tunnels_keep_bytes(case: Case) -> Findings:
    """What comes back is what was sent, and a connection that ends cleanly is whole."""
    findings = Findings()
    for transfer in case.record.all(Transfer):
        whole = transfer.echoed == transfer.sent or transfer.error
        flaw = None if transfer.intact and whole else "changed or cut short without a reset"
        findings.check(flaw, transfer.start, transfer.end, transfer)
    return findings


def severed_streams_never_look_whole(case: Case) -> Findings:
    findings = Findings()
    for stream in case.record.all(Severed):
        flaw = None if stream.ending in ("reset", "nothing") else f"it read {stream.ending}"
        findings.check(flaw, stream.start, stream.end, stream)
    return findings


def severed_streams_are_reset(case: Case) -> Findings:
    """Within 45 s of a crash. Otherwise "at once": in 5 s, if the two ends have a way."""
    findings = Findings()
    for stream in case.record.all(Severed):
        ends, start, took = (
            (stream.source, stream.destination),
            stream.start,
            stream.end - stream.start,
        )
        way = case.connected(*ends, start, stream.end) and case.connected(
            *ends[::-1], start, stream.end
        )
        calm = way and not case.bans(ends, start - BAN_S, stream.end)
        late = took > _RESET_S[stream.how if calm else "SIGKILL"]
        findings.check(f"no reset in {took:.1f} s" if late else None, start, stream.end, stream)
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
