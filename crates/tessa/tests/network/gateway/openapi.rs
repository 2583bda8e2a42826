//! Holds `docs/reference/openapi.yaml` against a running gateway.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{after, bob};
use crate::harness::http::{Application, Gateway, exchange};
use crate::harness::{ALICE, BOB, Lab, Run, SMALL, eventually};
use crate::names::{BIC, BOBS_ROOT, NAME, name};

const DESCRIPTION: &str = include_str!("../../../../../docs/reference/openapi.yaml");

pub(super) struct Described(Value);

impl Described {
    /// Clients must allow for new fields. Here, one that is not described is an error.
    pub fn strictly() -> Described {
        fn close(value: &mut Value) {
            let Some(object) = value.as_object_mut() else { return };
            object.values_mut().for_each(close);
            if object.contains_key("properties") {
                object.insert("additionalProperties".to_owned(), false.into());
            }
        }
        let mut description = serde_saphyr::from_str(DESCRIPTION).unwrap();
        close(&mut description);
        Described(description)
    }

    /// The pointer that this one refers on to, or itself.
    fn follow(&self, pointer: String) -> Option<String> {
        let reference = self.0.pointer(&pointer)?["$ref"].as_str();
        Some(reference.map_or(pointer, |it| it[1..].to_owned()))
    }

    /// Makes a request, and checks its reply against the operation at `path`.
    #[track_caller]
    fn check(&self, gateway: &Gateway, path: &str, request: &str, key: &str, expected: u16) {
        let headers = [
            gateway.log_header(),
            format!("Idempotency-Key: {key}"),
            format!("Content-Length: {}", key.len()),
        ];
        let (status, text) =
            gateway.ask(request, &headers.each_ref().map(|it| &**it), key.as_bytes()).unwrap();
        assert_eq!(status, expected, "{request}: {text}");
        let operation = pointer(path, &request.split(' ').next().unwrap().to_lowercase());
        let response = [status.to_string(), format!("{}XX", status / 100)]
            .iter()
            .find_map(|status| self.follow(format!("{operation}/responses/{status}")))
            .unwrap_or_else(|| panic!("{request}: {status} is not described"));
        self.check_json(&response, &serde_json::from_str(&text).unwrap());
    }

    /// Checks the body of the request or the response at `pointer`.
    #[track_caller]
    pub fn check_json(&self, pointer: &str, body: &Value) {
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.enable_format_assertions();
        compiler.add_resource("tessa:openapi", self.0.clone()).unwrap();
        let place = format!("tessa:openapi#{pointer}/content/application~1json/schema");
        let place = place.replace('{', "%7B").replace('}', "%7D");
        let schema = compiler.compile(&place, &mut schemas).unwrap();
        if let Err(error) = schemas.validate(body, schema) {
            panic!("{pointer}: {body}{error:#}");
        }
    }
}

fn pointer(path: &str, method: &str) -> String {
    format!("/paths/{}/{method}", path.replace('/', "~1"))
}

/// The list that follows `words` in the reason for a refusal.
fn listed_after(words: &str, (_, refusal): (u16, Value)) -> BTreeSet<String> {
    let reason = refusal["reason"].as_str().unwrap();
    let list = reason.split_once(words).expect(reason).1.split(", ");
    list.filter(|it| *it != "none").map(str::to_lowercase).collect()
}

