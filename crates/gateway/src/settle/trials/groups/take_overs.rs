//! What the loss of one machine costs steady payments, and what the operator may say after it.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{SECOND, Trial};
use crate::group::SEATS;
use crate::group::trials::cluster::Cluster;
use crate::group::trials::faults::Losses;
use crate::group::trials::run_all;
use crate::settle::trials::WEEK;
use crate::settle::trials::books::Asked;
use crate::settle::{Key, Machine, NoOutcome, Origin, Ruling, State};

const GAP: Duration = Duration::from_millis(10);

impl Trial {
    /// Makes a payment for each 10 ms of `time`, in bursts, through one seat, with the receiver's seats in one order. Returns when each was sent.
    fn pay(&mut self, at: usize, time: Duration) -> Vec<(usize, tessa_clock::Mono)> {
        self.pay_within(at, time, 5 * SECOND)
    }

    fn cluster(&mut self, is_payer: bool) -> &mut Cluster {
        if is_payer { &mut self.payers.cluster } else { &mut self.payees.cluster }
    }

    fn pay_within(
        &mut self,
        at: usize,
        time: Duration,
        timeout: Duration,
    ) -> Vec<(usize, tessa_clock::Mono)> {
        let one = |_| {
            let key = self.clients.len();
            self.clients.insert(
                key,
                super::Client { to: self.payees.addresses.to_vec(), ..Default::default() },
            );
            self.clients.get_mut(&key).unwrap().to.rotate_left(self.first_choice);
            let wish = self.wish(key, Asked::Post(None), Some(timeout), timeout + 2 * SECOND);
            self.request(at, wish);
            let (sent, gap) = (self.now, GAP.mul_f64(2.0 * self.rng.f64().powi(2)));
            self.run_for(gap);
            (key, sent)
        };
        (0..time.div_duration_f64(GAP) as u32).map(one).collect()
    }

    /// The longest that a verdict took, and how many got none.
    fn cost(&mut self, paid: &[(usize, tessa_clock::Mono)]) -> Result<(Duration, usize), String> {
        self.run_for(8 * SECOND);
        self.judge()?;
        let took = |(key, sent): &(usize, _)| self.clients[key].verdict_at.map(|at| at - *sent);
        let is_void = |(key, _): &&(usize, _)| matches!(&self.clients[key].last, Some((Ok(it), _)) if it.state == State::Void);
        paid.iter().find(is_void).map_or(Ok(()), |it| {
            Err(format!("needlessly not sent: {:?}", self.clients[&it.0].last))
        })?;
        Ok((
            paid.iter().filter_map(took).max().unwrap(),
            paid.iter().filter(|it| took(it).is_none()).count(),
        ))
    }
}

#[test]
fn a_payers_dead_leader_delays_payments_at_other_seats_by_under_a_second() {
    run_all(20, |seed| {
        let mut trial = Trial::new(seed, seed.is_multiple_of(2), Losses::None);
        let leader = trial.payers.cluster.leader().unwrap();
        let mut paid = trial.pay((leader + 1) % SEATS, SECOND);
        trial.payers.cluster.crash(leader, None, true);
        paid.extend(trial.pay((leader + 1) % SEATS, 2 * SECOND));
        let (longest, unknown) = trial.cost(&paid)?;
        println!("payer {longest:?} {unknown}");
        assert!(longest < SECOND && unknown == 0);
        Ok(BTreeSet::<()>::new())
    });
}

/// Round trips between seats and times of their syncs, in milliseconds.
const SLOW_GROUPS: [(u64, u64); 8] =
    [(50, 0), (80, 50), (130, 0), (200, 0), (300, 0), (0, 120), (0, 250), (100, 200)];

