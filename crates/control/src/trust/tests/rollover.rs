//! How the pieces of a rollover are passed on.

use super::*;

const CHILD: Peer = Peer::Neighbour(3);
const CORE: Peer = Peer::Neighbour(2);
const MOMENT: Duration = Duration::from_millis(100);

impl Bench {
    /// It has dialled a core and its child, holds every chain, and has just been sent a new TRC,
    /// an admission that was signed again, and the new chains of all but the child.
    fn amid_a_rollover() -> Bench {
        Bench::amid_a_rollover_with(Duration::ZERO)
    }

    fn amid_a_rollover_with(grace: Duration) -> Bench {
        let mut bench = Bench::new();
        let other = Domain::with_members(&[IsdAs::new(2, 1)], &[], START);
        let admission = bench.domain.admit(other.trc(), START).unwrap().clone();
        NEIGHBOURS.into_iter().for_each(|it| bench.give(1, Material::Chain(bench.chain(it))));
        for (peer, id) in [(CORE, 2), (CHILD, 3)] {
            let isd_as = NEIGHBOURS[usize::from(id) - 1];
            let sender = Sender { peer, isd_as, interface: Some(id) };
            bench.replica.on_opened(sender, Some(bench.chain(isd_as)), bench.now);
        }
        bench.sent_after(10 * SECOND);
        bench.domain.roll_over(grace, true, bench.now.wall).unwrap();
        let trc = bench.domain.trc().clone();
        let again = bench.domain.authority(NEIGHBOURS[0]).unwrap().carry_over([&admission], &trc);
        let chains = [ME, NEIGHBOURS[0], NEIGHBOURS[1]].map(|it| Material::Chain(bench.chain(it)));
        let pieces = [Material::Trc(trc), Material::Decision(again[0].clone())];
        pieces.into_iter().chain(chains).for_each(|piece| bench.give(1, piece));
        bench
    }

    /// How many pieces each offer to the child names, once `time` has passed.
    fn offers_after(&mut self, time: Duration) -> Vec<usize> {
        let offers = self.sent_after(time).into_iter().filter_map(|sent| match sent {
            (CHILD, Kind::Have(ids)) => Some(MaterialId::split(&ids).count()),
            _ => None,
        });
        offers.collect()
    }
}

#[test]
fn a_late_asker_gets_a_rollover_with_its_first_reports_and_not_with_all() {
    let mut bench = Bench::amid_a_rollover();
    let (mut told, theirs) = (missed::Told::default(), missed::Serials::from([(1, 1)]));
    let mut gets_news = |told: &mut missed::Told, asker, after| {
        bench.sent_after(after);
        !told.news_for(bench.replica.cx(), asker, &theirs).is_empty()
    };
    assert!(gets_news(&mut told, CHILD, 2 * SECOND));
    assert!(!gets_news(&mut told, CHILD, MOMENT));
    assert!(gets_news(&mut told, CORE, MOMENT));
    told.on_gone(CHILD);
    assert!(gets_news(&mut told, CHILD, MOMENT));
    assert!(!gets_news(&mut told, CHILD, 3 * SECOND));
}

#[test]
fn a_rollover_is_offered_in_one_piece_once_its_last_chain_has_come() {
    let mut bench = Bench::amid_a_rollover();
    assert!(bench.offers_after(MOMENT).is_empty());
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[2])));
    assert_eq!(bench.offers_after(MOMENT), [6]);
}

#[test]
fn a_chain_that_does_not_come_holds_the_others_up_for_two_seconds() {
    let mut bench = Bench::amid_a_rollover();
    assert!(bench.offers_after(2 * SECOND - MOMENT).is_empty());
    assert_eq!(bench.offers_after(MOMENT), [5]);
}

#[test]
fn a_round_that_falls_amid_a_rollover_lets_none_of_it_out() {
    let mut bench = Bench::amid_a_rollover();
    bench.sent_after(MOMENT);
    bench.hear(3, Kind::Digest(Default::default()));
    let offers = bench.sent_after(MOMENT).into_iter().filter_map(|sent| match sent {
        (Peer::Caller(3), Kind::Have(ids)) => Some(Vec::from_iter(MaterialId::split(&ids))),
        _ => None,
    });
    let trc = bench.domain.trc().material_id();
    assert_eq!(Vec::from_iter(offers.map(|ids| ids.contains(&trc))), [false]);
}

#[test]
fn with_a_grace_the_chains_of_a_trc_that_started_long_ago_are_waited_for_while_they_come() {
    let mut bench = Bench::amid_a_rollover_with(3_600 * SECOND);
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[2])));
    bench.sent_after(10 * SECOND);
    bench.domain.roll_over(3_600 * SECOND, false, bench.now.wall).unwrap();
    bench.sent_after(10 * SECOND);
    let chains = [ME, NEIGHBOURS[0]].map(|it| Material::Chain(bench.chain(it)));
    for piece in [Material::Trc(bench.domain.trc().clone())].into_iter().chain(chains) {
        bench.give(1, piece);
        assert!(bench.offers_after(2 * SECOND - MOMENT).is_empty());
    }
    assert_eq!(bench.offers_after(MOMENT), [3]);
}

#[test]
fn a_ban_does_not_wait_for_the_chains_of_a_rollover() {
    let mut bench = Bench::amid_a_rollover();
    let (root, banned) = (bench.domain.authority(NEIGHBOURS[0]).unwrap(), IsdAs::new(1, 99));
    let ban = root.decide(&Subject::Member(banned), false, bench.now.wall, bench.domain.trc());
    bench.give(1, Material::Decision(ban.unwrap()));
    assert_eq!(bench.offers_after(MOMENT), [6]);
}

#[test]
fn a_starved_ca_gives_the_one_before_it_longer() {
    for (allowance, is_impatient) in [(Duration::ZERO, true), (SECOND, false)] {
        let (mut domain, mut trust) = founded();
        domain.roll_over(Duration::ZERO, true, START).unwrap();
        trust.learn(Material::Trc(domain.trc().clone()), START).unwrap();
        let mut issuer = Issuer::new(domain.authority(NEIGHBOURS[1]).unwrap().clone());
        issuer.allowance = allowance;
        let mut issued_by = |time| {
            issuer.poll(&mut trust, at(START + time));
            trust.members(1).map(|member| trust.chains(member).len()).sum::<usize>()
        };
        let own = issued_by(Duration::ZERO);
        assert_eq!(issued_by(SECOND + MOMENT) > own, is_impatient);
        assert!(issued_by(2 * SECOND + MOMENT) > own);
    }
}
