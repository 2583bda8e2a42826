//! The async API on a running network: deadlines, answers, restarts and planned stops.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tessa_endpoint::{
    Address, Endpoint, Host, HostError, HostOptions, NotSent, Refusal, SendError, SendOptions,
    Unknown,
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

#[tokio::test]
async fn a_stalled_receiver_is_not_handed_what_its_sender_gave_up_on() {
    let lab = Lab::up(PAIR);
    let (alice, bob) = pair(&lab).await;
    let began = SystemTime::now();
    let outcome = alice.send_within(bob.address(), "late", SECOND).await;
    let Err(SendError::Unknown(unsettled)) = outcome else { panic!("{outcome:?}") };
    assert_eq!((unsettled.why, unsettled.paths.len()), (Unknown::TimedOut, 1));
    assert!(unsettled.safe_from >= began + 3 * SECOND && unsettled.wait() <= 2 * SECOND);
    sleep(unsettled.wait()).await;

    let options = SendOptions { label: "text/plain".into(), ..Default::default() };
    let (sent, message) = tokio::join!(alice.send_with(bob.address(), "next", options), bob.recv());
    let (_, message) = (sent.unwrap(), message.unwrap());
    assert_eq!((&message.label[..], &message.body[..]), (&b"text/plain"[..], &b"next"[..]));
    assert_eq!(message.networks[..], [alice.address().isd_as, bob.address().isd_as]);
    assert!(message.limit <= Instant::now() + 7 * SECOND);

    let decline = async { bob.recv_pending().await.unwrap().decline() };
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
        let message = timeout(20 * SECOND, bob.recv()).await.unwrap().unwrap();
        received.push(str::from_utf8(&message.body).unwrap().parse().unwrap());
        if [200, 1000].contains(&received.len()) {
            // Some wait in its queue by now.
            sleep(Duration::from_millis(20)).await;
            bob.close().await;
            assert_eq!(bob.recv().await, Err(HostError::Closed));
            drop(bob);
            bob = open(&lab, "1-2", Some(to)).await;
        }
    }
    sending.await.unwrap().into_iter().for_each(|outcome| drop(outcome.unwrap()));
    received.sort_unstable();
    assert!(received.into_iter().eq(0..1500));
}
