//! What a gateway takes over from the last one on its log.

use std::net::UdpSocket;

use super::{bob, holding};
use crate::harness::http::Gateway;
use crate::harness::{ALICE, Lab, SMALL, eventually};

#[test]
fn a_receiver_without_bind_comes_back_at_its_address_if_that_is_free() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let ((first, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let (held, address) = (hold.write().unwrap(), first.address.clone());
    assert_eq!(alice.pay("hold", &format!("{to}&wait=0")).0, 202);
    eventually(10, "the application has it", || application.requests().len() == 1);
    drop((first, held));

    let (second, _) = bob(&lab, &application, &[]);
    assert_eq!(second.address, address);
    let settle = format!("PUT /v1/messages/hold?outcome=acknowledged&from={ALICE}");
    assert_eq!(second.json(&settle, &[&second.log_header()]).0, 200);
    assert_eq!(alice.outcome("hold", 30), "acknowledged");
    drop(second);

    let _squatter = UdpSocket::bind(address.split([',', '/']).nth(1).unwrap()).unwrap();
    assert_ne!(bob(&lab, &application, &[]).0.address, address);
}
