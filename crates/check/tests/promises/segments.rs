//! `saved_segments_stay` and `only_valid_segments`.

use std::time::Duration;

use serde_json::{Value, json};
use tessa_path::testing::{Link, Net, ia};

use crate::{History, at};

fn saved(replicas: &[u8]) -> History {
    let line = json!({"type": "saved", "network": "1-1", "shelf": {"core": 2}, "segment": "ab",
                      "exits": [["2-1", 1]], "expiry": at(30_000), "replicas": replicas});
    History::new().with(1000, line)
}

#[test]
fn saved_segments_stay_is_broken_by_a_minority() {
    saved(&[0, 2]).keeps("saved_segments_stay");
    saved(&[2, 2]).breaks("saved_segments_stay");
}

#[test]
fn saved_segments_stay_is_broken_by_a_whole_answer_without_the_segment() {
    let whole = |segments: &[&str]| json!({"complete_for": {"core": 2}, "segments": segments});
    let kept = saved(&[0, 1]).lookup(12_000, 12_010, whole(&["ab"])).keeps("saved_segments_stay");
    assert_eq!(kept.promises.saved_segments_stay.checked, 2);
    let missing = |history: History| history.lookup(12_000, 12_010, whole(&["cd"]));
    missing(saved(&[0, 1])).breaks("saved_segments_stay");

    missing(saved(&[0, 1]).cut()).breaks("saved_segments_stay");

    // Partial, expired, withdrawn, and declared down.
    for excused in [
        saved(&[0, 1]).lookup(12_000, 12_010, json!({})),
        saved(&[0, 1]).lookup(29_000, 29_010, whole(&[])),
        missing(saved(&[0, 1])).with(11_990, json!({"type": "withdrawn", "segment": "ab"})),
        missing(saved(&[0, 1]))
            .with(12_100, json!({"type": "link_state", "network": "1-1", "down": [2]})),
        saved(&[0, 1]).lookup(
            12_000,
            12_010,
            json!({"complete_for": {"core": 2}, "down": [["1-1", 2]]}),
        ),
    ] {
        excused.keeps("saved_segments_stay");
    }
}

/// A segment of version (7, 7) that an answer at 12 s leaves out.
fn left_out() -> History {
    let line = json!({"type": "saved", "network": "1-1", "shelf": {"core": 2}, "segment": "ab",
                      "version": [7, 7], "keys": [4, 5],
                      "exits": [["2-1", 1]], "expiry": at(30_000), "replicas": [0, 1]});
    History::new().with(1000, line).lookup(12_000, 12_010, json!({"complete_for": {"core": 2}}))
}

#[test]
fn only_a_withdrawal_of_that_version_and_in_time_excuses_a_missing_segment() {
    let withdrawn = |up_to: u64| json!({"type": "withdrawn", "segment": "ab", "up_to": [7, up_to]});
    let much_later = || left_out().lookup(25_000, 25_010, json!({}));
    left_out().with(11_000, withdrawn(7)).keeps("saved_segments_stay");
    much_later().with(11_000, withdrawn(8)).keeps("saved_segments_stay");
    left_out().with(11_000, withdrawn(6)).breaks("saved_segments_stay");
    left_out().with(20_000, withdrawn(7)).breaks("saved_segments_stay");
}

#[test]
fn a_ban_excuses_only_what_its_member_signed_and_was_saved_before_the_lifting() {
    let ban = |network: &str, decided_at: u64, lifted: bool| json!({"type": "ban", "network": network, "decided_at": decided_at, "lifted": lifted});
    let banned = |network, decided_at| left_out().with(12_100, ban(network, decided_at, false));
    banned("2-1", at(11_000)).keeps("saved_segments_stay");
    banned("2-1", at(5_000)).with(12_100, ban("2-1", at(6_000), true)).keeps("saved_segments_stay");
    banned("2-1", 1).with(12_100, ban("2-1", 2, true)).breaks("saved_segments_stay");
    banned("2-1", at(12_050)).breaks("saved_segments_stay");
    banned("2-2", at(11_000)).breaks("saved_segments_stay");
}

#[test]
fn a_revoked_key_excuses_only_what_it_has_signed() {
    let revoked = |key: u32, ms: u64| {
        left_out().with(12_100, json!({"type": "key_revoked", "key": key, "decided_at": at(ms)}))
    };
    revoked(5, 11_000).keeps("saved_segments_stay");
    revoked(5, 12_050).breaks("saved_segments_stay");
    revoked(6, 900).breaks("saved_segments_stay");
}

