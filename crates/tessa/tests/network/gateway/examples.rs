//! The Python and Java examples, each paying the other.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};

use nix::sys::signal::Signal;

use super::answers::reply;
use super::{EVERY_TRY, after, bob, fixed_socket};
use crate::harness::http::{Application, Gateway, exchange};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually, own_address, skipped};

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const PAYMENTS: usize = 60;
const REPORT: &str = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10";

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
    fn command(&self, role: &str, place: &str) -> Command {
        let mut command = Command::new(self.0);
        command.arg(Path::new(EXAMPLES).join(self.1));
        command.args([role, place]);
        command
    }

    fn init(&self, ledger: &Path) -> Command {
        self.command("init", ledger.to_str().unwrap())
    }

    fn is_installed(&self) -> bool {
        Command::new(self.0).args(self.2).output().is_ok_and(|output| output.status.success())
    }
}

fn sample() -> String {
    fs::read_to_string(Path::new(EXAMPLES).join("payment-0001.xml")).unwrap()
}

/// Makes a request as a gateway would, and returns the status and `Tessa-Outcome`, and the answer.
/// A void has no body.
fn deliver(
    place: &str,
    from: &str,
    key: &str,
    deadline: &str,
    body: Option<&[u8]>,
) -> (String, String) {
    let mut headers = vec![
        format!("Tessa-From: {from}"),
        format!("Tessa-Deadline: {deadline}"),
        format!("Idempotency-Key: {key}"),
    ];
    headers.extend(body.map(|body| format!("Content-Length: {}", body.len())));
    let headers: Vec<_> = headers.iter().map(String::as_str).collect();
    let request = if body.is_some() { "POST /" } else { "DELETE /" };
    let reply = exchange(place.parse().unwrap(), request, &headers, body.unwrap_or(b""));
    let Ok(reply) = reply else { return ("no reply".to_owned(), String::new()) };
    let outcome = reply.headers.get("tessa-outcome").map_or("-", String::as_str);
    (format!("{} {outcome}", reply.status()), String::from_utf8(reply.body).unwrap())
}

#[test]
fn python_pays_java_once_across_a_cut_and_a_crash_of_each_gateway() {
    pays(&PYTHON, &JAVA, &own_address(62));
}

#[test]
fn java_pays_python_once_across_a_cut_and_a_crash_of_each_gateway() {
    pays(&JAVA, &PYTHON, &own_address(63));
}

fn pays(payer: &Language, payee: &Language, ip: &str) {
    if let Some(missing) = [payer, payee].into_iter().find(|language| !language.is_installed()) {
        let needs = "the examples need Python 3.11 and a JDK 17, or later";
        return skipped(&format!("{} is missing or too old; {needs}", missing.0));
    }
    let lab = Lab::up(SMALL);
    let ledger = lab.scratch("ledger");
    let [receiving, alices, bobs] = [8002, 8003, 8004].map(|it| format!("{ip}:{it}"));
    let url = format!("http://{receiving}");
    let start = |member, socket: &str, listen: &str, more: &[&str]| {
        let args = [&["--listen", listen, "--bind", socket], more].concat();
        Gateway::start(&lab, member, &args)
    };
    let sockets = [ALICE, BOB].map(|member| fixed_socket(&lab, member));
    let start_alice = || start(ALICE, &sockets[0], &alices, &[]);
    let start_bob = || start(BOB, &sockets[1], &bobs, &["--deliver-to", &url, "--ledger", "books"]);
    let (mut alice, mut bob) = (start_alice(), start_bob());
    assert!(payee.init(&ledger).status().unwrap().success());
    let start_payee = || {
        let mut receive = payee.command("receive", &receiving).arg(&ledger).background();
        assert_eq!(receive.line(), "ready");
        receive
    };
    let mut receive = start_payee();

    let sample = sample();
    assert_eq!(sample.len(), 2425);
    let keys: Vec<_> = (1..=PAYMENTS).map(|n| format!("payment-{n:04}")).collect();
    let body = |key: &str| sample.replace("payment-0001", key);
    let files = keys.iter().map(|it| lab.file(&format!("{it}.xml"), body(it)));
    let mut pay = payer.command("pay", &alices).arg(&bob.address).args(files).background();
    for (done, key) in keys.iter().enumerate() {
        let line = pay.line();
        assert!(line.starts_with(key) && line.contains(&format!(">{key}<")), "{line}");
        if ![5, 15, 25, 35].contains(&done) {
            continue;
        }
        // The ledger is held, so that a payment is in doubt when each fault comes.
        eventually(30, "a payment is open", || {
            receive.signal(Signal::SIGCONT);
            std::thread::sleep(std::time::Duration::from_millis(20));
            receive.signal(Signal::SIGSTOP);
            std::thread::sleep(std::time::Duration::from_secs(1));
            alice.metric("tessa_gateway_open_keys{direction=\"sent\"}") == 1.0
        });
        if done == 5 {
            lab.fault("{do: cut, link: '1-ff00:0:110#1'}");
        } else if done == 15 {
            drop(bob);
            bob = start_bob();
        } else if done == 25 {
            drop(alice);
            alice = start_alice();
        } else {
            drop((bob, receive));
            bob = start_bob();
            receive = start_payee();
        }
        receive.signal(Signal::SIGCONT);
    }
    assert!(pay.finish().0.success());
    eventually(20, "no answer is left unknown", || bob.metric("tessa_gateway_open_keys") == 0.0);
    let names = fs::read_dir(&ledger).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| !name.to_string_lossy().starts_with('.')).count(), PAYMENTS);
    for key in &keys {
        assert_eq!(fs::read_to_string(ledger.join(format!("{ALICE} {key}"))).unwrap(), body(key));
    }
}

