//! Offers trust material to neighbours by id, and fetches each piece from one of them.
//!
//! Offers go out on the connections that we dial, and answers come back on the same one. The far
//! end need not be proven: every piece verifies on its own, and a member that missed a rollover
//! has no valid identity until it has been sent one.
//!
//! A neighbour may be dead, or not trust a domain that we do. So members and their cores, which are
//! *far* from each other, make offers too, and so do the ends of a peering link, and a child that is
//! between two parents. There are many such *spare* ways, so each carries one late offer, of urgent
//! news. Whoever needed that asks for the rest.

mod account;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use prost::Message;
use tessa_clock::Mono;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_proto::tessa::trust::{Batch, TrustMessage};
use tessa_rpc::Peer;
use tessa_store::State;
use tessa_trust::news::is_urgent;
use tessa_trust::{Material, MaterialId};
use tessa_wire::{IfId, Isd, IsdAs, LinkTo};

use self::account::Account;
use self::turns::Turns;
use super::{live, send, send_batches};
use crate::context::{Cx, Sender};

/// The least time between two rounds of offers.
const OFFER_GAP: Duration = Duration::from_millis(50);
/// How long a core keeps other domains' news from its children. A rollover's chains come from
/// several CAs, and so wake the many processes below it once, and after the cores have had their turn.
const FOREIGN_WAIT: Duration = Duration::from_millis(300);
/// How long an offer on a spare way waits, so that the usual ways win. One end waits half as long
/// again, so that offers seldom cross.
const SPARE_WAIT: Duration = Duration::from_millis(500);
/// If they did not win, holdings are compared so many times, this far apart, for the chains that follow.
const FOLLOW_UPS: u8 = 2;
const FOLLOW_UP_GAP: Duration = Duration::from_secs(2);
/// After this long, a piece is asked of the next neighbour that offered it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A TRC that is overdue is sent on unasked up to this size, QUIC's first window. A larger one takes
/// more round trips anyway, and a member would get a copy from each of its parents.
const MAX_PUSHED_BYTES: usize = 12_000;
/// How soon holdings are compared when a neighbour sent what we cannot place.
const COMPARE_SOON: Duration = Duration::from_secs(1);
/// How many offered pieces are asked for at a time on one connection.
const MAX_OFFERS: usize = 16_384;
/// How many more are remembered on a link: all that one message can offer.
const MAX_BACKLOG: usize = tessa_rpc::frame::MAX_FRAME_BYTES / size_of::<MaterialId>();
/// Every deposit costs as much as the largest, since a small one is held against a whole register too.
const DEPOSIT_BYTES: usize = 16 << 10;
/// The digest of no pieces. A neighbour of any release answers it by offering all that it holds.
const NOTHING_HELD: [u8; 16] = [0; 16];

pub struct Flood {
    neighbours: BTreeMap<Peer, Neighbour>,
    asked: BTreeMap<MaterialId, Asked>,
    next_timeout: Mono,
    /// The generation up to which offers have gone out.
    offered_up_to: u64,
    /// The same for the cores of a domain that is [gathering](super::gathering).
    gathered_up_to: u64,
    next_offer: Mono,
    /// The news that children are yet to be offered, and when.
    kept_back: (Vec<MaterialId>, Mono),
    turns: Turns,
    next_compare: Mono,
    holdings: Holdings,
    /// By link, or else by member. Hosts share the own member's.
    accounts: BTreeMap<(Option<IfId>, IsdAs), Account>,
    /// Whether any neighbour has said what it holds, and whether all of that has since come.
    offered: bool,
    caught_up: bool,
    pub over_budget: u64,
}

/// The pieces that are worth passing on. In a rollover most neighbours' digests differ, and each is offered all.
#[derive(Default)]
struct Holdings {
    /// The trust store's, when they were listed.
    generation: u64,
    ids: Vec<MaterialId>,
    digest: [u8; 16],
}

