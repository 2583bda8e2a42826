//! What a replica takes from its neighbours, and what it offers them.

use super::*;

#[test]
fn a_piece_is_asked_of_one_neighbour_and_then_of_the_next() {
    let mut bench = Bench::new();
    let ids = MaterialId::join([bench.chain(NEIGHBOURS[0]).id()]);
    bench.hear(3, Kind::Have(ids.clone()));
    bench.hear(2, Kind::Have(ids.clone()));
    assert_eq!(bench.sent_after(SECOND / 2), [(Peer::Caller(3), Kind::Want(ids.clone()))]);
    assert_eq!(bench.sent_after(SECOND / 2), [(Peer::Caller(2), Kind::Want(ids))]);
    assert_eq!(bench.sent_after(SECOND), []);
}

#[test]
fn a_new_domain_is_learned_only_by_the_own_domains_admission() {
    let mut bench = Bench::new();
    let [false_one, mut true_one] =
        [(); 2].map(|()| Domain::with_members(&[IsdAs::new(2, 1)], &[], START));
    let third = Domain::with_members(&[IsdAs::new(3, 1)], &[], START).trc().clone();
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    bench.give(1, Material::Trc(false_one.trc().clone()));
    bench.give(3, Material::Trc(true_one.trc().clone()));
    assert_eq!(bench.replica.trust().trcs(2), []);

    let admission = bench.domain.admit(true_one.trc(), START).unwrap().clone();
    bench.give(3, Material::Decision(admission));
    assert_eq!(bench.replica.trust().trcs(2), [true_one.trc().clone()]);
    bench.give(1, Material::Trc(false_one.trc().clone()));
    let snapshot = bench.replica.snapshot(bench.now);
    assert!(snapshot.alarms().iter().any(|alarm| alarm.contains("conflicting TRC for domain 2")));

    // What an admitted domain admits counts for its own members alone.
    bench.give(1, Material::Decision(true_one.admit(&third, START).unwrap().clone()));
    bench.give(1, Material::Trc(third));
    assert_eq!(bench.replica.trust().decisions(2).count(), 1);
    assert_eq!(bench.replica.trust().trcs(3), []);
}

/// OP-37.
#[test]
fn a_conflict_is_an_alarm_for_as_long_as_the_neighbour_has_that_trc() {
    let mut bench = Bench::new();
    let rival = Material::Trc(Domain::with_members(&NEIGHBOURS[..1], &[], START).trc().clone());
    let mut alarms_for = |seconds, has_it: bool| {
        Vec::from_iter((0..seconds).map(|second| {
            let want = (Peer::Caller(1), Kind::Want(MaterialId::join([rival.id()])));
            if (bench.sent_after(SECOND).contains(&want) || second == 0) && has_it {
                bench.give(1, rival.clone());
            }
            let snapshot = bench.replica.snapshot(bench.now);
            snapshot.alarms().iter().any(|alarm| alarm.contains("conflicting TRC for domain 1"))
        }))
    };
    assert_eq!(alarms_for(90, true), [true; 90]);
    assert_eq!(alarms_for(30, false)[15..], [false; 15]);
}

/// TR-34.
#[test]
fn a_trc_that_was_in_the_folder_is_saved_again_once_another_has_displaced_it() {
    let [right, wrong] = [(); 2].map(|()| Domain::with_members(&[IsdAs::new(2, 1)], &[], START));
    let mut bench =
        Bench::set_up(|_, setup| setup.credentials.member.trcs.push(right.trc().clone()));
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    for domain in [&wrong, &right] {
        bench.sent_after(SECOND);
        let admission = bench.domain.admit(domain.trc(), bench.now.wall).unwrap().clone();
        bench.give(1, Material::Decision(admission));
        bench.give(1, Material::Trc(domain.trc().clone()));
        bench.replica.poll(bench.now);
        let is_saved =
            |action| matches!(action, Action::SaveTrcs(it) if it[0].trcs == [domain.trc().clone()]);
        assert!(std::iter::from_fn(|| bench.replica.next_action()).any(is_saved));
    }
}

