//! The Python and Java examples, each paying the other.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use nix::sys::signal::Signal;

use super::{bob, fixed_socket};
use crate::harness::http::{Application, Gateway, ask};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, own_address, skipped};

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const PAYMENTS: usize = 60;

/// A program, its example, and a way to ask whether it is new enough.
struct Language(&'static str, &'static str, &'static [&'static str]);

const PYTHON: Language =
    Language("python3", "python/payments.py", &["-c", "from datetime import UTC"]);
const JAVA: Language = Language(
    "java",
    "java/Payments.java",
    &["-m", "jdk.compiler/com.sun.tools.javac.Main", "--release", "17", "--version"],
);

impl Language {
    fn command(&self, role: &str, gateway: &Gateway, listen: &str) -> Command {
        let mut command = Command::new(self.0);
        command.arg(Path::new(EXAMPLES).join(self.1));
        command.args([role, &gateway.listen.to_string(), listen]);
        command
    }

    fn pay(&self, lab: &Lab, gateway: &Gateway, listen: &str) -> Command {
        let (mut command, home) = (self.command("pay", gateway, listen), lab.scratch("home"));
        fs::create_dir_all(&home).unwrap();
        command.env("HOME", home);
        command
    }

    fn is_installed(&self) -> bool {
        Command::new(self.0).args(self.2).output().is_ok_and(|output| output.status.success())
    }
}

#[test]
fn python_pays_java_across_a_cut_and_a_restart_of_the_receiver() {
    pays(&PYTHON, &JAVA, &own_address(62));
}

#[test]
fn java_pays_python_across_a_cut_and_a_restart_of_the_receiver() {
    pays(&JAVA, &PYTHON, &own_address(63));
}

fn pays(payer: &Language, payee: &Language, ip: &str) {
    if let Some(missing) = [payer, payee].into_iter().find(|language| !language.is_installed()) {
        let needs = "the examples need Python 3.11 and a JDK 17, or later";
        return skipped(&format!("{} is missing or too old; {needs}", missing.0));
    }
    let lab = Lab::up(SMALL);
    let (socket, ledger) = (fixed_socket(&lab), lab.scratch("ledger"));
    let [paying, receiving, listen] = [8001, 8002, 8003].map(|port| format!("{ip}:{port}"));
    let start_bob = || {
        let url = format!("http://{receiving}");
        let args = ["--listen", &listen, "--bind", &socket, "--deliver-to", &url];
        let gateway = Gateway::start(&lab, BOB, &args);
        let mut application =
            payee.command("receive", &gateway, &receiving).arg(&ledger).background();
        assert_eq!(application.line(), "ready");
        (gateway, application)
    };
    let mut bob = start_bob();
    let alice = Gateway::start(&lab, ALICE, &["--deliver-to", &format!("http://{paying}")]);

    let sample = fs::read_to_string(Path::new(EXAMPLES).join("payment-0001.xml")).unwrap();
    assert_eq!(sample.len(), 2425);
    let references: Vec<_> = (1..=PAYMENTS).map(|n| format!("payment-{n:04}")).collect();
    let body = |reference: &str| sample.replace("payment-0001", reference);
    let files = references.iter().map(|it| lab.file(&format!("{it}.xml"), body(it)));
    let mut pay = payer.pay(&lab, &alice, &paying).arg(&bob.0.address).args(files).background();
    for (done, reference) in references.iter().enumerate() {
        let line = pay.line();
        assert!(line.starts_with(reference) && line.contains(&format!(">{reference}<")), "{line}");
        // The payer is held while each fault is made, so that it cannot finish first.
        if done == 5 {
            pay.signal(Signal::SIGSTOP);
            lab.fault("{do: cut, link: '1-ff00:0:110#1'}");
            pay.signal(Signal::SIGCONT);
        } else if done == 20 {
            drop(bob);
            bob = start_bob();
        }
    }
    assert!(pay.finish().0.success());
    assert!(bob.0.metric("tessa_messages_received_total") > 0.0, "it ended before the restart");
    let names = fs::read_dir(&ledger).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| !name.to_string_lossy().starts_with('.')).count(), PAYMENTS);
    for reference in &references {
        let booked = fs::read_to_string(ledger.join(format!("{ALICE} {reference}"))).unwrap();
        assert_eq!(booked, body(reference));
    }
}

#[test]
fn python_takes_only_what_it_books_or_waits_for() {
    takes_only_its_own(&PYTHON, &own_address(66));
}

#[test]
fn java_takes_only_what_it_books_or_waits_for() {
    takes_only_its_own(&JAVA, &own_address(67));
}

