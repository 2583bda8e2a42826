//! Starting labs and driving the command line from tests.

pub mod http;
mod lab;
mod process;
pub mod tls;
mod turn;

use std::path::PathBuf;
use std::time::{Duration, Instant};

pub use lab::Lab;
pub use process::{Background, Run, tessa};
use serde_json::Value;
pub use turn::turn;

/// Two domains of two cores and a bank each. Every member has two routers, and any one link or
/// router can fail without parting the banks.
///
/// ```text
/// 1-ff00:0:111 ─┬─ 1-ff00:0:110 ── 2-ff00:0:210 ─┬─ 2-ff00:0:211
///               │        │               │       │
///               └─ 1-ff00:0:120 ── 2-ff00:0:220 ─┘
/// ```
pub const SMALL: &str = r#"
ASes:
  "1-ff00:0:110": {core: true}
  "1-ff00:0:120": {core: true}
  "1-ff00:0:111": {}
  "2-ff00:0:210": {core: true}
  "2-ff00:0:220": {core: true}
  "2-ff00:0:211": {}
links:
  - {a: "1-ff00:0:110-A#1", b: "2-ff00:0:210-A#1", linkAtoB: CORE, latency_ms: 5}
  - {a: "1-ff00:0:120-A#1", b: "2-ff00:0:220-A#1", linkAtoB: CORE, latency_ms: 15}
  - {a: "1-ff00:0:110-B#2", b: "1-ff00:0:120-B#2", linkAtoB: CORE, latency_ms: 1}
  - {a: "2-ff00:0:210-B#2", b: "2-ff00:0:220-B#2", linkAtoB: CORE, latency_ms: 1}
  - {a: "1-ff00:0:110-B#3", b: "1-ff00:0:111-A#1", linkAtoB: CHILD, latency_ms: 1}
  - {a: "1-ff00:0:120-A#3", b: "1-ff00:0:111-B#2", linkAtoB: CHILD, latency_ms: 1}
  - {a: "2-ff00:0:210-B#3", b: "2-ff00:0:211-A#1", linkAtoB: CHILD, latency_ms: 1}
  - {a: "2-ff00:0:220-A#3", b: "2-ff00:0:211-B#2", linkAtoB: CHILD, latency_ms: 1}
"#;
/// A core, `1-1`, and its child `1-2`, with one router and one replica each.
pub const PAIR: &str = "ASes: {1-1: {core: true, replicas: 1}, 1-2: {replicas: 1}}\n\
                        links: [{a: 1-1#1, b: 1-2#1, linkAtoB: CHILD}]";
/// Two banks, `1-10` and `1-11`, and four carriers between them: `1-1`, the fastest, to `1-4`.
pub const CARRIERS: &str = "
ASes:
  1-1: {core: true, replicas: 1}
  1-2: {core: true, replicas: 1}
  1-3: {core: true, replicas: 1}
  1-4: {core: true, replicas: 1}
  1-10: {replicas: 1}
  1-11: {replicas: 1}
links:
  - {a: 1-1-A#1, b: 1-10-A#1, linkAtoB: CHILD, latency_ms: 1}
  - {a: 1-1-A#2, b: 1-11-A#1, linkAtoB: CHILD, latency_ms: 1}
  - {a: 1-2-A#1, b: 1-10-A#2, linkAtoB: CHILD, latency_ms: 4}
  - {a: 1-2-A#2, b: 1-11-A#2, linkAtoB: CHILD, latency_ms: 4}
  - {a: 1-3-A#1, b: 1-10-A#3, linkAtoB: CHILD, latency_ms: 7}
  - {a: 1-3-A#2, b: 1-11-A#3, linkAtoB: CHILD, latency_ms: 7}
  - {a: 1-4-A#1, b: 1-10-A#4, linkAtoB: CHILD, latency_ms: 10}
  - {a: 1-4-A#2, b: 1-11-A#4, linkAtoB: CHILD, latency_ms: 10}
  - {a: 1-1-A#3, b: 1-2-A#4, linkAtoB: CORE}
  - {a: 1-2-A#3, b: 1-3-A#4, linkAtoB: CORE}
  - {a: 1-3-A#3, b: 1-4-A#4, linkAtoB: CORE}
";
/// The bank in domain 1 of [`SMALL`].
pub const ALICE: &str = "1-ff00:0:111";
/// The bank in domain 2 of [`SMALL`].
pub const BOB: &str = "2-ff00:0:211";

/// Plays a scenario on a new lab and returns its report. `scenario` leaves out the `topology` key.
/// Panics unless every promise held.
pub fn play(topology: &str, scenario: &str) -> Value {
    let _turn = turn();
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("lab.topo"), topology).unwrap();
    lab::play_in(folder.path(), scenario)
}

/// Panics unless the report's messages were all delivered, once each, and there were some.
#[track_caller]
pub fn assert_all_delivered(report: &Value) {
    let messages = &report["messages"];
    assert!(messages["offered"].as_u64() > Some(0), "{messages}");
    assert_eq!(messages["delivered"], messages["offered"], "{messages}");
    for bad in ["refused", "unknown", "lost", "duplicated", "corrupted"] {
        assert_eq!(messages[bad], 0, "{messages}");
    }
}

/// A loopback address for fixed ports, which no other run of the tests has. Each test picks
/// numbers of its own.
pub fn own_address(number: u8) -> String {
    let [.., high, low] = std::process::id().to_be_bytes();
    format!("127.{}.{low}.{number}", high.max(1))
}

/// A path of `tessa paths --json` as the interfaces that it leaves by.
pub fn exits(path: &Value) -> Vec<String> {
    let hops = path["hops"].as_array().unwrap().iter().filter(|hop| hop["egress"] != 0);
    hops.map(|hop| format!("{}#{}", hop["isd_as"].as_str().unwrap(), hop["egress"])).collect()
}

/// Waits up to `seconds` for `condition`, and panics with `what` if it never holds.
#[track_caller]
pub fn eventually(seconds: u64, what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !condition() {
        assert!(Instant::now() < deadline, "not within {seconds} s: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// The folder that the environment variable `name` gives. Without one, says that the test is skipped.
pub fn folder_from(name: &str) -> Option<PathBuf> {
    let folder = std::env::var_os(name).map(PathBuf::from);
    if folder.is_none() {
        skipped(&format!("{name} is not set"));
    }
    folder
}

/// Says why this test is skipped, past the test runner's capture.
pub fn skipped(why: &str) {
    use std::io::Write;
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    std::io::stderr().write_all(format!("{test} skipped: {why}\n").as_bytes()).unwrap();
}
