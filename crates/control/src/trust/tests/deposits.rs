//! A restored replica is handed its member's word that trust was reset.

use tessa_proto::tessa::trust::GivenUp;
use tessa_trust::{Deposit, Past};

use super::*;

fn restored() -> Bench {
    let past = Past { base: Some(1), ..Past::default() };
    Bench::set_up(|_, setup| setup.credentials.member.past = past.into())
}

fn deposit(base: u64, signer: &Signer) -> Kind {
    Kind::Deposit(Deposit::sign(&GivenUp { base, ..GivenUp::default() }, signer, START))
}

impl Bench {
    /// Whether it raises the alarm, and whether it gives a new host any piece.
    fn alarms_and_feeds(&mut self) -> (bool, bool) {
        let (peer, subscription) =
            (Peer::Host(1), tessa_trust::feed::subscribe(&TrustStore::new()));
        self.replica.on_opened(Sender { peer, isd_as: ME, interface: None }, None, self.now);
        self.replica.on_message(peer, Body::Trust(subscription), self.now);
        let sent = self.sent_after(SECOND);
        let snapshot = self.replica.snapshot(self.now);
        (
            snapshot.alarms().iter().any(|alarm| alarm.contains("get base TRC 2")),
            sent.iter().any(|(to, kind)| *to == peer && matches!(kind, Kind::Batch(_))),
        )
    }
}

#[test]
fn only_the_members_own_unrevoked_key_ends_its_trust_in_a_base() {
    let mut bench = restored();
    let own = bench.domain.signer(ME);
    let mut forged =
        Deposit::sign(&GivenUp { base: 2, ..GivenUp::default() }, &own, START).to_vec();
    *forged.last_mut().unwrap() ^= 1;
    bench.hear(1, Kind::Deposit(forged.into()));
    bench.hear(1, deposit(2, &bench.domain.signer(NEIGHBOURS[0])));
    assert_eq!(bench.alarms_and_feeds(), (false, true));

    bench.hear(1, deposit(2, &own));
    assert_eq!(bench.alarms_and_feeds(), (true, false));

    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let key = Subject::Key(ME, own.public().clone());
    bench.give(1, Material::Decision(root.decide(&key, false, START, bench.domain.trc()).unwrap()));
    bench.sent_after(SECOND);
    assert_eq!(bench.alarms_and_feeds(), (false, true));
}

#[test]
fn a_neighbour_gets_back_its_last_four_deposits_and_none_that_another_has_made_in_its_name() {
    let mut bench = restored();
    let made =
        Vec::from_iter((2..9).map(|base| deposit(base, &bench.domain.signer(NEIGHBOURS[2]))));
    made[..6].iter().chain(&made[5..6]).for_each(|it| bench.hear(3, it.clone()));
    bench.hear(1, made[6].clone());
    let sender = Sender { peer: Peer::Caller(9), isd_as: NEIGHBOURS[2], interface: Some(3) };
    bench.replica.on_opened(sender, Some(bench.chain(NEIGHBOURS[2])), bench.now);
    let sent = bench.sent_after(SECOND).into_iter().filter(|it| matches!(it.1, Kind::Deposit(_)));
    assert!(sent.eq(made[2..6].iter().map(|it| (sender.peer, it.clone()))));
}