#[test]
fn a_domain_that_is_not_admitted_is_fetched_once_and_again_on_its_admission() {
    let mut bench = Bench::new();
    let trc = Domain::with_members(&[IsdAs::new(2, 1)], &[], START).trc().clone();
    let ids = MaterialId::join([trc.material_id()]);
    let want = [(Peer::Caller(1), Kind::Want(ids.clone()))];
    bench.hear(1, Kind::Have(ids.clone()));
    assert_eq!(bench.sent_after(Duration::ZERO), want);
    bench.give(1, Material::Trc(trc.clone()));
    assert_eq!(bench.sent_after(MAX_WAIT), []);
    bench.hear(1, Kind::Have(ids));
    assert_eq!(bench.sent_after(5 * SECOND), []);

    let admission = bench.domain.admit(&trc, START).unwrap().clone();
    bench.give(2, Material::Decision(admission));
    assert_eq!(bench.sent_after(Duration::ZERO), want);
}

#[test]
fn a_withdrawn_domains_chains_do_not_come_back_without_its_revocations() {
    let (mut bench, far) = (Bench::new(), IsdAs::new(2, 1));
    let other = Domain::with_members(&[far], &[], START);
    let decide = |bench: &Bench, lifted, at| {
        let (root, subject) =
            (bench.domain.authority(NEIGHBOURS[0]), Subject::domain_of(other.trc()));
        Material::Decision(root.unwrap().decide(&subject, lifted, at, bench.domain.trc()).unwrap())
    };
    bench.give(1, decide(&bench, true, START));
    let host = PrivateKey::generate().public().clone();
    let revocation = Decision::revoke_host(&host, &other.signer(far), START).unwrap();
    bench.give(1, Material::Trc(other.trc().clone()));
    bench.give(1, Material::Chain(other.signer(far).chain().clone()));
    bench.give(1, Material::Decision(revocation.clone()));
    bench.give(1, decide(&bench, false, START + SECOND));
    let trust = bench.replica.trust();
    assert!(!trust.chains(far).is_empty() && trust.holds(revocation.id()));
}

#[test]
fn a_connection_that_rests_on_a_revoked_key_is_ended() {
    let mut bench = Bench::new();
    let [child, parent] = [2, 0].map(|at| bench.chain(NEIGHBOURS[at]));
    bench.give(3, Material::Chain(child.clone()));
    bench.give(1, Material::Chain(parent));
    let key = Subject::Key(NEIGHBOURS[2], child.key().clone());
    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let revocation = root.decide(&key, false, START, bench.domain.trc()).unwrap();
    bench.give(1, Material::Decision(revocation));
    let actions = std::iter::from_fn(|| bench.replica.next_action());
    let ended = actions.filter_map(|action| match action {
        Action::HangUp(peer) => Some(peer),
        _ => None,
    });
    assert_eq!(ended.collect::<Vec<_>>(), [Peer::Caller(3)]);
}

#[test]
fn pieces_may_come_in_any_order_and_from_unproven_neighbours() {
    let mut bench = Bench::new();
    bench.domain.roll_over(Duration::ZERO, true, START).unwrap();
    let second = bench.domain.trc().clone();
    bench.domain.roll_over(Duration::ZERO, true, START).unwrap();
    let own = bench.chain(ME);
    bench.give(1, Material::Chain(own.clone()));
    bench.give(2, Material::Trc(bench.domain.trc().clone()));
    bench.give(3, Material::Trc(second));
    let actions = std::iter::from_fn(|| bench.replica.next_action());
    let identities = actions.filter_map(|action| match action {
        Action::Identity(signer) => Some(signer.chain().clone()),
        _ => None,
    });
    assert_eq!(identities.last(), Some(own));
}

