//! The directory against scripted replicas, in virtual time.

mod patches;
mod rollover;

use std::collections::BTreeMap;

use tessa_config::{Router, Service};
use tessa_path::set::{SegmentSet, SetName};
use tessa_path::testing::{Link, Net, ia};
use tessa_proto::tessa::links::States;
use tessa_proto::tessa::lookup::{self as pb, answer};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const ALICE: &str = "1-9";
const BOB: &str = "2-9";

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Honest,
    Hangs,
    Dead,
    Refuses,
    Busy,
    Stale,
    Tampers,
    /// Says that its answers are partial.
    CutOff,
}

struct Bench {
    net: Net,
    now: Now,
    directory: Directory,
    /// By replica, from the one that is asked first.
    manners: [Manner; 3],
    first: usize,
    shelf: Vec<tessa_path::Verified<tessa_path::Segment>>,
    events: Vec<Event>,
    segments_sent: usize,
}

impl Bench {
    /// Each end has two cores above it, and each of those has `width` links to each far core.
    fn new(width: usize) -> Bench {
        Bench::among(width, 0)
    }

    /// The same, in a network with so many more members.
    fn among(width: usize, others: usize) -> Bench {
        let other = |n| Link::child(ia("2-1"), ia(&format!("2-{}", 100 + n)));
        let mut links = Vec::from_iter((0..others).map(other));
        for (near, far) in [("1-1", "2-1"), ("1-2", "2-2")] {
            links.extend([Link::child(ia(near), ia(ALICE)), Link::child(ia(far), ia(BOB))]);
            for far in ["2-1", "2-2"] {
                links.extend(vec![Link::core(ia(near), ia(far)); width]);
            }
        }
        let net = Net::new(&links);
        let now = Now { mono: Mono(0), wall: net.now + SECOND * 5 };
        let directory = Directory::new(&topology(&net), trust(&net), Options::default(), 1, now);
        let (manners, first) = ([Manner::Honest; 3], directory.fetcher.replicas.primary());
        let (shelf, events) = (Vec::new(), Vec::new());
        let mut bench =
            Bench { net, now, directory, manners, first, shelf, events, segments_sent: 0 };
        bench.beacon();
        bench
    }

    fn beacon(&mut self) {
        self.shelf =
            [ALICE, BOB, "1-1", "1-2"].iter().flat_map(|end| self.net.segments(ia(end))).collect();
    }

    fn want(&mut self) -> RouteId {
        self.directory.want(ia(BOB), &Policy::default(), self.now)
    }

    fn run(&mut self, time: Duration) {
        let until = self.now.mono + time;
        while self.now.mono < until {
            let mut deadline = self.directory.poll(self.now);
            while let Some(output) = self.directory.next_output() {
                deadline = self.now.mono;
                self.carry_out(output);
            }
            self.events.extend(std::iter::from_fn(|| self.directory.next_event()));
            self.now =
                self.now + (deadline.min(until) - self.now.mono).max(Duration::from_millis(1));
        }
    }

    fn carry_out(&mut self, output: Output) {
        let (Output::Connect(replica) | Output::Send(replica, _) | Output::Close(replica)) = output;
        match (output, self.manners[(replica + 3 - self.first) % 3]) {
            (Output::Connect(_) | Output::Send(..), Manner::Dead) => {
                self.directory.on_closed(replica, self.now)
            }
            (Output::Send(_, Body::Lookup(message)), manner) if manner != Manner::Hangs => {
                let answers = message.questions.iter().map(|q| self.answer(q, manner)).collect();
                let message = pb::LookupMessage { answers, ..Default::default() };
                self.directory.on_message(replica, Body::Lookup(message), self.now);
            }
            _ => {}
        }
    }

