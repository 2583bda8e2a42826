//! The directory against scripted replicas, in virtual time.

mod lines;
mod link_news;
mod memory;
mod pacing;
mod patches;
mod repairs;
mod rollover;
mod routes;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessa_config::{Router, Service};
use tessa_path::set::{Gaps, Need, PARK_FOR, SegmentSet, SetName};
use tessa_path::testing::{Link, Net, ia};
use tessa_proto::tessa::links::States;
use tessa_proto::tessa::lookup::{self as pb, answer};
use tessa_proto::tessa::map::{Lists, MapMessage, map_message};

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
    /// Is cut off from its siblings, so it is stale for the up set, and fetches the others.
    Alone,
    Tampers,
    /// Says that its answers are partial.
    CutOff,
    /// Says that links which are down keep segments out of its answers.
    Reduces,
    /// Says that beaconing has yet to replace some segments.
    Refills,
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
    /// The questions that are parked, at which replica and until when.
    parked: Vec<(usize, pb::Question, Mono)>,
    /// Every question so far.
    asked: Vec<pb::Question>,
    /// How long each output takes to have its effect, and those that have yet to.
    round_trip: Duration,
    under_way: VecDeque<(Mono, Output)>,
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
        Bench::of(&links)
    }

    fn of(links: &[Link]) -> Bench {
        let net = Net::new(links);
        let now = Now { mono: Mono(0), wall: net.now + SECOND * 5 };
        let directory = Directory::new(&topology(&net), trust(&net), Options::default(), 1, now);
        let (manners, first) = ([Manner::Honest; 3], directory.fetcher.replicas.primary());
        let (shelf, events) = (Vec::new(), Vec::new());
        let mut bench = Bench {
            net,
            now,
            directory,
            manners,
            first,
            shelf,
            events,
            segments_sent: 0,
            parked: Vec::new(),
            asked: Vec::new(),
            round_trip: Duration::ZERO,
            under_way: VecDeque::new(),
        };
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
            for (replica, question, until) in std::mem::take(&mut self.parked) {
                self.reply(replica, vec![question], until);
            }
            let mut deadline = self.directory.poll(self.now);
            if !self.parked.is_empty() {
                deadline = deadline.min(self.now.mono + SECOND / 10);
            }
            loop {
                let due = self.now.mono + self.round_trip;
                let outputs = std::iter::from_fn(|| self.directory.next_output());
                self.under_way.extend(outputs.map(|output| (due, output)));
                let arrived = self.under_way.pop_front_if(|it| it.0 <= self.now.mono);
                let Some((_, output)) = arrived else { break };
                deadline = self.now.mono;
                self.carry_out(output);
            }
            deadline = self.under_way.front().map_or(deadline, |it| deadline.min(it.0));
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
                self.asked.extend_from_slice(&message.questions);
                self.reply(replica, message.questions, self.now.mono + PARK_FOR);
            }
            (Output::Send(_, Body::Map(_)), Manner::Honest) => {
                let lists = self.net.members().into_iter().map(|it| self.net.link_list(it));
                let lists = lists.map(|it| it.bytes().clone()).collect();
                let kind = Some(map_message::Kind::Lists(Lists { lists }));
                self.directory.on_message(replica, Body::Map(MapMessage { kind }), self.now);
            }
            _ => {}
        }
    }

    /// Answers those that are not parked, or no longer. With no questions, shows that it runs.
    fn reply(&mut self, replica: usize, questions: Vec<pb::Question>, parked_until: Mono) {
        let manner = self.manners[(replica + 3 - self.first) % 3];
        let mut message = pb::LookupMessage::default();
        for question in questions.into_iter().filter(|_| manner != Manner::Hangs) {
            let answer = self.answer(&question, manner);
            match &answer.outcome {
                Some(answer::Outcome::Segments(set))
                    if question.park
                        && (set.unchanged, set.gaps) == (true, question.held_gaps)
                        && self.now.mono < parked_until =>
                {
                    self.parked.push((replica, question, parked_until))
                }
                _ => message.answers.push(answer),
            }
        }
        match manner {
            Manner::Hangs => {}
            Manner::Dead => self.directory.on_closed(replica, self.now),
            _ => self.directory.on_message(replica, Body::Lookup(message), self.now),
        }
    }

    fn answer(&mut self, question: &pb::Question, manner: Manner) -> pb::Answer {
        let name = SetName::of(question).unwrap();
        let whole =
            self.shelf.iter().filter(|s| name.admits(ia(ALICE), s) && s.servable(self.now.wall));
        let whole: Vec<_> = whole.cloned().collect();
        let avoid =
            Vec::from_iter(question.avoid.iter().map(|it| (IsdAs(it.network), it.id as IfId)));
        let set = SegmentSet::new(name.select(&whole, &Default::default(), &avoid));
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
            Manner::Stale | Manner::Alone if manner == Manner::Stale || name == SetName::UP => {
                answer::Outcome::Busy(pb::Busy { cause: 2, retry_ms: 300, also: vec![] })
            }
            _ => answer::Outcome::Segments(pb::Segments {
                segments,
                unchanged,
                gaps: Gaps {
                    truncated,
                    partial: manner == Manner::CutOff,
                    reduced: manner == Manner::Reduces,
                    refilling: manner == Manner::Refills,
                    ..Gaps::default()
                }
                .bits(),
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
