//! A label travels ahead of its body, which is not copied for that.

use bytes::Bytes;
use tessa_endpoint::MAX_LABEL;

use super::*;

/// A send that finds no room is submitted again and again, so that must cost the same at any length.
#[test]
fn a_message_shares_its_body_with_its_sender() {
    let (mut net, body) = (Net::pair(), Bytes::from(vec![7; 1 << 20]));
    let plain = Submission::new(0, address(BOB), body.clone());
    net.submit(ALICE, Submission { label: "a key".into(), ..plain });
    net.run(ms(2));
    assert!(net.settled.len() == 1 && !body.is_unique());
}

#[test]
fn label_and_body_arrive_intact_wherever_packets_divide_them() {
    let (mut net, mut random) = (Net::pair(), fastrand::Rng::with_seed(1));
    for label in [0, 1, MAX_LABEL] {
        for body in [0, 1, 300, 5000] {
            let [label, body] =
                [label, body].map(|len| (0..len).map(|_| random.u8(..)).collect::<Bytes>());
            let plain = Submission::new(0, address(BOB), body.clone());
            net.submit(ALICE, Submission { label: label.clone(), ..plain });
            net.run(ms(50));
            let (_, delivery) = net.host(BOB).received.pop().unwrap();
            assert_eq!((delivery.label, delivery.body), (label, body));
        }
    }
}
