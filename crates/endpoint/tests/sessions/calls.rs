//! A call ends with its own reply or in doubt, and reaches only an endpoint that answers calls.

use tessa_endpoint::{MAX_REPLY, Refusal, ReplyTooLong};

use super::*;

impl Net {
    /// Alice, and a Bob who answers calls, with a session from her to him.
    fn answering() -> Net {
        let mut net = Net::new(&[ALICE]);
        net.answers_calls = true;
        net.start(BOB);
        net.pay(ALICE, BOB);
        net.host(BOB).received.clear();
        net.host(BOB).application = Application::Keeps;
        net
    }

    /// Its body is its tag.
    fn call(&mut self) -> u64 {
        let plain = Submission::new(0, address(BOB), (self.sent + 1).to_be_bytes().to_vec());
        self.submit(ALICE, Submission { is_call: true, ..plain })
    }

    /// Has Bob reply to all that he has taken. Returns how many those are.
    fn reply_to_all(&mut self) -> usize {
        let bob = self.host(BOB);
        let received = std::mem::take(&mut bob.received);
        for (_, it) in &received {
            let tag = u64::from_be_bytes(*it.body.first_chunk().unwrap());
            bob.engine.reply(it.token, reply_for(tag));
        }
        received.len()
    }

    #[track_caller]
    fn expect_reply(&self, tag: u64) {
        assert_eq!(self.outcome(tag), Outcome::Acknowledged);
        assert_eq!(self.settled[&tag].1.reply, reply_for(tag));
    }
}

#[test]
fn replies_of_every_length_return_in_one_trip_and_fit_the_smallest_mtu() {
    let mut net = Net::answering();
    let calls: Vec<_> = (0..=MAX_REPLY).map(|_| net.call()).collect();
    net.run(ms(200));
    assert!(net.host(BOB).received.iter().all(|it| it.1.is_call));
    net.host(BOB).held = Some(Vec::new());
    assert_eq!(net.reply_to_all(), calls.len());
    net.run(ms(1));
    assert!(net.host(BOB).held.iter().flatten().all(|packet| packet.len() <= 1232));
    net.release(BOB);
    net.run(ONE_WAY + ms(1));
    calls.into_iter().for_each(|tag| net.expect_reply(tag));
    assert_eq!(Reply::new(&[0; MAX_REPLY + 1]), Err(ReplyTooLong(MAX_REPLY + 1)));
}

#[test]
fn lost_replies_come_again_within_the_second_however_many_they_are() {
    let mut net = Net::answering();
    let calls: Vec<_> = (0..2000).map(|_| net.call()).collect();
    net.run(ms(500));
    net.host(BOB).held = Some(Vec::new());
    assert_eq!(net.reply_to_all(), calls.len());
    net.run(ms(1));
    net.host(BOB).held = None;
    net.run(SECOND);
    calls.into_iter().for_each(|tag| net.expect_reply(tag));
    assert_eq!(net.reply_to_all(), 0, "none was handed over again");
}

#[test]
fn replies_are_kept_until_the_caller_has_moved_on() {
    let mut net = Net::answering();
    let kept = |net: &mut Net| net.hosts[&BOB].engine.status(net.now).reply_bytes;
    net.call();
    net.run(ms(20));
    net.reply_to_all();
    net.run(ms(20));
    assert!(kept(&mut net) > 0);
    net.call();
    net.run(ms(20));
    assert_eq!(kept(&mut net), 0);
}

#[test]
fn a_call_whose_reply_was_lost_and_had_to_give_way_is_in_doubt() {
    let mut net = Net::answering();
    let call = |net: &mut Net| {
        let plain = Submission::new(0, address(BOB), "");
        net.submit(ALICE, Submission { is_call: true, timeout: 60 * SECOND, ..plain })
    };
    let mut calls = Vec::new();
    while calls.len() < 52_000 {
        calls.extend([(); 100].map(|()| call(&mut net)));
        net.run(ms(1));
    }
    net.run(SECOND);
    let (bob, reply) = (net.host(BOB), Reply::new(&[1; MAX_REPLY]).unwrap());
    bob.held = Some(Vec::new());
    assert_eq!(bob.received.len(), calls.len());
    bob.received.drain(..).for_each(|(_, it)| bob.engine.reply(it.token, reply.clone()));
    net.run(ms(1));
    net.host(BOB).held = None;
    net.run(2 * SECOND);
    let is_lost = |tag: &&u64| net.outcome(**tag) == Outcome::Unknown(Unknown::Dropped);
    let lost = calls.iter().take_while(is_lost).count();
    assert!((1..4000).contains(&lost), "{lost}");
    assert!(calls[lost..].iter().all(|tag| net.settled[tag].1.reply == reply));
}