/// Whom a missing piece was asked of, and until when we wait.
struct Asked {
    peer: Peer,
    until: Mono,
    /// It has come, and was refused or waits for another piece.
    has_come: bool,
    /// One who has it cannot [wait](turns).
    is_hurried: bool,
}

struct Neighbour {
    isd_as: IsdAs,
    /// `None` if it is far.
    link_to: Option<LinkTo>,
    /// What it holds, among the pieces that we lack or have not yet offered around.
    holds: BTreeSet<MaterialId>,
    /// What it has offered beyond those. The last is asked for first.
    backlog: Vec<MaterialId>,
    /// What it has sent of domains that we do not trust. That is not asked for again.
    declined: BTreeSet<MaterialId>,
    compare_at: Mono,
    /// On a spare way, or until its turn: what it is yet to be offered, and when.
    owed: (BTreeSet<MaterialId>, Mono),
    follow_ups: u8,
}

impl Neighbour {
    fn new(isd_as: IsdAs, link_to: Option<LinkTo>) -> Neighbour {
        let (holds, backlog, declined, owed) = Default::default();
        let (compare_at, owed) = (Mono::NEVER, (owed, Mono::NEVER));
        Neighbour { isd_as, link_to, holds, backlog, declined, compare_at, owed, follow_ups: 0 }
    }

    fn is_core_of(&self, cx: &Cx, isd: Isd) -> bool {
        cx.trust.cores(isd, cx.now.wall).contains(&self.isd_as)
    }

    fn is_spare(&self) -> bool {
        matches!(self.link_to, None | Some(LinkTo::Peer))
    }

    /// Whether it has a better source for most news.
    fn is_late(&self) -> bool {
        self.is_spare() || self.link_to == Some(LinkTo::Parent)
    }
}

impl Flood {
    pub fn new(cx: &mut Cx) -> Flood {
        Flood {
            neighbours: BTreeMap::new(),
            asked: BTreeMap::new(),
            next_timeout: Mono::NEVER,
            offered_up_to: cx.trust.generation(),
            next_offer: cx.now.mono,
            gathered_up_to: 0,
            kept_back: (Vec::new(), Mono::NEVER),
            turns: Turns::default(),
            next_compare: Mono::NEVER,
            holdings: Holdings::default(),
            accounts: BTreeMap::new(),
            offered: false,
            caught_up: false,
            over_budget: 0,
        }
    }

    /// A member that `is_lost` has no usual way whose news a far one could wait for.
    pub fn on_opened(&mut self, cx: &mut Cx, sender: Sender, is_lost: bool) {
        let (peer, soon) = (sender.peer, cx.now.mono + COMPARE_SOON);
        let link = sender.interface.and_then(|id| cx.member.topology.interface(id));
        let link = link.map(|link| (link.id, link.link_to));
        if link.is_none() && !matches!(peer, Peer::Member(_)) {
            return;
        }
        self.neighbours.insert(peer, Neighbour::new(sender.isd_as, link.map(|link| link.1)));
        match link {
            Some((_, link_to)) if is_dialled(peer) => {
                if link_to != LinkTo::Peer {
                    self.offer_all(cx, peer, None);
                }
                // Others may have stored copies that lack the address, under the same ids.
                let own = cx.trust.revoked_hosts(cx.me).iter().filter(|it| it.address.is_some());
                let batches = Material::pack(cx.trust.select(own.map(|it| it.id())));
                send_batches(cx, peer, &batches);
                // The far end may take its own connection to an earlier start of ours for open.
                self.compare_by(peer, soon);
            }
            // The same the other way round: a message shows whether ours still is.
            Some((id, _)) => self.compare_by(Peer::Neighbour(id), soon),
            None => self.compare_by(peer, if is_lost { cx.now.mono } else { soon }),
        }
    }

    /// A far member that calls takes part from its first digest on.
    pub fn enlist(&mut self, from: Sender) {
        if is_far_caller(from) {
            self.neighbours.entry(from.peer).or_insert_with(|| Neighbour::new(from.isd_as, None));
        }
    }