#[test]
fn a_greedy_neighbour_exhausts_only_its_own_budget() {
    let mut bench = Bench::new();
    let trc = bench.domain.trc().clone();
    let want = Kind::Want(MaterialId::join([trc.material_id()]));
    (0..20_000).for_each(|_| bench.hear(3, want.clone()));
    let answers = bench.sent_after(Duration::ZERO).len();
    assert!((1..=(16 << 20) / trc.raw().len()).contains(&answers), "{answers}");
    bench.hear(1, want);
    assert!(matches!(bench.sent_after(Duration::ZERO)[..], [(Peer::Caller(1), Kind::Batch(_))]));
}

#[test]
fn a_trc_that_comes_after_its_predecessor_ended_is_sent_on_unasked() {
    for (after, is_pushed) in [(SECOND, false), (SECOND * 4, true)] {
        let mut bench = Bench::new();
        let child = Sender { peer: Peer::Neighbour(3), isd_as: NEIGHBOURS[2], interface: Some(3) };
        bench.replica.on_opened(child, Some(bench.chain(NEIGHBOURS[2])), bench.now);
        bench.domain.roll_over(Duration::ZERO, false, START).unwrap();
        bench.sent_after(after);
        bench.give(1, Material::Trc(bench.domain.trc().clone()));
        let sent = bench.sent_after(SECOND / 10);
        let is_batch =
            |(to, kind): &(Peer, Kind)| *to == child.peer && matches!(kind, Kind::Batch(_));
        assert_eq!(sent.iter().any(is_batch), is_pushed, "{sent:?}");
    }
}

#[test]
fn a_command_hears_that_a_ban_is_saved_only_once_it_is_on_disk() {
    let (mut bench, host) = (Bench::new(), Peer::Host(1));
    bench.replica.on_opened(Sender { peer: host, isd_as: ME, interface: None }, None, bench.now);
    bench.sent_after(15 * SECOND);
    bench.replica.on_written(Ok(()), bench.now);
    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[2]), false, START, bench.domain.trc());
    let ban = Material::Decision(ban.unwrap());
    let ids = MaterialId::join([ban.id()]);
    let save = Body::Trust(TrustMessage { kind: Some(Kind::Save(ids.clone())) });
    bench.replica.on_message(host, save.clone(), bench.now);
    assert_eq!(bench.sent_after(SECOND), [(host, Kind::Saved(Default::default()))]);

    // It is written at once, from whoever it comes.
    bench.give(1, ban);
    bench.replica.poll(bench.now);
    assert!(
        std::iter::from_fn(|| bench.replica.next_action()).any(|it| matches!(it, Action::Disk(_)))
    );
    bench.replica.on_message(host, save, bench.now);
    assert_eq!(bench.sent_after(SECOND / 10), []);
    bench.replica.on_written(Ok(()), bench.now);
    assert_eq!(bench.sent_after(SECOND / 10), [(host, Kind::Saved(ids))]);
}

#[test]
fn a_far_member_is_offered_a_ban_that_the_links_have_not_brought_it() {
    let (mut bench, far) = (Bench::new(), Peer::Caller(9));
    let chain = bench.chain(NEIGHBOURS[2]);
    let sender = Sender { peer: far, isd_as: NEIGHBOURS[2], interface: None };
    bench.replica.on_opened(sender, Some(chain.clone()), bench.now);
    let sent_to_it = |bench: &mut Bench, time| {
        let sent = [bench.sent_after(Duration::ZERO), bench.sent_after(time)].concat();
        Vec::from_iter(sent.into_iter().filter(|(to, _)| *to == far).map(|(_, kind)| kind))
    };
    bench.hear(9, Kind::Digest(vec![0; 16].into()));
    assert_eq!(sent_to_it(&mut bench, SECOND), []);
    bench.give(1, Material::Chain(chain));
    assert!(matches!(sent_to_it(&mut bench, 3 * SECOND)[..], [Kind::Have(_), Kind::Digest(_), ..]));

    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[1]), false, START, bench.domain.trc());
    let ban = Material::Decision(ban.unwrap());
    let ids = MaterialId::join([ban.id()]);
    bench.give(1, ban);
    assert_eq!(sent_to_it(&mut bench, SECOND), [Kind::Have(ids.clone())]);
    bench.hear(9, Kind::Want(ids));
    assert!(matches!(sent_to_it(&mut bench, SECOND)[..], [Kind::Batch(_)]));
}

