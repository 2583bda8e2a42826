//! Gets trust material from other members' replicas, while none of the own vouches for what it holds.
//!
//! Bans and revocations are signed, so any replica will do. A host asks two members once a second, since
//! one could keep a piece to itself, and tries others in turn while fewer answer.
//! `journal/news-from-other-members.md` has the other designs.

mod source;
mod ways;

use std::collections::VecDeque;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::Path;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::trust::TrustMessage;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_trust::names::{Seals, WORD_RUNS_LOW, Words};
use tessa_trust::news::{self, Answer, Asks, Indexes};
use tessa_trust::{Material, Signer, TrustStore};
use tessa_wire::{Host as HostAddr, IsdAs, ScionAddr};

use self::source::{Piece, Source};
use self::ways::Ways;
use super::Directory;
use super::currency::{DOUBTED_AFTER, FRESH_FOR};
use super::host::Stock;
use crate::protocol::SAFE_MTU;

const ROUND: Duration = Duration::from_secs(1);
/// So many members that answer are enough, and so many are asked in a round while there are fewer.
const ENOUGH: usize = 2;
const MOST: usize = 4;
/// So many members are looked at in a round, to find those that the policies allow a path to.
const CONSIDERED: usize = 16;
/// One that answers makes way for another after this long, in case both withhold.
const TURN: Duration = Duration::from_secs(60);
/// How long sessions wait for a first answer: what is left of the time for which the own replica's word counts.
const PATIENCE: Duration = FRESH_FOR.saturating_sub(DOUBTED_AFTER);
/// The size of a question that expects little news. Its answer has room for nine ids.
const SMALL: usize = 256;
/// The common header, addresses with IPv6 hosts, and UDP.
const OTHER_HEADERS: usize = 12 + 48 + 8;
/// The most pieces that wait for another: a domain's chains, three times over. The oldest gives way.
const MAX_WAITING: usize = 256;
/// The same for their bytes, which are those of 16 of the largest TRCs.
const MAX_WAITING_BYTES: usize = 4 << 20;

/// A packet for the driver to send, in UDP over SCION.
pub struct Question<'a> {
    /// A replica of another member.
    pub to: ScionAddr,
    /// The way there.
    pub path: &'a Path,
    /// Its payload.
    pub payload: &'a [u8],
}

/// What [`Directory::ask_elsewhere`] needs from its host.
pub trait Asker {
    /// Whether the policies of all its endpoints allow `path`.
    fn allows(&self, path: &Path) -> bool;
    /// Its present signer.
    fn signer(&self, trust: &TrustStore, now: Now) -> Signer;
    /// Sends a question.
    fn send(&mut self, question: Question<'_>);
}

pub(super) struct Elsewhere {
    /// Whether the directory's user can send questions at all. Others need no ways.
    can_ask: bool,
    ways: Ways,
    asking: Option<Asking>,
    /// As of when another member's replica has had no urgent piece that this host lacks, and whose.
    confirmed: Option<(Mono, IsdAs)>,
    /// Word on names from another member counts only beside these.
    seals: Seals,
    rng: fastrand::Rng,
}

struct Asking {
    /// Since when rounds have followed each other without a stall.
    since: Mono,
    next_round: Mono,
    asked: Vec<Asked>,
    /// The members to try next, the last first.
    untried: Vec<IsdAs>,
    /// Pieces that need another first, with their sizes.
    waiting: VecDeque<(Material, usize)>,
    /// Whether a piece has come that calls for chains.
    hurry: bool,
    /// Of what this host holds.
    indexes: Indexes,
}

struct Asked {
    to: ScionAddr,
    path: Path,
    source: Source,
    began: Mono,
    heard: Option<Mono>,
    /// When it was last shown a proof.
    proved: Option<Mono>,
    /// When it last had word on names, or else when it was first asked.
    gave_word: Mono,
}

impl Asked {
    fn answers(&self, now: Mono) -> bool {
        self.heard.is_some_and(|at| now - at <= ROUND + ROUND / 2)
    }
}

impl Elsewhere {
    pub fn new(seed: u64) -> Elsewhere {
        let rng = fastrand::Rng::with_seed(seed).fork();
        let (ways, seals) = Default::default();
        Elsewhere { can_ask: false, ways, asking: None, confirmed: None, seals, rng }
    }

    /// The member that has confirmed what this host trusts, if one has lately.
    pub fn confirmed_by(&self, now: Mono) -> Option<IsdAs> {
        self.confirmed.filter(|(at, _)| now - *at < FRESH_FOR).map(|(_, member)| member)
    }

