//! Decides what the checker should ask of which replica, from what the history says has happened.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fastrand::Rng;
use tessa_check::Name;
use tessa_check::history::{Event, Fact, Harm, Nanos, SECOND, Shelf};
use tessa_path::set::{Breadth, SetKind, SetName};
use tessa_wire::{IsdAs, LinkTo};

use crate::Layout;
use crate::layout::Role;

/// The questions that are worth asking on one machine.
pub struct Watchlist {
    layout: Arc<Layout>,
    /// This machine's replicas, by network.
    replicas: BTreeMap<IsdAs, Vec<usize>>,
    start: Option<Nanos>,
    /// The shelves that hold a sampled segment, with those segments' ids.
    shelves: BTreeMap<(Name, Shelf), BTreeSet<String>>,
    /// The events in force.
    events: BTreeMap<EventId, Event>,
    news: Vec<Watch>,
    next_spot_check: Nanos,
    rng: Rng,
}

/// An event's number, and whether it is from outside the scenario.
type EventId = (usize, bool);

/// One question, to be put to one replica again and again.
#[derive(Clone, Debug)]
pub struct Watch {
    /// The replica's place in the layout.
    pub replica: usize,
    pub set: SetName,
    /// The cut links that it is about.
    pub about: Vec<usize>,
    /// It is asked at least once, and for as long as this event lasts.
    pub during: Option<EventId>,
    /// Or else from and until these times.
    pub period: (Nanos, Nanos),
}

/// How often some replica is asked for some shelf.
const SPOT_CHECK_EVERY: Nanos = SECOND / 20;
/// Of an event's links and replicas, so many are watched.
const MAX_LINKS: usize = 4;
const MAX_REPLICAS: usize = 8;
/// How long a replica is watched once it is back.
const AFTER_RETURN: Nanos = 4 * SECOND;
/// When the segments that a domain's old roots vouched for must be gone, and how long that is watched.
const AFTER_ROLLOVER: (Nanos, Nanos) = (5 * SECOND, 7 * SECOND);

impl Watchlist {
    pub fn new(layout: Arc<Layout>, machine: usize) -> Watchlist {
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for (index, node) in layout.nodes_on(machine, Role::Control) {
            replicas.entry(node.network).or_default().push(index);
        }
        Watchlist {
            layout,
            replicas,
            start: None,
            shelves: BTreeMap::new(),
            events: BTreeMap::new(),
            news: Vec::new(),
            next_spot_check: 0,
            rng: Rng::with_seed(machine as u64),
        }
    }

    /// Takes in a line of the history.
    #[inline]
    pub fn observe(&mut self, t: Nanos, fact: &Fact) {
        match fact {
            Fact::Start => self.start = Some(t),
            Fact::Saved(saved) => {
                self.shelves
                    .entry((saved.network, saved.shelf))
                    .or_default()
                    .insert(saved.segment.clone());
            }
            Fact::Event(event) => self.began(t, (event.index, false), event),
            Fact::Outside(event) => self.began(t, (event.index, true), event),
            Fact::Undo { index } => self.ended(t, (*index, false)),
            Fact::OutsideEnd { index, .. } => self.ended(t, (*index, true)),
            _ => {}
        }
    }

    /// The watches that have come up by `t` since the last call.
    pub fn take(&mut self, t: Nanos) -> Vec<Watch> {
        if self.start.is_some_and(|start| start <= t) && self.next_spot_check <= t {
            self.next_spot_check = t + SPOT_CHECK_EVERY;
            let place = self.rng.usize(..self.shelves.len().max(1));
            if let Some(&(network, shelf)) = self.shelves.keys().nth(place)
                && let Some(&replica) =
                    self.replicas.get(&IsdAs(network.0)).and_then(|all| self.rng.choice(all))
            {
                self.news.push(Watch {
                    replica,
                    set: whole(shelf),
                    about: Vec::new(),
                    during: None,
                    period: (t, t),
                });
            }
        }
        std::mem::take(&mut self.news)
    }

    /// Whether the event is in force.
    pub fn lasts(&self, id: EventId) -> bool {
        self.events.contains_key(&id)
    }

    /// The links that are cut now.
    pub fn cut_links(&self) -> impl Iterator<Item = usize> {
        self.events
            .values()
            .filter(|event| event.harm == Harm::Cut)
            .flat_map(|event| event.links.clone())
    }

    /// The sampled segments that a network keeps, or has registered with a core.
    pub fn concerning(&self, network: IsdAs) -> Vec<String> {
        let network = Name(network.0);
        let own = (self.shelves.iter())
            .filter(|((holder, shelf), _)| *holder == network || *shelf == Shelf::Down(network));
        own.flat_map(|(_, segments)| segments.iter().cloned()).collect()
    }

    fn ended(&mut self, t: Nanos, id: EventId) {
        let Some(event) = self.events.remove(&id) else { return };
        let back = event.stopped.iter().chain(&event.impaired);
        self.watch_replicas(back, None, (t, t + AFTER_RETURN));
    }