    /// Answers the digest that a far member has sent before it was proven.
    pub fn on_proven(&mut self, cx: &mut Cx, sender: Sender) {
        if is_far_caller(sender) && self.neighbours.contains_key(&sender.peer) {
            self.on_digest(cx, sender, &NOTHING_HELD);
        }
    }

    pub fn on_gone(&mut self, cx: &mut Cx, peer: Peer) {
        if self.neighbours.remove(&peer).is_some() {
            self.asked.retain(|_, asked| asked.peer != peer);
            self.ask_around(cx);
        }
    }

    /// Charges the sender for `message`, and returns whether it was within its budget.
    pub fn affords(&mut self, cx: &Cx, from: Sender, message: &TrustMessage) -> bool {
        // A host subscribes once per connection, and must not go without.
        matches!(message.kind, Some(Kind::Subscribe(_)))
            || self.charge(cx, from, message.encoded_len())
    }

    /// The same for a deposit, which only a link may bring.
    pub fn affords_deposit(&mut self, cx: &Cx, from: Sender) -> bool {
        from.interface.is_some() && self.charge(cx, from, DEPOSIT_BYTES)
    }

    fn charge(&mut self, cx: &Cx, from: Sender, bytes: usize) -> bool {
        let within = self.account(from).charge(bytes, cx.now.mono);
        self.over_budget += u64::from(!within);
        within
    }

    fn account(&mut self, of: Sender) -> &mut Account {
        self.accounts.entry((of.interface, of.isd_as)).or_default()
    }

    pub fn on_have(&mut self, cx: &mut Cx, from: Sender, ids: &[u8]) {
        let Some(neighbour) = self.neighbours.get_mut(&from.peer) else { return };
        let unoffered: BTreeSet<_> = cx.trust.since(self.offered_up_to).map(|(id, _)| id).collect();
        let relevant = |id: &MaterialId| {
            (!cx.trust.holds(*id) || unoffered.contains(id)) && !neighbour.declined.contains(id)
        };
        self.offered = true;
        let mut offers = Vec::from_iter(MaterialId::split(ids).filter(relevant));
        // A chain that has been renewed is offered after the revocations that it verifies.
        offers.sort_by_key(|id| id.is_of_revocation());
        let room = MAX_OFFERS.saturating_sub(neighbour.holds.len());
        neighbour.holds.extend(offers.drain(..room.min(offers.len())));
        if from.interface.is_some() {
            let backlog = &mut neighbour.backlog;
            backlog.extend(offers.into_iter().rev());
            backlog.drain(..backlog.len().saturating_sub(MAX_BACKLOG));
        }
        let is_owed = |it: &&mut Neighbour| it.isd_as == from.isd_as && !it.owed.0.is_empty();
        for same in self.neighbours.values_mut().filter(is_owed) {
            MaterialId::split(ids).for_each(|id| _ = same.owed.0.remove(&id));
        }
        self.ask(cx, from.peer);
        self.on_list(cx, ids);
    }

    pub fn on_want(&mut self, cx: &mut Cx, from: Sender, ids: &[u8]) {
        self.on_list(cx, ids);
        for batch in Material::pack(cx.trust.select(MaterialId::split(ids).take(MAX_OFFERS))) {
            let (revocations, held) = (batch.revoked_hosts.len(), cx.trust.piece_count());
            let is_free = from.interface.is_some()
                && self.account(from).copies(revocations, held, cx.now.mono);
            let free = batch.revoked_hosts.iter().filter(|_| is_free).map(|it| it.len());
            if !self.charge(cx, from, batch.encoded_len() - free.sum::<usize>()) {
                return;
            }
            send(cx, from.peer, Kind::Batch(batch));
        }
    }

