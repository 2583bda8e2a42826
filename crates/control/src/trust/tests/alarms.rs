//! Each alarm on trust comes with its cause, and not before.

use super::*;

const DAY: Duration = Duration::from_secs(86_400);
const CA: IsdAs = NEIGHBOURS[0];

impl Bench {
    fn says(&mut self, words: &str) -> bool {
        self.replica.snapshot(self.now).alarms().iter().any(|alarm| alarm.contains(words))
    }
}

fn ca_says(ca: &Authority, trust: &TrustStore, now: Wall, words: &str) -> bool {
    let mut snapshot = Snapshot::default();
    Issuer::new(ca.clone()).report(trust, now, &mut snapshot);
    snapshot.alarms().iter().any(|alarm| alarm.contains(words))
}

/// The first root's ban of `member`, or its lifting.
fn ban(domain: &Domain, member: IsdAs, lifted: bool, at: Wall) -> Decision {
    let ca = domain.authority(CA).unwrap();
    ca.decide(&Subject::Member(member), lifted, at, domain.trc()).unwrap()
}

#[test]
fn a_trc_is_named_30_days_before_it_expires() {
    let mut bench = Bench::new();
    let until = bench.domain.trc().payload().validity.until;
    for (days, is_raised) in [(31, false), (29, true)] {
        bench.now.wall = until - days * DAY;
        assert_eq!(bench.says("with no update"), is_raised, "{days}");
    }
}

#[test]
fn a_banned_member_says_so_until_the_ban_is_lifted() {
    let mut bench = Bench::new();
    for (lifted, at) in [(false, START), (true, START + SECOND)] {
        bench.give(1, Material::Decision(ban(&bench.domain, ME, lifted, at)));
        assert_eq!(bench.says("1-10 is banned"), !lifted);
    }
}

#[test]
fn a_replica_names_a_certified_key_that_it_lacks() {
    let mut bench = Bench::new();
    let (mut ca, key) = (bench.domain.authority(CA).unwrap().clone(), PrivateKey::generate());
    for (has_new_key, later) in [(false, SECOND), (true, 2 * SECOND)] {
        if has_new_key {
            ca.register.get_mut(&ME).unwrap().keys = vec![key.public().clone()];
        }
        bench.now = bench.now + later;
        bench.give(1, Material::Chain(ca.issue(ME, bench.domain.trc(), bench.now.wall).unwrap()));
        assert_eq!(bench.says("which 1-10/control-1 lacks"), has_new_key);
    }
    assert!(bench.says(&key.public().digest()));
}

#[test]
fn a_decision_that_no_root_has_carried_over_is_named() {
    let mut bench = Bench::new();
    bench.give(1, Material::Decision(ban(&bench.domain, NEIGHBOURS[2], false, START)));
    bench.domain.roll_over(Duration::ZERO, false, START).unwrap();
    bench.give(1, Material::Trc(bench.domain.trc().clone()));
    assert!(!bench.says("rests on a root"), "the CAs have had no time yet");
    bench.sent_after(tessa_trust::CHANGEOVER + SECOND);
    assert!(bench.says("rests on a root"));
    bench.give(1, Material::Decision(ban(&bench.domain, NEIGHBOURS[2], false, START)));
    assert!(!bench.says("rests on a root"));
}

#[test]
fn a_saved_decision_that_no_known_root_has_signed_is_named() {
    let stranger = Domain::with_members(&[CA], &[], START);
    for is_genuine in [true, false] {
        let mut bench = Bench::set_up(|domain, setup| {
            let signer = if is_genuine { domain } else { &stranger };
            setup.credentials.member.decisions.push(ban(signer, NEIGHBOURS[2], false, START));
        });
        assert_eq!(bench.says("does not verify with any known root"), !is_genuine);
    }
}

#[test]
fn a_saved_ban_that_a_lift_from_the_future_overrides_is_named() {
    for (ahead, is_raised) in [(SECOND, false), (DAY, true)] {
        let mut bench = Bench::set_up(|domain, setup| {
            setup.credentials.member.decisions.push(ban(domain, NEIGHBOURS[2], false, START));
        });
        bench.give(1, Material::Decision(ban(&bench.domain, NEIGHBOURS[2], true, START + ahead)));
        assert_eq!(bench.says("dated in the future"), is_raised);
    }
}

#[test]
fn a_link_to_a_domain_that_is_not_admitted_is_named_until_it_is() {
    let other = Domain::with_members(&[IsdAs::new(2, 1)], &[], START);
    let mut bench = Bench::set_up(|_, setup| {
        let link = &mut setup.member.topology.routers[0].interfaces[2];
        (link.isd_as, link.link_to) = (IsdAs::new(2, 1), tessa_wire::LinkTo::Peer);
    });
    assert!(bench.says("interface 3 leads to domain 2, which is not admitted"));
    let admission = bench.domain.admit(other.trc(), START).unwrap().clone();
    bench.give(1, Material::Decision(admission));
    assert!(!bench.says("not admitted"));
}

#[test]
fn a_ca_names_a_member_whose_every_key_is_revoked() {
    let (domain, mut trust) = founded();
    let ca = domain.authority(CA).unwrap();
    for key in &ca.register[&ME].keys {
        assert!(!ca_says(ca, &trust, START, "every enrolled key"));
        let revocation = ca.decide(&Subject::Key(ME, key.clone()), false, START, domain.trc());
        trust.add_decision(revocation.unwrap(), START).unwrap();
    }
    assert!(ca_says(ca, &trust, START, "every enrolled key of 1-10 is revoked"));
}

#[test]
fn a_ca_with_no_root_key_at_hand_says_when_its_own_certificate_ends() {
    let (domain, trust) = founded();
    let whole = domain.authority(CA).unwrap();
    let exported = Authority { root_keys: Vec::new(), ..whole.clone() };
    let until = exported.certified_until(domain.trc()).unwrap();
    assert!(ca_says(
        &exported,
        &trust,
        until - DAY,
        &format!("own certificate expires at {until}")
    ));
    assert!(!ca_says(whole, &trust, until - DAY, "own certificate"), "it renews that itself");
}
