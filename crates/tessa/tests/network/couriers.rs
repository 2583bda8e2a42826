//! Calls with answers, in the library.

use tessa_endpoint::courier::{Answer, MAX_ANSWER};
use tessa_endpoint::{
    Courier, DEFAULT_TIMEOUT, Deadline, EndpointOptions, Host, Policy, Reply, Terms,
};

use crate::harness::{CARRIERS, Lab};

#[tokio::test]
async fn an_answer_takes_what_both_allow_and_an_end_without_a_courier_gets_the_reply() {
    let lab = Lab::up(CARRIERS);
    let open = async |member, policy| {
        let options =
            EndpointOptions { policy: Policy::parse(policy).unwrap(), ..Default::default() };
        Courier::open(&Host::open(lab.net(member)).unwrap(), options).await.unwrap()
    };
    let alice = open("1-10", "acl: ['- 1-1', '- 1-2', '+']").await;
    let bob = open("1-11", "sequence: '1-11 (1-1|1-4) 1-10'").await;
    let (to, reply) = (bob.endpoint().address(), Reply::new(b"booked").unwrap());
    let terms = || Terms { label: "label".into(), ..Terms::by(Deadline::after(DEFAULT_TIMEOUT)) };
    let answer = async || {
        let pending = bob.recv().await.unwrap();
        assert_eq!(pending.message.label, "label");
        let echo = Answer::new("text/x", pending.message.body.clone());
        bob.answer(pending, reply.clone(), &echo).await;
    };
    for len in [0, 1, MAX_ANSWER] {
        let answered = tokio::join!(alice.call(to, vec![7; len], terms()), answer()).0.unwrap();
        assert_eq!(answered.reply, reply);
        let Some(Answer::Given { kind, body, networks, .. }) = &answered.answer else {
            panic!("{answered:?}")
        };
        assert_eq!((&**kind, &**body), ("text/x", &*vec![7; len]));
        assert_eq!(
            Vec::from_iter(networks.iter().map(|it| it.to_string())),
            ["1-11", "1-4", "1-10"]
        );
    }
    let (plain, ()) = tokio::join!(alice.endpoint().call(to, "x", terms()), answer());
    assert_eq!(plain.result, Ok(reply));
}

#[tokio::test]
async fn a_call_that_is_dropped_is_sent_no_more() {
    let lab = Lab::up(CARRIERS);
    let [near, far] = ["1-10", "1-11"].map(|member| Host::open(lab.net(member)).unwrap());
    let alice = Courier::open(&near, Default::default()).await.unwrap();
    let bob = Courier::open(&far, Default::default()).await.unwrap();
    let call = |body| {
        alice.call(bob.endpoint().address(), body, Terms::by(Deadline::after(4 * DEFAULT_TIMEOUT)))
    };
    // Its lookup and its handshake give the withdrawal a start, and so do its ten thousand packets.
    tokio::select! {
        biased;
        _ = call(vec![7; 16_000_000]) => unreachable!(),
        () = async {} => {}
    }
    let receive = async { bob.recv().await.unwrap().acknowledge().body.len() };
    let (kept, len) = tokio::join!(call(vec![7; 16_000_001]), receive);
    assert_eq!((kept.map(drop), len), (Ok(()), 16_000_001));
}