    /// A `batch` of so many `pieces` has made the store hold `more`. As many are asked for from the sender's backlog,
    /// so that those under way never grow in number.
    pub fn on_growth(
        &mut self,
        cx: &mut Cx,
        from: Sender,
        batch: &Batch,
        [pieces, more]: [usize; 2],
    ) {
        let sizes = batch.revoked_hosts.iter().map(|it| it.len());
        let refund = sizes.min().unwrap_or(0) * more.min(batch.revoked_hosts.len());
        self.account(from).refund(refund);
        let Some(Neighbour { backlog, .. }) = self.neighbours.get_mut(&from.peer) else { return };
        let open = |id: &MaterialId| !self.asked.contains_key(id) && !cx.trust.holds(*id);
        let ids = Vec::from_iter(std::iter::from_fn(|| backlog.pop()).filter(open).take(pieces));
        if backlog.is_empty() {
            backlog.shrink_to_fit();
        }
        self.want(cx, from.peer, ids);
    }

    pub fn on_digest(&mut self, cx: &mut Cx, from: Sender, theirs: &[u8]) {
        let (ours, cost) = (self.digest(cx), size_of_val(&self.holdings.ids[..]));
        self.offered |= ours == theirs && self.neighbours.contains_key(&from.peer);
        if ours != theirs && self.charge(cx, from, cost) {
            // What is being gathered goes out in one piece, and not with whichever round comes first.
            let is_gathering = self.offered_up_to < self.gathered_up_to;
            self.offer_all(cx, from.peer, is_gathering.then_some(self.offered_up_to));
            // There is no connection the other way on which we could ask.
            if is_far_caller(from) {
                send(cx, from.peer, Kind::Digest(ours.to_vec().into()));
            }
        }
    }

    /// Whether [`Flood::on_digest`] would do nothing.
    pub fn agrees(&self, cx: &Cx, from: Peer, theirs: &[u8]) -> bool {
        self.offered
            && self.neighbours.contains_key(&from)
            && self.holdings.generation == cx.trust.generation()
            && self.holdings.digest == theirs
    }

    /// Equal on both sides if they hold the same.
    pub fn digest(&mut self, cx: &Cx) -> [u8; 16] {
        self.list_holdings(cx);
        self.holdings.digest
    }

    fn list_holdings(&mut self, cx: &Cx) {
        let generation = cx.trust.generation();
        if self.holdings.generation != generation {
            let ids = Vec::from_iter(live(cx, 0).map(|(id, _)| id));
            let digest = ids.iter().fold(0, |sum, id| sum ^ u128::from_be_bytes(id.0));
            self.holdings = Holdings { generation, ids, digest: digest.to_be_bytes() };
        }
    }

    /// Notes that a neighbour has sent this piece, and so needs no offer of it.
    pub fn on_piece(&mut self, cx: &Cx, from: Sender, piece: &Material) {
        let (id, neighbour) = (piece.id(), self.neighbours.get_mut(&from.peer));
        if let Some(neighbour) = neighbour.filter(|n| n.holds.len() < MAX_OFFERS)
            && !cx.trust.holds(id)
        {
            neighbour.holds.insert(id);
            // If it is refused, it is not to be asked of the same neighbour again.
            let (peer, until) = (from.peer, cx.now.mono + ANSWER_TIMEOUT);
            // A rollover that can wait is sent unasked only to its own cores.
            let is_hurried = !cx.trust.cores(piece.isd(), cx.now.wall).contains(&cx.me);
            let unasked = Asked { peer, until, has_come: true, is_hurried };
            self.asked.entry(id).or_insert(unasked).has_come = true;
            self.next_timeout = self.next_timeout.min(until);
        }
    }

    /// Sends what was added after `generation` without offering it first. For what starts here,
    /// which no neighbour can have.
    pub fn push(&mut self, cx: &mut Cx, generation: u64, gathering: Option<Isd>) {
        if generation == cx.trust.generation() {
            return;
        }
        let cores_of = gathering.or_else(|| Some(turns::notice_of(cx, generation)?.0));
        let batches = Material::pack(live(cx, generation).map(|(_, piece)| piece));
        let ids: Vec<MaterialId> = live(cx, generation).map(|(id, _)| id).collect();
        for (&peer, neighbour) in &mut self.neighbours {
            if is_dialled(peer) && cores_of.is_none_or(|isd| neighbour.is_core_of(cx, isd)) {
                send_batches(cx, peer, &batches);
                neighbour.holds.extend(&ids);
            }
        }
    }

