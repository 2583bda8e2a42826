"""Deadlines, exit codes, the gateway, streams that are cut short, and revocations."""

from dataclasses import replace

from audit.record import (
    Asked,
    Booking,
    Delivery,
    Exit,
    Fault,
    Logged,
    Message,
    Payment,
    Severed,
    Trial,
)
from audit.rules import delivery, failover, gateway, validity
from audit.schedule import Options
from audit.tests.world import CORE, FAR, LEAF, REPLICA, RuleTest, Signer, fault, lookup

MESSAGE = Message("m", f"{LEAF}/host-1", f"{CORE}/host-1", 101, 106, "unknown", warm=True)
DELIVERY = Delivery("m", MESSAGE.receiver, 107.9)
SENDER, FIRST, SECOND = f"{LEAF}/gateway-1", f"{CORE}/gateway-3", f"{CORE}/gateway-4"
SILENT = Payment("k", "d", 9, SENDER, [FIRST, SECOND], 5, "book", 101, 101.2)
REFUSED = replace(SILENT, status=503, outcome="not_sent", deadline=106)
PAID = replace(SILENT, status=200, outcome="acknowledged", to=FIRST, deadline=106)
PAID.paths, PAID.networks = [[f"{LEAF}#1"]], [LEAF, CORE]
UNKNOWN = replace(PAID, status=504, outcome="unknown", end=108)
BOOKING = Booking("k", "d", SENDER, FIRST, 101.1, 106.5, "audit/book", 200)
SENT = Logged(SENDER, "a", "sent", "k", "d", 9, "acknowledged", [LEAF, CORE])
RECEIVED = replace(SENT, gateway=FIRST, id="b", direction="received")
COPIES = replace(SENT, is_copy=True), replace(RECEIVED, is_copy=True)


def _copied(*lines: Logged) -> list[Logged]:
    return [*lines, *(replace(line, is_copy=True) for line in lines)]


class Messages(RuleTest):
    def test_never_handed_over_late(self) -> None:
        rule, late = delivery.never_handed_over_late, replace(DELIVERY, at=108.1)
        self.holds(rule, MESSAGE, DELIVERY)
        self.holds(rule, MESSAGE, replace(late, handed=107))
        self.breaks(rule, "0.10 s too late", MESSAGE, late, fault("pause", MESSAGE.receiver))
        self.breaks(rule, "0.10 s too late", replace(MESSAGE, warm=False, ask_after=108), late)

    def test_exit_codes_tell_the_outcome(self) -> None:
        rule = delivery.exit_codes_tell_the_outcome
        self.holds(rule, Exit(0, 0, ["ack"]), Exit(0, 1, ["ack", "refuse"]))
        self.breaks(rule, "not 3", Exit(0, 1, ["unknown", "refuse"]))
        self.breaks(rule, "not 1", Exit(0, 0, ["refuse", "ack"]))
        self.holds(rule, replace(MESSAGE, warm=False, ask_after=108))
        self.breaks(rule, "time to ask", replace(MESSAGE, warm=False))

    def test_large_messages_arrive(self) -> None:
        large, arrival = replace(MESSAGE, size=2_000_000), replace(DELIVERY, at=105.9)
        self.holds(failover.messages_arrive_in_a_second, large, arrival)
        self.holds(failover.large_messages_arrive, large, arrival)
        self.breaks(failover.large_messages_arrive, "inf", large, fault("cut", f"{LEAF}#1"))

    def test_severed_streams(self) -> None:
        reset = Severed(LEAF, CORE, "SIGTERM", "a download", 100, 101, "reset")
        rule = delivery.severed_streams_never_look_whole
        self.holds(rule, reset)
        self.breaks(rule, "end of file", replace(reset, ending="end of file"))
        rule = delivery.severed_streams_are_reset
        self.holds(rule, reset, replace(reset, how="SIGKILL", end=144.9))
        self.breaks(rule, "45.1", replace(reset, how="SIGKILL", end=145.1))
        self.breaks(rule, "6.0", replace(reset, end=106))
        self.breaks(rule, "70.0", replace(reset, how="SIGKILL", end=170, ending="nothing"))


