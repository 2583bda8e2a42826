use tessa_check::Judge;
use tessa_check::history::{Attempt, Event, Fact, Flow, Record, SECOND, Setup, Share};

use super::*;
use crate::layout::{Machine, Underlay};
use crate::traffic::{Trail, setup};
use crate::{Layout, Scenario};

const MARKUP: &str = "<script>alert(1)</script>";

/// One of two machines' parts, after a run in which all that can make a part large has happened.
fn part(machine: usize, seed: u64) -> Part {
    part_with(machine, seed, 1000)
}

fn part_with(machine: usize, seed: u64, name_len: usize) -> Part {
    part_among(&["m1".into(), "m2".into()], machine, seed, name_len)
}

/// The first of the machines sends to all the others.
fn part_among(names: &[String], machine: usize, seed: u64, name_len: usize) -> Part {
    let count = names.len() as u16;
    let scenario = Scenario { duration_s: 30.0, seed, ..Scenario::built_in() };
    let named =
        |(n, name): (u8, &String)| Machine { name: name.clone(), ip: [127, 0, 0, n].into() };
    let machines = (1..).zip(names).map(named).collect();
    let layout = Layout::unplaced(&scenario, machines, Underlay::default());
    let share = Some(Share { machine: machine as u16, machines: count });
    let mut judge = Judge::new(&Setup { share, ..setup(&scenario) }).unwrap();
    let mut figures = Figures::new(&scenario, 2, []);
    let [from, to] = [0, 1].map(|n| format!("{}/host-1", scenario.topology.networks[n].isd_as));
    let sends = machine == 0;
    let flow = Flow { sender: 0, from, to, sent_here: sends, received_here: !sends, peer: None };
    let cut = Event { target: MARKUP.into(), links: vec![0], ..Event::default() };
    let peers = (0..200).map(|n| Some(if sends { 1 + n % (count - 1) } else { 0 }));
    let flows = peers.map(|peer| (0, Fact::Flow(Box::new(Flow { peer, ..flow.clone() }))));
    let mut facts = Vec::from_iter(flows);
    facts.extend([(0, Fact::Start), (0, Fact::Event(Box::new(cut)))]);
    for n in 0..100_000u32 {
        let (flow, seq, due) = (n % 200, n / 200, u64::from(n) * 300_000);
        facts.push((
            due + u64::from(n % 5000).pow(2) * 200,
            Fact::Deliver { flow, seq, due, asked: None },
        ));
        facts.push((due, Fact::Send { flow, seq: 2 * seq + 1, due, size: 0 }));
        facts.push((due, Fact::Refuse { flow, seq: 2 * seq, due }));
    }
    for (t, fact) in facts {
        let record = Record { t, fact };
        judge.observe(&record).unwrap();
        if !sends || !matches!(record.fact, Fact::Deliver { .. }) {
            figures.observe(&record);
        }
    }
    for flow in 0..9 {
        let failure = Some(MARKUP.repeat(100));
        let attempts = Vec::new();
        figures.trail(Trail { flow, seq: 0, due: 0, submitted: 0, settled: 0, attempts, failure });
    }
    for n in (0..100_000u32).filter(|n| sends && n % 5000 > 4900) {
        let due = u64::from(n) * 300_000;
        let (flow, seq, settled) = (n % 200, n / 200, due + u64::from(n % 5000).pow(2) * 400);
        let attempts = vec![Attempt { t: due, path: 0 }; 6];
        figures.trail(Trail { flow, seq, due, submitted: due, settled, attempts, failure: None });
    }
    figures.close(40 * SECOND, 0, &judge, |_| "x".repeat(name_len));
    let size =
        Size { networks: 1, links: 1, processes: 1, endpoints: 1, flows: 1, machines: names.len() };
    let measured = Measured { remarks: vec![MARKUP.into()], ..Measured::default() };
    Part::new(&scenario, &layout, machine, size, measured, judge.finish(), figures)
}

#[test]
fn a_part_stays_under_50_kb_and_keeps_its_counts() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("part");
    let parts = [0, 1].map(|machine| {
        part(machine, 1).save(&file).unwrap();
        assert!(file.metadata().unwrap().len() < 50_000);
        Part::load(&file).unwrap()
    });
    let report = Report::merge(parts.to_vec()).unwrap();
    assert_eq!((report.messages.counts.refused, report.promises_held), (200_000, false));
    assert_eq!(report.timeline.failed.iter().sum::<u64>(), 200_000);
}