    /// Whether, since the start, any neighbour has said what it holds.
    pub fn has_heard(&self) -> bool {
        self.offered
    }

    /// Whether, since the start, it has once seen all that the neighbours offered.
    pub fn has_caught_up(&mut self, cx: &Cx) -> bool {
        let has_come = |(&id, asked): (_, &Asked)| asked.has_come || cx.trust.holds(id);
        self.caught_up = self.caught_up || self.offered && self.asked.iter().all(has_come);
        self.caught_up
    }

    /// These pieces have waited in vain. Unless they are of domains that we do not trust, the
    /// neighbour may have what they lack.
    pub fn give_up(&mut self, cx: &Cx, peer: Peer, pieces: &[Material]) {
        for piece in pieces {
            match cx.trust.trcs(piece.isd()) {
                [] => self.decline(peer, piece.id()),
                _ => self.compare_by(peer, cx.now.mono + COMPARE_SOON),
            }
        }
    }

    /// Asks the neighbour for this piece no more, until [`Flood::reconsider`].
    pub fn decline(&mut self, peer: Peer, id: MaterialId) {
        let neighbour = self.neighbours.get_mut(&peer);
        if let Some(neighbour) = neighbour.filter(|n| n.declined.len() < MAX_OFFERS) {
            neighbour.holds.remove(&id);
            neighbour.declined.insert(id);
        }
    }

    /// The trusted domains have changed, so what was declined is asked for again.
    pub fn reconsider(&mut self, cx: &mut Cx) {
        for neighbour in self.neighbours.values_mut() {
            let room = MAX_OFFERS.saturating_sub(neighbour.holds.len());
            let declined = std::mem::take(&mut neighbour.declined);
            self.asked.retain(|id, asked| !(asked.has_come && declined.contains(id)));
            let declined = declined.into_iter();
            neighbour.holds.extend(declined.filter(|&id| !cx.trust.holds(id)).take(room));
        }
        self.ask_around(cx);
    }

    /// Has holdings compared with every neighbour's shortly.
    pub fn compare_soon(&mut self, cx: &Cx) {
        self.compare_those_soon(cx, |peer| !matches!(peer, Peer::Caller(_)));
    }

    /// The same with the cores that are dialled.
    pub fn compare_far_soon(&mut self, cx: &Cx) {
        self.compare_those_soon(cx, |peer| matches!(peer, Peer::Member(_)));
    }

    fn compare_those_soon(&mut self, cx: &Cx, is_meant: impl Fn(Peer) -> bool) {
        let peers = Vec::from_iter(self.neighbours.keys().copied().filter(|&it| is_meant(it)));
        peers.into_iter().for_each(|peer| self.compare_by(peer, cx.now.mono + COMPARE_SOON));
    }

    fn compare_by(&mut self, peer: Peer, time: Mono) {
        if let Some(neighbour) = self.neighbours.get_mut(&peer) {
            neighbour.compare_at = neighbour.compare_at.min(time);
            self.next_compare = self.next_compare.min(time);
        }
    }

    pub fn poll(&mut self, cx: &mut Cx, gathering: Option<Isd>) -> Mono {
        let now = cx.now.mono;
        if self.offers_due(cx, gathering) <= now {
            self.next_offer = now + OFFER_GAP;
            match gathering {
                Some(isd) => self.gather(cx, isd),
                None => self.offer_news(cx),
            }
        }
        if self.kept_back.1 <= now {
            let (ids, _) = std::mem::replace(&mut self.kept_back, (Vec::new(), Mono::NEVER));
            let children =
                self.neighbours.iter().filter(|(_, to)| to.link_to == Some(LinkTo::Child));
            let ids = self.turns.list(cx, ids);
            for (&peer, _) in children.filter(|(peer, _)| is_dialled(**peer)) {
                send(cx, peer, Kind::Have(ids.clone()));
            }
        }
        if self.next_timeout <= now {
            self.give_up_on_silent(cx);
        }
        if self.next_compare <= now {
            self.compare(cx);
        }
        self.offers_due(cx, gathering)
            .min(self.kept_back.1)
            .min(self.next_timeout)
            .min(self.next_compare)
    }