#[test]
fn python_goes_by_its_own_payments_status() {
    goes_by_its_own_status(&PYTHON);
}

#[test]
fn java_goes_by_its_own_payments_status() {
    goes_by_its_own_status(&JAVA);
}

fn goes_by_its_own_status(language: &Language) {
    if !language.is_installed() {
        return skipped(&format!("{} is missing or too old", language.0));
    }
    let next = Arc::<Mutex<Vec<u8>>>::default();
    let given = Arc::clone(&next);
    let bobs =
        Application::with_replies("127.0.0.1:0", move |_| reply("200 X", &given.lock().unwrap()));
    let (lab, payment) = (Lab::up(SMALL), sample());
    let ((bob, _), alice) = (bob(&lab, &bobs, &[]), Gateway::start(&lab, ALICE, &[]));
    let to = bob.address.replace(BOB, "02-FF00:0000:0211");
    let pay = |files: &[(&str, &str)]| {
        let mut command = language.command("pay", &alice.listen.to_string());
        command
            .arg(&to)
            .args(files.iter().map(|(key, body)| lab.file(&format!("{key}.xml"), body)));
        command
    };
    let two = payment.replace("</CdtTrfTxInf>", "</CdtTrfTxInf><CdtTrfTxInf/>");
    for bad in [&payment[..500], &two] {
        let said = pay(&[("good", &payment), ("bad", bad)]).fails(1);
        assert!(said.contains("bad: not a well-formed") && bobs.requests().is_empty(), "{said}");
    }

    let report =
        |parts: &[&str]| format!("<Document xmlns='{REPORT}'>{}</Document>", parts.concat());
    let entry = |id: &str, status: &str| {
        let id = format!("<OrgnlEndToEndId>{id}</OrgnlEndToEndId>");
        format!("<TxInfAndSts>{id}<TxSts>{status}</TxSts></TxInfAndSts>")
    };
    let group = |id: &str, status: &str| {
        let inside = format!("<OrgnlMsgId>{id}</OrgnlMsgId><GrpSts>{status}</GrpSts>");
        format!("<OrgnlGrpInfAndSts>{inside}</OrgnlGrpInfAndSts>")
    };
    let ours = "payment-0001";
    let with_tx_id = |id: &str| {
        let entry = entry(ours, "ACSC");
        report(&[&entry.replace("<TxSts>", &format!("<OrgnlTxId>{id}</OrgnlTxId><TxSts>"))])
    };
    let prefixed = report(&[&group(ours, "ACSC")]).replace("</", "<a:/").replace("<a:/", "</a:");
    let prefixed = prefixed.replace("<D", "<a:D").replace("<O", "<a:O").replace("<G", "<a:G");
    for (key, is_settled, last) in [
        ("beside", true, report(&[&entry("other", "RJCT"), &entry(ours, "ACSC")])),
        ("rejected", false, report(&[&entry("other", "ACSC"), &entry(ours, "RJCT")])),
        ("long", true, report(&[&"\"\\n\n".repeat(4000), &entry(ours, "ACCC")])),
        ("history", true, report(&[&entry(ours, "ACTC"), &entry(ours, "ACSC")])),
        ("filler", true, with_tx_id("NOTPROVIDED")),
        ("group", true, prefixed.replace("xmlns=", "xmlns:a=")),
    ] {
        let full = fs::File::create("/dev/full").unwrap();
        *next.lock().unwrap() = last.clone().into();
        let mut payer = pay(&[(key, &payment)]).stderr(full).background();
        let (status, said) = payer.finish();
        assert_eq!((status.success(), said), (is_settled, format!("{key}: {last}\n")));
    }

    let not_final = [
        String::new(),
        report(&[]),
        report(&[&entry(ours, "PDNG"), &entry("other", "ACSC")]),
        report(&[&group("other", "ACSC"), &entry(ours, "ACSC")]),
        report(&[&entry(ours, "ACSC"), &entry(ours, "RJCT")]),
        with_tx_id("other"),
        format!("{payment}<!-- {REPORT} -->"),
    ];
    for (number, answer) in not_final.into_iter().enumerate() {
        *next.lock().unwrap() = answer.into();
        let said = pay(&[(&format!("open-{number}"), &payment)]).fails(1);
        assert!(said.contains("do not pay again"), "{said}");
    }
    let wide = format!("\u{feff}{}", report(&[&entry(ours, "ACSC")]));
    *next.lock().unwrap() = wide.encode_utf16().flat_map(u16::to_le_bytes).collect();

    // The first's answer could pass for a correction's. A repeat reaches no bank either, and has its answer.
    let said = pay(&[("rejected", &payment.replace(">100.00<", ">900.00<"))]).fails(1);
    assert!(said.contains("another"), "{said}");
    let (status, said) = pay(&[("beside", &payment), ("wide", &payment)]).background().finish();
    assert!(
        status.success() && said.contains(">other<") && said.ends_with("wide: ACSC\n"),
        "{said}"
    );
    assert_eq!(bobs.requests().len(), 14);
}

