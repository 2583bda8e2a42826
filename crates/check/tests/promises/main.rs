//! For each promise: a history that keeps it passes, and one that breaks it is caught.

mod links;
mod machines;
mod messages;
mod missing;
mod paths;
mod segments;

use serde_json::{Value, json};
use tessa_check::{BadHistory, Findings, Verdict, judge_history};

/// Time 0, in Unix milliseconds.
const START: u64 = 1_800_000_000_000;

/// A history over three cores that are all linked: link 0 joins 1-1 and 2-1, link 1 joins 1-1 and
/// 3-1, and link 2 joins 3-1 and 2-1. Interface N leads to domain N.
///
/// Flow 0 goes from 1-1 to 2-1, on path 0 (direct) or 1 (round 3-1). Flow 1 goes back, and its
/// policy forbids domain 3; its paths are 2 (direct) and 3. One event is planned at 10 s.
#[derive(Clone)]
struct History(Vec<Value>);

/// A time in milliseconds from time 0, as a history gives it.
fn at(ms: u64) -> u64 {
    (START + ms) * 1_000_000
}

impl History {
    fn new() -> History {
        History::on_machine(true, true)
    }

    fn on_machine(sent_here: bool, received_here: bool) -> History {
        let link = |a: u16, b: u16| json!({"a": [format!("{a}-1"), b], "b": [format!("{b}-1"), a], "kind": "core", "latency_us": 0});
        let flow = |sender: u32, from: &str, to: &str| {
            json!({"type": "flow", "sender": sender, "from": format!("{from}/host-1"), "to": format!("{to}/host-1"),
                   "sent_here": sent_here, "received_here": received_here})
        };
        let lines = [
            json!({"type": "setup", "version": 1, "networks": ["1-1", "2-1", "3-1"], "replicas": [3, 3, 3],
                   "links": [link(1, 2), link(1, 3), link(3, 2)], "events_at": [10_000_000_000u64],
                   "policies": [{"networks": ["2-1"], "acl": ["- 3", "+"]}], "unnumbered": false,
                   "deadline": 5_000_000_000u64}),
            flow(0, "1-1", "2-1"),
            flow(1, "2-1", "1-1"),
            json!({"type": "path", "path": 0, "exits": [["1-1", 2]]}),
            json!({"type": "path", "path": 1, "exits": [["1-1", 3], ["3-1", 2]]}),
            json!({"type": "path", "path": 2, "exits": [["2-1", 1]]}),
            json!({"type": "path", "path": 3, "exits": [["2-1", 3], ["3-1", 1]]}),
            json!({"type": "start"}),
        ];
        lines.into_iter().fold(History(Vec::new()), |history, line| history.with(0, line))
    }

    fn with(mut self, ms: u64, mut line: Value) -> History {
        line["t"] = at(ms).into();
        self.0.push(line);
        self
    }

    /// A line about message `seq` of flow 0, which was due at `due` ms.
    fn message(self, ms: u64, kind: &str, seq: u32, due: u64) -> History {
        self.with(ms, json!({"type": kind, "flow": 0, "seq": seq, "due": at(due), "size": 256}))
    }

    /// A message of flow 0 that leaves on path 0 when it is due.
    fn sent(self, seq: u32, due: u64) -> History {
        self.message(due, "send", seq, due)
            .with(due, json!({"type": "transmit", "flow": 0, "seq": seq, "path": 0}))
    }

    /// A message of flow 0 that leaves on `path` when it is due, arrives, and is acknowledged.
    fn delivered(self, seq: u32, due: u64, path: u32, arrives: u64) -> History {
        self.message(due, "send", seq, due)
            .with(due, json!({"type": "transmit", "flow": 0, "seq": seq, "path": path}))
            .message(arrives, "deliver", seq, due)
            .message(arrives, "ack", seq, due)
    }

    /// Link 0 is cut at 10 s.
    fn cut(self) -> History {
        self.with(10_000, json!({"type": "event", "do": "cut", "links": [0], "harm": "cut"}))
    }

    /// Both links of 1-1 fail for a moment at time 0, which explains an unknown outcome.
    fn flapped(self) -> History {
        self.with(0, json!({"type": "outside", "links": [0, 1], "harm": "cut", "momentary": true}))
    }

    /// A lookup at 1-1's first replica from `start` to `end`, with the fields of `more`.
    fn lookup(self, start: u64, end: u64, mut more: Value) -> History {
        let fields = json!({"type": "lookup", "asked": at(start), "start": at(start), "replica": "1-1/control-1"});
        for (key, value) in fields.as_object().unwrap() {
            more.as_object_mut().unwrap().entry(key).or_insert(value.clone());
        }
        self.with(end, more)
    }

    fn text(self) -> String {
        self.with(40_000, json!({"type": "end"})).0.iter().map(|line| format!("{line}\n")).collect()
    }

    fn findings(self) -> Findings {
        judge_history(self.text().as_bytes()).unwrap()
    }

    fn verdict(self) -> Verdict {
        Verdict::of([self.findings()])
    }

    /// Asserts that the promise was put to the test, and that every promise held.
    #[track_caller]
    fn keeps(self, promise: &str) -> Verdict {
        let verdict = self.verdict();
        assert_eq!(broken(&verdict), [""; 0], "{:?}", verdict.promises);
        assert!(verdict.promises.all().iter().any(|(name, t)| *name == promise && t.checked > 0));
        verdict
    }

    /// Asserts that this promise was broken, and no other.
    #[track_caller]
    fn breaks(self, promise: &str) -> Verdict {
        let verdict = self.verdict();
        assert_eq!(broken(&verdict), [promise], "{:?}", verdict.promises);
        verdict
    }
}

fn broken(verdict: &Verdict) -> Vec<&'static str> {
    verdict
        .promises
        .all()
        .iter()
        .filter(|(_, tally)| tally.broken > 0)
        .map(|(name, _)| *name)
        .collect()
}

#[test]
fn a_damaged_history_is_refused_with_its_line_and_a_resaved_one_is_read() {
    let judge = |text: &str| {
        judge_history(text.as_bytes()).map(drop).map_err(|e: BadHistory| e.to_string())
    };
    let text = History::new().delivered(0, 5, 0, 9).text();
    assert_eq!(judge(&format!("\u{feff}{}", text.replace('\n', "\r\n\r\n"))), Ok(()));
    assert_eq!(
        judge(&text.replace(r#""flow":0"#, r#""flow":7"#)).unwrap_err(),
        "line 9: it names an unknown flow"
    );
    assert!(
        judge(&text.replace("deliver", "arrive"))
            .unwrap_err()
            .starts_with("line 11: unknown variant")
    );
    assert!(
        judge(text.trim_end().rsplit_once('\n').unwrap().0).unwrap_err().contains("no end line")
    );
    assert!(judge("").unwrap_err().contains("setup line"));
}
