//! The requests that are open at the application, shared out by member.
//!
//! Bulk waits for all others, leaves them half of the slots, and builds only a short queue within the application,
//! which sorts nothing. But while no member has any open, the next takes its turn like any other, so it never starves.
//!
//! One member's quick queries say nothing of another's payments. So if a member has a first window open, or most of
//! all that is open, its next must fit both the application's pace and that of its answers to this member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_endpoint::IsdAs;

use super::JobId;
use super::pace::{FIRST_WINDOW, Pace, Sample};
use super::queue::Ticket;

/// Time alone can give a message its turn, so those that wait are looked at this often.
const GLANCE: Duration = Duration::from_millis(50);
/// The queue that bulk may build beyond what one request takes: RFC 6817's greatest target.
const BULK_QUEUE: Duration = Duration::from_millis(100);

pub(super) struct Slots {
    /// One member gets a quarter.
    most: usize,
    pace: Pace,
    /// One for each proven member that has sent, of 25 KB at most.
    shown: BTreeMap<IsdAs, Shown>,
    /// For other messages, and for bulk.
    shares: BTreeMap<IsdAs, [Share; 2]>,
    /// Those that wait and may have more, in the same two kinds: by how many their member holds, and then by who has
    /// waited longest.
    turns: [BTreeSet<(usize, JobId, Holder)>; 2],
    /// The slots that all members' bulk holds.
    bulk: usize,
}

/// A member, and whether its message is bulk.
pub(super) type Holder = (IsdAs, bool);

#[derive(Default)]
struct Share {
    held: usize,
    /// Oldest first, each with the time by which it should be answered.
    waiting: BTreeMap<JobId, Mono>,
}

/// What the answers to one member show.
#[derive(Default)]
struct Shown {
    pace: Pace,
    last_answer: Option<Sample>,
}

/// A request's place among all that are open, and among its member's.
#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub of_all: Ticket,
    of_member: Ticket,
}

/// The end of a job's wait.
pub(super) enum Turn {
    /// It holds a slot.
    Go(JobId, Slot),
    TooLate(JobId),
}

impl Turn {
    pub fn job(&self) -> JobId {
        let (Turn::Go(job, _) | Turn::TooLate(job)) = self;
        *job
    }
}

impl Slots {
    pub fn new(most: usize) -> Slots {
        let (pace, shown, shares, turns) = Default::default();
        Slots { most, pace, shown, shares, turns, bulk: 0 }
    }

    pub fn join(&mut self, holder: Holder, job: JobId, answer_by: Mono) {
        self.change(holder, |share| _ = share.waiting.insert(job, answer_by));
    }

    pub fn leave(&mut self, holder: Holder, job: JobId) {
        self.change(holder, |share| _ = share.waiting.remove(&job));
    }

    /// The member that holds least goes first. Nobody passes it, unless it waits for answers of its own.
    pub fn next(&mut self, now: Mono) -> Option<Turn> {
        let firsts = self.turns.iter().filter_map(|turns| {
            turns.iter().find(|&&(own, _, (member, _))| !self.outruns_itself(member, own, now))
        });
        let (yields, (own, job, holder @ (member, is_bulk))) =
            firsts.map(|&turn @ (.., (_, is_bulk))| (is_bulk && self.bulk > 0, turn)).min()?;
        let answer_by = self.shares[&member][usize::from(is_bulk)].waiting[&job];
        let (pace, left) = (&self.pace, answer_by - now);
        // Only an answer can correct an estimate, so now and then a request goes whatever that says.
        if left < pace.least() && pace.quiet(now) < 2 * pace.least() {
            self.leave(holder, job);
            return Some(Turn::TooLate(job));
        }
        // The pace lets a queue take half of a message's time.
        let left = if yields { left.min(2 * (pace.unqueued() + BULK_QUEUE)) } else { left };
        let open = pace.open();
        // The application may hang on some members' messages only, which must not shut the others out.
        let last = self.shown.get(&member).and_then(|it| it.last_answer).filter(|_| own == 0);
        let has_time = pace.has_time(left, now) || last.is_some_and(|it| it.has_time(open, left));
        (has_time && open < if yields { self.most / 2 } else { self.most }).then(|| {
            self.change(holder, |share| {
                share.waiting.remove(&job);
                share.held += 1;
            });
            self.bulk += usize::from(is_bulk);
            let of_member = self.shown.entry(member).or_default().pace.begin(answer_by, now);
            Turn::Go(job, Slot { of_all: self.pace.begin(answer_by, now), of_member })
        })
    }

