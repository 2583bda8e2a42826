//! What a replica believes of its parents' word on names.

use tessa_proto::tessa::names::{self as wire, Have, NamesMessage, Told, Word, names_message};
use tessa_trust::names::{Seals, Table, WORD_LIFE, Words};

use self::names_message::Kind;
use super::*;

const PARENT: Peer = Peer::Caller(1);
const HOST: Peer = Peer::Host(1);

impl Bench {
    /// What it sends to `peer` after these messages from it.
    fn replies(&mut self, peer: Peer, messages: impl IntoIterator<Item = Kind>) -> Vec<Kind> {
        for kind in messages {
            self.replica.on_message(peer, Body::Names(NamesMessage { kind: Some(kind) }), self.now);
        }
        self.replica.poll(self.now);
        let actions = std::iter::from_fn(|| self.replica.next_action());
        let sent = actions.filter_map(|action| match action {
            Action::Send(to, Body::Names(message)) if to == peer => message.kind,
            _ => None,
        });
        sent.collect()
    }

    fn has_word_for_hosts(&mut self) -> bool {
        let Some(Kind::Word(word)) = self.replies(HOST, [Kind::Ask(true)]).pop() else {
            panic!("the host has no answer")
        };
        !word.told.is_empty()
    }
}

#[test]
fn a_parents_word_reaches_hosts_only_with_a_root_holders_seal() {
    let mut bench = Bench::new();
    bench.now = bench.now + 6 * SECOND;
    bench.replica.on_opened(Sender { peer: HOST, isd_as: ME, interface: None }, None, bench.now);
    bench.replies(HOST, [Kind::Follow(Default::default())]);

    let told = vec![Told { by: IsdAs::new(1, 0).0, left_ms: 5_000, ..Told::default() }];
    let all = Kind::Have(Have { is_all: true, ..Have::default() });
    bench.replies(PARENT, [all, Kind::Word(Word { told, ..Word::default() })]);
    assert!(!bench.has_word_for_hosts());

    let (mut seals, mut trust) = (Seals::default(), TrustStore::new());
    bench.domain.add_to(&mut trust, START).unwrap();
    let (signer, mut words) = (bench.domain.signer(NEIGHBOURS[0]), Words::default());
    words.give_for(1, bench.now.mono + WORD_LIFE);
    seals.sign(&signer, (&words, Wall(0)), &Table::default(), &trust, bench.now);
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    bench.sent_after(SECOND);
    let seals = seals.tell(&[1], &trust, bench.now.mono);
    bench.replies(PARENT, [Kind::Seals(wire::Seals { seals })]);
    assert!(bench.has_word_for_hosts());
}