#[test]
fn far_seats_and_slow_disks_delay_a_take_over_but_cost_no_payment() {
    run_all(96, |seed| {
        let (round_trip, sync) = SLOW_GROUPS[seed as usize % SLOW_GROUPS.len()];
        let (mut trial, case) =
            (Trial::new(seed, true, Losses::None), seed as usize / SLOW_GROUPS.len());
        let (leader, is_payer) = (case % SEATS, case / SEATS % 4 < 2);
        let at = (leader + 1 + case / SEATS % 2) % SEATS;
        (trial.cluster(is_payer).round_trip, trial.cluster(is_payer).sync) =
            (Duration::from_millis(round_trip), Duration::from_millis(sync));
        trial.run_for(6 * SECOND);
        // A hand-over is dropped if its heir lacks the latest commit at that moment.
        for _ in 0..5 {
            let present = trial.cluster(is_payer).leader().ok_or("nobody leads")?;
            if present != leader {
                trial.cluster(is_payer).machines[present]
                    .process
                    .as_mut()
                    .unwrap()
                    .seat
                    .hand_to(leader);
                trial.run_for(4 * SECOND + SECOND / 3);
            }
        }
        assert_eq!(trial.cluster(is_payer).leader(), Some(leader));
        let mut paid = trial.pay_within(at, SECOND, 15 * SECOND);
        trial.cluster(is_payer).crash(leader, None, true);
        paid.extend(trial.pay_within(at, 2 * SECOND, 15 * SECOND));
        trial.run_for(10 * SECOND);
        let (longest, unknown) = trial.cost(&paid)?;
        println!("slow {round_trip} {sync} {is_payer} {longest:?} {unknown}");
        assert!(unknown == 0, "{unknown} have no verdict at {round_trip} and {sync} ms");
        Ok(BTreeSet::<()>::new())
    });
}

#[test]
fn a_receivers_dead_seat_leaves_only_its_own_open_posts_unknown_and_none_before_a_ledger() {
    run_all(12, |seed| {
        let (has_ledger, dead) = (seed.is_multiple_of(2), seed as usize % SEATS);
        let mut trial = Trial::new(seed, has_ledger, Losses::None);
        trial.first_choice = seed as usize / 6 % 2;
        let roles = [trial.payees.cluster.leader() == Some(dead), trial.first_choice == dead];
        let mut paid = trial.pay(0, SECOND);
        trial.payees.cluster.crash(dead, None, true);
        paid.extend(trial.pay(0, 2 * SECOND));
        let (longest, unknown) = trial.cost(&paid)?;
        println!("payee {has_ledger} {roles:?} {longest:?} {unknown}");
        assert!(longest < SECOND && unknown <= if has_ledger || !roles[1] { 0 } else { 10 });
        Ok(BTreeSet::<()>::new())
    });
}

#[test]
fn offers_leave_a_seat_that_is_split_from_the_others_or_whose_disk_hangs_within_a_second() {
    run_all(12, |seed| {
        let (mut trial, seat) = (Trial::new(seed, true, Losses::None), seed as usize % SEATS);
        trial.first_choice = seat;
        let mut paid = trial.pay(0, SECOND);
        let cluster = &mut trial.payees.cluster;
        for other in (0..SEATS).filter(|_| seed.is_multiple_of(2)) {
            (cluster.cuts[seat][other], cluster.cuts[other][seat]) = (true, true);
        }
        if !seed.is_multiple_of(2) {
            cluster.machines[seat].hangs_until = trial.now + 100 * SECOND;
        }
        paid.extend(trial.pay(0, 2 * SECOND));
        let (longest, unknown) = trial.cost(&paid)?;
        println!("stranded {seed} {longest:?} {unknown}");
        assert!(longest < SECOND && unknown == 0, "{longest:?}, and {unknown} are unknown");
        Ok(BTreeSet::<()>::new())
    });
}

#[test]
fn a_new_leader_sends_no_plain_message_that_the_last_may_have_sent() {
    let mut trial = Trial::new(1, false, Losses::None);
    let leader = trial.payers.cluster.leader().unwrap();
    for key in 0..100 {
        trial
            .clients
            .insert(key, super::Client { to: vec![super::plain::peer()], ..Default::default() });
        let wish = trial.wish(key, Asked::Post(None), Some(5 * SECOND), 7 * SECOND);
        trial.request((leader + 1) % SEATS, wish);
        trial.run_for(GAP / 4);
    }
    trial.payers.cluster.crash(leader, None, true);
    trial.run_for(8 * SECOND);
    trial.judge().unwrap();
    let is_booked = |key| trial.books.look_up((key, 0)) == State::Acknowledged;
    assert!(trial.clients.iter().any(|(&key, it)| is_booked(key) && it.verdict_at.is_none()));
}

