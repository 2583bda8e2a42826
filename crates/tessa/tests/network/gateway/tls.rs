//! TLS for clients, and to the application.

use nix::sys::signal::Signal;

use super::bob;
use crate::harness::http::{self, Gateway};
use crate::harness::tls::{Application, Authority, Client};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually};

fn file(lab: &Lab, name: &str, text: &str) -> String {
    lab.file(name, text).to_str().unwrap().to_owned()
}

#[test]
fn only_clients_with_a_trusted_certificate_pay_and_a_reload_binds_open_connections() {
    let (lab, application) = (Lab::up(SMALL), http::Application::willing());
    let (_bob, to) = bob(&lab, &application, &[]);
    let (bank, other) = (Authority::new("bank"), Authority::new("other"));
    let as_saved = format!("\u{feff}{}", bank.issue(1).replace('\n', "\r\n"));
    let (own, ca) = (file(&lab, "own.pem", &as_saved), file(&lab, "ca.pem", &bank.pem()));
    let alice = Gateway::start(&lab, ALICE, &["--tls-cert", &own, "--tls-client-ca", &ca]);
    let client = |identity: Option<String>| Client::new(alice.listen, &bank, identity.as_deref());
    let pay = |client: &mut Client, text: &str| client.pay("pay.bank.test", &to, text.as_bytes());

    let (mut kept, mut stolen) = (client(Some(bank.issue(2))), client(Some(bank.issue(3))));
    assert_eq!((pay(&mut kept, "a").unwrap(), pay(&mut stolen, "b").unwrap()), (200, 200));
    assert!(pay(&mut client(None), "none").is_err());
    assert!(pay(&mut client(Some(other.issue(2))), "foreign").is_err());
    assert!(alice.try_post(&to, &[], b"plain").is_err());

    let operator = file(&lab, "operator.pem", &bank.issue(4));
    let at = format!("https://{}", alice.listen);
    let settle = ["gateway", "settle", "--at", &at, "--tls-ca", &ca, "--tls-cert", &operator];
    let refusal = crate::harness::tessa(&[&settle[..], &["k", "rejected"]].concat()).fails(2);
    assert!(refusal.contains("key"), "{refusal}");

    lab.file("own.pem", bank.pem());
    alice.process.signal(Signal::SIGHUP);
    eventually(5, "an alarm", || kept.health().unwrap().contains("own.pem: it holds no private"));
    assert_eq!(pay(&mut client(Some(bank.issue(5))), "c").unwrap(), 200);

    lab.file("own.pem", other.issue(1));
    lab.file("ca.pem", format!("{}\u{feff}{}", bank.pem().trim(), bank.revoke(3)));
    alice.process.signal(Signal::SIGHUP);
    eventually(5, "no alarm", || !kept.health().unwrap().contains("TLS"));
    assert_eq!((pay(&mut kept, "d").unwrap(), pay(&mut stolen, "revoked").unwrap()), (200, 403));
    let mut renewed = Client::new(alice.listen, &other, Some(&bank.issue(6)));
    assert_eq!(pay(&mut renewed, "e").unwrap(), 200);
    assert_eq!(application.texts(), ["a", "b", "c", "d", "e"]);
}

