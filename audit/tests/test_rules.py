import unittest
from dataclasses import replace

from audit import verdict
from audit.record import (
    Checkup,
    Crossing,
    Delivery,
    Entry,
    Fault,
    Health,
    Listing,
    Message,
    OfferedPath,
    Revoked,
    Sample,
    Saved,
    Stall,
    Transfer,
    Trouble,
    Withdrawn,
)
from audit.rules import delivery, failover, health, packets, replies, store, validity
from audit.tests.world import (
    CORE,
    FAR,
    KEYS,
    LEAF,
    REPLICA,
    TOPOLOGY,
    RuleTest,
    Signer,
    case,
    fault,
    header,
    lookup,
    path,
)
from audit.topology import Link

SIGNER = Signer()
SEGMENT = SIGNER.segment("s")
MESSAGE = Message("m", f"{LEAF}/host-1", f"{CORE}/host-1", 101, 101.2, "ack", warm=True)
DELIVERY = Delivery("m", f"{CORE}/host-1", 101.1)
TRANSFER = Transfer(LEAF, CORE, 0, 1, sent=9, echoed=9, intact=True)


class Rules(RuleTest):
    def test_packets_follow_their_header(self) -> None:
        def crossing(source: str, left_by: int, named: int, key: bytes) -> Crossing:
            return Crossing(f"{CORE}#{left_by}", 0, header(source, path(named, key, True)), False)

        rule, key = packets.packets_follow_their_header, KEYS[CORE]
        self.holds(rule, crossing(CORE, 3, 3, key))
        self.breaks(rule, "another interface", crossing(CORE, 2, 1, key))
        self.breaks(rule, "authenticator", crossing(CORE, 1, 1, KEYS[FAR]))
        self.breaks(rule, "forbids", crossing(LEAF, 3, 3, key))

    def test_saved_by_a_majority(self) -> None:
        self.holds(store.saved_by_a_majority, Saved(LEAF, "up", [], 0, 9, [0, 2]))
        self.breaks(store.saved_by_a_majority, "majority", Saved(LEAF, "up", [], 0, 9, [1, 1]))

    def test_saved_segments_stay(self) -> None:
        rule, saved = store.saved_segments_stay, Saved(LEAF, "up", [f"{CORE}#1"], 0, 300, [0, 1])
        self.holds(rule, SEGMENT, saved, lookup(110, "s"))
        self.breaks(rule, "missing", saved, lookup(110))
        self.breaks(rule, "missing", SEGMENT, lookup(50, "s"), lookup(110))
        self.breaks(rule, "missing", saved, lookup(110), fault("cut", f"{LEAF}#2"))
        self.holds(rule, saved, lookup(110), fault("cut", f"{LEAF}#1"))
        self.holds(rule, saved, lookup(110), Revoked(f"{CORE}#1", 100, 400))
        self.holds(rule, saved, lookup(110), Withdrawn(saved.exits, 50))
        self.breaks(rule, "missing", replace(saved, at=60), lookup(110), Withdrawn(saved.exits, 50))
        self.breaks(rule, "missing", saved, lookup(110), Withdrawn(saved.exits, 120))
        rollover = Fault("rollover", 50, 50, 50, options={"isd": 1, "new_keys": True})
        self.holds(rule, saved, rollover, lookup(110))
        self.breaks(rule, "missing", replace(saved, at=60), rollover, lookup(110))
        self.holds(rule, saved, lookup(110, outcome="partial"), lookup(299))

    def test_stale_replicas_do_not_serve(self) -> None:
        rule = store.stale_replicas_do_not_serve
        self.holds(rule, fault("isolate", REPLICA), lookup(101), lookup(110, outcome="busy"))
        self.breaks(rule, "isolate", fault("isolate", REPLICA), lookup(110))
        self.breaks(rule, "skew_clock", fault("skew_clock", REPLICA), lookup(110))

    def test_wrong_clocks_raise_an_alarm(self) -> None:
        rule, skew = store.wrong_clocks_raise_an_alarm, fault("skew_clock", REPLICA)
        fine = Health(REPLICA, 106, 107, 200, "ok")
        self.holds(rule, skew, replace(fine, start=104), replace(fine, status=503, text="clock"))
        self.holds(rule, skew, fault("pause", REPLICA), replace(fine, status=0))
        self.breaks(rule, "no alarm", skew, fine)
        self.breaks(rule, "no alarm", skew, replace(fine, status=503, text="a full disk"))

    def test_segments_are_genuine(self) -> None:
        rule, trust = validity.segments_are_genuine, (SIGNER.trc, SIGNER.chain)
        tampered = replace(SEGMENT, data=SEGMENT.data.replace(b"macmac".hex(), b"camcam".hex()))
        self.holds(rule, *trust, SEGMENT, lookup(110, "s"))
        self.breaks(rule, "expired", *trust, SEGMENT, lookup(338, "s"))
        self.breaks(rule, "signature", *trust, tampered, lookup(110, "s"))
        self.breaks(rule, "no TRC", Signer().trc, SIGNER.chain, SEGMENT, lookup(110, "s"))
        self.breaks(rule, "decode", replace(SEGMENT, data="ff"), lookup(110, "s"))
        self.holds(rule, *trust, tampered, lookup(110, "s"), fault("lie", REPLICA))
        self.breaks(rule, "signature", *trust, replace(tampered, used_at=110))

    def test_replaced_keys_are_dropped(self) -> None:
        rollover = Fault("rollover", 100, 100, 100, options={"isd": 1, "new_keys": True})
        before = (SEGMENT, Signer().segment("new"), lookup(50, "s"), rollover)
        self.holds(validity.replaced_keys_are_dropped, *before, lookup(106, "new"))
        self.breaks(validity.replaced_keys_are_dropped, "old key", *before, lookup(106, "s"))
        rollover.options["grace_s"] = 10
        self.holds(validity.replaced_keys_are_dropped, *before, lookup(114, "s"))
        self.breaks(validity.replaced_keys_are_dropped, "old key", *before, lookup(116, "s"))

    def test_senders_drop_replaced_keys(self) -> None:
        rule = validity.senders_drop_replaced_keys
        rollover = Fault("rollover", 100, 100, 100, options={"isd": 1, "new_keys": True})
        before = (replace(SEGMENT, used_at=50), rollover)
        new = replace(Signer().segment("new"), used_at=111)
        self.holds(rule, *before, replace(SEGMENT, used_at=109), new)
        self.breaks(rule, "old key", *before, replace(SEGMENT, used_at=111))

    def test_listed_paths_are_sound(self) -> None:
        rule = validity.listed_paths_are_sound
        good = OfferedPath([CORE, LEAF], [f"{CORE}#1"], path(1, KEYS[CORE], False).hex(), 300)
        out_and_back = [f"{CORE}#3", f"{FAR}#1", f"{CORE}#1"]
        self.holds(rule, Listing(CORE, LEAF, 0, 1, [good]))
        for why, bad in {
            "expired": replace(good, expiry=0),
            "authentic": replace(good, raw=path(1, KEYS[FAR], False).hex()),
            "other links": replace(good, exits=[f"{CORE}#2"]),
            "do not lead": replace(good, exits=[f"{CORE}#3"]),
            "again": replace(good, networks=[CORE, FAR, CORE, LEAF], exits=out_and_back),
        }.items():
            self.breaks(rule, why, Listing(CORE, LEAF, 0, 1, [bad]))
        self.holds(rule, Listing(CORE, LEAF, 0, 1, [good], via=CORE))
        self.breaks(rule, "sequence", Listing(CORE, LEAF, 0, 1, [good], via=FAR))
        abroad = replace(good, networks=[LEAF, CORE, FAR], exits=[f"{LEAF}#1", f"{CORE}#3"])
        self.breaks(rule, "policy", Listing(LEAF, FAR, 0, 1, [abroad]))

    def test_messages_arrive_in_a_second(self) -> None:
        rule, cut = failover.messages_arrive_in_a_second, fault("cut", f"{LEAF}#1")
        self.holds(rule, cut, MESSAGE, DELIVERY)
        self.breaks(rule, "1.10", cut, MESSAGE, replace(DELIVERY, at=102.1))
        self.breaks(rule, "inf", cut, MESSAGE)
        self.holds(rule, cut, fault("kill", f"{CORE}/router-B"), MESSAGE)
        self.holds(rule, fault("pause", MESSAGE.receiver), MESSAGE)

    def test_traffic_leaves_failed_links(self) -> None:
        rule, bad, good = failover.traffic_leaves_failed_links, [f"{LEAF}#1"], [f"{LEAF}#2"]

        def sent(*uses: tuple[float, list[str]]) -> Message:
            times, paths = map(list, zip(*uses, strict=True))
            return replace(MESSAGE, name="7/1", start=uses[0][0], sent_at=times, paths=paths)

        cut, lossy = fault("cut", f"{CORE}#1"), fault("degrade", f"{CORE}#1", loss=0.3)
        lost, again = sent((101, bad), (101.1, good)), sent((102.1, bad))
        self.holds(rule, cut, lost, sent((101.9, bad)), sent((110, good)), sent((121, bad)))
        self.breaks(rule, "1.10", cut, lost, again)
        self.breaks(rule, "1.10", fault("pause", f"{CORE}/router-A"), lost, again)
        self.breaks(rule, "1.10", lossy, lost, again)
        self.holds(rule, lossy, sent((101, bad)), again)
        self.holds(rule, cut, fault("cut", f"{CORE}#2"), lost, again)
        self.holds(rule, fault("drain", f"{CORE}#1"), lost, sent((105.9, bad)))
        self.breaks(rule, "1.10", fault("drain", f"{CORE}#1"), sent((106.1, bad)))

    def test_a_quiet_flow_outlasts_its_receivers_restart(self) -> None:
        rule, restart = failover.messages_arrive_in_a_second, fault("kill", MESSAGE.receiver)
        unknown = replace(MESSAGE, name="7/2", start=150, end=151, outcome="unknown")
        self.holds(rule, restart, replace(unknown, start=125))
        self.breaks(rule, "7/2", restart, unknown)

    def test_messages_may_wait_only_if_new_keys_meet_servers_that_are_gone(self) -> None:
        rule, late = failover.messages_arrive_in_a_second, replace(MESSAGE, start=110)
        gone = [fault("kill", REPLICA), fault("pause", f"{LEAF}/control-2")]
        rollover = Fault("rollover", 99, 99, 99, options={"isd": 1, "new_keys": True})
        self.holds(rule, late, rollover, *gone)
        self.breaks(rule, "inf", late, *gone)
        self.breaks(rule, "inf", late, rollover, gone[0])
        self.breaks(rule, "inf", replace(late, start=106.9), rollover, *gone)
        self.breaks(rule, "inf", replace(late, start=126), rollover, *gone)
        self.breaks(rule, "inf", late, replace(rollover, start=94, certain=94, end=94), *gone)
        rule = failover.senders_resume_with_servers
        self.holds(rule, late, rollover, *gone, replace(DELIVERY, at=125.9))
        self.holds(rule, replace(late, outcome="refuse"), rollover, *gone)
        self.breaks(rule, "6.10", late, rollover, *gone, replace(DELIVERY, at=126.1))
        self.breaks(rule, "inf", replace(late, outcome="unknown"), rollover, *gone)

    def test_messages_may_wait_for_a_host_that_restarted_without_servers(self) -> None:
        rule, late = failover.messages_arrive_in_a_second, replace(MESSAGE, start=112)
        gone = [fault("kill", REPLICA), fault("kill", f"{LEAF}/control-2")]
        restart = Fault("kill", 95, 95, 105, nodes=[MESSAGE.sender])
        self.holds(rule, late, restart, *gone)
        self.breaks(rule, "inf", late, restart, gone[0])
        self.breaks(rule, "inf", late, replace(restart, end=99), *gone)
        self.breaks(rule, "inf", late, replace(restart, do="pause"), *gone)
        self.breaks(rule, "inf", replace(late, start=122.1), restart, *gone)
        rule = failover.restarted_hosts_resume_with_servers
        self.holds(rule, late, restart, *gone, replace(DELIVERY, at=122.9))
        self.breaks(rule, "1.10", late, restart, *gone, replace(DELIVERY, at=123.1))
        self.breaks(rule, "inf", replace(late, outcome="refuse"), restart, *gone)

    def test_new_senders_get_through(self) -> None:
        rule, one = failover.new_senders_get_through, fault("kill", REPLICA)
        refused = replace(MESSAGE, warm=False, outcome="refuse")
        self.breaks(rule, "not acknowledged", one, refused)
        self.holds(rule, one, fault("kill", f"{LEAF}/control-2"), refused)
        self.holds(rule, replace(refused, receiver=f"{FAR}/recv"))

    def test_a_new_sender_with_only_a_peering_link_left_may_say_not_sent(self) -> None:
        peering = Link(f"{LEAF}#3", f"{FAR}#2", f"{LEAF}/router-A", f"{FAR}/router-A", "PEER", 1)
        topology = replace(TOPOLOGY, links=[*TOPOLOGY.links, peering], denied={})

        def broken(outcome: str, *cuts: int) -> bool:
            message = replace(MESSAGE, receiver=f"{FAR}/recv", warm=False, outcome=outcome)
            record = case(message, *(fault("cut", f"{LEAF}#{n}") for n in cuts))
            return bool(failover.new_senders_get_through(replace(record, topology=topology)).breaks)

        self.assertFalse(broken("refuse", 1, 2))
        self.assertTrue(broken("unknown", 1, 2))
        self.assertTrue(broken("refuse", 1))

    def test_dead_links_leave_lookups(self) -> None:
        rule, cut = failover.dead_links_leave_lookups, fault("cut", f"{LEAF}#1")
        self.holds(rule, cut, SEGMENT, lookup(104, "s"), lookup(110), lookup(121, "s"))
        self.breaks(rule, "offered", cut, SEGMENT, lookup(106, "s"))
        self.breaks(rule, "offered", fault("kill", f"{LEAF}/router-A"), SEGMENT, lookup(106, "s"))
        self.breaks(rule, "offered", fault("drain", f"{LEAF}#1"), SEGMENT, lookup(106, "s"))
        ban = Fault("ban", 100, 100, 120, options={"member": LEAF})
        self.breaks(rule, "offered", ban, SEGMENT, lookup(106, "s"))
        listing = Listing(LEAF, CORE, 106, 107, [OfferedPath([], [f"{LEAF}#1"], "", 0)])
        self.breaks(rule, "offered", cut, listing)

    def test_running_replicas_reply(self) -> None:
        rule, silent = replies.running_replicas_reply, lookup(110, outcome="deadline_exceeded")
        self.holds(rule, fault("pause", REPLICA), silent)
        self.breaks(rule, "neither", silent)
        self.breaks(rule, "retry time", lookup(110, outcome="busy"))
        self.breaks(rule, "late", replace(lookup(110), end=112.1))

    def test_busy_ends(self) -> None:
        stuck = replace(lookup(110, outcome="busy"), first_try=104)
        self.holds(replies.busy_ends, stuck, fault("isolate", REPLICA))
        self.breaks(replies.busy_ends, "still busy", stuck, fault("kill", f"{LEAF}/control-2"))
        stuck.replica = f"{CORE}/control-1"
        routers = [fault("pause", f"{CORE}/router-{tag}") for tag in "AB"]
        self.holds(replies.busy_ends, stuck, *routers)
        self.breaks(replies.busy_ends, "still busy", stuck, routers[0])

    def test_no_path_is_true(self) -> None:
        rule, cuts = replies.no_path_is_true, [fault("cut", f"{LEAF}#{n}") for n in (1, 2)]
        self.holds(rule, lookup(110, "s"), lookup(110, outcome="partial"))
        self.holds(rule, *cuts, lookup(110), replace(lookup(110), shelf="core:1"))
        for shelf in ("up", "core:2", f"down:{LEAF}"):
            self.breaks(rule, "not marked partial", cuts[0], replace(lookup(110), shelf=shelf))
        refused = replace(MESSAGE, outcome="refuse", remark=": the policy forbids every path")
        self.breaks(rule, "path exists", refused)
        self.breaks(rule, "path exists", Listing(LEAF, CORE, 0, 1, [], "no path to it exists"))
        self.holds(rule, replace(refused, receiver=f"{FAR}/recv"))
        self.holds(rule, replace(refused, remark=": no path server answered in time"))
        self.holds(rule, replace(refused, remark=f": no path to {CORE} is known yet"))
        for_now = ": for now the policy forbids all that are left, but a detour may still come"
        self.holds(rule, replace(refused, remark=for_now))

    def test_everything_recovers(self) -> None:
        self.holds(replies.everything_recovers, Checkup(REPLICA, 0, ""))
        self.breaks(replies.everything_recovers, "partial", Checkup(REPLICA, 0, "partial"))

    def test_delivered_once_and_intact(self) -> None:
        rule, silent = delivery.delivered_once_and_intact, replace(MESSAGE, outcome="silent")
        self.holds(rule, MESSAGE, DELIVERY)
        self.holds(rule, replace(MESSAGE, outcome="unknown"))
        self.holds(rule, silent, fault("kill", MESSAGE.sender))
        self.breaks(rule, "more than once", MESSAGE, DELIVERY, DELIVERY)
        self.breaks(rule, "not delivered", MESSAGE)
        self.breaks(rule, "not sent", replace(MESSAGE, outcome="refuse"), DELIVERY)
        self.breaks(rule, "never learned", silent)
        self.breaks(rule, "nobody sent", MESSAGE, replace(DELIVERY, name="other bytes"))
        self.breaks(rule, "nobody sent", MESSAGE, replace(DELIVERY, receiver=f"{FAR}/host-1"))

    def test_senders_learn_in_time(self) -> None:
        rule, late = delivery.senders_learn_in_time, replace(MESSAGE, end=107.1, outcome="unknown")
        self.holds(rule, replace(late, end=106.9))
        self.holds(rule, late, fault("pause", MESSAGE.sender))
        self.breaks(rule, "6.10", late, fault("pause", MESSAGE.receiver))

    def test_messages_obey_the_policy(self) -> None:
        rule, home = delivery.messages_obey_the_policy, [f"{LEAF}#1"]
        self.holds(rule, replace(MESSAGE, paths=[home]))
        self.breaks(rule, FAR, replace(MESSAGE, paths=[home, [*home, f"{CORE}#3"]]))
        detour = [f"{CORE}#3", f"{FAR}#1", f"{CORE}#1"]
        self.breaks(rule, "again", replace(MESSAGE, sender=f"{CORE}/host-1", paths=[detour]))

    def test_tunnels(self) -> None:
        reset = replace(TRANSFER, echoed=5, error="reset")
        self.holds(delivery.tunnels_keep_bytes, TRANSFER, reset)
        self.breaks(delivery.tunnels_keep_bytes, "changed", replace(TRANSFER, intact=False))
        self.breaks(delivery.tunnels_keep_bytes, "cut short", replace(TRANSFER, echoed=5))
        self.holds(delivery.tunnels_outlast_faults, TRANSFER)
        self.breaks(delivery.tunnels_outlast_faults, "reset", reset)

    def test_a_ban_excuses_only_its_member_and_must_shut_it_out(self) -> None:
        ban = Fault("ban", 100, 100, 120, options={"member": LEAF})
        rule, reset = delivery.tunnels_outlast_faults, replace(TRANSFER, end=124, error="reset")
        self.holds(rule, ban, reset)
        self.breaks(rule, "reset", ban, replace(reset, end=125.1))
        self.breaks(rule, "reset", ban, replace(reset, source=FAR))
        local = Message("m", f"{LEAF}/send", f"{LEAF}/recv", 106, 107, "refuse")
        self.holds(failover.new_senders_get_through, ban, local)
        self.breaks(failover.new_senders_get_through, "not ack", local)
        rule = delivery.banned_members_are_shut_out
        self.holds(rule, ban, local, replace(local, start=104, outcome="ack"))
        self.breaks(rule, "passed", ban, replace(local, outcome="ack"))
        self.breaks(rule, "passed", ban, replace(TRANSFER, start=106, end=107))

    def test_nothing_crashes(self) -> None:
        gone = Sample(REPLICA, 7, 110, None)
        self.holds(health.nothing_crashes, gone, fault("kill", REPLICA))
        self.breaks(health.nothing_crashes, "not running", gone)
        self.breaks(health.nothing_crashes, "panic", Trouble(0, "a panic"))

    def test_memory_stays_flat(self) -> None:
        times, rule = range(0, 1800, 10), health.memory_stays_flat
        self.holds(rule, *(Sample(REPLICA, 7, at, 5000 + min(at, 300)) for at in times))
        self.breaks(rule, "control grows", *(Sample(REPLICA, 7, at, 5000 + 2 * at) for at in times))
        hidden = (Sample(REPLICA, 7, at, 30_000 + at, 3000 + at) for at in times)
        self.breaks(rule, "control grows", *hidden)


class Stalls(unittest.TestCase):
    def code(self, *entries: Entry) -> int:
        return verdict.exit_code(verdict.judge(case(*entries)))

    def test_a_stall_sets_lateness_apart_but_never_a_wrong_answer(self) -> None:
        late, stall = replace(DELIVERY, at=103), Stall(101, 102)
        self.assertEqual(self.code(MESSAGE, DELIVERY, stall), 0)
        self.assertEqual(self.code(MESSAGE, late, Stall(50, 52)), 1)
        self.assertEqual(self.code(MESSAGE, late, stall), 3)
        self.assertEqual(self.code(MESSAGE, DELIVERY, DELIVERY, stall), 1)

    def test_a_surge_lifts_the_limits_on_time_for_five_seconds_and_nothing_else(self) -> None:
        late = replace(DELIVERY, at=103)
        self.assertEqual(self.code(MESSAGE, late, Fault("surge", 93, 93, 97)), 0)
        self.assertEqual(self.code(MESSAGE, late, Fault("surge", 91, 91, 95)), 1)
        self.assertEqual(self.code(MESSAGE, DELIVERY, DELIVERY, Fault("surge", 99, 99, 103)), 1)
