//! Payments to `SERVICE@BIC`.

use serde_json::json;

use super::{after, bob};
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually};
use crate::names::{BIC, BOBS_ROOT, NAME, kill_replicas, name};

const TO: &str = "to=Pay%40bankdeffXXX";

#[track_caller]
fn await_told(gateway: &Gateway, words: &str) {
    eventually(30, words, || gateway.page(&format!("/v1/names/{NAME}")).1.contains(words));
}

#[test]
fn a_key_stays_one_payment_wherever_its_name_leads() {
    let (lab, [old, new]) = (Lab::up(SMALL), [(); 2].map(|()| Application::willing()));
    let ((first, by_address), alice) = (bob(&lab, &old, &[]), Gateway::start(&lab, ALICE, &[]));
    let second = Gateway::start(&lab, BOBS_ROOT, &["--deliver-to", &new.url]);
    let (status, reply) = alice.pay("early", TO);
    assert_eq!((status, &reply["name"]), (503, &json!(NAME)), "{reply}");
    assert!(reply["reason"].as_str().unwrap().contains("no member is known to have the BIC"));

    name(&lab, BOB, &["publish", NAME, &first.address, "--ahead"]).succeeds();
    name(&lab, BOBS_ROOT, &["publish", NAME, &second.address, "--ahead"]).succeeds();
    name(&lab, BOBS_ROOT, &["give", BIC, BOB]).succeeds();
    await_told(&alice, &first.address);
    assert_eq!([alice.pay("paid", TO).0, alice.pay("early", TO).0], [200, 503]);
    assert_eq!(
        [alice.pay("paid", &by_address).0, alice.pay("paid", "to=other@BANKDEFF").0],
        [200, 422]
    );
    assert_eq!(alice.pay("mixed", &format!("{TO}&{by_address}")).0, 400);

    name(&lab, BOBS_ROOT, &["give", BIC, BOBS_ROOT, "--move"]).succeeds();
    await_told(&alice, &second.address);
    assert_eq!(alice.pay("paid", &format!("{TO}&deadline={}", after(30.0))).1["to"], first.address);
    assert_eq!(alice.pay("early", &format!("{TO}&deadline={}", after(30.0))).0, 200);
    let lost_log = second.log_header();
    assert_eq!(alice.json(&format!("DELETE /v1/messages/paid?{TO}"), &[&lost_log]).0, 421);

    kill_replicas(&lab, ALICE);
    assert_eq!(alice.pay("alone", TO).0, 200);
    name(&lab, BOBS_ROOT, &["withdraw", BIC]).succeeds();
    await_told(&alice, "no member is known");
    assert_eq!([alice.pay("paid", TO).0, alice.pay("late", TO).0], [200, 503]);
    assert_eq!(alice.void(&format!("paid?{TO}")), "acknowledged");
    assert_eq!([old.texts(), new.texts()], [vec!["paid"], vec!["early", "alone"]]);
}

#[test]
fn a_try_goes_on_at_an_instance_that_is_published_meanwhile() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((bob, _), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let dead = bob.address.replace("/0", "/7");
    name(&lab, BOBS_ROOT, &["give", BIC, BOB]).succeeds();
    name(&lab, BOB, &["publish", NAME, &dead, "--ahead"]).succeeds();
    await_told(&alice, &dead);
    assert_eq!(alice.pay("key", &format!("{TO}&timeout=50&wait=0")).0, 202);
    name(&lab, BOB, &["publish", NAME, &bob.address, "--ahead"]).succeeds();
    assert_eq!(alice.outcome("key", 50), "acknowledged");
}

#[test]
fn a_stored_message_waits_for_its_name_and_ends_if_the_bic_moves() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((bob, _), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let (dead, far) = (Gateway::start(&lab, BOB, &[]), format!("deadline={}&wait=0", after(9e3)));
    name(&lab, BOBS_ROOT, &["give", BIC, BOB]).succeeds();
    for service in ["other@BANKDEFF", NAME] {
        name(&lab, BOB, &["publish", service, &dead.address, "--ahead"]).succeeds();
    }
    await_told(&alice, &dead.address);
    assert_eq!(alice.pay("kept", &format!("{TO}&{far}")).0, 202);
    assert_eq!(alice.pay("moved", &format!("to=other@BANKDEFF&{far}")).0, 202);
    assert_eq!(alice.pay("typo", &format!("to=none@BANKDEFF&{far}&priority=bulk")).0, 503);
    name(&lab, BOB, &["remove", NAME]).succeeds();
    await_told(&alice, "not known to publish");
    assert_eq!(alice.pay("kept", &format!("{TO}&deadline={}&wait=2", after(1e4))).0, 504);
    name(&lab, BOB, &["publish", NAME, &bob.address]).succeeds();
    assert_eq!(alice.outcome("kept", 50), "acknowledged");
    name(
        &lab,
        BOBS_ROOT,
        &["publish", "other@BANKDEFF", &format!("{BOBS_ROOT},10.0.0.1:1/0"), "--ahead"],
    )
    .succeeds();
    name(&lab, BOBS_ROOT, &["give", BIC, BOBS_ROOT, "--move"]).succeeds();
    assert_eq!(alice.outcome("moved", 50), "not_sent");
}