#[test]
fn a_spare_way_carries_only_urgent_news_and_is_asked_for_what_follows() {
    let (mut bench, far) = (Bench::new(), Peer::Caller(9));
    let sender = Sender { peer: far, isd_as: NEIGHBOURS[0], interface: None };
    bench.replica.on_opened(sender, Some(bench.chain(NEIGHBOURS[0])), bench.now);
    bench.hear(9, Kind::Digest(vec![0; 16].into()));
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[0])));
    let sent_in = |bench: &mut Bench, seconds| {
        let sent = (0..2 * seconds).flat_map(|_| bench.sent_after(SECOND / 2));
        Vec::from_iter(sent.filter(|(to, _)| *to == far).map(|(_, kind)| kind))
    };
    assert_ne!(sent_in(&mut bench, 3), []);
    bench.give(1, Material::Chain(bench.chain(NEIGHBOURS[2])));
    assert_eq!(sent_in(&mut bench, 5), []);

    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[2]), false, START, bench.domain.trc());
    bench.give(9, Material::Decision(ban.unwrap()));
    let sent = sent_in(&mut bench, 8);
    assert!(matches!(sent[..], [Kind::Digest(_), Kind::Digest(_)]), "{sent:?}");
}

/// What a replica offers within a second, over a link of this type, of a ban that a parent has given it.
fn ban_is_offered(peer: Peer, link_to: &str, is_offered_back: bool) -> bool {
    let mut bench = Bench::set_up(|_, setup| {
        let link = &mut setup.member.topology.routers[0].interfaces[1];
        link.link_to = serde_json::from_str(&format!("{link_to:?}")).unwrap();
    });
    let sender = Sender { peer, isd_as: NEIGHBOURS[1], interface: Some(2) };
    bench.replica.on_opened(sender, Some(bench.chain(NEIGHBOURS[1])), bench.now);
    bench.sent_after(2 * SECOND);
    let root = bench.domain.authority(NEIGHBOURS[0]).unwrap();
    let ban = root.decide(&Subject::Member(NEIGHBOURS[2]), false, START, bench.domain.trc());
    let ban = Material::Decision(ban.unwrap());
    let offer = Kind::Have(MaterialId::join([ban.id()]));
    bench.give(1, ban);
    let mut sent = bench.sent_after(SECOND / 10);
    if is_offered_back {
        bench.hear(2, offer.clone());
    }
    sent.extend(bench.sent_after(SECOND * 9 / 10));
    sent.contains(&(peer, offer))
}

/// TR-31.
#[test]
fn a_parent_that_has_not_offered_a_ban_is_offered_the_other_parents() {
    assert!(ban_is_offered(Peer::Neighbour(2), "parent", false));
    assert!(!ban_is_offered(Peer::Neighbour(2), "parent", true));
}

/// TR-32.
#[test]
fn a_peer_that_is_not_yet_dialled_is_offered_a_ban_on_its_own_call() {
    assert!(ban_is_offered(Peer::Caller(2), "peer", false));
    assert!(!ban_is_offered(Peer::Caller(2), "peer", true));
}

/// WT-4. Nobody asks for an id that it holds, although its copy may lack the address.
#[test]
fn a_members_revocation_of_an_address_goes_unasked_to_a_neighbour_that_it_dials() {
    let mut bench = Bench::new();
    let (own, ip) = (bench.domain.credentials(ME), [10, 0, 0, 1].into());
    let revocation = own.revoke_address(ip, START, bench.replica.trust(), START).unwrap().remove(0);
    bench.give(1, Material::Decision(revocation.clone()));
    bench.sent_after(SECOND);
    let (peer, isd_as) = (Peer::Neighbour(2), NEIGHBOURS[1]);
    let sender = Sender { peer, isd_as, interface: Some(2) };
    bench.replica.on_opened(sender, Some(bench.chain(isd_as)), bench.now);
    let batch = Material::pack([&Material::Decision(revocation)]).remove(0);
    assert!(bench.sent_after(Duration::ZERO).contains(&(peer, Kind::Batch(batch))));
}