    fn offers_due(&self, cx: &Cx, gathering: Option<Isd>) -> Mono {
        let offered = if gathering.is_some() { self.gathered_up_to } else { self.offered_up_to };
        match offered {
            _ if offered == cx.trust.generation() => Mono::NEVER,
            // It has waited already.
            _ if offered < self.gathered_up_to => cx.now.mono,
            _ => self.next_offer,
        }
    }

    /// Offers the news to the domain's cores alone.
    fn gather(&mut self, cx: &mut Cx, isd: Isd) {
        self.gathered_up_to = cx.trust.generation();
        let news = Vec::from_iter(live(cx, self.offered_up_to).map(|(id, _)| id));
        let takes_part = |to: &Neighbour| !to.is_spare() && to.is_core_of(cx, isd);
        let peers =
            self.neighbours.iter().filter(|(peer, to)| is_dialled(**peer) && takes_part(to));
        for peer in Vec::from_iter(peers.map(|(&peer, _)| peer)) {
            let offered = self.offer(cx, peer, &news);
            self.neighbours.entry(peer).and_modify(|to| to.holds.extend(offered));
        }
    }

    /// Offers a neighbour what it may lack of the `news`, and returns that.
    fn offer(&self, cx: &mut Cx, peer: Peer, news: &[MaterialId]) -> Vec<MaterialId> {
        let to = &self.neighbours[&peer];
        // What one parent has, the others get from the cores as well.
        let alike = |other: &&Neighbour| {
            other.isd_as == to.isd_as || [other.link_to, to.link_to] == [Some(LinkTo::Parent); 2]
        };
        let alike: Vec<&Neighbour> = self.neighbours.values().filter(alike).collect();
        let unknown = |id: &MaterialId| !alike.iter().any(|other| other.holds.contains(id));
        let ids = Vec::from_iter(news.iter().copied().filter(unknown));
        if !ids.is_empty() {
            send(cx, peer, Kind::Have(self.turns.list(cx, ids.iter().copied())));
        }
        ids
    }

    /// Offers all that is held, or only what was at the generation `up_to`.
    fn offer_all(&mut self, cx: &mut Cx, to: Peer, up_to: Option<u64>) {
        self.list_holdings(cx);
        let end = up_to.and_then(|it| live(cx, it).next()).map(|(id, _)| id);
        let ids = self.holdings.ids.iter().copied().take_while(|&id| Some(id) != end);
        let list = self.turns.list(cx, ids);
        send(cx, to, Kind::Have(list));
    }

    fn offer_news(&mut self, cx: &mut Cx) {
        let since = std::mem::replace(&mut self.offered_up_to, cx.trust.generation());
        let news: Vec<MaterialId> = live(cx, since).map(|(id, _)| id).collect();
        if !self.offer_in_turns(cx, since, &news) {
            self.offer_at_once(cx, since, &news);
        }
        for neighbour in self.neighbours.values_mut() {
            neighbour.holds.retain(|&id| !cx.trust.holds(id));
        }
        self.asked.retain(|&id, _| !cx.trust.holds(id));
        if self.asked.is_empty() {
            self.next_timeout = Mono::NEVER;
        }
    }

    fn offer_at_once(&mut self, cx: &mut Cx, since: u64, news: &[MaterialId]) {
        let waits = !self.push_overdue(cx, since)
            && cx.member.topology.core
            && live(cx, since).all(|(_, piece)| {
                piece.isd() != cx.me.isd() && !matches!(piece, Material::Decision(_))
            });
        if waits && !news.is_empty() {
            self.kept_back.0.extend(news);
            self.kept_back.1 = self.kept_back.1.min(cx.now.mono + FOREIGN_WAIT);
        }
        for (&peer, to) in self.neighbours.iter().filter(|(peer, _)| is_dialled(**peer)) {
            if !(to.is_spare() || waits && to.link_to == Some(LinkTo::Child)) {
                self.offer(cx, peer, news);
            }
        }
        let urgent = Vec::from_iter(live(cx, since).filter(|it| is_urgent(it.1)).map(|it| it.0));
        self.owe_on_spare_ways(cx, news, !urgent.is_empty());
        urgent.into_iter().for_each(|id| self.follow_up(cx, id));
    }