#[test]
fn a_payment_is_not_sent_where_the_gateway_or_its_application_refuses_a_certificate() {
    let (lab, bank, other) = (Lab::up(SMALL), Authority::new("bank"), Authority::new("other"));
    let application = Application::start(&bank.issue(1), &bank);
    let (own, ca) = (file(&lab, "own.pem", &bank.issue(2)), file(&lab, "ca.pem", &bank.pem()));
    let options = ["--deliver-to", &application.url, "--deliver-ca", &ca, "--deliver-cert", &own];
    let (alice, bob) = (Gateway::start(&lab, ALICE, &[]), Gateway::start(&lab, BOB, &options));
    let pay = |seconds: u32, body: &[u8]| {
        alice.post(&format!("to={}&timeout={seconds}&wait=60", bob.address), &[], body).0
    };
    let is_refused_for = |words: &str| {
        assert_eq!(pay(2, b"refused"), 503, "{words}");
        eventually(5, words, || bob.page("/health").1.contains(words));
    };
    // More than a socket and the library hold.
    let large: Vec<u8> = (0..6 << 20).map(|at: u32| (at % 251) as u8).collect();
    assert_eq!(pay(50, &large), 200);

    application.restart(&bank.issue(1), &other, false);
    is_refused_for("UnknownCA");
    application.restart(&bank.issue(1), &bank, true);
    is_refused_for("hangs up");

    application.restart(&bank.issue(1), &other, false);
    lab.file("own.pem", other.issue(2));
    bob.process.signal(Signal::SIGHUP);
    assert_eq!(pay(10, b"renewed"), 200);

    lab.file("ca.pem", &(bank.pem() + &bank.revoke(1)));
    bob.process.signal(Signal::SIGHUP);
    eventually(10, "the open connection is left", || pay(2, b"meanwhile") == 503);
    is_refused_for("Revoked");
    lab.file("own.pem", "");
    bob.process.signal(Signal::SIGHUP);
    eventually(5, "a refused reload", || bob.page("/health").1.contains("reload was refused"));
    assert!(bob.page("/health").1.contains("cannot be reached"), "one alarm hides the other");
    let mut bodies = application.bodies();
    bodies.retain(|body| body != b"meanwhile");
    assert!(bodies == [large, b"renewed".to_vec()]);
}

#[test]
fn an_own_certificate_raises_an_alarm_from_shortly_before_its_end() {
    let (lab, bank) = (Lab::up(SMALL), Authority::new("bank"));
    let own = file(&lab, "own.pem", &bank.issue_for(1, -350..13));
    let options = ["--tls-cert", &own, "--deliver-cert", &own];
    let (application, ca) =
        (Application::start(&bank.issue(2), &bank), file(&lab, "ca.pem", &bank.pem()));
    let delivery = ["--deliver-to", &application.url, "--deliver-ca", &ca];
    let bob = Gateway::start(&lab, BOB, &[options, delivery].concat());
    let mut client = Client::new(bob.listen, &bank, None);
    assert_eq!(client.health().unwrap().matches("own.pem expires at").count(), 2);
    for (days, words, count) in [(-9..-1, "own.pem expired at", 2), (-4..2, "own.pem", 0)] {
        lab.file("own.pem", bank.issue_for(1, days));
        bob.process.signal(Signal::SIGHUP);
        eventually(5, words, || client.health().unwrap().matches(words).count() == count);
    }
}

#[test]
fn tls_files_that_cannot_work_are_refused_by_name() {
    let (folder, bank) = (tempfile::tempdir().unwrap(), Authority::new("bank"));
    let write = |name: &str, text: &str| {
        std::fs::write(folder.path().join(name), text).unwrap();
        folder.path().join(name).to_str().unwrap().to_owned()
    };
    let (own, next) = (write("own.pem", &bank.issue(1)), write("next.pem", &bank.issue(2)));
    let (empty, cut) = (write("empty.pem", ""), write("cut.pem", &bank.pem()[..100]));
    let twice = write("twice.pem", &(bank.pem() + &bank.revoke(1) + &bank.revoke(2)));
    let cases: [(&str, &[&str], &str); 6] = [
        ("127.0.0.1:0", &["--tls-client-ca", &twice], "twice.pem: it holds two revocation lists"),
        ("127.0.0.1:0", &["--tls-key", &next], "next.pem: it is not the key of the first"),
        ("127.0.0.1:0", &["--tls-client-ca", &empty], "empty.pem: it holds no certificate"),
        ("127.0.0.1:0", &["--tls-client-ca", &cut], "cut.pem: a section of its PEM is cut short"),
        ("127.0.0.1:0", &["--deliver-to", "http://localhost", "--deliver-ca", &own], "https://"),
        ("0.0.0.0:0", &[], "--tls-client-ca"),
    ];
    for (listen, more, words) in cases {
        let start = ["gateway", "--net", "none", "--listen", listen, "--tls-cert", &own];
        let error = crate::harness::tessa(&[&start, more].concat()).fails(2);
        assert!(error.contains(words), "{error}");
    }
}
