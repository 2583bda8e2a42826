//! Members that hear of changes of the witnesses, and of each other, in any order.

use super::*;

const MEMBERS: usize = 4;

#[derive(Default)]
struct Member {
    handover: Handover,
    /// The last change of witnesses that it knows of.
    has_seen: usize,
    moves: BTreeSet<usize>,
}

fn name(member: usize) -> IsdAs {
    IsdAs::new(1, member as u64 + 1)
}

impl Member {
    fn update(&mut self, me: usize, history: &[Witnesses]) {
        let ever = (0..MEMBERS).map(name).collect();
        self.handover.follow(history[self.has_seen].clone(), ever);
        self.handover.update(name(me), true, true);
    }

    fn gives_word_among(&self, witnesses: &Witnesses) -> bool {
        self.handover.present == *witnesses && self.handover.check().is_ok()
    }
}

fn hear(members: &mut [Member], to: usize, from: usize, history: &[Witnesses]) {
    let (told, moves) = (members[from].handover.tell(), members[from].moves.clone());
    members[to].moves.extend(moves);
    members[to].handover.on_answer(name(to), name(from), &told);
    members[to].update(to, history);
}

#[test]
fn every_quorum_that_gives_word_has_every_confirmed_move() {
    for seed in 0..10_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let choices = [(); 3].map(|()| {
            let mask = rng.usize(1..1 << MEMBERS);
            let chosen = (0..MEMBERS).filter(|it| mask >> it & 1 == 1);
            Witnesses::read(&Vec::from_iter(chosen.map(|it| name(it).0))).unwrap()
        });
        let (mut history, mut confirmed) = (vec![choices[0].clone()], 0);
        let mut members: [Member; MEMBERS] = Default::default();
        for (me, it) in members.iter_mut().enumerate() {
            it.handover.restore(&Holders { in_charge: history[0].write(), ..Holders::default() });
            it.update(me, &history);
        }
        for _ in 0..300 {
            let (one, other) = (rng.usize(..MEMBERS), rng.usize(..MEMBERS));
            match rng.u8(..24) {
                0 => history.extend(rng.choice(&choices).cloned()),
                1 => {
                    let saved = std::mem::take(&mut members[one].handover).saved();
                    members[one].handover.restore(&saved);
                }
                2..6 => members[one].has_seen = rng.usize(members[one].has_seen..history.len()),
                6..18 => hear(&mut members, one, other, &history),
                _ => {
                    let witnesses = members[one].handover.present.clone();
                    let quorum = Vec::from_iter((0..MEMBERS).filter(|&it| {
                        let is_one = witnesses.all().contains(&name(it));
                        is_one && members[it].gives_word_among(&witnesses) && rng.u8(..4) > 0
                    }));
                    if witnesses.are_quorum(|it| quorum.iter().any(|&at| name(at) == it)) {
                        let has = |it| quorum.iter().any(|&at| members[at].moves.contains(&it));
                        assert!((0..confirmed).all(has), "seed {seed}");
                        quorum.iter().for_each(|&at| _ = members[at].moves.insert(confirmed));
                        confirmed += 1;
                    }
                }
            }
            members[one].update(one, &history);
        }

        members.iter_mut().for_each(|it| it.has_seen = history.len() - 1);
        for turn in 0..8 * MEMBERS * MEMBERS {
            hear(&mut members, turn % MEMBERS, turn / MEMBERS % MEMBERS, &history);
        }
        let last = history.last().unwrap();
        let mut present = (0..MEMBERS).filter(|&it| last.all().contains(&name(it)));
        assert!(present.all(|it| members[it].gives_word_among(last)), "seed {seed} ends in a wait");
    }
}

#[test]
fn one_that_has_handed_over_cannot_put_itself_in_charge_again() {
    let (mut member, history) = (Member::default(), [Witnesses::read(&[name(0).0]).unwrap()]);
    member.handover.restore(&Holders { in_charge: history[0].write(), ..Holders::default() });
    member.update(0, &history);
    let lie = Holders { in_charge: vec![name(1).0], number: 9, ..member.handover.tell() };
    member.handover.on_answer(name(0), name(1), &lie);
    member.update(0, &history);
    assert!(member.gives_word_among(&history[0]));
}