    /// Whether the next message of a member that has so many requests `open` must wait for their answers.
    fn outruns_itself(&self, member: IsdAs, open: usize, now: Mono) -> bool {
        let next = self.shares[&member].iter().find_map(|share| share.waiting.values().next());
        let left = next.map_or(Duration::ZERO, |&answer_by| answer_by - now);
        // One that is too late anyway is refused in its turn.
        (open >= FIRST_WINDOW as usize || 2 * open > self.pace.open())
            && left >= self.pace.least()
            && !self.shown[&member].pace.has_time(left, now)
    }

    /// When a job that waits may get its turn although nothing else has happened.
    pub fn wakes_at(&self, now: Mono) -> Option<Mono> {
        self.turns.iter().any(|it| !it.is_empty()).then_some(now + GLANCE)
    }

    /// Its request has been made.
    pub fn note_asked(&mut self, (member, _): Holder, slot: Slot, now: Mono) {
        self.pace.note_asked(slot.of_all, now);
        self.shown.get_mut(&member).expect("it has a slot").pace.note_asked(slot.of_member, now);
    }

    /// There is a `sample` if the application has worked on it.
    pub fn release(
        &mut self,
        holder @ (member, is_bulk): Holder,
        slot: Slot,
        sample: Option<Sample>,
        now: Mono,
    ) {
        self.change(holder, |share| share.held -= 1);
        self.bulk -= usize::from(is_bulk);
        let shown = self.shown.get_mut(&member).expect("it has had a slot");
        self.pace.end(slot.of_all, sample, now);
        shown.pace.end(
            slot.of_member,
            sample.map(|it| Sample { open: slot.of_member.open, ..it }),
            now,
        );
        shown.last_answer = shown.last_answer.into_iter().chain(sample).max_by_key(|it| it.began);
    }

    fn change(&mut self, (member, is_bulk): Holder, change: impl FnOnce(&mut Share)) {
        let (shares, most) = (self.shares.entry(member).or_default(), self.most / 4);
        let turns = |shares: &[Share; 2]| {
            let own = shares[0].held + shares[1].held;
            let turn = |is_bulk: bool| {
                let share = &shares[usize::from(is_bulk)];
                let &job = share.waiting.keys().next()?;
                let most = if is_bulk && share.held > 0 { most / 2 } else { most };
                (own < most).then_some((own, job, (member, is_bulk)))
            };
            [false, true].map(turn).into_iter().flatten()
        };
        turns(shares).for_each(|turn| _ = self.turns[usize::from(turn.2.1)].remove(&turn));
        change(&mut shares[usize::from(is_bulk)]);
        turns(shares).for_each(|turn| _ = self.turns[usize::from(turn.2.1)].insert(turn));
        if shares.iter().all(|share| share.held == 0 && share.waiting.is_empty()) {
            self.shares.remove(&member);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bulk_of_ten_times_the_members_takes_no_more_turns_from_payments() {
        for members in [9, 90] {
            let (mut slots, payer) = (Slots::new(1024), (IsdAs(1000), false));
            (0..members).for_each(|it| slots.join((IsdAs(it), true), it, Mono::NEVER));
            (100..105).for_each(|job| slots.join(payer, job, Mono::NEVER));
            let first = std::iter::from_fn(|| slots.next(Mono::START)).take(6).map(|it| it.job());
            assert_eq!(Vec::from_iter(first), [0, 100, 101, 102, 103, 104]);
        }
    }

    #[test]
    fn bulk_leaves_half_of_a_share_and_waits_for_others_but_always_gets_one() {
        let (mut slots, [usual, bulk]) = (Slots::new(16), [false, true].map(|it| (IsdAs(1), it)));
        let mut tickets = BTreeMap::new();
        let mut next_after = |slots: &mut Slots, ended: &[(Holder, JobId)]| {
            ended
                .iter()
                .for_each(|&(holder, job)| slots.release(holder, tickets[&job], None, Mono::START));
            let go = |turn| match turn {
                Turn::Go(job, ticket) => tickets.insert(job, ticket).map_or(job, |_| 0),
                Turn::TooLate(_) => 0,
            };
            std::iter::from_fn(|| slots.next(Mono::START)).map(go).collect::<Vec<_>>()
        };
        (1..6).for_each(|job| slots.join(bulk, job, Mono::NEVER));
        assert_eq!(next_after(&mut slots, &[]), [1, 2]);
        (6..12).for_each(|job| slots.join(usual, job, Mono::NEVER));
        assert_eq!(next_after(&mut slots, &[]), [6, 7]);
        assert_eq!(next_after(&mut slots, &[(bulk, 1)]), [8]);
        assert_eq!(next_after(&mut slots, &[(bulk, 2), (usual, 6)]), [3, 9]);
    }
}
