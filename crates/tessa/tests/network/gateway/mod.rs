//! `tessa gateway` on a running network.

mod audit;
mod examples;
mod handover;
mod input;
mod outcomes;
mod watching;

use crate::harness::http::{Application, Gateway};
use crate::harness::{BOB, Lab};

/// A gateway in Bob's network that delivers to `application`, and the query that reaches it.
fn bob(lab: &Lab, application: &Application, more: &[&str]) -> (Gateway, String) {
    let gateway = Gateway::start(lab, BOB, &[&["--deliver-to", &application.url], more].concat());
    let query = format!("to={}", gateway.address);
    (gateway, query)
}

/// An address at which a gateway in Bob's network can be started again and again.
fn fixed_socket(lab: &Lab) -> String {
    Gateway::start(lab, BOB, &[]).address.split([',', '/']).nth(1).unwrap().to_owned()
}