    fn began(&mut self, t: Nanos, id: EventId, event: &Event) {
        self.events.insert(id, event.clone());
        if event.action != "lie" {
            self.watch_replicas(event.impaired.iter(), Some(id), (t, t));
        }
        if event.harm == Harm::Cut {
            for &link in event.links.iter().take(MAX_LINKS) {
                let mut questions = self.questions_about(link);
                // Replicas that were paused or cut off are the likeliest to have missed the news.
                let troubled =
                    self.events.values().flat_map(|e| e.stopped.iter().chain(&e.impaired));
                let troubled =
                    troubled.filter_map(|name| name.split_once("/control")?.0.parse().ok());
                let far_end = self.layout.topology.links[link].b.isd_as;
                questions.extend(
                    troubled
                        .step_by(31)
                        .take(3)
                        .map(|network| (network, self.set_with(far_end, link, network))),
                );
                self.watch(questions, vec![link], Some(id), (t, t));
            }
        }
        if let Some(rollover) = event.rollover {
            let from = t + rollover.grace + AFTER_ROLLOVER.0;
            let inside = self.spread(|isd, _| isd == rollover.domain);
            let last = inside.last().copied();
            let mut questions: Vec<_> =
                inside.into_iter().map(|network| (network, SetName::UP)).collect();
            for network in self.spread(|isd, _| isd != rollover.domain) {
                let kinds = [Some(SetKind::Core(rollover.domain)), last.map(SetKind::Down)];
                questions
                    .extend(kinds.into_iter().flatten().map(|kind| (network, as_hosts_ask(kind))));
            }
            self.watch(questions, Vec::new(), None, (from, t + rollover.grace + AFTER_ROLLOVER.1));
        }
    }

    /// Both ends of a link, and cores and members near and far, each with a set that held the link.
    fn questions_about(&self, link: usize) -> Vec<(IsdAs, SetName)> {
        let ends = &self.layout.topology.links[link];
        let (a, b) = (ends.a.isd_as, ends.b.isd_as);
        let near = self.spread(|isd, core| !core && isd == a.isd()).into_iter().take(1);
        let far = self.spread(|isd, _| isd != a.isd() && isd != b.isd()).into_iter().take(2);
        let others = near.chain(far).filter(|network| ![a, b].contains(network));
        let ask = |(network, target)| (network, self.set_with(target, link, network));
        [(a, b), (b, a)].into_iter().chain(others.map(|network| (network, b))).map(ask).collect()
    }

    /// The set in which `asker` finds segments that reach the link's end `target` over it.
    fn set_with(&self, target: IsdAs, link: usize, asker: IsdAs) -> SetName {
        let link = &self.layout.topology.links[link];
        let is_core = |network| self.layout.topology.network(network).is_some_and(|n| n.core);
        match link.kind {
            LinkTo::Core if is_core(asker) => whole(Shelf::Core(target.isd())),
            LinkTo::Core => as_hosts_ask(SetKind::Core(target.isd())),
            _ if asker == link.b.isd_as => SetName::UP,
            _ => SetName { breadth: Breadth::All, ..as_hosts_ask(SetKind::Down(link.b.isd_as)) },
        }
    }

    /// The first, a middle and the last of the networks that `fit` by domain and being core.
    fn spread(&self, fits: impl Fn(u16, bool) -> bool) -> Vec<IsdAs> {
        let networks =
            self.layout.topology.networks.iter().filter(|n| fits(n.isd_as.isd(), n.core));
        let all: Vec<_> = networks.map(|network| network.isd_as).collect();
        let places = BTreeSet::from([0, all.len() / 2, all.len().saturating_sub(1)]);
        places.into_iter().filter_map(|place| all.get(place).copied()).collect()
    }

    fn watch(
        &mut self,
        questions: Vec<(IsdAs, SetName)>,
        about: Vec<usize>,
        during: Option<EventId>,
        period: (Nanos, Nanos),
    ) {
        for (network, set) in questions {
            for &replica in self.replicas.get(&network).into_iter().flatten() {
                match self
                    .news
                    .iter_mut()
                    .find(|w| (w.replica, w.set, w.during) == (replica, set, during))
                {
                    Some(twin) => twin.about.extend(&about),
                    None => {
                        self.news.push(Watch { replica, set, about: about.clone(), during, period })
                    }
                }
            }
        }
    }

    /// Asks some of the named replicas for a shelf on which they must have a segment.
    fn watch_replicas<'a>(
        &mut self,
        names: impl Iterator<Item = &'a String>,
        during: Option<EventId>,
        period: (Nanos, Nanos),
    ) {
        let names: BTreeSet<&String> = names.collect();
        let mut named: Vec<_> = self
            .replicas
            .values()
            .flatten()
            .copied()
            .filter(|r| names.contains(&self.layout.nodes[*r].name))
            .collect();
        self.rng.shuffle(&mut named);
        let with_shelf = named.into_iter().filter_map(|replica| {
            let network = Name(self.layout.nodes[replica].network.0);
            let own = self
                .shelves
                .range((network, Shelf::Up)..)
                .take_while(|((holder, _), _)| *holder == network);
            let ((_, shelf), _) = own.max_by_key(|(_, segments)| segments.len())?;
            Some(Watch { replica, set: whole(*shelf), about: Vec::new(), during, period })
        });
        self.news.extend(with_shelf.take(MAX_REPLICAS));
    }
}

/// All that the asked network itself has on a shelf.
fn whole(shelf: Shelf) -> SetName {
    let kind = match shelf {
        Shelf::Up => SetKind::Up,
        Shelf::Core(domain) => SetKind::Core(domain),
        Shelf::Down(network) => SetKind::Down(IsdAs(network.0)),
    };
    SetName { kind, breadth: Breadth::All, local: true }
}

/// The set that endpoints' own lookups have put into the caches.
fn as_hosts_ask(kind: SetKind) -> SetName {
    SetName { kind, breadth: Breadth::Usual, local: false }
}

impl Watch {
    /// The shelf that an answer with no gaps shows whole.
    pub fn shelf(&self) -> Option<Shelf> {
        let shelf = match self.set.kind {
            SetKind::Up => Shelf::Up,
            SetKind::Core(domain) => Shelf::Core(domain),
            SetKind::Origin(_) => return None,
            SetKind::Down(network) => Shelf::Down(Name(network.0)),
        };
        (whole(shelf) == self.set).then_some(shelf)
    }
}
