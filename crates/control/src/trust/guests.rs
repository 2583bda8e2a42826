//! Answers the hosts of other members, whose own replicas are down, with [`news`].
//!
//! Nothing is kept for a host. One that has proven its member gets a ticket, and its questions then
//! count against that member's share. All others count against the link that they came in by.

use std::collections::BTreeMap;
use std::time::Duration;

use aws_lc_rs::{constant_time, hmac};
use bytes::Bytes;
use tessa_clock::{Budget, Mono, Wall};
use tessa_ops::Snapshot;
use tessa_store::State;
use tessa_trust::news::{self, Answer, Asks, Indexes, Question};
use tessa_wire::{Host, IfId, IsdAs, ScionAddr};

use super::names::Names;
use crate::context::Cx;

/// How long a host's proof serves. One that is revoked uses its member's share for so much longer.
const TICKET_LIFE: Duration = Duration::from_secs(60);
/// Questions a second and at once: from one member, and from all. A host asks once a second, and the
/// largest member has some 2,000. An answer takes some microseconds, so all take under a tenth of a core.
const MEMBERS: [Budget; 2] = [Budget::new(2_500, 2_500), Budget::new(10_000, 10_000)];
/// The same without a ticket: over one link, and over all. Each may cost two signature checks.
const STRANGERS: [Budget; 2] = [Budget::new(250, 250), Budget::new(1_000, 1_000)];

pub struct Guests {
    /// Tells this start from others, since each numbers its pieces anew.
    run: u64,
    indexes: Indexes,
    members: Shares<IsdAs>,
    strangers: Shares<IfId>,
    answered: u64,
    dropped: u64,
}

/// A budget for each holder within one for all. Only trusted members and own links hold one.
struct Shares<K> {
    full: Budget,
    each: BTreeMap<K, Budget>,
    all: Budget,
}

impl<K: Ord> Shares<K> {
    fn new([full, all]: [Budget; 2]) -> Shares<K> {
        Shares { full, each: BTreeMap::new(), all }
    }

    /// A holder that has used half of its own gets nothing of the last half of the whole.
    fn take(&mut self, holder: K, now: Mono) -> bool {
        let own = self.each.entry(holder).or_insert(self.full);
        match own.take_spare(now) {
            true => self.all.take(now),
            false => own.take(now) && self.all.take_spare(now),
        }
    }
}

impl Guests {
    pub fn new(cx: &Cx) -> Guests {
        let (members, strangers) = (Shares::new(MEMBERS), Shares::new(STRANGERS));
        Guests {
            run: cx.now.wall.0,
            indexes: Indexes::default(),
            members,
            strangers,
            answered: 0,
            dropped: 0,
        }
    }

    /// The answer to a question that has come in by `link`. Past a share, there is none.
    pub fn answer(
        &mut self,
        (cx, names): (&Cx, &Names),
        from: ScionAddr,
        link: IfId,
        payload: &[u8],
    ) -> Option<Vec<u8>> {
        let (question, now) = (news::read::<Question>(payload)?, cx.now);
        let Host::Ip(ip) = from.host else { return None };
        // One that is catching up would tell the host that there is no news.
        if cx.store.state() == State::CatchingUp {
            return None;
        }
        let has_ticket = holds(cx, from, &question.ticket);
        let is_within = match has_ticket {
            true => self.members.take(from.isd_as, now.mono),
            false => self.strangers.take(cx.member.topology.interface(link)?.id, now.mono),
        };
        if !is_within {
            self.dropped += 1;
            return None;
        }
        let ticket = if has_ticket {
            question.ticket
        } else if cx.trust.proves(&question.proof, (from.isd_as, ip), cx.me, now.wall) {
            ticket(cx, from, now.wall + TICKET_LIFE)
        } else {
            Bytes::new()
        };
        self.answered += 1;
        let (asks, number) = (question.asks?, question.number);
        let mut answer = Answer { number, run: self.run, ticket, ..Answer::default() };
        if let Asks::List(list) = &asks
            && list.names
            && list.span.is_none_or(|it| (it.first, it.last) == (0, u64::MAX))
        {
            answer.told = names.word_for_hosts(cx);
            answer.seals = names.seals().tell(&list.seals_of, &cx.trust, now.mono);
        }
        cx.trust.answer(&asks, (names.table(), &mut self.indexes), answer, payload.len(), now)
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        for (outcome, count) in [("answered", self.answered), ("over_share", self.dropped)] {
            snapshot.counter("tessa_trust_guest_questions_total", &[("outcome", outcome)], count);
        }
    }
}

/// Its end, and half of an HMAC over that and the host's address.
fn ticket(cx: &Cx, host: ScionAddr, until: Wall) -> Bytes {
    let key = hmac::Key::new(hmac::HMAC_SHA256, cx.internal_key.as_bytes());
    let tag = hmac::sign(&key, format!("news ticket {} {host}", until.0).as_bytes());
    [&until.0.to_be_bytes()[..], &tag.as_ref()[..16]].concat().into()
}

fn holds(cx: &Cx, host: ScionAddr, shown: &[u8]) -> bool {
    let until = shown.first_chunk().map(|&bytes| Wall(u64::from_be_bytes(bytes)));
    until.is_some_and(|until| {
        cx.now.wall < until
            && constant_time::verify_slices_are_equal(&ticket(cx, host, until), shown).is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_that_flood_leave_a_modest_one_all_that_it_asks_for() {
        let (mut shares, mut taken) = (Shares::new(STRANGERS), [0; 2]);
        for ms in 0..20_000 {
            let now = Mono::START + Duration::from_secs(10) + Duration::from_millis(ms);
            taken[0] += (1..=20).filter(|&flooder| shares.take(flooder, now)).count();
            taken[1] += usize::from(ms >= 10_000 && ms % 10 == 5 && shares.take(0, now));
        }
        assert_eq!(taken[1], 1_000);
        assert!(taken[0] + taken[1] <= 21_000, "{taken:?}");
    }
}
