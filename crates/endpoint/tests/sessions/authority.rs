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
    let mut net = Net::new(&[ALICE, BOB]);
    net.start_as(granted(&net, ALICE, SECOND));
    net.host(BOB).application = Application::Stalls;
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(2 * SECOND);
    net.host(BOB).application = Application::Acknowledges;
    net.run(4 * SECOND);
    assert!(matches!(net.outcome(tag), Outcome::NotSent(_)));
    assert!(net.host(BOB).received.is_empty() && net.host(BOB).engine.stats().delivered == 1);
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
        // As long as paths under the old key, and no longer.
        tags.extend(stream(&mut net, CHANGEOVER + 7 * SECOND));
        net.run(2 * SECOND);
        let last = net.host(BOB).received.last().unwrap().0 - now.mono;
        assert!((ms(8990)..ms(9300)).contains(&last), "{last:?}");
        assert!(!tags.iter().any(|&tag| matches!(net.outcome(tag), Outcome::Unknown(_))));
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

#[test]
fn after_a_rollover_a_busy_host_renews_its_sessions_a_few_at_a_time() {
    let senders: Vec<_> = (3..=12).map(|number| IsdAs::new(1, number)).collect();
    let mut net = Net::new(&[&senders[..], &[BOB]].concat());
    let now = net.now;
    for (&member, from) in senders.iter().flat_map(|it| (0..40).map(move |from| (it, from))) {
        net.host(member).engine.add_endpoint(Default::default(), now).unwrap();
        net.submit(member, Submission::new(from, address(BOB), ""));
    }
    net.run(SECOND);
    let now = net.now;
    net.domain.roll_over(Duration::ZERO, true, now.wall).unwrap();
    net.domain.add_to(&mut net.trust, now.wall).unwrap();
    // Each session that it ends gets one goodbye.
    let before = net.host(BOB).engine.stats().packets_sent;
    let ended = [8, 2, 6, 7].map(|seconds| {
        net.run(seconds * SECOND);
        net.host(BOB).engine.stats().packets_sent - before
    });
    assert!(matches!(ended, [0, 40, 200..=240, 400]), "{ended:?}");
}

#[test]
fn a_host_that_is_revoked_after_a_rollover_does_not_linger() {
    let mut net = Net::new(&[ALICE, BOB]);
    let signer = granted(&net, ALICE, 60 * SECOND);
    let key = signer.grant().unwrap().key.clone();
    net.start_as(signer);
    net.pay(ALICE, BOB);
    net.domain.roll_over(Duration::ZERO, true, net.now.wall).unwrap();
    net.domain.add_to(&mut net.trust, net.now.wall).unwrap();
    net.run(CHANGEOVER + SECOND);
    net.pay(ALICE, BOB);
    let revocation = Decision::revoke_host(&key, &net.domain.signer(ALICE), net.now.wall);
    net.trust.add_decision(revocation.unwrap(), net.now.wall).unwrap();
    let tag = net.send(ALICE, BOB, 256, SECOND);
    net.run(2 * SECOND);
    assert!(matches!(net.outcome(tag), Outcome::NotSent(_)));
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
        assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 2);
    }
}