fn takes_only_its_own(language: &Language, ip: &str) {
    if !language.is_installed() {
        return skipped(&format!("{} is missing or too old", language.0));
    }
    let (lab, is_willing) = (Lab::up(SMALL), Arc::new(AtomicBool::new(false)));
    let will = Arc::clone(&is_willing);
    let bobs =
        Application::start("127.0.0.1:0", move |_| if will.load(Relaxed) { 204 } else { 409 });
    let ((bob, _), alice) = (bob(&lab, &bobs, &[]), Gateway::start(&lab, ALICE, &[]));
    let file = Path::new(EXAMPLES).join("payment-0001.xml");
    let namespace = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10";
    let payment = fs::read_to_string(&file).unwrap() + &format!("<!-- {namespace} -->");
    let settled = "<a:GrpSts>ACSC</a:GrpSts>";
    let answer = format!(
        "<?xml version='1.0'?>\n<!-- Done. --><a:Document xmlns:a='{namespace}'>{settled}</a:Document>"
    );
    // As Alice's gateway would.
    let deliver_as = |reference: &str, place: &str, body: &str, deadline| {
        let headers = [
            format!("Tessa-From: {}", bob.address),
            format!("Tessa-Deadline: {}", humantime::format_rfc3339_millis(deadline)),
            format!("Content-Length: {}", body.len()),
            format!("Idempotency-Key: {reference}"),
        ];
        let headers = headers.each_ref().map(String::as_str);
        ask(place.parse().unwrap(), "POST /", &headers, body.as_bytes()).unwrap().0
    };
    let deliver =
        |place: &str, body: &str, deadline| deliver_as("payment-0001", place, body, deadline);
    let (past, future) = (SystemTime::now(), SystemTime::now() + Duration::from_secs(600));

    let (paying, receiving) = (format!("{ip}:8001"), format!("{ip}:8002"));
    let pay = |to: &str, files: &[_]| {
        let mut command = language.pay(&lab, &alice, &paying);
        command.arg(to).args(files);
        command
    };
    let said = pay(&bob.address, &[file.clone(), lab.file("cut.xml", &payment[..500])]).fails(1);
    assert!(said.contains("cut: not a well-formed") && bobs.requests().is_empty(), "{said}");
    let two = payment.replace("</CdtTrfTxInf>", "</CdtTrfTxInf><CdtTrfTxInf/>");
    let said = pay(&bob.address, &[lab.file("two.xml", two)]).fails(1);
    assert!(said.contains("of one transaction") && bobs.requests().is_empty(), "{said}");

    let files = [file, lab.file("payment-0002.xml", &payment)];
    let full = || fs::File::create("/dev/full").unwrap();
    let mut second_run = pay(&bob.address, &[lab.file("new.xml", &payment), files[1].clone()]);
    let mut pay =
        pay(&bob.address.replace(BOB, "02-FF00:0000:0211"), &files).stderr(full()).background();
    eventually(60, "it pays", || !bobs.requests().is_empty());
    for not_final in ["", "<TxSts>PDNG</TxSts>", "<OrgnlMsgId>x</OrgnlMsgId><TxSts>RJCT</TxSts>"] {
        let body = format!("<Document xmlns='{namespace}'>{not_final}</Document>");
        assert_eq!(deliver(&paying, &body, future), 204);
    }
    assert_eq!([&payment, &answer].map(|body| deliver(&paying, body, future)), [422, 204]);
    let id = payment.split("MsgId>").nth(1).unwrap().trim_end_matches("</");
    let rejection = format!(
        "<Document xmlns='{namespace}'><OrgnlMsgId>{id}</OrgnlMsgId><TxSts>RJCT</TxSts></Document>"
    );
    assert_eq!(deliver_as("payment-0002", &paying, &rejection, future), 204);
    // Bob has refused it so far, so the answer may be another payment's.
    let tries = bobs.requests().len();
    eventually(30, "it pays again", || bobs.requests().len() > tries + 1);
    assert!(bobs.requests().iter().all(|it| it.headers["idempotency-key"] == "payment-0001"));
    is_willing.store(true, Relaxed);
    assert!(pay.line().starts_with("payment-0001: <?xml version='1.0'?>"));
    let (status, rest) = pay.finish();
    assert!(status.code() == Some(1) && rest.contains("RJCT"), "{status}: {rest}");

    // A late answer to that run could pass for a correction's. The same payment may be sent again.
    let tries = bobs.requests().len();
    fs::write(&files[1], payment.replace(">100.00<", ">900.00<")).unwrap();
    let said = second_run.fails(1);
    assert!(said.contains("another payment has") && bobs.requests().len() == tries, "{said}");
    fs::write(&files[1], &payment).unwrap();
    // The run that was refused has used up no reference.
    lab.file("new.xml", payment.replace(">100.00<", ">900.00<"));
    let again = second_run.background();
    eventually(60, "it pays, with the repeat among its files", || bobs.requests().len() > tries);
    drop(again);

    let ledger = lab.scratch("ledger");
    let mut receive = language.command("receive", &alice, &receiving).arg(&ledger).background();
    assert_eq!(receive.line(), "ready");
    for no_payment in [
        "",
        &payment[..500],
        &format!("<BizMsg>{rejection}</BizMsg>"),
        &format!("<!DOCTYPE Document>{rejection}"),
        &payment.replacen("?>", "?><!DOCTYPE Document>", 1),
        &payment.replace("pacs.008", "camt.056"),
        &payment.replace("CdtTrfTxInf", "Other"),
    ] {
        assert_eq!(deliver(&receiving, no_payment, future), 422, "{no_payment}");
    }
    assert_eq!(
        deliver_as("own", &receiving, &payment.replace("pacs.008", "pacs.009"), future),
        204
    );
    let other = payment.replace(">100.00<", ">900.00<");
    let turns = [
        (&*answer, future),
        (&payment, past),
        (&payment, future),
        (&payment, future),
        (&other, future),
    ];
    assert_eq!(turns.map(|(body, by)| deliver(&receiving, body, by)), [422, 408, 204, 204, 409]);
    assert_eq!(fs::read_to_string(ledger.join(format!("{BOB} payment-0001"))).unwrap(), payment);

    // No file can grow, as on a full disk. Or the log's descriptor is free for a connection to take.
    drop(receive);
    for start in [r#"ulimit -f 0; exec "$@" > /dev/full"#, r#"exec "$@" >&- 2>&-"#] {
        let (plain, mut shell) =
            (language.command("receive", &alice, &receiving), Command::new("sh"));
        shell.args(["-c", start, "sh", language.0]).args(plain.get_args());
        let _receive = shell.arg(&ledger).stderr(full()).background();
        eventually(60, "it listens", || TcpStream::connect(&receiving).is_ok());
        for _ in 0..20 {
            let statuses = [&payment, &other].map(|body| deliver(&receiving, body, future));
            assert_eq!(statuses, [204, 409]);
        }
    }
}
