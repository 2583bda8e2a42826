//! No member, and no message, stops the others.

use tessa_endpoint::MAX_MESSAGE;

use super::*;

fn members(numbers: std::ops::RangeInclusive<u64>) -> Vec<IsdAs> {
    numbers.map(|number| IsdAs::new(1, number)).collect()
}

/// Has `member` begin a message of `len` bytes from each of `count` endpoints, and then die.
fn abandon(net: &mut Net, member: IsdAs, count: u16, len: usize) {
    net.start(member);
    for from in 0..count {
        let now = net.now;
        net.host(member).engine.add_endpoint(Default::default(), now).unwrap();
        let submission = Submission::new(from, address(BOB), vec![0; len]);
        net.submit(member, Submission { timeout: 600 * SECOND, ..submission });
    }
    net.run(ms(14));
    net.hosts.remove(&member);
    net.run(ms(10));
}

#[test]
fn abandoned_messages_hold_up_nobody() {
    let mut net = Net::pair();
    for member in members(3..=8) {
        abandon(&mut net, member, 4, MAX_MESSAGE - 4096);
    }
    let now = net.now;
    assert!(net.host(BOB).engine.status(now).inbox_bytes > 3 * MAX_MESSAGE);
    net.pay(ALICE, BOB);
    // A shorter one displaces them at once, and their equal once they have stalled.
    for (len, within) in [(1 << 20, ms(300)), (MAX_MESSAGE, 3 * SECOND)] {
        let tag = net.send(ALICE, BOB, len, 5 * SECOND);
        net.run(within);
        assert_eq!(net.outcome(tag), Outcome::Acknowledged);
    }
}

#[test]
fn long_messages_that_do_not_fit_together_all_finish() {
    let mut net = Net::new(&members(2..=10));
    let tags: Vec<_> = (members(3..=10).into_iter())
        .map(|member| net.send(member, BOB, MAX_MESSAGE, 5 * SECOND))
        .collect();
    net.run(5 * SECOND);
    assert!(tags.iter().all(|&tag| net.outcome(tag) == Outcome::Acknowledged));
}

#[test]
fn a_member_whose_messages_pile_up_leaves_room_for_the_others() {
    let mut net = Net::new(&[ALICE, BOB, MALLORY]);
    net.host(BOB).application = Application::Keeps;
    for from in 0..3 {
        let now = net.now;
        net.host(MALLORY).engine.add_endpoint(Default::default(), now).unwrap();
        for _ in 0..500 {
            net.submit(MALLORY, Submission::new(from, address(BOB), vec![0; 60_000]));
        }
    }
    net.run(2 * SECOND);
    assert!(net.host(BOB).engine.stats().no_room > 0);
    net.host(BOB).application = Application::Acknowledges;
    let tag = net.send(ALICE, BOB, 60_000, SECOND);
    net.run(ms(100));
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
}

#[test]
fn one_unanswered_message_does_not_block_its_session() {
    let mut net = Net::pair();
    net.host(BOB).application = Application::Keeps;
    let first = net.send(ALICE, BOB, 256, 60 * SECOND);
    net.run(ms(20));
    net.host(BOB).application = Application::Acknowledges;
    for _ in 0..4000 {
        (0..50).for_each(|_| _ = net.send(ALICE, BOB, 16, 5 * SECOND));
        net.run(ms(1));
    }
    let bob = net.host(BOB);
    bob.engine.acknowledge(bob.received[0].1.token);
    net.run(SECOND);
    assert!((first..=net.sent).all(|tag| net.outcome(tag) == Outcome::Acknowledged));
    assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 1);
}

#[test]
fn the_member_with_most_sessions_gives_way() {
    let mut net = Net::new(&[ALICE, BOB, MALLORY, IsdAs::new(1, 4)]);
    net.host(BOB).engine.limit_sessions(50);
    net.pay(ALICE, BOB);
    for from in 0..200 {
        let now = net.now;
        net.host(MALLORY).engine.add_endpoint(Default::default(), now).unwrap();
        net.submit(MALLORY, Submission::new(from, address(BOB), ""));
        net.run(ms(1));
    }
    net.run(SECOND);
    net.pay(ALICE, BOB);
    net.pay(IsdAs::new(1, 4), BOB);
    let now = net.now;
    assert_eq!(net.host(BOB).engine.status(now).sessions_in, 50);
    assert_eq!(net.host(ALICE).engine.stats().sessions_opened, 1);
}

#[test]
fn a_flood_of_hellos_in_a_members_name_does_not_keep_that_member_out() {
    use aws_lc_rs::digest::{SHA256, digest};
    let mut net = Net::new(&[ALICE, BOB]);
    let by_mallory = path(MALLORY, BOB);
    let ends = [ALICE, BOB].map(|member| tessa_wire::ScionAddr::new(member, HOST));
    let (mut tag, mut count) = (0, 0u64);
    for at in 0..1500 {
        for _ in 0..10 {
            count += 1;
            let (hello, mut packet) = ([&[0; 12][..], &count.to_be_bytes()].concat(), Vec::new());
            let payload =
                [&[0x21], &digest(&SHA256, &hello).as_ref()[..8], &[0; 4], &hello].concat();
            tessa_wire::Header::new(ends[0], ends[1], by_mallory.raw())
                .write_udp(&mut packet, &payload);
            net.travelling.push_back((net.now.mono + ONE_WAY, packet));
        }
        if at == 1400 {
            tag = net.send(ALICE, BOB, 256, SECOND);
        }
        net.run(ms(1));
    }
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
}