    fn answer(&mut self, question: &pb::Question, manner: Manner) -> pb::Answer {
        let name = SetName::of(question).unwrap();
        let whole =
            self.shelf.iter().filter(|s| name.admits(ia(ALICE), s) && s.servable(self.now.wall));
        let whole: Vec<_> = whole.cloned().collect();
        let set = SegmentSet::new(name.select(&whole));
        let (unchanged, truncated) =
            (set.digest() == question.held, set.segments().len() < whole.len());
        let mut segments: Vec<_> = set.segments().iter().map(|s| s.bytes().to_vec()).collect();
        segments.retain(|_| !unchanged);
        if manner == Manner::Tampers {
            segments.iter_mut().for_each(|bytes| *bytes.last_mut().unwrap() ^= 1);
        }
        self.segments_sent += segments.len();
        let segments = segments.into_iter().map(Bytes::from).collect();
        let outcome = match manner {
            Manner::Refuses => answer::Outcome::Refused("no".into()),
            Manner::Busy => {
                answer::Outcome::Busy(pb::Busy { cause: 0, retry_ms: 400, also: vec![] })
            }
            Manner::Stale => {
                answer::Outcome::Busy(pb::Busy { cause: 2, retry_ms: 300, also: vec![] })
            }
            _ => answer::Outcome::Segments(pb::Segments {
                segments,
                unchanged,
                truncated,
                partial: manner == Manner::CutOff,
                ..Default::default()
            }),
        };
        pb::Answer { id: question.id, outcome: Some(outcome) }
    }

    fn link_state(&mut self, signer: &str, number: u64, down: &[IfId]) {
        let state = LinkState::sign(
            self.net.signer(ia(signer)),
            number,
            down.iter().copied(),
            self.now.wall,
        );
        let kind =
            Some(links_message::Kind::States(States { states: vec![state.bytes().clone()] }));
        self.directory.on_message(0, Body::Links(LinksMessage { kind }), self.now);
    }

    fn lookups(&self) -> u64 {
        self.directory.stats().route_lookups
    }

    fn last_refusal(&self) -> Option<&NoPaths> {
        self.events.iter().rev().find_map(|event| match event {
            Event::NoPaths { why, .. } => Some(why),
            _ => None,
        })
    }
}

fn topology(net: &Net) -> Topology {
    let addr = "127.0.0.1:1".parse().unwrap();
    let interfaces = net.ports(ia(ALICE)).iter().map(|&(port, link_to)| tessa_config::Interface {
        id: port.id,
        local: addr,
        remote: addr,
        isd_as: port.neighbour,
        link_to,
        mtu: port.mtu,
        remote_id: port.remote,
        bfd: Default::default(),
    });
    Topology {
        isd_as: ia(ALICE),
        core: false,
        mtu: 1472,
        dispatched_ports: "all".parse().unwrap(),
        replicas: vec![Service { name: "control".into(), addr }; 3],
        routers: vec![Router {
            name: "router".into(),
            internal_addr: addr,
            interfaces: interfaces.collect(),
        }],
    }
}

fn trust(net: &Net) -> TrustStore {
    let mut trust = TrustStore::new();
    net.domains.values().for_each(|domain| domain.add_to(&mut trust, net.now).unwrap());
    trust
}

#[test]
fn a_narrow_answer_is_widened_until_there_are_enough_paths() {
    let mut bench = Bench::new(6);
    let route = bench.want();
    bench.run(SECOND);
    let settled = bench.events.iter().filter_map(|event| match event {
        Event::Paths { paths, settled, .. } => Some((paths.len(), *settled)),
        _ => None,
    });
    assert_eq!(settled.collect::<Vec<_>>(), [(12, false), (24, true)]);
    assert_eq!((bench.want(), bench.directory.unsettled()), (route, 0));
    bench.run(SECOND * 600);
    assert_eq!(bench.lookups(), 2);
}

#[test]
fn an_answer_is_widened_if_two_core_links_carry_all_that_the_policy_leaves() {
    let mut bench = Bench::among(6, 60);
    bench.directory.host.options.enough = 2;
    let mut paths_under = |acl: &[&str]| {
        let route = bench.directory.want(ia(BOB), &Policy::new(acl, None).unwrap(), bench.now);
        bench.run(SECOND);
        bench.directory.paths(route)
    };
    let three = paths_under(&["- 1-2", "- 2-2", "+"]);
    let one_less = format!("- 1-1#{}", three[0].hops()[1].egress);
    let widened = paths_under(&[&one_less, "- 1-2", "- 2-2", "+"]);
    assert_eq!((three.len(), widened.len()), (3, 5));
}

