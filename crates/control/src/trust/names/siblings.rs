//! What a replica has read of its siblings, and so whether it may vote and speak for its member.

use std::collections::BTreeMap;

use tessa_clock::{Mono, Wall};
use tessa_proto::tessa::names::{Footing, Ground};
use tessa_rpc::Peer;
use tessa_trust::names::{Answer, WORD_LIFE, Witnesses, Words, by_majority};

use crate::context::Cx;

#[derive(Default)]
pub struct Siblings {
    /// The last answer of each, all of whose names the table has.
    read: BTreeMap<u8, Answer>,
    /// It has kept its disk, or has made up for the loss. Nothing that befalls a sibling undoes that.
    is_whole: bool,
    /// The most that other members have made up for since the start.
    ground: Ground,
    is_caught_up: bool,
}

impl Siblings {
    /// The own file of names was whole at the start.
    pub fn on_restored(&mut self) {
        self.is_whole = true;
    }

    pub fn on_ground(&mut self, ground: Ground) {
        self.ground = self.ground.max(ground);
    }

    pub fn on_read(&mut self, sibling: u8, answer: Answer) {
        self.on_ground(answer.footing.ground());
        self.read.insert(sibling, answer);
    }

    pub fn has_read(&self, sibling: u8) -> bool {
        self.read.contains_key(&sibling)
    }

    /// Whether it is whole, and has what a majority of its member's replicas held.
    pub fn speaks_for_member(&self, cx: &Cx) -> bool {
        let whole = self.read.values().filter(|it| it.footing.is_whole).count();
        self.is_whole(cx) && 2 * (whole + 1) > cx.member.topology.replicas.len()
    }

    /// When the member's last list was decided that any has seen, or `NEVER` if the unread may have confirmed a later one.
    pub fn listed_at(&self, cx: &Cx) -> Wall {
        let footings = self.read.values().map(|it| it.footing);
        let whole = footings.clone().filter(|it| it.is_whole).count() + usize::from(self.is_whole);
        let replicas = cx.member.topology.replicas.len();
        if 2 * whole < replicas && self.read.len() + 1 < replicas {
            return Wall::NEVER;
        }
        Wall(footings.map(|it| it.listed_at).max().unwrap_or_default())
    }

    /// Other members are needed only if a majority has lost its disks.
    pub fn ground(&self, cx: &Cx) -> Ground {
        let whole = self.read.values().filter(|it| it.footing.is_whole).count();
        let has_lost = !self.is_whole && 2 * whole < cx.member.topology.replicas.len();
        if has_lost { self.ground } else { Ground::Whole }
    }

    /// Whether it has kept its disk, or has made up for the loss.
    pub fn is_whole(&self, cx: &Cx) -> bool {
        self.is_whole || self.is_caught_up && self.ground(cx) == Ground::Whole
    }

    pub fn poll(&mut self, cx: &Cx) {
        self.is_caught_up = self.caught_up(cx).is_ok();
        self.is_whole = self.is_whole(cx);
    }

    /// Whether it holds all that it ever confirmed, be its disk old or empty. The rule is the store's.
    pub fn caught_up(&self, cx: &Cx) -> Result<(), &'static str> {
        let (topology, read) = (&cx.member.topology, self.read.values());
        let whole = read.filter(|it| it.footing.is_caught_up).count();
        if self.is_caught_up {
            Ok(())
        } else if self.read.len() + 1 < topology.replicas.len()
            && 2 * whole <= topology.replicas.len()
        {
            Err("it has not caught up since its start, as another replica is down; \
                 start that one, with an empty disk if need be")
        } else if self.ground(cx) == Ground::None {
            Err("most of this member's replicas have no names on disk, and it has yet to hear \
                 them from another member or, if it holds a root, from the other holders")
        } else {
            Ok(())
        }
    }

    /// `is_stored` says whether the disk has all that the table has of the domain's BICs.
    pub fn footing(&self, cx: &Cx, is_stored: bool) -> Footing {
        let followed = self.read.keys().filter(|&&it| cx.is_connected(Peer::Sibling(it))).count();
        Footing {
            is_caught_up: self.is_caught_up,
            is_whole: self.is_whole(cx),
            is_stored,
            follows_all_siblings: followed + 1 >= cx.member.topology.replicas.len(),
            ..Footing::default()
        }
    }

    /// Gives the member's word, as of when a majority of its replicas was last read.
    ///
    /// One that has kept its disk counts at once. Otherwise a restart beside a dead replica would stop all payments.
    pub fn give_word(&self, cx: &Cx, is_stored: bool, words: &mut Words) {
        let (asked, footing) = (cx.now.mono, self.footing(cx, is_stored));
        let own = Answer { asked, footing, words: words.clone(), ..Answer::default() };
        let majority = |time_of: &dyn Fn(&Answer) -> Option<Mono>| {
            let replicas = 0..cx.member.topology.replicas.len() as u8;
            let read =
                replicas.map(|it| if it == cx.index { Some(&own) } else { self.read.get(&it) });
            by_majority(read.map(|it| it.and_then(time_of).unwrap_or_default()))
        };
        let until = majority(&|it| it.footing.is_whole.then(|| it.asked + WORD_LIFE));
        let stored = |&other| {
            let votes = |it: &Answer| it.footing.is_caught_up && it.footing.is_stored;
            (other, majority(&|it| votes(it).then(|| it.words.of(other))))
        };
        let witnesses = Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall);
        if witnesses.all().contains(&cx.me) {
            words.give(cx.me, until, witnesses.all().iter().filter(|&&it| it != cx.me).map(stored));
        }
    }
}
