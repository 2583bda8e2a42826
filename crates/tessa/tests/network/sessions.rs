//! The async API on a running network: deadlines, answers, restarts and planned stops.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tessa_endpoint::{
    Address, Deadline, Endpoint, EndpointOptions, Host, HostError, HostOptions, Message, NotSent,
    Pending, Refusal, Reply, SendError, SendOptions, Terms, Unknown,
};
use tokio::time::{sleep, timeout};

use crate::harness::{Lab, PAIR};

const SECOND: Duration = Duration::from_secs(1);

async fn open(lab: &Lab, network: &str, at: Option<Address>) -> Arc<Endpoint> {
    let options = HostOptions { bind: at.map(|it| it.host), ..Default::default() };
    let host = Host::open_with(lab.net(network), options).unwrap();
    Arc::new(host.endpoint(Default::default()).await.unwrap())
}

/// Two endpoints, with a session from the first to the second.
async fn pair(lab: &Lab) -> (Arc<Endpoint>, Arc<Endpoint>) {
    let (alice, bob) = (open(lab, "1-1", None).await, open(lab, "1-2", None).await);
    alice.connect(bob.address(), 10 * SECOND).await.unwrap();
    (alice, bob)
}

async fn take(endpoint: &Endpoint) -> Result<Message, HostError> {
    endpoint.recv().await.map(Pending::acknowledge)
}

