//! Sessions end with the grant or the key that they rest on.

use tessa_trust::folder::Folder;
use tessa_trust::{CHANGEOVER, Credentials, Decision, Validity};

use super::*;

/// The signer of a host of `member` whose grant lasts for `time`.
fn granted(net: &Net, member: IsdAs, time: Duration) -> Signer {
    let dir = tempfile::tempdir().unwrap();
    let folder = Folder::scratch(dir.path());
    let key = folder.keep_host_key().unwrap();
    folder.save_trc(net.domain.trc()).unwrap();
    folder.save_chain(net.domain.signer(member).chain()).unwrap();
    let time = Validity { from: net.now.wall, until: net.now.wall + time };
    let grants = net.domain.credentials(member).grant(key.public(), HOST.ip(), time).unwrap();
    folder.save_grants(&grants).unwrap();
    Credentials::load(dir.path()).unwrap().signer(&net.trust, net.now.wall)
}

/// Sends a payment from Alice to Bob every 2 ms.
fn stream(net: &mut Net, time: Duration) -> Vec<u64> {
    let send = |_| (net.send(ALICE, BOB, 256, SECOND), net.run(ms(2))).0;
    (0..time.as_millis() / 2).map(send).collect()
}

/// Nothing was delivered after `end`, and every sender knows what became of its message.
#[track_caller]
fn assert_ended_at(net: &mut Net, tags: &[u64], end: Mono) {
    net.run(2 * SECOND);
    let acknowledged =
        tags.iter().filter(|&&tag| net.outcome(tag) == Outcome::Acknowledged).count();
    assert!(!tags.iter().any(|&tag| matches!(net.outcome(tag), Outcome::Unknown(_))));
    let received = &net.host(BOB).received;
    let last = received.last().unwrap().0;
    assert!(end - ms(10) <= last && last <= end + ONE_WAY + ms(1), "{last:?} against {end:?}");
    assert_eq!(received.len(), acknowledged);
}

#[test]
fn a_session_ends_with_the_grant_of_either_host() {
    for member in [ALICE, BOB] {
        let mut net = Net::new(&[ALICE, BOB]);
        net.start_as(granted(&net, member, SECOND));
        let tags = stream(&mut net, 2 * SECOND);
        assert_ended_at(&mut net, &tags, START.mono + SECOND);
    }
}

#[test]
fn a_session_ends_when_either_host_is_revoked() {
    for member in [ALICE, BOB] {
        let mut net = Net::new(&[ALICE, BOB]);
        let signer = granted(&net, member, 60 * SECOND);
        let key = signer.grant().unwrap().key.clone();
        net.start_as(signer);
        let mut tags = stream(&mut net, SECOND);
        let now = net.now;
        let revocation = Decision::revoke_host(&key, &net.domain.signer(member), now.wall);
        net.trust.add_decision(revocation.unwrap(), now.wall).unwrap();
        tags.extend(stream(&mut net, SECOND));
        assert_ended_at(&mut net, &tags, now.mono);
    }
}

#[test]
fn what_is_still_queued_when_its_senders_grant_ends_is_not_handed_over() {
    for stall in STALLS {
        let mut net = Net::new(&[ALICE, BOB]);
        net.start_as(granted(&net, ALICE, SECOND));
        net.host(BOB).application = stall;
        let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
        net.run(2 * SECOND);
        net.host(BOB).application = Application::Acknowledges;
        net.run(4 * SECOND);
        assert!(matches!(net.outcome(tag), Outcome::NotSent(_)));
        assert!(net.host(BOB).received.is_empty() && net.host(BOB).engine.stats().delivered == 1);
    }
}