#[test]
fn in_a_small_network_it_is_widened_if_three_do() {
    let mut bench = Bench::new(6);
    bench.directory.host.options.enough = 2;
    let policy = Policy::new(&["- 1-2", "- 2-2", "+"], None).unwrap();
    let route = bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND);
    assert_eq!(bench.directory.paths(route).len(), 6);
}

#[test]
fn the_third_replica_answers_when_the_first_two_fail() {
    use Manner::*;
    for (manners, within) in [
        ([Hangs, Refuses, Honest], 2_100),
        ([Dead, Dead, Honest], 100),
        ([Tampers, Dead, Honest], 500),
    ] {
        let mut bench = Bench::new(1);
        bench.manners = manners;
        let route = bench.want();
        bench.run(Duration::from_millis(within));
        assert!(bench.directory.paths(route).len() >= 4);
    }
}

#[test]
fn busy_silence_lies_and_no_path_are_told_apart_and_none_is_final() {
    for (manner, why) in [
        (Manner::Busy, NoPaths::Busy),
        (Manner::Hangs, NoPaths::NoReply),
        (Manner::Refuses, NoPaths::Refused("no".into())),
        (Manner::Tampers, NoPaths::Unverified(ia(BOB))),
        (Manner::Honest, NoPaths::NoneExists(ia(BOB))),
    ] {
        let mut bench = Bench::new(1);
        bench.manners = [manner; 3];
        bench.shelf.retain(|segment| manner != Manner::Honest || segment.last() != ia(BOB));
        let route = bench.want();
        bench.run(SECOND * 10);
        assert_eq!(bench.last_refusal(), Some(&why));
        assert!(bench.directory.paths(route).is_empty() && bench.lookups() <= 26);
        bench.manners = [Manner::Honest; 3];
        bench.beacon();
        bench.run(SECOND * 13);
        assert!(!bench.directory.paths(route).is_empty(), "after {why}");
    }
}

#[test]
fn a_policy_that_forbids_every_path_says_which_entry_does() {
    let mut bench = Bench::new(1);
    let policy = Policy::new(&["- 2-1", "- 2-2", "+"], None).unwrap();
    bench.directory.want(ia(BOB), &policy, bench.now);
    bench.run(SECOND);
    assert!(bench.last_refusal().unwrap().to_string().contains("acl entry \"- 2-"));
}

#[test]
fn paths_outlive_every_server_but_not_their_segments() {
    let mut bench = Bench::new(1);
    bench.net.lifetime = SECOND * 60;
    bench.beacon();
    let route = bench.want();
    bench.run(SECOND);
    bench.manners = [Manner::Dead; 3];
    bench.run(SECOND * 50);
    assert!(!bench.directory.paths(route).is_empty());
    bench.run(SECOND * 3);
    assert!(bench.directory.paths(route).is_empty());
    assert_eq!(bench.last_refusal(), Some(&NoPaths::NoReply));
}

#[test]
fn three_lifetimes_pass_with_no_gap_and_few_lookups() {
    let mut bench = Bench::new(6);
    bench.net.lifetime = SECOND * 600;
    bench.beacon();
    let route = bench.want();
    for tick in 1..=180 {
        bench.run(SECOND * 10);
        assert!(bench.directory.paths(route).len() >= 20);
        if tick % 41 == 0 {
            bench.net.now = bench.now.wall;
            bench.beacon();
        }
    }
    assert!(bench.lookups() <= 7, "{}", bench.lookups());
}

#[test]
fn a_cut_causes_a_prompt_lookup_only_when_no_path_is_left() {
    let mut bench = Bench::new(6);
    bench.want();
    bench.run(SECOND);
    let before = bench.lookups();
    bench.link_state(ALICE, 1, &[1]);
    bench.run(SECOND * 5);
    assert_eq!(bench.lookups(), before);
    bench.link_state(ALICE, 2, &[1, 2]);
    bench.run(SECOND);
    assert!(bench.lookups() > before);
}