    /// News that is not urgent goes along with what is, or waits for the next comparison.
    fn owe_on_spare_ways(&mut self, cx: &Cx, news: &[MaterialId], is_urgent: bool) {
        let (mut held, mut from_parents) = (BTreeSet::new(), BTreeSet::new());
        let mut dialled = BTreeSet::new();
        for (&peer, it) in self.neighbours.iter().filter(|(_, it)| it.is_late()) {
            held.extend(it.holds.iter().map(|&id| (it.isd_as, id)));
            from_parents.extend(it.holds.iter().copied().filter(|_| !it.is_spare()));
            dialled.extend(is_dialled(peer).then_some(it.isd_as));
        }
        for (peer, to) in self.neighbours.iter_mut().filter(|(_, to)| to.is_late()) {
            let goes_second = match peer {
                _ if !is_urgent && to.owed.1 == Mono::NEVER => continue,
                Peer::Member(_) if !cx.watches_links => continue,
                Peer::Member(_) => true,
                Peer::Neighbour(_) => cx.me > to.isd_as || !to.is_spare(),
                _ if to.link_to.is_none() => false,
                // A peer that has called may still wait for our own call.
                _ if to.is_spare() && !dialled.contains(&to.isd_as) => true,
                _ => continue,
            };
            // A parent has been offered at once whatever no parent had.
            let is_spare = to.is_spare();
            let news = news.iter().filter(|id| is_spare || from_parents.contains(id));
            to.owed.0.extend(news.filter(|&&id| !held.contains(&(to.isd_as, id))));
            if !to.owed.0.is_empty() {
                let wait = if goes_second { SPARE_WAIT * 3 / 2 } else { SPARE_WAIT };
                to.owed.1 = to.owed.1.min(cx.now.mono + wait);
                self.next_compare = self.next_compare.min(to.owed.1);
            }
        }
    }

    /// If no usual way has brought this urgent piece, the chains that follow it may not come either.
    /// They are asked of those who had it, or else of the cores, whose reports may have brought it.
    fn follow_up(&mut self, cx: &Cx, id: MaterialId) {
        let mut holders = self.neighbours.values().filter(|it| it.holds.contains(&id));
        let has_holder = holders.clone().next().is_some();
        if holders.any(|it| matches!(it.link_to, Some(LinkTo::Parent | LinkTo::Core))) {
            return;
        }
        let at = cx.now.mono + FOLLOW_UP_GAP;
        for (peer, it) in &mut self.neighbours {
            if it.holds.contains(&id) || !has_holder && matches!(peer, Peer::Member(_)) {
                (it.follow_ups, it.compare_at) = (FOLLOW_UPS, it.compare_at.min(at));
                self.next_compare = self.next_compare.min(at);
            }
        }
    }

    /// Sends on unasked the TRCs that have come after their predecessors ended, and says whether
    /// there were any. The flood is slow then, and an offer would make each hop three times as long.
    fn push_overdue(&self, cx: &mut Cx, since: u64) -> bool {
        let is_overdue = |(_, piece): &(_, &Material)| {
            matches!(piece, Material::Trc(trc)
                if trc.id().predecessor().is_some() && trc.payload().replaces_at() <= cx.now.wall)
        };
        let overdue =
            Vec::from_iter(live(cx, since).filter(is_overdue).map(|(id, it)| (id, it.clone())));
        let is_small =
            |it: &Material| matches!(it, Material::Trc(it) if it.raw().len() <= MAX_PUSHED_BYTES);
        let usual =
            self.neighbours.iter().filter(|(peer, to)| is_dialled(**peer) && !to.is_spare());
        for (&peer, to) in usual {
            let is_held = |id| {
                self.neighbours.values().any(|it| it.isd_as == to.isd_as && it.holds.contains(id))
            };
            let lacking = overdue.iter().filter(|(id, trc)| !is_held(id) && is_small(trc));
            send_batches(cx, peer, &Material::pack(lacking.map(|(_, trc)| trc)));
        }
        !overdue.is_empty()
    }

