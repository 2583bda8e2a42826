//! Stored messages, and their order.

use std::sync::atomic::Ordering::Relaxed;

use super::keys::busy_at_first;
use super::{after, bob};
use crate::harness::http::Gateway;
use crate::harness::{ALICE, Lab, SMALL};

#[test]
fn a_far_deadline_alone_stores_a_chain_which_outlasts_a_restart_and_can_be_cut() {
    let (lab, (application, is_free)) = (Lab::up(SMALL), busy_at_first());
    let state = tempfile::tempdir().unwrap();
    let start = || Gateway::start(&lab, ALICE, &["--state", state.path().to_str().unwrap()]);
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), start());
    let stored = format!("{to}&wait=0&deadline={}", after(3600.0));
    for (key, lead) in [("4", "3"), ("3", "2"), ("2", "1+%26"), ("1 &", ""), ("5", "4")] {
        let (status, reply) = alice.pay(key, &format!("{stored}&priority=bulk&after={lead}"));
        assert_eq!((status, reply["stored"].as_bool()), (202, Some(true)), "{reply}");
    }
    let (status, reply) = alice.pay("timed", &format!("{stored}&timeout=60&after=3"));
    assert_eq!((status, reply["stored"].as_bool()), (202, None), "{reply}");
    assert_eq!(alice.pay("own", &format!("{stored}&after=own")).0, 400);

    drop(alice);
    let alice = start();
    assert_eq!(alice.void("4"), "not_sent");
    is_free.store(true, Relaxed);
    let statuses = ["3", "5", "timed"].map(|key| alice.pay(key, &format!("{to}&wait=30")).0);
    assert_eq!(statuses, [200, 503, 503]);
    let again =
        |more: &str, time| alice.pay("5", &format!("{to}&deadline={}{more}", after(time))).0;
    assert_eq!([again("", 4000.0), again("&after=3", 5000.0)], [503, 200]);
    let mut texts = application.texts();
    texts.dedup();
    assert_eq!(texts, ["1 &", "2", "3", "5"]);
}