/// DS-4.
#[tokio::test]
async fn a_message_that_is_received_and_then_lost_is_not_acknowledged() {
    let lab = Lab::up(PAIR);
    let (alice, bob) = pair(&lab).await;
    let lose = async { drop(bob.recv().await.unwrap()) };
    let (outcome, ()) = tokio::join!(alice.send(bob.address(), "pay"), lose);
    assert!(matches!(outcome, Err(SendError::Unknown(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_stalled_receiver_is_not_handed_what_its_sender_gave_up_on() {
    let lab = Lab::up(PAIR);
    let (alice, bob) = pair(&lab).await;
    let untaken = alice.send_within(bob.address(), "untaken", 4 * SECOND).await;
    assert_eq!(untaken.unwrap_err(), SendError::NotSent(NotSent::Busy));

    let began = SystemTime::now();
    let (outcome, pending) =
        tokio::join!(alice.send_within(bob.address(), "late", SECOND), bob.recv());
    let pending = pending.unwrap();
    assert_eq!(pending.message.body, "late");
    let Err(SendError::Unknown(unsettled)) = outcome else { panic!("{outcome:?}") };
    assert_eq!((unsettled.why, unsettled.paths.len()), (Unknown::TimedOut, 1));
    assert!(unsettled.safe_from >= began + 3 * SECOND && unsettled.wait() <= 2 * SECOND);
    sleep(unsettled.wait()).await;
    assert!(!pending.still_holds());

    let options = SendOptions { label: "text/plain".into(), ..Default::default() };
    let (sent, message) = tokio::join!(alice.send_with(bob.address(), "next", options), take(&bob));
    let (_, message) = (sent.unwrap(), message.unwrap());
    assert_eq!((&message.label[..], &message.body[..]), (&b"text/plain"[..], &b"next"[..]));
    assert_eq!(message.networks[..], [alice.address().isd_as, bob.address().isd_as]);
    assert!(message.limit <= Instant::now() + 7 * SECOND);

    let decline = async { bob.recv().await.unwrap().decline() };
    let (sent, ()) = tokio::join!(alice.send(bob.address(), "unwanted"), decline);
    assert_eq!(sent.unwrap_err(), SendError::NotSent(NotSent::Declined(Refusal::ByApplication)));
}

#[tokio::test]
async fn a_receiver_that_is_replaced_under_load_leaves_none_unknown_and_none_twice() {
    let lab = Lab::up(PAIR);
    let (alice, mut bob) = pair(&lab).await;
    let to = bob.address();
    let sending = tokio::spawn(async move {
        let mut sends = tokio::task::JoinSet::new();
        for number in 0..1500u32 {
            let alice = Arc::clone(&alice);
            sends
                .spawn(async move { alice.send_within(to, number.to_string(), 20 * SECOND).await });
            sleep(Duration::from_millis(1)).await;
        }
        sends.join_all().await
    });
    let mut received: Vec<u32> = Vec::new();
    while received.len() < 1500 {
        let message = timeout(20 * SECOND, take(&bob)).await.unwrap().unwrap();
        received.push(str::from_utf8(&message.body).unwrap().parse().unwrap());
        if [200, 1000].contains(&received.len()) {
            // Some wait in its queue by now.
            sleep(Duration::from_millis(20)).await;
            bob.close().await;
            assert_eq!(take(&bob).await, Err(HostError::Closed));
            drop(bob);
            bob = open(&lab, "1-2", Some(to)).await;
        }
    }
    sending.await.unwrap().into_iter().for_each(|outcome| drop(outcome.unwrap()));
    received.sort_unstable();
    assert!(received.into_iter().eq(0..1500));
}

#[tokio::test]
async fn a_deadline_that_passed_before_the_call_is_not_moved_and_a_refusal_names_its_paths() {
    let lab = Lab::up(PAIR);
    let (alice, bob) = pair(&lab).await;
    let terms = Terms::by(Deadline::after(SECOND / 100));
    sleep(SECOND / 50).await;
    let report = alice.send_by(bob.address(), "late", terms).await;
    assert_eq!(report.result.unwrap_err(), SendError::NotSent(NotSent::Late));
    assert!(report.paths.is_empty());

    let deadline = Deadline::after(20 * SECOND);
    let decline = async {
        let pending = bob.recv().await.unwrap();
        let permit = pending.permit();
        assert!(pending.still_holds() && pending.message.body == "unwanted");
        assert!(permit.answer_by < deadline && permit.hand_over_by < deadline + SECOND);
        pending.decline();
    };
    let (report, ()) =
        tokio::join!(alice.send_by(bob.address(), "unwanted", Terms::by(deadline)), decline);
    assert!(matches!(report.result, Err(SendError::NotSent(NotSent::Declined(_)))));
    assert_eq!(report.paths.len(), 1);
}

#[tokio::test]
async fn a_recv_that_nobody_polls_holds_up_neither_another_nor_close() {
    let lab = Lab::up(PAIR);
    let (alice, bob) = pair(&lab).await;
    let mut idle = std::pin::pin!(take(&bob));
    assert!(timeout(SECOND / 100, &mut idle).await.is_err());
    let exchange = async { tokio::join!(alice.send(bob.address(), "next"), take(&bob)) };
    let (sent, received) = timeout(20 * SECOND, exchange).await.unwrap();
    assert!(sent.is_ok() && received.is_ok());
    timeout(20 * SECOND, bob.close()).await.unwrap();
    assert_eq!(idle.await, Err(HostError::Closed));
}

#[tokio::test]
async fn a_second_close_waits_for_the_first() {
    let lab = Lab::up(PAIR);
    let (alice, bob) = pair(&lab).await;
    let stop = async {
        let pending = bob.recv().await.unwrap();
        for _ in 0..2 {
            assert!(timeout(SECOND / 10, bob.close()).await.is_err(), "an answer is still owed");
        }
        pending.acknowledge();
        bob.close().await;
    };
    tokio::join!(alice.send(bob.address(), "last"), stop).0.unwrap();
}

#[tokio::test]
async fn each_connect_tries_for_its_own_timeout() {
    let lab = Lab::up(PAIR);
    let alice = open(&lab, "1-1", None).await;
    for is_short_first in [true, false] {
        let host = Host::open(lab.net("1-2")).unwrap();
        let to =
            Address { endpoint: 1, ..host.endpoint(Default::default()).await.unwrap().address() };
        let short = async {
            assert!(alice.connect(to, SECOND / 4).await.is_err());
            let options = EndpointOptions { number: Some(1), ..Default::default() };
            host.endpoint(options).await.unwrap()
        };
        let long = alice.connect(to, 20 * SECOND);
        let (_bob, result) = match is_short_first {
            true => tokio::join!(biased; short, long),
            false => {
                let (result, bob) = tokio::join!(biased; long, short);
                (bob, result)
            }
        };
        assert_eq!(result, Ok(()));
    }
}

#[tokio::test]
async fn a_call_gets_its_reply_and_never_reaches_an_endpoint_that_answers_none() {
    let lab = Lab::up(PAIR);
    let (alice, plain) = pair(&lab).await;
    let options = EndpointOptions { answers_calls: true, ..Default::default() };
    let bob = Host::open(lab.net("1-2")).unwrap().endpoint(options).await.unwrap();
    let call = |to| alice.call(to, "ask", Terms::by(Deadline::after(20 * SECOND)));
    let answer = async {
        let pending = bob.recv().await.unwrap();
        assert!(pending.is_call());
        pending.reply(Reply::new(b"booked").unwrap())
    };
    let (report, message) = tokio::join!(call(bob.address()), answer);
    assert_eq!((&report.result.unwrap()[..], &message.body[..]), (&b"booked"[..], &b"ask"[..]));

    let report = call(plain.address()).await;
    assert_eq!((report.result, report.paths), (Err(SendError::NotSent(NotSent::NoCalls)), vec![]));
    let (sent, message) = tokio::join!(alice.send(plain.address(), "pay"), take(&plain));
    assert!(sent.is_ok() && message.unwrap().body == "pay");
}