#[test]
fn an_old_link_state_changes_nothing() {
    let mut bench = Bench::new(1);
    for (number, down) in [(1, &[1][..]), (2, &[]), (1, &[1])] {
        bench.link_state("1-1", number, down);
    }
    bench.run(SECOND);
    let news = bench.events.iter().filter_map(|event| match event {
        Event::Link { ifid, down, .. } => Some((*ifid, *down)),
        _ => None,
    });
    assert_eq!(news.collect::<Vec<_>>(), [(1, true), (1, false)]);
    assert!(!bench.directory.is_down(ia("1-1"), 1));
}

#[test]
fn uncached_lookups_are_each_answered_but_a_held_set_is_not_sent_again() {
    let mut bench = Bench::new(1);
    bench.want();
    bench.run(SECOND);
    let sent = bench.segments_sent;
    bench.manners = [Manner::Busy; 3];
    for _ in 0..100 {
        bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
    }
    bench.run(SECOND / 10);
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND);
    let mut attempts = BTreeMap::<_, Vec<_>>::new();
    for event in &bench.events {
        if let Event::Lookup(attempt) = event {
            attempts.entry(attempt.id).or_default().push(attempt);
        }
    }
    assert_eq!(attempts.len(), 100);
    for tries in attempts.values() {
        let [busy, answered] = tries[..] else { panic!("{tries:?}") };
        assert!(answered.started.mono - busy.started.mono >= Duration::from_millis(400));
        assert!(!busy.last && answered.last && answered.segments().count() > 4);
    }
    assert_eq!(bench.segments_sent, sent);
}

#[test]
fn a_stale_replica_is_left_only_for_one_that_answers() {
    use Manner::*;
    for (manners, leaves) in [([Stale, Stale, Stale], false), ([Stale, Stale, Honest], true)] {
        let mut bench = Bench::new(1);
        bench.want();
        bench.run(SECOND / 4);
        bench.manners = manners;
        bench.directory.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, bench.now);
        bench.run(SECOND * 2);
        bench.manners[0] = Honest;
        bench.run(SECOND);
        let answered = bench.events.iter().find_map(|event| match event {
            Event::Lookup(attempt) if attempt.last => Some(attempt.replica),
            _ => None,
        });
        assert_eq!(answered, Some((bench.first + if leaves { 2 } else { 0 }) % 3));
    }
}

#[test]
fn a_stranded_sender_gets_a_wider_lookup_although_it_has_just_asked_for_more() {
    let mut bench = Bench::new(20);
    let route = bench.want();
    bench.run(SECOND);
    bench.directory.more(route, bench.now);
    bench.run(SECOND);
    let lookups = bench.lookups();
    bench.directory.wider(route, bench.now);
    bench.run(SECOND / 10);
    assert_eq!(bench.lookups() - lookups, 1);
}

#[test]
fn a_sender_that_keeps_asking_for_more_than_plenty_causes_few_lookups() {
    let mut bench = Bench::new(20);
    let route = bench.want();
    bench.run(SECOND);
    let (lookups, sent) = (bench.lookups(), bench.segments_sent);
    for _ in 0..100 {
        bench.directory.more(route, bench.now);
        bench.run(SECOND / 10);
    }
    assert_eq!((bench.lookups() - lookups, bench.segments_sent - sent), (1, 0));
    assert_eq!(bench.directory.paths(route).len(), 40);
}

#[test]
fn a_cold_host_has_all_its_paths_soon_after_its_replicas_answer_again() {
    let mut bench = Bench::new(1);
    bench.manners = [Manner::Hangs; 3];
    let want = |dst| bench.directory.want(ia(dst), &Policy::default(), bench.now);
    let routes = [BOB, "1-1", "1-2", "2-1", "2-2"].map(want);
    bench.run(SECOND * 21);
    bench.manners = [Manner::Honest; 3];
    bench.run(SECOND * 4);
    assert!(routes.iter().all(|&route| !bench.directory.paths(route).is_empty()));
}