#[test]
fn python_keeps_a_ledger() {
    keeps_a_ledger(&PYTHON, &own_address(69));
}

#[test]
fn java_keeps_a_ledger() {
    keeps_a_ledger(&JAVA, &own_address(70));
}

fn keeps_a_ledger(language: &Language, ip: &str) {
    if !language.is_installed() {
        return skipped(&format!("{} is missing or too old", language.0));
    }
    let (folder, payment, from) =
        (tempfile::tempdir().unwrap(), sample(), format!("{BOB},10.0.0.1:1/0"));
    let (receiving, ledger) = (format!("{ip}:8002"), folder.path().join("ledger"));
    // As the place at which its disk is not mounted yet.
    fs::create_dir(&ledger).unwrap();
    let said = language.command("receive", &receiving).arg(&ledger).fails(1);
    assert!(said.contains("holds no ledger"), "{said}");
    assert!(language.init(&ledger).status().unwrap().success());
    assert!(language.init(&ledger).fails(1).contains("not empty"));
    let mut receive = language.command("receive", &receiving).arg(&ledger).background();
    assert_eq!(receive.line(), "ready");
    let [past, first, second, third] = [0.0, 500.0, 600.0, 700.0].map(after);
    let ask =
        |key: &str, by: &str, body: Option<&[u8]>| deliver(&receiving, &from, key, by, body).0;
    let offer = |key: &str, by: &str, body: &str| ask(key, by, Some(body.as_bytes()));

    let odd =
        payment.replace("Id>payment-0001</M", "Id>a&amp;b</M").replace("pacs.008", "pacs.009");
    let (outcome, answer) = deliver(&receiving, &from, "own", &first, Some(odd.as_bytes()));
    assert_eq!(outcome, "200 acknowledged");
    assert_eq!(deliver(&receiving, &from, "own", EVERY_TRY, None).1, answer);
    let shape = format!(
        "<Document xmlns=\"{REPORT}\"><FIToFIPmtStsRpt><GrpHdr><MsgId>{}</MsgId><CreDtTm>{}</CreDtTm>\
         </GrpHdr><TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>a&amp;b</OrgnlMsgId><OrgnlMsgNmId>\
         pacs.009.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlEndToEndId>payment-0001</OrgnlEndToEndId>\
         <TxSts>ACSC</TxSts></TxInfAndSts></FIToFIPmtStsRpt></Document>",
        &answer.split("<MsgId>").nth(1).unwrap()[..32],
        &answer.split("<CreDtTm>").nth(1).unwrap()[..24],
    );
    assert_eq!(answer, shape);

    let no_payments = [
        "",
        &payment[..500],
        &answer,
        &format!("<BizMsg>{answer}</BizMsg>"),
        &payment.replacen("?>", "?><!DOCTYPE Document>", 1),
        &payment.replace("pacs.008", "camt.056"),
        &payment.replace("CdtTrfTxInf", "Other"),
        &payment.replace("EndToEndId", "Other"),
    ];
    for (number, no_payment) in no_payments.into_iter().enumerate() {
        let key = format!("bad-{number}");
        assert_eq!(offer(&key, &first, no_payment), "422 rejected", "{no_payment}");
        assert_eq!(ask(&key, EVERY_TRY, None), "422 rejected");
        assert_eq!(offer(&key, &third, &payment), "422 rejected");
    }
    // An instance with other checks has booked it.
    fs::write(ledger.join(format!("{BOB} lenient")), &payment[..500]).unwrap();
    assert_eq!(offer("lenient", &first, &payment[..500]), "200 acknowledged");

    // Looking for this entry gives an error, which does not show that there is none.
    let entry = ledger.join(format!("{BOB} unreadable"));
    std::os::unix::fs::symlink(&entry, &entry).unwrap();
    assert_eq!(ask("unreadable", EVERY_TRY, None), "no reply");

    for key in ["../key", "00000000-0000-4000-8000-000000000001", &"é".repeat(127)] {
        assert_eq!(offer(key, &first, &payment), "200 acknowledged");
        assert_eq!(ask(key, EVERY_TRY, None), "200 acknowledged");
    }
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);

    let more = "<CdtTrfTxInf><EndToEndId>more</EndToEndId></CdtTrfTxInf>".repeat(10_000);
    let bulk = payment.replace("<CdtTrfTxInf>", &(more + "<CdtTrfTxInf>"));
    let (_, report) = deliver(&receiving, &from, "bulk", &first, Some(bulk.as_bytes()));
    assert!(report.len() < 16 << 10 && report.contains("<GrpSts>ACSC<"), "{report}");

    assert_eq!(offer("key", &past, &payment), "429 -");
    assert_eq!([&second, &first].map(|by| ask("key", by, None)), ["429 not_sent"; 2]);
    assert_eq!([&first, &second].map(|by| offer("key", by, &payment)), ["429 not_sent"; 2]);
    assert_eq!([&third, &first].map(|by| offer("key", by, &payment)), ["200 acknowledged"; 2]);
    assert_eq!(ask("key", EVERY_TRY, None), "200 acknowledged");
    let other = payment.replace(">100.00<", ">900.00<");
    assert_eq!(offer("key", &third, &other), "409 conflict");
    assert_eq!(fs::read_to_string(ledger.join(format!("{BOB} key"))).unwrap(), payment);

    let saved = |name: &str| payment.replace("UTF-8", name).replace('\n', "\r\n");
    let with = |name, letter: &[u8]| {
        saved(name).split("Example Debtor").map(str::as_bytes).collect::<Vec<_>>().join(letter)
    };
    let wide = format!("\u{feff}{}", saved("UTF-16"));
    for (key, body) in [
        ("bom", format!("\u{feff}{payment}").into_bytes()),
        ("utf-16", wide.encode_utf16().flat_map(u16::to_le_bytes).collect()),
        ("windows", with("windows-1252", b"\x80")),
        ("shift-jis", with("Shift_JIS", b"\x8c\xa9")),
        ("gb2312", with("GB2312", b"\xca\xbe")),
    ] {
        assert_eq!(ask(key, &first, Some(&body)), "200 acknowledged", "{key}");
    }

    // No file can grow, as on a full disk. Or the log's descriptor is free for a connection to take.
    drop(receive);
    for start in [r#"ulimit -f 0; exec "$@" > /dev/full"#, r#"exec "$@" >&- 2>&-"#] {
        let (plain, mut shell) = (language.command("receive", &receiving), Command::new("sh"));
        shell.args(["-c", start, "sh", language.0]).args(plain.get_args());
        let _receive =
            shell.arg(&ledger).stderr(fs::File::create("/dev/full").unwrap()).background();
        eventually(60, "it listens", || TcpStream::connect(&receiving).is_ok());
        for _ in 0..20 {
            let outcomes = [&payment, &other].map(|body| offer("key", &third, body));
            assert_eq!(outcomes, ["200 acknowledged", "409 conflict"]);
        }
    }
}