#[test]
fn a_session_ends_when_either_members_key_loses_trust() {
    for up_to_date in [ALICE, BOB] {
        let mut net = Net::new(&[ALICE, BOB]);
        let mut tags = stream(&mut net, SECOND);
        let now = net.now;
        net.domain.roll_over(Duration::ZERO, true, now.wall).unwrap();
        net.domain.add_to(&mut net.trust, now.wall).unwrap();
        let signer = net.domain.signer(up_to_date);
        net.host(up_to_date).engine.set_signer(signer, now);
        tags.extend(stream(&mut net, CHANGEOVER + SECOND));
        assert_ended_at(&mut net, &tags, now.mono + CHANGEOVER);
    }
}

#[test]
fn messages_under_way_when_the_receivers_grant_is_replaced_are_not_left_unknown() {
    let mut net = Net::new(&[ALICE, BOB]);
    net.start_as(granted(&net, BOB, SECOND));
    net.run(ms(900));
    net.host(BOB).application = Application::Keeps;
    let tags = [256, 16 << 20].map(|len| net.send(ALICE, BOB, len, 5 * SECOND));
    net.run(ms(30));
    let (renewed, now) = (granted(&net, BOB, 60 * SECOND), net.now);
    let bob = net.host(BOB);
    bob.engine.set_signer(renewed, now);
    // The long one is cut short, and the application takes its time over the short one.
    (bob.application, bob.held) = (Application::Acknowledges, Some(Vec::new()));
    net.run(ms(1500));
    let bob = net.host(BOB);
    assert_eq!(bob.received.len(), 1);
    bob.held = None;
    bob.engine.acknowledge(bob.received[0].1.token);
    net.run(3 * SECOND);
    assert_eq!(tags.map(|tag| net.outcome(tag)), [Outcome::Acknowledged, Outcome::Acknowledged]);
}

/// Gives the domain new keys, with no grace. Returns what trusts them.
fn roll_over(net: &mut Net) -> TrustStore {
    net.domain.roll_over(Duration::ZERO, true, net.now.wall).unwrap();
    let mut trust = net.trust.clone();
    net.domain.add_to(&mut trust, net.now.wall).unwrap();
    trust
}

fn take_new_key(net: &mut Net, member: IsdAs) {
    let (signer, now) = (net.domain.signer(member), net.now);
    net.host(member).engine.set_signer(signer, now);
}

/// Sends a payment from each of Alice's first 40 endpoints. Returns how long the last one took.
fn pay_from_all(net: &mut Net) -> Duration {
    let send = |from| net.submit(ALICE, Submission::new(from, address(BOB), "pay"));
    let tags: Vec<_> = (0..40).map(send).collect();
    let began = net.now.mono;
    net.run(SECOND);
    assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::Acknowledged));
    net.host(BOB).received.last().unwrap().0 - began
}

fn forty_sessions() -> Net {
    let mut net = Net::new(&[ALICE, BOB]);
    let now = net.now;
    (1..40).for_each(|_| _ = net.host(ALICE).engine.add_endpoint(Default::default(), now));
    pay_from_all(&mut net);
    net
}

#[test]
fn new_keys_cost_one_packet_a_host_and_no_handshake_even_if_they_outrun_their_certificates() {
    for certificates_first in [true, false] {
        let mut net = forty_sessions();
        let trust = roll_over(&mut net);
        if certificates_first {
            net.trust = trust.clone();
        }
        let before = net.host(BOB).engine.stats().packets_sent;
        [ALICE, BOB].into_iter().for_each(|member| take_new_key(&mut net, member));
        net.run(SECOND);
        net.trust = trust;
        net.run(CHANGEOVER + SECOND);
        assert_eq!(net.host(BOB).engine.stats().packets_sent - before, 1);
        // The flows have been quiet, so their first payments follow a knock.
        assert!(pay_from_all(&mut net) <= 3 * ONE_WAY + ms(1));
        assert!(pay_from_all(&mut net) <= ONE_WAY + ms(1));
        assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 40);
    }
}