class Revocations(RuleTest):
    def test_revoked_keys_are_dropped(self) -> None:
        rule = validity.revoked_keys_are_dropped
        revocation = Fault("revoke", 100, 100, 100, options={"member": CORE})
        old, new = Signer().segment("old"), Signer().segment("new")
        before = (old, new, lookup(50, "old"))
        self.holds(rule, *before, revocation, lookup(104, "old"), lookup(106, "new"))
        self.holds(rule, *before, replace(revocation, options={"member": LEAF}), lookup(106, "old"))
        self.breaks(rule, "old key", *before, revocation, lookup(106, "old"))
        self.breaks(rule, "old key", *before, revocation, replace(old, used_at=106))

    def test_revoked_hosts_are_shut_out(self) -> None:
        rule, late = (
            validity.revoked_hosts_are_shut_out,
            Trial(LEAF, CORE, True, 100, 106, 107, True),
        )
        self.holds(rule, replace(late, start=104.9), replace(late, passed=False))
        self.breaks(rule, "6.0", late, fault("pause", REPLICA))
        self.holds(rule, late, fault("pause", REPLICA), fault("kill", f"{LEAF}/control-2"))

    def test_replaced_keys_stop_paying(self) -> None:
        rule = validity.replaced_keys_stop_paying
        late = Trial(LEAF, CORE, True, 109, 121.1, 122, True, "replaced")
        options: Options = {"isd": int(LEAF[0]), "new_keys": True, "grace_s": 10}
        rollover = Fault("rollover", 99, 100, 100, options=options)
        self.holds(rule, rollover, replace(late, start=120.9), replace(late, passed=False))
        self.breaks(rule, "11.1", rollover, late)

    def test_expired_grants_end_sessions(self) -> None:
        rule = validity.expired_grants_end_sessions
        late = Trial(LEAF, CORE, True, 100, 100.1, 101, True, "expired")
        self.holds(rule, replace(late, start=99.9), replace(late, passed=False))
        self.breaks(rule, "0.1", late, fault("pause", REPLICA), fault("kill", f"{LEAF}/control-2"))