#[test]
fn the_description_has_the_paths_methods_and_parameters_that_the_gateway_names() {
    let (lab, described) = (Lab::up(SMALL), Described::strictly());
    let gateway = Gateway::start(&lab, ALICE, &[]);
    let paths = described.0["paths"].as_object().unwrap();
    let mut served = listed_after("there are ", gateway.json("GET /", &[]));
    served.retain(|path| path.starts_with("/v1/"));
    assert_eq!(served, paths.keys().map(|path| path.replace(['{', '}'], "")).collect());
    for (path, operations) in paths {
        let target = path.replace(['{', '}'], "");
        let refusal = exchange(gateway.listen, &format!("PATCH {target}"), &[], b"").unwrap();
        let methods =
            BTreeSet::from_iter(refusal.headers["allow"].split(", ").map(str::to_lowercase));
        let names = operations.as_object().unwrap().keys();
        assert_eq!(methods, names.filter(|it| *it != "parameters").cloned().collect());
        for method in methods {
            let parameters = (0..)
                .map_while(|at| {
                    described.follow(format!("{}/parameters/{at}", pointer(path, &method)))
                })
                .map(|it| described.0.pointer(&it).unwrap())
                .filter(|it| it["in"] == "query")
                .map(|it| it["name"].as_str().unwrap().to_owned());
            let request = format!("{} {target}?other=1", method.to_uppercase());
            let taken = listed_after("takes ", gateway.json(&request, &[&gateway.log_header()]));
            assert_eq!(taken, parameters.collect(), "{request}");
        }
    }
}

#[test]
fn replies_are_as_described() {
    let (lab, described) = (Lab::up(SMALL), Described::strictly());
    let application = Application::with_replies("127.0.0.1:0", |request| {
        let (head, body) = match &request.body[..] {
            b"bad" => ("422 X", vec![0xff]),
            b"open" => ("500 X", Vec::new()),
            b"long" => ("200 X", vec![b'x'; 20_000]),
            _ => ("200 X\r\nContent-Type: text/plain\r\nX-Jws-Signature: a..b", b"booked".to_vec()),
        };
        [format!("HTTP/1.1 {head}\r\nContent-Length: {}\r\n\r\n", body.len()).into_bytes(), body]
            .concat()
    });
    let ((bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    name(&lab, BOBS_ROOT, &["give", BIC, BOB]).succeeds();
    name(&lab, BOB, &["publish", NAME, &bob.address, "--ahead"]).succeeds();
    let resolve = format!("GET /v1/names/{NAME}");
    eventually(30, "the name", || alice.json(&resolve, &[]).0 == 200);
    for (key, query, status) in [
        ("named", format!("to={NAME}"), 200),
        ("good", format!("{to}&priority=bulk&protected=true"), 200),
        ("long", format!("{to}&after=good"), 200),
        ("bad", to.clone(), 424),
        ("open", format!("{to}&timeout=2"), 504),
        ("stored", format!("{to}&after=open&wait=0&deadline={}", after(3600.0)), 202),
        ("late", format!("{to}&deadline={}", after(0.0)), 503),
        ("good", format!("to={}", alice.address), 422),
        ("nowhere", String::new(), 400),
    ] {
        described.check(&alice, "/v1/messages", &format!("POST /v1/messages?{query}"), key, status);
    }
    let reject = "PUT /v1/messages/open?outcome=rejected";
    eventually(10, "its offer runs out", || alice.json(reject, &[&alice.log_header()]).0 == 200);
    for (path, request, status) in [
        ("/v1/messages", "GET /v1/messages?stored=true", 200),
        ("/v1/messages/{key}", "GET /v1/messages/good", 200),
        ("/v1/messages/{key}", "GET /v1/messages/new", 404),
        ("/v1/messages/{key}", "DELETE /v1/messages/new", 200),
        ("/v1/messages/{key}", reject, 200),
        ("/v1/messages/{key}", "PUT /v1/messages/good?outcome=rejected", 409),
        ("/v1/receipts/{key}", "GET /v1/receipts/named?timeout=30", 200),
        ("/v1/receipts/{key}", "GET /v1/receipts/long?timeout=30", 200),
        ("/v1/receipts/{key}", "GET /v1/receipts/late", 409),
        ("/v1/outcomes", "GET /v1/outcomes", 200),
        ("/v1/outcomes", "GET /v1/outcomes?after=99999", 400),
        ("/v1/names/{name}", &resolve, 200),
        ("/v1/names/{name}", "GET /v1/names/none@BANKDEFF", 404),
        ("/v1/log", "GET /v1/log", 200),
    ] {
        described.check(&alice, path, request, "", status);
    }
}