    /// Whether other members are yet to have their chance to answer.
    pub fn is_awaited(&self, now: Mono) -> bool {
        self.asking.as_ref().map_or(!self.ways.is_empty(), |it| {
            now - it.next_round > ROUND || !it.asked.is_empty() && now < it.since + PATIENCE
        })
    }
}

impl Directory {
    /// Asks other members' replicas for trust material, if that is needed and due. Returns when to be
    /// called again at the latest. Call it after each poll and each answer too.
    pub fn ask_elsewhere(&mut self, asker: &mut impl Asker, now: Now) -> Mono {
        self.elsewhere.can_ask = true;
        let doubted_from = self.fetcher.replicas.currency.doubted_from();
        let doubted_from =
            doubted_from.min(self.names.as_ref().map_or(Mono::NEVER, |it| it.runs_low_from()));
        if now.mono < doubted_from {
            self.elsewhere.asking = None;
            return doubted_from;
        }
        let mut asking = self.elsewhere.asking.take().unwrap_or_else(|| {
            let (asked, untried, waiting, hurry, indexes) = Default::default();
            Asking {
                since: now.mono,
                next_round: now.mono,
                asked,
                untried,
                waiting,
                hurry,
                indexes,
            }
        });
        if asking.next_round <= now.mono {
            self.begin_round(&mut asking, asker, now);
        }
        let (trust, rng) = (&self.host.trust, &mut self.elsewhere.rng);
        let held = (trust, self.names.as_ref().map(|it| &it.table));
        for it in &mut asking.asked {
            while let Some((mut question, is_large)) =
                it.source.next_question(held, asking.hurry, rng, now.mono)
                // A policy may have been replaced since the round began.
                && asker.allows(&it.path)
            {
                if let (Some(Asks::List(list)), Some(table)) = (&mut question.asks, held.1)
                    && list.names
                {
                    let wanted = self.elsewhere.seals.wanted(table, trust, now.mono);
                    list.seals_of = wanted.into_iter().map(u32::from).collect();
                }
                // Nothing is signed for a replica that may be dead.
                if matches!(question.asks, Some(Asks::List(_)))
                    && question.ticket.is_empty()
                    && it.heard.is_some()
                    && it.proved.is_none_or(|at| now.mono - at >= ROUND)
                {
                    it.proved = Some(now.mono);
                    question.proof = news::proof(&asker.signer(trust, now), it.to.isd_as, now.wall);
                }
                let headers = OTHER_HEADERS + it.path.raw().as_bytes().len();
                let room = usize::from(it.path.mtu().min(SAFE_MTU)).saturating_sub(headers);
                if news::write(&question, 0).len() > room {
                    question.proof.clear();
                }
                let payload =
                    &news::write(&question, if is_large { room } else { SMALL.min(room) });
                asker.send(Question { to: it.to, path: &it.path, payload });
            }
        }
        let settles = Some(asking.since + PATIENCE).filter(|&at| now.mono < at);
        let due = settles.map_or(asking.next_round, |at| at.min(asking.next_round));
        self.elsewhere.asking = Some(asking);
        due
    }

    /// Whether answers may come, for [`Directory::on_answer_from_elsewhere`].
    pub fn asks_elsewhere(&self) -> bool {
        self.elsewhere.asking.is_some()
    }

    /// Takes the payload of a packet that [`news::is_news`].
    pub fn on_answer_from_elsewhere(&mut self, payload: &[u8], now: Now) {
        let Elsewhere { asking, confirmed, seals, .. } = &mut self.elsewhere;
        let (Some(asking), Some(answer)) = (asking, news::read::<Answer>(payload)) else { return };
        let Some(it) = asking.asked.iter_mut().find(|it| it.source.awaits(&answer)) else { return };
        let (trust, size) = (&mut self.host.trust, answer.length as usize);
        it.heard = Some(now.mono);
        let held = (&*trust, self.names.as_ref().map(|it| &it.table));
        let piece = it.source.on_answer(answer, (held, &mut asking.indexes), now);
        *confirmed = it.source.take_confirmation().map(|at| (at, it.to.isd_as)).max(*confirmed);
        if let Some(names) = &mut self.names {
            if let Some(Piece::Names(entry)) = &piece {
                asking.hurry |= names.learn(entry.clone(), trust, now);
            }
            if let Some((asked, (told, sealed))) = it.source.take_word(&names.table) {
                seals.take(&sealed, &names.table, trust, now);
                let words =
                    Words::read(&told, asked, trust, now.wall).sealed(seals, trust, now.wall);
                it.gave_word =
                    if words.tell(now.mono).is_empty() { it.gave_word } else { now.mono };
                names.on_words_from_elsewhere(words, trust, now);
            }
        }
        let Some(Piece::Trust(piece)) = piece else { return };
        asking.hurry |= matches!(piece, Material::Trc(_));
        match trust.learn(piece.clone(), now.wall) {
            Ok(true) => asking.retry_waiting(trust, now),
            Ok(false) => {}
            Err(error) if error.is_unknown() => {
                asking.hurry |= !trust.trcs(piece.isd()).is_empty();
                asking.keep_waiting(piece, size);
            }
            Err(error) => tracing::debug!(%error, "another member's trust material was refused"),
        }
    }