#[test]
fn a_new_leader_answers_for_a_stored_message_before_it_has_taken_all_up() {
    let mut trial = Trial::new(1, false, Losses::None);
    let (leader, keys) = (trial.payers.cluster.leader().unwrap(), 2000);
    let deadline = trial.payers.cluster.clock(leader).wall + WEEK;
    trial.is_unreachable = true;
    for key in 0..keys {
        trial.add_client(key);
        let wish = trial.wish(key, Asked::Post(Some(deadline)), None, Duration::ZERO);
        trial.request(leader, wish);
    }
    trial.run_for(2 * SECOND);
    assert!(trial.clients.values().all(|it| it.is_promised));
    trial.payers.cluster.crash(leader, None, true);
    let next = loop {
        trial.run_for(Duration::from_micros(20));
        if let Some(next) = trial.payers.cluster.leader() {
            break next;
        }
    };
    let (now, lead) = (trial.payers.cluster.clock(next), trial.payers.lead(next).unwrap());
    assert!(lead.sender.wanted().0.is_some_and(|at| at <= now.mono), "it has more to take up");
    lead.sender.read(
        (0, Origin::default()),
        &Key::sent(&(keys - 1).to_string()),
        None,
        now.mono,
        now,
    );
    let is_stored = |it| matches!(it, crate::settle::sender::Action::Tell(_, Ok(record)) if record.kept().is_some());
    assert!(lead.sender.actions().into_iter().any(is_stored));
    // The calls among those actions are lost, as all are.
    trial.payers.cluster.crash(next, None, true);
    trial.is_unreachable = false;
    trial.mend().unwrap();
    trial.run_for(30 * SECOND);
    assert!(
        trial.ask_for_all(Asked::Get).is_empty()
            && trial.clients.values().all(|it| it.verdict_at.is_some())
    );
    trial.judge().unwrap();
}

#[test]
fn the_operator_cannot_say_not_sent_while_a_former_leader_may_offer() {
    let mut trial = Trial::new(1, false, Losses::None);
    let leader = trial.payers.cluster.leader().unwrap();
    trial.pay(leader, SECOND / 5);
    trial.is_unreachable = true;
    let key = Key::sent(&trial.pay(leader, SECOND / 10)[0].0.to_string());
    trial.payers.cluster.machines[leader].paused_until = trial.now + 100 * SECOND;
    for (time, is_refused) in [(2 * SECOND, true), (62 * SECOND, false)] {
        trial.run_for(time);
        let next = trial.payers.cluster.leader().unwrap();
        let (now, lead) = (trial.payers.cluster.clock(next), trial.payers.lead(next).unwrap());
        lead.sender.settle(
            (0, Origin::default()),
            &key,
            Ruling { state: State::Void, deadline: None },
            now,
        );
        let is_refusal =
            |it| matches!(it, crate::settle::sender::Action::Tell(_, Err(NoOutcome::NotOpen(_))));
        assert_eq!(lead.sender.actions().into_iter().any(is_refusal), is_refused);
    }
}

#[test]
fn a_former_leader_does_not_say_that_a_paid_key_has_no_record() {
    let mut trial = Trial::new(1, false, Losses::None);
    let (leader, cluster) = (trial.payers.cluster.leader().unwrap(), &mut trial.payers.cluster);
    cluster.machines[leader].paused_until = trial.now + 2 * SECOND;
    cluster
        .holds
        .iter_mut()
        .enumerate()
        .filter(|it| it.0 != leader)
        .for_each(|it| it.1[leader] = trial.now + 3 * SECOND);
    let key = trial.pay((leader + 1) % SEATS, GAP)[0].0;
    trial.run_for(SECOND + SECOND / 2);
    assert!(trial.clients[&key].verdict_at.is_some());
    let wish = trial.wish(key, Asked::Get, None, Duration::ZERO);
    trial.request(leader, wish);
    trial.run_for(3 * SECOND);
    trial.judge().unwrap();
}

#[test]
fn a_paid_key_is_not_called_not_sent_after_all_of_its_payers_disks_went_back() {
    let mut trial = Trial::new(1, false, Losses::None);
    let images = [0, 1, 2].map(|at| trial.payers.cluster.machines[at].disk.snapshot());
    let key = trial.pay(0, GAP)[0].0;
    trial.run_for(SECOND);
    assert!(trial.clients.get_mut(&key).unwrap().verdict_at.take().is_some());
    for (at, image) in images.into_iter().enumerate() {
        trial.payers.cluster.crash(at, None, true);
        trial.payers.cluster.machines[at].disk = image;
    }
    trial.mend().unwrap();
    trial.run_for(2 * SECOND);
    assert!(trial.ask_for_all(Asked::Delete).is_empty());
    trial.judge().unwrap();
    assert!(trial.clients[&key].verdict_at.is_some());
}