#[test]
fn one_handshake_makes_up_for_a_lost_renewal() {
    let mut net = forty_sessions();
    net.trust = roll_over(&mut net);
    net.host(BOB).held = Some(Vec::new());
    [ALICE, BOB].into_iter().for_each(|member| take_new_key(&mut net, member));
    net.run(CHANGEOVER + SECOND);
    net.host(BOB).held = None;
    net.pay(ALICE, BOB);
    pay_from_all(&mut net);
    assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 41);
}

/// The new TRC, without the certificates that follow it.
fn roll_over_slowly(net: &mut Net) {
    net.domain.roll_over(Duration::ZERO, true, net.now.wall).unwrap();
    net.trust.add_trc(net.domain.trc().clone(), net.now.wall).unwrap();
}

#[test]
fn a_replaced_key_waits_for_late_certificates_but_no_longer_than_its_paths() {
    // When they come, and when the old key's last payment does, after the loss of trust.
    for (late, last) in [(Some(SECOND), 3 * SECOND), (None, 6 * SECOND)] {
        let mut net = Net::pair();
        // A TRC starts on a whole second.
        net.run(ms(900));
        let end = net.now.mono + CHANGEOVER + last;
        roll_over_slowly(&mut net);
        let mut tags = stream(&mut net, CHANGEOVER + late.unwrap_or_default());
        if late.is_some() {
            net.domain.add_to(&mut net.trust, net.now.wall).unwrap();
            take_new_key(&mut net, BOB);
        }
        assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 1);
        tags.extend(stream(&mut net, 7 * SECOND));
        assert_ended_at(&mut net, &tags, end);
    }
}

/// Bob has his certificate at once, Mallory 1.5 s later, and Alice as long after her.
#[test]
fn a_replaced_key_waits_while_other_hosts_of_its_domain_still_get_theirs() {
    let mut net = Net::new(&[ALICE, BOB, MALLORY]);
    [ALICE, MALLORY].into_iter().for_each(|member| net.pay(member, BOB));
    net.trust = roll_over(&mut net);
    take_new_key(&mut net, BOB);
    let mut tags = stream(&mut net, ms(1_500));
    take_new_key(&mut net, MALLORY);
    net.send(MALLORY, BOB, 256, SECOND);
    tags.extend(stream(&mut net, ms(1_500)));
    take_new_key(&mut net, ALICE);
    tags.extend(stream(&mut net, SECOND));
    net.run(2 * SECOND);
    assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::Acknowledged));
    assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 1);
}

#[test]
fn a_host_that_hears_of_new_roots_late_relies_on_a_replaced_key_no_longer() {
    for has_certificates in [false, true] {
        let mut net = Net::pair();
        net.domain.roll_over(Duration::ZERO, true, net.now.wall).unwrap();
        net.run(CHANGEOVER + 6 * SECOND);
        let mut tags = stream(&mut net, SECOND);
        let now = net.now;
        match has_certificates {
            true => net.domain.add_to(&mut net.trust, now.wall).unwrap(),
            false => _ = net.trust.add_trc(net.domain.trc().clone(), now.wall).unwrap(),
        }
        tags.extend(stream(&mut net, 3 * SECOND));
        assert_ended_at(&mut net, &tags, now.mono);
    }
}

#[test]
fn a_later_trc_gives_a_replaced_key_no_more_time() {
    let mut net = Net::pair();
    let mut trcs = Vec::new();
    for pause in [CHANGEOVER + 6 * SECOND, CHANGEOVER] {
        net.domain.roll_over(Duration::ZERO, trcs.is_empty(), net.now.wall).unwrap();
        trcs.push(net.domain.trc().clone());
        net.run(pause);
    }
    let mut tags = stream(&mut net, SECOND);
    let now = net.now;
    trcs.into_iter().for_each(|trc| _ = net.trust.add_trc(trc, now.wall).unwrap());
    tags.extend(stream(&mut net, 3 * SECOND));
    assert_ended_at(&mut net, &tags, now.mono);
}