    /// Asks `peer` for those of its pieces that we lack and have asked of nobody.
    fn ask(&mut self, cx: &mut Cx, peer: Peer) {
        let Some(neighbour) = self.neighbours.get(&peer) else { return };
        let open = |id: &MaterialId| !self.asked.contains_key(id) && !cx.trust.holds(*id);
        let ids = neighbour.holds.iter().copied().filter(open).collect();
        self.want(cx, peer, ids);
    }

    fn want(&mut self, cx: &mut Cx, peer: Peer, ids: Vec<MaterialId>) {
        if !ids.is_empty() {
            let until = cx.now.mono + ANSWER_TIMEOUT + cx.work.allowance(cx.now.mono);
            let asked = || Asked { peer, until, has_come: false, is_hurried: false };
            self.asked.extend(ids.iter().map(|&id| (id, asked())));
            self.next_timeout = self.next_timeout.min(until);
            send(cx, peer, Kind::Want(self.turns.list(cx, ids)));
        }
    }

    fn ask_around(&mut self, cx: &mut Cx) {
        let peers: Vec<Peer> = self.neighbours.keys().copied().collect();
        peers.into_iter().for_each(|peer| self.ask(cx, peer));
    }

    fn give_up_on_silent(&mut self, cx: &mut Cx) {
        for (id, Asked { peer, .. }) in self.asked.extract_if(.., |_, it| it.until <= cx.now.mono) {
            self.neighbours.entry(peer).and_modify(|silent| _ = silent.holds.remove(&id));
        }
        let waits = self.asked.values().map(|asked| asked.until);
        self.next_timeout = waits.min().unwrap_or(Mono::NEVER);
        self.ask_around(cx);
    }

    fn compare(&mut self, cx: &mut Cx) {
        // An equal digest gets no answer, and the neighbours' own offers may all have gone to siblings.
        let (now, digest) =
            (cx.now.mono, if self.offered { self.digest(cx) } else { NOTHING_HELD });
        for (&peer, neighbour) in &mut self.neighbours {
            if neighbour.owed.1 <= now {
                let (ids, _) =
                    std::mem::replace(&mut neighbour.owed, (BTreeSet::new(), Mono::NEVER));
                if !ids.is_empty() {
                    send(cx, peer, Kind::Have(self.turns.list(cx, ids)));
                }
            }
            if neighbour.compare_at <= now {
                // A standby dials cores for its lookups, and gets its news from the speaker.
                let is_standby = matches!(peer, Peer::Member(_)) && !cx.watches_links;
                if !is_standby {
                    send(cx, peer, Kind::Digest(digest.to_vec().into()));
                }
                let is_last = is_standby || matches!(peer, Peer::Caller(_));
                neighbour.follow_ups = neighbour.follow_ups.saturating_sub(1);
                neighbour.compare_at = match cx.store.state() {
                    _ if neighbour.follow_ups > 0 => now + FOLLOW_UP_GAP,
                    _ if is_last => Mono::NEVER,
                    // It takes no calls, and so gets no offers.
                    State::CatchingUp => now + COMPARE_SOON,
                    State::Partial | State::Ready => cx.next_round(),
                };
            }
        }
        let times = self.neighbours.values().map(|it| it.compare_at.min(it.owed.1));
        self.next_compare = times.min().unwrap_or(Mono::NEVER);
    }
}

fn is_dialled(peer: Peer) -> bool {
    matches!(peer, Peer::Neighbour(_))
}

fn is_far_caller(from: Sender) -> bool {
    from.interface.is_none() && matches!(from.peer, Peer::Caller(_))
}