/// Has a neighbour offer `pieces` in this order, and answer each `want`. No time passes.
fn serve(bench: &mut Bench, pieces: &[Material]) {
    let by_id = BTreeMap::from_iter(pieces.iter().map(|it| (it.id(), it)));
    bench.hear(1, Kind::Have(MaterialId::join(pieces.iter().map(Material::id))));
    loop {
        let sent = bench.sent_after(Duration::ZERO);
        let wanted = Vec::from_iter(sent.iter().flat_map(|(_, kind)| match kind {
            Kind::Want(ids) => Vec::from_iter(MaterialId::split(ids).map(|id| by_id[&id])),
            _ => Vec::new(),
        }));
        assert!(wanted.len() <= 16_384);
        if wanted.is_empty() {
            return;
        }
        Material::pack(wanted).into_iter().for_each(|batch| bench.hear(1, Kind::Batch(batch)));
    }
}

/// SV-9. They are more than a link's burst, and the chains that verify them are offered last.
#[test]
fn one_offer_brings_all_revocations_and_each_link_gets_one_free_copy() {
    let members = Vec::from_iter((100..180).map(|it| IsdAs::new(1, it)));
    let mut bench = Bench::among(&members, |_, _| ());
    let hosts = [(); 1000].map(|()| PrivateKey::generate().public().clone());
    let mut pieces = Vec::new();
    for signer in members.iter().map(|&it| bench.domain.signer(it)) {
        let revoke =
            |host| Material::Decision(Decision::revoke_host(host, &signer, START).unwrap());
        pieces.extend(hosts.iter().map(revoke));
    }
    let ids = Vec::from_iter(pieces.iter().map(Material::id));
    assert!(pieces.iter().map(|it| it.encode().len()).sum::<usize>() > 16 << 20);
    pieces.extend(members.iter().map(|&it| Material::Chain(bench.chain(it))));
    serve(&mut bench, &pieces);
    assert_eq!(bench.replica.trust().select(ids.iter().copied()).len(), ids.len());

    let mut fetch_all = || {
        let wants = ids.chunks(16_384).map(|it| Kind::Want(MaterialId::join(it.iter().copied())));
        wants.for_each(|want| bench.hear(3, want));
        let sent = bench.sent_after(Duration::ZERO).into_iter().map(|(_, kind)| match kind {
            Kind::Batch(batch) => batch.revoked_hosts.len(),
            _ => 0,
        });
        sent.sum::<usize>()
    };
    assert_eq!(fetch_all(), ids.len());
    assert!(fetch_all() < ids.len());
    assert!(fetch_all() < 1000);
}

#[test]
fn a_neighbour_that_brings_nothing_new_is_asked_for_none_of_its_backlog() {
    let mut bench = Bench::new();
    let chain = Material::Chain(bench.chain(NEIGHBOURS[0]));
    let ids = (0..20_000u128).map(|number| MaterialId(number.to_be_bytes()));
    bench.hear(3, Kind::Have(MaterialId::join(ids)));
    let wanted = |bench: &mut Bench| {
        let wanted = bench.sent_after(SECOND / 10).into_iter().map(|(_, kind)| match kind {
            Kind::Want(ids) => MaterialId::split(&ids).count(),
            _ => 0,
        });
        wanted.sum::<usize>()
    };
    assert_eq!(wanted(&mut bench), 16_384);
    for more in [1, 0] {
        bench.give(3, chain.clone());
        assert_eq!(wanted(&mut bench), more);
    }
}