#[test]
fn a_link_state_that_only_one_replica_held_excuses_for_a_moment() {
    let state = |number: u64, down: &[u16]| json!({"type": "link_state", "network": "2-1", "number": number, "down": down});
    let overtaken = |ms| left_out().with(500, state(2, &[])).with(ms, state(1, &[1]));
    overtaken(11_990).keeps("saved_segments_stay");
    overtaken(600).breaks("saved_segments_stay");
    overtaken(20_000).breaks("saved_segments_stay");
    left_out().with(500, state(2, &[1])).with(600, state(1, &[])).keeps("saved_segments_stay");
}

#[test]
fn a_link_that_is_signed_up_excuses_no_longer_than_a_report_counts() {
    let state = |down: &[u16]| json!({"type": "link_state", "network": "2-1", "down": down});
    let up_at = |ms, answer| {
        saved(&[0, 1]).with(2000, state(&[1])).with(ms, state(&[])).lookup(12_000, 12_010, answer)
    };
    let whole = json!({"complete_for": {"core": 2}});
    up_at(8_700, whole.clone()).keeps("saved_segments_stay");
    up_at(8_600, whole).breaks("saved_segments_stay");
    let behind = json!({"complete_for": {"core": 2}, "down": [["2-1", 1]]});
    up_at(8_600, behind).breaks("saved_segments_stay");
}

#[test]
fn a_missing_segment_is_reported_with_what_tells_a_loss_from_a_revocation() {
    let state = |down: &[u16]| json!({"type": "link_state", "network": "2-1", "down": down});
    let verdict = (left_out().with(1100, state(&[1])).with(1200, state(&[])))
        .lookup(12_500, 12_510, json!({"complete_for": {"core": 2}, "segments": ["ab"]}))
        .breaks("saved_segments_stay");
    let example = &verdict.promises.saved_segments_stay.examples[0];
    for evidence in [
        "saved at -11000 ms by replicas [0, 1]",
        "last served it at +500 ms",
        "2-1#1 was down from -10900 ms to -10800 ms",
        "no withdrawal",
    ] {
        assert!(example.contains(evidence), "{example}");
    }
}

/// Adds the TRCs and chains that `net` has now.
fn trusting(mut history: History, ms: u64, net: &Net) -> History {
    for domain in net.domains.values() {
        history = history.with(ms, json!({"type": "trc", "der": hex::encode(domain.trc().raw())}));
        for chain in domain.chains() {
            let der = [&chain.member().raw()[..], chain.ca().raw()].concat();
            history = history.with(ms, json!({"type": "chain", "der": hex::encode(der)}));
        }
    }
    history
}

/// A network of two cores, and a segment between them as a line of history.
fn beaconed() -> (Net, Vec<u8>) {
    let mut net = Net::new(&[Link::core(ia("1-1"), ia("2-1"))]);
    let bytes = net.segment(&[ia("1-1"), ia("2-1")]).bytes().to_vec();
    (net, bytes)
}

fn passed_on(bytes: &[u8]) -> Value {
    json!({"type": "segment", "node": "2-1/host-1", "bytes": hex::encode(bytes)})
}

#[test]
fn only_valid_segments_is_broken_by_forgery_tampering_or_expiry() {
    let (net, genuine) = beaconed();
    let history = trusting(History::new(), 0, &net);
    history.clone().with(1000, passed_on(&genuine)).keeps("only_valid_segments");
    history.clone().with(86_400_000, passed_on(&genuine)).breaks("only_valid_segments");
    history.clone().with(1000, passed_on(&beaconed().1)).breaks("only_valid_segments");
    for place in (0..genuine.len()).step_by(7) {
        let mut tampered = genuine.clone();
        tampered[place] ^= 1;
        history.clone().with(1000, passed_on(&tampered)).breaks("only_valid_segments");
    }
}

#[test]
fn only_valid_segments_is_broken_by_an_old_root_5_s_after_a_rollover() {
    for new_keys in [false, true] {
        let (mut net, old) = beaconed();
        let rollover = json!({"type": "event", "do": "rollover", "momentary": true,
                              "rollover": {"domain": 1, "grace": 0, "new_keys": new_keys}});
        let history = trusting(History::new(), 0, &net).with(10_000, rollover);
        let then = net.now + Duration::from_secs(10);
        net.domains.get_mut(&1).unwrap().roll_over(Duration::ZERO, new_keys, then).unwrap();
        let history = trusting(history, 11_000, &net);
        history.clone().with(14_900, passed_on(&old)).keeps("only_valid_segments");
        let late = history.with(15_100, passed_on(&old));
        if new_keys {
            late.breaks("only_valid_segments")
        } else {
            late.keeps("only_valid_segments")
        };
    }
}