#[test]
fn a_goodbye_repeats_the_replies() {
    let mut net = Net::answering();
    let tag = net.call();
    net.run(ms(20));
    net.host(BOB).held = Some(Vec::new());
    net.reply_to_all();
    net.run(ms(1));
    let now = net.now;
    net.host(BOB).held = None;
    net.host(BOB).engine.remove_endpoint(0, now);
    net.run(ms(1));
    net.hosts.remove(&BOB);
    net.run(ms(20));
    net.expect_reply(tag);
}

#[test]
fn a_call_is_answered_as_any_message_can_be_and_a_plain_message_gets_no_reply() {
    let mut net = Net::answering();
    let (tags, plain) = ([(); 3].map(|()| net.call()), net.send(ALICE, BOB, 8, SECOND));
    net.run(ms(20));
    let bob = net.host(BOB);
    let answers = [Engine::acknowledge, Engine::decline, Engine::discard];
    for (answer, (_, delivery)) in answers.into_iter().zip(bob.received.drain(..3)) {
        answer(&mut bob.engine, delivery.token);
    }
    assert!(!bob.received[0].1.is_call);
    net.reply_to_all();
    net.run(ms(20));
    let declined = NotSent::Declined(Refusal::ByApplication);
    assert!(declined.was_seen() && !NotSent::Declined(Refusal::Busy).was_seen());
    assert_eq!(
        tags.map(|tag| net.outcome(tag)),
        [Outcome::Acknowledged, Outcome::NotSent(declined), Outcome::Unknown(Unknown::Dropped)]
    );
    assert_eq!(net.outcome(plain), Outcome::Acknowledged);
    assert!(net.settled.values().all(|it| it.1.reply.is_empty()));
}

#[test]
fn a_call_follows_what_the_endpoint_at_that_address_answers_now() {
    let mut net = Net::answering();
    // The first call after this restart leaves in the old session, and moves to the new one.
    for (answers_calls, quiet) in [(false, ms(50)), (true, 4 * SECOND), (false, 4 * SECOND)] {
        net.answers_calls = answers_calls;
        net.start(BOB);
        net.run(quiet);
        let tag = net.call();
        net.run(ms(500));
        let expected = match answers_calls {
            true => Outcome::Acknowledged,
            false => Outcome::NotSent(NotSent::NoCalls),
        };
        assert_eq!(net.outcome(tag), expected);
        assert_eq!(net.host(BOB).received.len(), usize::from(answers_calls));
        net.pay(ALICE, BOB);
    }
}

/// Twenty calls are given replies of `len` bytes together, on a way back that carries packets of `mtu`.
fn outcomes_on_a_narrow_way(len: usize, mtu: usize, within: Duration) -> [Outcome; 20] {
    let mut net = Net::answering();
    let calls = [(); 20].map(|()| net.call());
    net.run(ms(20));
    let (bob, reply) = (net.host(BOB), Reply::new(&vec![1; len]).unwrap());
    bob.received.drain(..).for_each(|(_, it)| bob.engine.reply(it.token, reply.clone()));
    for _ in 0..within.as_millis() {
        net.host(BOB).held = Some(Vec::new());
        net.run(ms(1));
        net.host(BOB).held.as_mut().unwrap().retain(|packet| packet.len() <= mtu);
        net.release(BOB);
    }
    assert!(net.host(BOB).received.is_empty(), "a call was handed over again");
    calls.map(|tag| net.outcome(tag))
}

/// KE-2.
#[test]
fn replies_that_do_not_fit_their_path_together_come_one_by_one() {
    assert!(
        outcomes_on_a_narrow_way(200, 512, ms(400)).iter().all(|it| *it == Outcome::Acknowledged)
    );
}

/// What is left of KE-2.
#[test]
#[should_panic(expected = "a reply is never split")]
fn known_issue_a_reply_comes_that_is_longer_than_its_paths_packets() {
    let [outcome, ..] = outcomes_on_a_narrow_way(MAX_REPLY, 576, 6 * SECOND);
    assert_ne!(outcome, Outcome::Unknown(Unknown::TimedOut), "a reply is never split");
    assert_eq!(outcome, Outcome::Acknowledged);
}
