//! What gets through, and what is refused.

use std::net::TcpStream;
use std::process::Command;

use serde_json::json;

use super::{EVERY_TRY, bob};
use crate::harness::http::{Application, Gateway, new_key};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL};
use crate::messages::noise;

#[test]
fn a_message_arrives_with_its_sender_and_headers_by_a_permitted_path() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (bob, to) = bob(&lab, &application, &["--allow", ALICE]);
    let policy = lab.file("policy.yaml", "acl: ['- 1-ff00:0:110', '+']");
    let alice = Gateway::start(&lab, ALICE, &["--policy", policy.to_str().unwrap()]);
    let key = r#""é€ \ <b>{}%0d%0a""#;
    let headers = [
        "Content-Type: application/xml; charset=utf-8",
        "Tessa-From: 1-1,127.0.0.1:1/0",
        "Cookie: private",
    ];
    for (body, more) in [(0, ""), (2425, "&protected=true"), (16 << 20, "&timeout=60")] {
        let (key, query) = (format!("{key}/+{body}"), format!("{to}{more}"));
        let keyed = format!("Idempotency-Key: {key}");
        let (status, reply) = alice.post(&query, &[&headers[..], &[&keyed]].concat(), &noise(body));
        assert_eq!((status, &reply["outcome"]), (200, &json!("acknowledged")), "{reply}");
        let paths = reply["paths"].to_string();
        assert!(paths.contains("1-ff00:0:120") && !paths.contains("1-ff00:0:110"), "{reply}");
        let request = application.requests().pop().unwrap();
        assert!(request.body == noise(body), "the body of {body} bytes differs");
        assert_eq!(request.first_line, "POST /in?v=1 HTTP/1.1");
        assert_eq!(request.headers["content-length"], body.to_string());
        assert_eq!(request.headers["tessa-from"], alice.address);
        assert_eq!(request.headers["idempotency-key"], key);
        assert_eq!(request.headers["content-type"], "application/xml; charset=utf-8");
        assert!(!request.headers.contains_key("cookie"));
        let escaped = |byte| if byte == b'+' { "+".to_owned() } else { format!("%{byte:02X}") };
        assert_eq!(alice.outcome(&key.bytes().map(escaped).collect::<String>(), 0), "acknowledged");
    }

    // Programs that are no gateways see the bare body, and can send one.
    let recv = lab.receiver(BOB);
    assert_eq!(alice.post(&format!("to={}", recv.address), &headers, b"bare").0, 200);
    assert_eq!(recv.messages(), [b"bare"]);
    let file = lab.file("payment", "\x01plain");
    lab.at(ALICE, &["send", &bob.address]).arg(&file).succeeds();
    assert_eq!(application.requests().pop().unwrap().body, b"\x01plain");
    lab.at("1-ff00:0:110", &["send", &bob.address, "--timeout", "1"]).arg(&file).fails(1);
    assert_eq!(application.requests().len(), 4);
}

