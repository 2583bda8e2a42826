//! `listed_networks_only`, `policy_respected`, `failover_1s` and `revoked_excluded_5s`.

use serde_json::{Value, json};

use crate::{History, at};

/// A packet whose header lists the cores of the domains `route`, on its way to the hop at
/// `towards`, seen leaving `from`.
fn crossing(route: &[u16], towards: u8, from: (&str, u16)) -> Value {
    let mut header = vec![0, 0, 0, 0, 17, 0, 0, 0, 1, 0, 0, 0];
    for domain in [route[route.len() - 1], route[0]] {
        header.extend((u64::from(domain) << 48 | 1).to_be_bytes());
    }
    header.extend([0; 8]);
    header.extend((u32::from(towards) << 24 | (route.len() as u32) << 12).to_be_bytes());
    header.extend([1, 0, 0, 0, 0, 0, 0, 0]);
    let padded = [&[0], route, &[0]].concat();
    for hop in padded.windows(3) {
        header.extend([0, hop[0], hop[2], 0, 0, 0].into_iter().flat_map(u16::to_be_bytes));
    }
    json!({"type": "crossing", "from": from, "digest": 7, "header": hex::encode(header), "returning": false})
}

#[test]
fn listed_networks_only_is_broken_by_a_detour() {
    let round = History::new().with(1, crossing(&[1, 3, 2], 1, ("1-1", 3)));
    round.with(2, crossing(&[1, 3, 2], 2, ("3-1", 2))).keeps("listed_networks_only");
    History::new().with(1, crossing(&[1, 2], 1, ("1-1", 3))).breaks("listed_networks_only");
}

#[test]
fn listed_networks_only_is_broken_by_a_packet_that_outlives_its_bad_hop() {
    let mut altered = crossing(&[1, 3, 2], 1, ("1-1", 3));
    altered["bad_hop"] = 1.into();
    let ended = History::new().with(1, altered);
    assert_eq!(
        ended.clone().keeps("listed_networks_only").promises.listed_networks_only.checked,
        2
    );
    ended.with(2, crossing(&[1, 3, 2], 2, ("3-1", 2))).breaks("listed_networks_only");
}

#[test]
fn policy_respected_is_broken_by_what_the_links_see_or_the_sender_admits() {
    History::new().with(1, crossing(&[2, 1], 1, ("2-1", 1))).keeps("policy_respected");
    let mut forbidden = crossing(&[2, 3, 1], 1, ("2-1", 3));
    History::new().with(1, forbidden.clone()).breaks("policy_respected");
    let transmit = |path| json!({"type": "transmit", "flow": 1, "seq": 0, "path": path});
    History::new().with(1, transmit(2)).with(2, transmit(3)).breaks("policy_respected");

    History::new().with(1, crossing(&[1, 3, 1], 1, ("1-1", 3))).breaks("policy_respected");

    // A receipt travels within the policy of the message's sender.
    forbidden["returning"] = true.into();
    History::new().with(1, forbidden).keeps("policy_respected");
    let mut receipt = crossing(&[1, 3, 2], 1, ("1-1", 3));
    receipt["returning"] = true.into();
    History::new().with(1, receipt).breaks("policy_respected");
}

#[test]
fn failover_1s_is_broken_by_a_late_or_refused_message() {
    let before = History::new().delivered(0, 8000, 0, 8010).cut();
    let event = &before.clone().delivered(1, 14_000, 1, 14_900).keeps("failover_1s").events[0];
    assert_eq!((event.endpoints_hit, event.worst_delay), (Some(1), Some(900_000_000)));
    before.clone().delivered(1, 14_000, 1, 15_100).breaks("failover_1s");
    assert!(before.clone().delivered(1, 15_100, 1, 17_000).verdict().promises.held());
    let refused = before.message(11_000, "send", 1, 11_000).message(11_000, "refuse", 1, 11_000);
    assert_eq!(refused.breaks("failover_1s").events[0].worst_delay, Some(30_000_000_000));
}