class Gateways(RuleTest):
    def test_gateways_tell_the_truth(self) -> None:
        rule = gateway.gateways_tell_the_truth
        for payment in (PAID, UNKNOWN):
            self.holds(rule, payment, BOOKING)
        self.holds(rule, REFUSED)
        self.holds(rule, SILENT, BOOKING, fault("kill", SENDER))
        self.breaks(rule, "no reply", SILENT, fault("pause", SENDER))
        self.breaks(rule, "not delivered", PAID)
        self.breaks(rule, "nobody sent", BOOKING)
        self.breaks(rule, "not sent", REFUSED, BOOKING)
        self.breaks(rule, "more than once", PAID, BOOKING, replace(BOOKING, instance=SECOND))
        self.breaks(rule, "delivered to", UNKNOWN, replace(BOOKING, instance=SECOND))
        self.breaks(rule, "changed", PAID, replace(BOOKING, digest="e"))
        self.breaks(rule, "changed", PAID, replace(BOOKING, sender=SECOND))
        self.breaks(rule, "answered 500", PAID, replace(BOOKING, status=500))
        self.breaks(rule, "status", replace(REFUSED, status=200))
        self.breaks(rule, "no try", replace(UNKNOWN, deadline=None))
        rejected = replace(PAID, status=424, outcome="rejected")
        turned_away = replace(SILENT, status=507, outcome="refused")
        self.holds(rule, rejected, replace(BOOKING, status=409))
        self.breaks(rule, "answered 200", rejected, BOOKING)
        self.holds(rule, turned_away, fault("stop", SENDER))
        self.breaks(rule, "not stopping", turned_away)
        self.breaks(rule, "although refused", turned_away, fault("stop", SENDER), BOOKING)
        self.breaks(rule, "networks", replace(UNKNOWN, networks=[LEAF]))
        abroad = replace(UNKNOWN, paths=[[f"{LEAF}#1", f"{CORE}#3"]], networks=[LEAF, CORE, FAR])
        self.breaks(rule, "entered", abroad)

    def test_outcomes_are_kept_and_settle(self) -> None:
        rule, last = gateway.outcomes_are_kept, Asked("k", "last", "acknowledged", 200)
        unknown, forgotten = replace(last, outcome="unknown"), replace(last, outcome="refused")
        self.holds(rule, UNKNOWN, BOOKING, last)
        self.holds(rule, SILENT, forgotten)
        self.breaks(rule, "not delivered", UNKNOWN, last)
        self.breaks(rule, "not sent", UNKNOWN, BOOKING, Asked("k", "void", "not_sent", 110))
        self.breaks(rule, "it was acknowledged", PAID, BOOKING, unknown)
        self.breaks(rule, "forgotten", UNKNOWN, forgotten)
        self.breaks(rule, "forgotten", SILENT, BOOKING, forgotten)
        rule = gateway.unknown_outcomes_settle
        self.holds(rule, UNKNOWN, last)
        self.holds(rule, UNKNOWN, unknown, fault("kill", FIRST))
        self.breaks(rule, "still unknown", UNKNOWN, unknown, fault("kill", SENDER))

    def test_deadlines(self) -> None:
        for rule in (gateway.applications_get_true_deadlines, gateway.gateways_keep_time):
            self.holds(rule, UNKNOWN, BOOKING)
            self.breaks(rule, "1.10 s", UNKNOWN, replace(BOOKING, deadline=109.1))
        self.breaks(rule, "the POST", UNKNOWN, replace(BOOKING, at=107.6))
        self.breaks(rule, "the reply", replace(UNKNOWN, end=109.3))
        self.breaks(rule, "the try", replace(UNKNOWN, deadline=107.1))

    def test_payments_get_through(self) -> None:
        rule, stops = gateway.payments_get_through, [fault("stop", n) for n in (FIRST, SECOND)]
        self.holds(rule, PAID, replace(UNKNOWN, conduct="fail"))
        self.holds(rule, UNKNOWN, fault("kill", FIRST))
        self.holds(rule, REFUSED, *stops)
        self.breaks(rule, "not acknowledged", REFUSED, stops[0])
        self.breaks(rule, "not acknowledged", UNKNOWN, *stops)
        self.holds(rule, UNKNOWN, replace(stops[0], end=105.1))
        self.breaks(rule, "not acknowledged", UNKNOWN, replace(stops[0], end=104.9))

    def test_audit_files_are_whole(self) -> None:
        rule, moved = gateway.audit_files_are_whole, (PAID, BOOKING, *COPIES)
        self.holds(rule, *moved, SENT, RECEIVED)
        self.breaks(rule, "copied 2 times", *moved, SENT, RECEIVED, COPIES[0])
        self.breaks(rule, "copied 0 times", PAID, BOOKING, SENT, RECEIVED, COPIES[0])
        unread = replace(SENT, digest=None, size=None, outcome="not_sent", networks=[])
        self.holds(rule, REFUSED, unread, replace(unread, is_copy=True))
        self.breaks(rule, "a copy of no line", SILENT, COPIES[0])
        early = replace(COPIES[0], id="c", outcome="unknown")
        self.holds(rule, *moved, SENT, RECEIVED, early)
        self.breaks(rule, "copy differs", *moved, SENT, RECEIVED, early, early)
        self.breaks(rule, "copy differs", *moved, SENT, replace(RECEIVED, networks=[LEAF]))
        self.breaks(rule, "copied 0 times", UNKNOWN, replace(SENT, outcome="unknown"))
        self.breaks(
            rule,
            "lacks a network",
            UNKNOWN,
            *_copied(replace(SENT, outcome="unknown", networks=[LEAF])),
        )
        self.breaks(rule, "no line", REFUSED)
        self.breaks(rule, "digest", REFUSED, *_copied(replace(unread, digest="e", size=9)))
        self.breaks(rule, "no line at", SILENT, BOOKING, *_copied(RECEIVED))
        denied, open_ = replace(RECEIVED, outcome="not_sent"), replace(SENT, outcome="unknown")
        self.breaks(rule, "not delivered", UNKNOWN, *_copied(RECEIVED, open_))
        for words, lines in [
            ("digest", [RECEIVED, replace(SENT, digest=None, size=None)]),
            ("no line at", [SENT]),
            ("this id", [SENT, replace(RECEIVED, id="a")]),
            ("digest", [SENT, replace(RECEIVED, size=8)]),
            ("not sent", [SENT, denied]),
            ("differs from the reply", [RECEIVED, open_]),
        ]:
            self.breaks(rule, words, PAID, BOOKING, *_copied(*lines))
        self.breaks(rule, "two lines in", *moved, SENT, RECEIVED, replace(SENT, id="c"))
        self.breaks(rule, "nobody sent", *_copied(SENT))

    def test_a_void_of_an_ended_try_may_have_one_line_of_its_own(self) -> None:
        rule, void = gateway.audit_files_are_whole, Asked("k", "void", "not_sent", 102)
        ended = replace(SENT, outcome="not_sent", networks=[])
        later = replace(ended, id="c", is_for_good=True)
        self.holds(rule, REFUSED, void, *_copied(ended, later))
        self.breaks(rule, "copied 2 times", REFUSED, *_copied(ended, later))
        self.breaks(rule, "copied 0 times", REFUSED, void, *_copied(ended), later)
        self.breaks(rule, "copied 2", REFUSED, void, *_copied(ended, later, replace(later, id="d")))
        paid = replace(later, outcome="acknowledged")
        self.breaks(rule, "not delivered", REFUSED, void, *_copied(ended, paid))