#[test]
fn bad_input_web_pages_and_strangers_send_nothing() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (_bob, to) = bob(&lab, &application, &[]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    let long_key = format!("Idempotency-Key: {}", "k".repeat(256));
    for (query, header, len, expected, words) in [
        ("", "A: b", 1, 400, "to is missing"),
        ("to=bob", "A: b", 1, 400, "\"bob\" is not an endpoint address"),
        (&format!("{to}&timeout=-1"), "A: b", 1, 400, "timeout"),
        (&format!("{to}&wait=61"), "A: b", 1, 400, "wait"),
        (&format!("{to}&deadline={EVERY_TRY}"), "A: b", 1, 400, "deadline"),
        (&to, "Idempotency-Key: ", 1, 400, "-"),
        (&to, &long_key, 1, 400, "idempotency-key has 256 bytes"),
        (&to, "Idempotency-Key: a\r\nIdempotency-Key: b", 1, 400, "twice"),
        (&to, "Content-Encoding: gzip", 1, 415, "Content-Encoding"),
        (&to, "A: b", (16 << 20) + 1, 413, "16 MiB"),
        (&to, "Origin: https://page.example", 1, 403, "web page"),
        (&to, "Origin: null", 1, 403, "web page"),
        (&to, "Sec-Fetch-Site: same-origin", 1, 403, "web page"),
        (&to, "Host: 127.0.0.1.page.example", 1, 403, "Host"),
    ] {
        let (status, reply) = alice.post(query, &[header], &vec![0; len]);
        assert_eq!(status, expected, "{reply}");
        assert!(reply["reason"].as_str().unwrap().contains(words), "{reply}");
        assert_eq!(reply.get("outcome"), None, "{reply}");
    }
    let post = format!("POST /v1/messages?{to}");
    let (status, said) = alice.ask(&post, &["Content-Length: 3"], b"pay").unwrap();
    assert!(status == 400 && said.to_lowercase().contains("idempotency-key"), "{status} {said}");
    let ask = |request: &str, headers: &[&str], body: &[u8]| {
        alice.ask(request, &[headers, &[&new_key()]].concat(), body).unwrap().0
    };
    assert_eq!(ask(&post, &["Connection: close"], b"a payment with no length"), 411);
    assert_eq!(ask(&format!("GET /v1/messages?{to}"), &[], b""), 400);
    assert_eq!(ask(&format!("PATCH /v1/messages?{to}"), &[], b""), 405);
    assert_eq!(ask(&post, &["A: b"; 101], b""), 431);
    assert_eq!(ask("POST /v2/messages", &[], b""), 404);
    assert_eq!(ask(&post, &["Content-Length: 99999999999"], b""), 413);
    assert_eq!(ask(&post, &["Transfer-Encoding: chunked"], b"3\r\npay\r\nzz\r\n"), 400);
    assert_eq!(ask(&post, &["Transfer-Encoding: chunked"], b"2\r\nin\r\n1\r\n!\r\n0\r\n\r\n"), 200);

    let start = |args: &[&str]| lab.at(ALICE, &[&["gateway", "--listen"], args].concat()).fails(2);
    assert!(start(&["0.0.0.0:0"]).contains("--token-file"));
    assert!(start(&["127.0.0.1:0", "--deliver-to", "ftp://localhost"]).contains("https://"));
    let token = lab.file("token", "short").display().to_string();
    assert!(start(&["127.0.0.1:0", "--token-file", &token]).contains("16 or more"));
    lab.file("token", "\u{feff}0123456789abcdef\r\n");
    let guarded = Gateway::start(&lab, ALICE, &["--token-file", &token]);
    for wrong in ["A: b", "Authorization: Bearer 0123456789abcdeF", "Authorization: Bearer "] {
        assert_eq!(guarded.post(&to, &[wrong], b"stolen").0, 401);
    }
    for request in
        ["GET /v1/log", "GET /v1/outcomes", "DELETE /v1/messages/k", "PUT /v1/messages/k"]
    {
        assert_eq!(guarded.json(request, &[]).0, 401, "{request}");
    }
    let right = ["Authorization: bearer 0123456789abcdef", "Host: gateway.bank.example"];
    assert_eq!(guarded.post(&to, &right, b"with the token").0, 200);
    assert_eq!(application.texts(), ["in!", "with the token"]);
}

#[test]
fn idle_connections_do_not_lock_a_client_out() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (_bob, to) = bob(&lab, &application, &[]);
    let gateway = lab.at(ALICE, &["gateway", "--listen", "127.0.0.1:0"]);
    let mut limited = Command::new("sh");
    limited.args(["-c", "ulimit -n 200 && exec \"$@\"", "sh"]).arg(gateway.get_program());
    let alice = Gateway::of(limited.args(gateway.get_args()).background());
    let _idle = [(); 300].map(|()| TcpStream::connect(alice.listen).unwrap());
    assert_eq!(alice.post(&to, &[], b"let in").0, 200);
    assert!(alice.metric("tessa_gateway_turned_away_total") >= 200.0);
}