#[test]
fn failover_1s_excuses_a_flow_whose_policy_leaves_it_no_path() {
    let line = |kind| json!({"type": kind, "flow": 1, "seq": 0, "due": at(11_000), "size": 0});
    let history = History::new().cut().with(11_000, line("send")).with(11_000, line("refuse"));
    assert!(history.verdict().promises.held());
}

#[test]
fn failover_1s_is_broken_by_a_flow_that_stays_on_a_lossy_link() {
    let lossy = json!({"type": "event", "do": "degrade", "links": [0], "harm": "lossy"});
    let resend = json!({"type": "transmit", "flow": 0, "seq": 1, "path": 1, "lost": {"t": at(12_000), "path": 0}});
    let history = History::new().with(10_000, lossy).delivered(0, 10_100, 0, 10_110);
    let history = history.delivered(1, 12_000, 0, 12_200).with(12_100, resend);
    let left = history.clone().delivered(2, 12_800, 0, 12_810).keeps("failover_1s");
    assert_eq!(left.events[0].moved_off, Some(800_000_000));
    history.delivered(2, 13_100, 0, 13_110).breaks("failover_1s");
}

#[test]
fn revoked_excluded_5s_is_broken_by_an_answer_that_still_holds_the_link() {
    let probe = |holds: &[usize]| json!({"by": "checker", "about": [0], "holds": holds});
    let history = History::new().cut().lookup(14_900, 15_200, probe(&[0]));
    let in_time = history.clone().lookup(15_300, 15_310, probe(&[])).keeps("revoked_excluded_5s");
    assert_eq!(in_time.events[0].excluded, Some(4_900_000_000));
    history.lookup(15_300, 15_310, probe(&[0])).breaks("revoked_excluded_5s");
}

#[test]
fn a_cut_from_outside_must_leave_lookups_for_as_long_as_it_was_seen() {
    let offered_until = |seen| {
        let cut = json!({"type": "outside", "links": [0], "harm": "cut"});
        let probe = |holds: &[usize]| json!({"by": "checker", "about": [0], "holds": holds});
        (History::new().with(20_000, cut).lookup(25_100, 25_110, probe(&[])))
            .lookup(26_000, 26_010, probe(&[0]))
            .with(26_250, json!({"type": "outside_end", "index": 0, "seen": at(seen)}))
    };
    offered_until(26_000).keeps("revoked_excluded_5s");
    offered_until(26_020).breaks("revoked_excluded_5s");
}

#[test]
fn a_pause_from_outside_excuses_only_its_own_replica_and_time() {
    let silent_at = |start, paused: &str| {
        History::new()
            .with(3_000, json!({"type": "outside", "stopped": [paused]}))
            .with(6_000, json!({"type": "outside_end", "index": 0}))
            .lookup(start, start + 2_100, json!({"outcome": "unanswered"}))
            .lookup(30_000, 30_100, json!({"outcome": "answered"}))
    };
    silent_at(4_000, "1-1/control-1").keeps("busy_when_overloaded");
    silent_at(4_000, "1-1/control-2").breaks("busy_when_overloaded");
    silent_at(9_000, "1-1/control-1").breaks("busy_when_overloaded");
}

/// Link 0 suffers `harm` from 10 s on, and flow 0 loses a message on it at each of these times.
fn losing(harm: &str, times: &[u64]) -> History {
    let fault = json!({"type": "event", "do": "degrade", "links": [0], "harm": harm});
    (0..).zip(times).fold(History::new().with(10_000, fault), |history, (seq, &ms)| {
        let resend = json!({"type": "transmit", "flow": 0, "seq": seq, "path": 1, "lost": {"t": at(ms), "path": 0}});
        history.delivered(seq, ms, 0, ms + 200).with(ms + 100, resend)
    })
}

#[test]
fn failover_1s_is_broken_by_a_flow_that_returns_to_a_link_that_drops_large_packets() {
    losing("unusable", &[10_100, 11_000]).keeps("failover_1s");
    losing("unusable", &[10_100, 14_000]).breaks("failover_1s");
}