#[test]
fn a_host_that_is_revoked_while_certificates_are_late_does_not_wait_for_them() {
    let mut net = Net::new(&[ALICE, BOB]);
    let signer = granted(&net, ALICE, 60 * SECOND);
    let key = signer.grant().unwrap().key.clone();
    net.start_as(signer);
    net.pay(ALICE, BOB);
    roll_over_slowly(&mut net);
    net.run(CHANGEOVER + SECOND);
    net.pay(ALICE, BOB);
    net.domain.add_to(&mut net.trust, net.now.wall).unwrap();
    let revocation = Decision::revoke_host(&key, &net.domain.signer(ALICE), net.now.wall);
    net.trust.add_decision(revocation.unwrap(), net.now.wall).unwrap();
    let tag = net.send(ALICE, BOB, 256, SECOND);
    net.run(2 * SECOND);
    assert!(matches!(net.outcome(tag), Outcome::NotSent(_)));
}

#[test]
fn the_true_hosts_renewal_does_not_carry_a_thief_at_its_address() {
    let mut net = Net::pair();
    let thief = net.hosts.remove(&ALICE).unwrap();
    net.start(ALICE);
    net.pay(ALICE, BOB);
    net.trust = roll_over(&mut net);
    [ALICE, BOB].into_iter().for_each(|member| take_new_key(&mut net, member));
    net.pay(ALICE, BOB);
    let true_host = net.hosts.insert(ALICE, thief).unwrap();
    net.pay(ALICE, BOB);
    net.run(CHANGEOVER);
    let (tag, taken) = (net.send(ALICE, BOB, 256, SECOND), net.host(BOB).received.len());
    net.run(2 * SECOND);
    assert!(matches!(net.outcome(tag), Outcome::NotSent(_)));
    assert_eq!(net.host(BOB).received.len(), taken);
    net.hosts.insert(ALICE, true_host);
    net.pay(ALICE, BOB);
}

#[test]
fn a_flow_carries_on_without_a_loss_under_a_renewed_grant() {
    for member in [ALICE, BOB] {
        let mut net = Net::new(&[ALICE, BOB]);
        net.start_as(granted(&net, member, SECOND));
        let mut tags = stream(&mut net, ms(500));
        let (renewed, now) = (granted(&net, member, 60 * SECOND), net.now);
        net.host(member).engine.set_signer(renewed, now);
        tags.extend(stream(&mut net, 2 * SECOND));
        net.run(ms(100));
        assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::Acknowledged));
        assert_eq!(net.host(BOB).received.len(), tags.len());
        assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 1);
    }
}

#[test]
fn a_host_that_started_with_its_clock_far_behind_is_trusted_once_that_is_set() {
    for member in [ALICE, BOB] {
        let mut net = Net::new(&[ALICE, BOB]);
        net.now.wall = START.wall - 25 * 3_600 * SECOND;
        net.start(member);
        net.now.wall = START.wall;
        net.pay(ALICE, BOB);
    }
}

#[test]
fn a_credential_from_a_clock_that_was_ahead_does_not_outrank_its_renewal() {
    let mut net = Net::new(&[ALICE, BOB]);
    let ending = granted(&net, ALICE, 86_400 * SECOND);
    let old_key = ending.grant().unwrap().key.clone();
    net.start_as(ending);
    // So far that it signs its credential anew.
    net.host(ALICE).skew = 7_200 * SECOND;
    net.run(ms(10));
    net.pay(ALICE, BOB);
    net.host(ALICE).skew = Duration::ZERO;
    let (renewed, now) = (granted(&net, ALICE, 600 * SECOND), net.now);
    net.host(ALICE).engine.set_signer(renewed, now);
    let mut tags = stream(&mut net, SECOND);
    let revocation = Decision::revoke_host(&old_key, &net.domain.signer(ALICE), net.now.wall);
    net.trust.add_decision(revocation.unwrap(), net.now.wall).unwrap();
    tags.extend(stream(&mut net, SECOND));
    net.run(2 * SECOND);
    assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::Acknowledged));
    assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 1);
}