#[test]
fn the_text_gives_no_delay_for_a_message_that_never_arrived() {
    let text = Report::merge(vec![part(0, 1), part(1, 1)]).unwrap().to_string();
    assert!(text.contains("around it were refused") && !text.contains("around it took"), "{text}");
}

#[test]
fn ledgers_of_another_run_are_refused_and_a_part_opens_without_any() {
    let folder = tempfile::tempdir().unwrap();
    let [ours, other] = ["ours", "other"].map(|name| folder.path().join(name));
    part(0, 1).save(&ours).and_then(|()| part(0, 2).save(&other)).unwrap();
    assert!(Part::load(&ours).unwrap().findings.ledgers().is_some());
    std::fs::rename(ledgers_of(&other), ledgers_of(&ours)).unwrap();
    assert!(Part::load(&ours).is_err_and(|it| it.to_string().contains("from another run")));
    assert!(Part::load(&other).unwrap().findings.ledgers().is_none());
}

#[test]
fn the_slowest_message_between_two_machines_has_both_sides_of_its_story() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("part");
    let parts = [0, 1].map(|machine| {
        part_with(machine, 1, 60).save(&file).unwrap();
        Part::load(&file).unwrap()
    });
    let report = Report::merge(parts.to_vec()).unwrap();
    for story in [&report.slowest[0], report.events[0].slowest.as_ref().unwrap()] {
        assert_eq!((story.delay_ms, story.settled_ms), (Some(4998.1), Some(9996.0)));
        assert_eq!(story.attempts.len(), 6);
    }
}

#[test]
fn a_part_with_an_account_for_each_of_the_most_machines_stays_under_50_kb() {
    let name = |n| format!("machine-{n:03}.rack-12.eu-central.example.internal");
    let names = Vec::from_iter((0..tessa_check::MAX_MACHINES_APART).map(name));
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("part");
    part_among(&names, 0, 1, 1000).save(&file).unwrap();
    assert!(file.metadata().unwrap().len() < 50_000);
    let report = Report::merge(vec![Part::load(&file).unwrap()]).unwrap();
    assert_eq!(report.missing.unwrap().machines, names[1..]);
}

#[test]
fn a_report_without_a_machine_names_it_and_claims_no_promise() {
    let report = Report::merge(vec![part(1, 1)]).unwrap();
    assert_eq!((report.promises_held, report.messages.counts.lost), (false, 0));
    let json = serde_json::to_value(&report).unwrap();
    for key in &report.missing.as_ref().unwrap().lower_bounds {
        assert!(json.pointer(&format!("/{}", key.replace('.', "/"))).is_some(), "{key}");
    }
    let unbroken = Report { promises: Promises::default(), ..report };
    for text in [unbroken.to_string(), unbroken.html()] {
        for words in ["no part from m1", "lower bounds", "an unknown amount", "No verdict"] {
            assert!(text.contains(words), "{words}: {text}");
        }
        assert!(!text.contains(" held") && !text.contains(">held"), "{text}");
    }
}

#[test]
fn parts_that_name_no_machines_are_needed_all() {
    let parts = [0, 1].map(|machine| Part { machines: Vec::new(), ..part(machine, 1) });
    let refusal = Report::merge(parts[..1].to_vec()).unwrap_err().to_string();
    assert!(refusal.starts_with("only 1 parts are given, and the run had 2 machines;"));
    assert!(Report::merge(parts.to_vec()).unwrap().missing.is_none());
}

#[test]
fn parts_that_are_doubled_or_foreign_are_refused() {
    let (first, foreign) = (part(0, 1), part(1, 2));
    let refusal = |parts| Report::merge(parts).unwrap_err().to_string();
    assert_eq!(refusal(vec![first.clone(), first.clone()]), "the part of m1 is given twice");
    assert_eq!(refusal(vec![first, foreign]), "the part of m2 is from another plan or scenario");
}

#[test]
fn text_stays_text_on_the_page() {
    let page = Report::merge(vec![part(0, 1), part(1, 1)]).unwrap().html();
    assert!(!page.contains(MARKUP) && page.contains("&lt;script&gt;"));
}

#[test]
fn a_verdict_that_every_promise_held_says_what_was_not_carried() {
    let mut report = Report::merge(vec![part(0, 1), part(1, 1)]).unwrap();
    (report.promises, report.promises_held) = (Promises::default(), true);
    report.messages.counts = Counts { offered: 1000, refused: 360, ..Counts::default() };
    for text in [report.to_string(), report.html()] {
        assert!(text.contains("Every promise held, but of 1,000 messages 360 were refused and 0"));
    }
}