#[test]
fn a_stopped_end_excuses_only_the_time_on_a_failed_link_that_is_near_it() {
    let paused_at = |ms| {
        losing("lossy", &[20_000, 23_000])
            .with(ms, json!({"type": "outside", "stopped": ["2-1/host-1"]}))
            .with(ms + 50, json!({"type": "outside_end", "index": 0}))
    };
    assert!(paused_at(22_000).verdict().promises.held());
    assert!(paused_at(16_000).verdict().promises.held());
    paused_at(14_000).breaks("failover_1s");
    paused_at(32_000).breaks("failover_1s");
}

#[test]
fn busy_when_overloaded_is_broken_by_an_unknown_that_no_fault_explains() {
    let unknown = |history: History| history.sent(0, 25_000).message(30_000, "unknown", 0, 25_000);
    let stopped = |node| json!({"type": "outside", "stopped": [node]});
    let cut = |links| json!({"type": "outside", "links": links, "harm": "cut"});
    unknown(History::new()).breaks("busy_when_overloaded");
    unknown(History::new().with(24_000, stopped("3-1/host-1"))).breaks("busy_when_overloaded");
    unknown(History::new().with(24_000, stopped("2-1/host-1"))).keeps("busy_when_overloaded");
    unknown(History::new().with(19_000, cut(json!([0])))).keeps("busy_when_overloaded");
    unknown(History::new().with(19_000, cut(json!([2])))).breaks("busy_when_overloaded");
    let impaired = |harm| json!({"type": "outside", "impaired": ["2-1/host-1"], "harm": harm});
    unknown(History::new().with(24_000, impaired("slight"))).breaks("busy_when_overloaded");
    unknown(History::new().with(24_000, impaired("unusable"))).keeps("busy_when_overloaded");
    unknown(History::new().with(1_000, cut(json!([0])))).breaks("busy_when_overloaded");
    unknown(History::new().with(1_000, cut(json!([0, 1])))).keeps("busy_when_overloaded");
}

#[test]
fn failover_1s_is_broken_by_a_flow_that_stays_on_a_link_that_was_cut_from_outside() {
    let last_use_at = |ms| {
        let history =
            History::new().with(20_000, json!({"type": "outside", "links": [0], "harm": "cut"}));
        let history = history.delivered(0, 20_100, 0, 20_300).delivered(1, ms, 0, ms + 200);
        history.with(25_000, json!({"type": "outside_end", "index": 0, "seen": at(24_750)}))
    };
    last_use_at(21_000).keeps("failover_1s");
    last_use_at(21_200).breaks("failover_1s");
    last_use_at(24_700).breaks("failover_1s");
    last_use_at(24_900).keeps("failover_1s");
}

#[test]
fn failover_1s_is_broken_by_a_late_or_failed_message_around_a_fault_from_outside() {
    let cut = |history: History, links: Value| {
        history.with(20_000, json!({"type": "outside", "links": links, "harm": "cut"}))
    };
    let late = |due, links| cut(History::new(), links).delivered(0, due, 1, due + 1_100);
    late(24_900, json!([0])).breaks("failover_1s");
    assert!(late(25_100, json!([0])).verdict().promises.held());
    assert!(late(24_900, json!([0, 1])).verdict().promises.held(), "it had no path");

    let refused = |due| History::new().message(due, "send", 0, due).message(due, "refuse", 0, due);
    cut(refused(19_100), json!([0])).breaks("failover_1s");
    assert!(cut(refused(18_900), json!([0])).verdict().promises.held());

    let sent = cut(History::new(), json!([0])).sent(0, 20_100);
    sent.clone().message(25_100, "unknown", 0, 20_100).breaks("failover_1s");
    let arrived = sent.message(20_300, "deliver", 0, 20_100);
    arrived.message(25_100, "unknown", 0, 20_100).keeps("failover_1s");
}