    /// Keeps the members that answer and can still be reached, and adds others while they are too few.
    fn begin_round(&mut self, asking: &mut Asking, asker: &impl Asker, now: Now) {
        if now.mono - asking.next_round > ROUND {
            asking.since = now.mono;
        }
        asking.next_round = now.mono + ROUND;
        let stock = self.elsewhere.ways.stock(&mut self.host, &mut self.verifier, now);
        let asked = &mut asking.asked;
        asked.retain(|it| it.answers(now.mono) && !it.source.is_overflowing());
        asked.truncate(ENOUGH);
        let lacks_word =
            self.names.is_some() && asked.iter().all(|it| now.mono - it.gave_word > WORD_RUNS_LOW);
        if asked.len() == ENOUGH && now.mono - asked[0].began >= TURN {
            asked.remove(0);
        } else if asked.len() == ENOUGH && lacks_word {
            // The first keeps its places, and goes on bringing revocations.
            asked.pop();
        }
        asked.retain_mut(|it| {
            let mut paths = self.paths_elsewhere(it.to.isd_as, &stock, asker, now);
            paths.sort_by_key(|path| path.hops() == it.path.hops());
            paths.pop().map(|path| it.path = path).is_some()
        });
        if asked.len() < ENOUGH && asking.untried.is_empty() {
            // The members on its ways are near, and are few enough to be asked first.
            let paid = Vec::from_iter(self.routes.iter().map(|(_, route)| route.dst));
            for mut members in [paid, ways::members(&stock, self.host.me)] {
                self.elsewhere.rng.shuffle(&mut members);
                asking.untried.extend(members.into_iter().filter(|&it| it != self.host.me));
            }
        }
        let room = if asked.len() < ENOUGH { MOST } else { 0 };
        for _ in 0..CONSIDERED {
            let Some(member) = asking.untried.pop_if(|_| asked.len() < room) else { break };
            let paths = self.paths_elsewhere(member, &stock, asker, now);
            let rng = &mut self.elsewhere.rng;
            if let Some(path) =
                rng.choice(paths).filter(|_| asked.iter().all(|it| it.to.isd_as != member))
            {
                // A router takes the port for a replica's number, modulo their count.
                let to = ScionAddr { isd_as: member, host: HostAddr::CONTROL, port: rng.u16(1..) };
                let (source, began) = (Source::default(), now.mono);
                asked.push(Asked {
                    to,
                    path,
                    source,
                    began,
                    heard: None,
                    proved: None,
                    gave_word: began,
                });
            }
        }
        asked.iter_mut().for_each(|it| it.source.begin_round(&self.host.trust));
    }

    /// The paths to `member` that may be used: along the ways, and those of any route.
    fn paths_elsewhere(
        &mut self,
        member: IsdAs,
        stock: &Stock,
        asker: &impl Asker,
        now: Now,
    ) -> Vec<Path> {
        let mut paths = ways::paths_to(member, stock, &mut self.host, now);
        let routes = self.routes.iter().filter(|(_, route)| route.dst == member);
        paths.extend(routes.flat_map(|(_, route)| route.paths.iter()).cloned());
        paths.retain(|it| now.wall < it.expiry() && self.host.is_up(it) && asker.allows(it));
        paths
    }

    /// Asks a replica that is sure for newer ways, if it is time. Returns when it next is.
    pub(super) fn keep_ways(&mut self, now: Now) -> Mono {
        let replicas = &mut self.fetcher.replicas;
        if !(self.elsewhere.can_ask && replicas.currency.is_sure(replicas.primary())) {
            return Mono::NEVER;
        }
        loop {
            let kind = match self.elsewhere.ways.due(&self.host.trust, now) {
                Ok(tag) => Some(Kind::WantWaysOut(tag)),
                Err(at) => return at,
            };
            replicas.send(replicas.primary(), Body::Trust(TrustMessage { kind }), &self.host.trust);
        }
    }

    pub(super) fn on_ways(&mut self, ways: &tessa_proto::tessa::trust::Ways) {
        self.elsewhere.ways.replace(ways);
    }
}

impl Asking {
    fn keep_waiting(&mut self, piece: Material, size: usize) {
        self.waiting.push_back((piece, size));
        while self.waiting.len() > MAX_WAITING
            || self.waiting.iter().map(|it| it.1).sum::<usize>() > MAX_WAITING_BYTES
        {
            self.waiting.pop_front();
        }
    }

    fn retry_waiting(&mut self, trust: &mut TrustStore, now: Now) {
        let mut tried_at = None;
        while tried_at.replace(trust.generation()) != Some(trust.generation()) {
            self.waiting
                .retain(|it| trust.learn(it.0.clone(), now.wall).is_err_and(|it| it.is_unknown()));
        }
    }
}
