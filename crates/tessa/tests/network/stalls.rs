//! A host that is kept from running.

use std::thread::sleep;
use std::time::Duration;

use tessa_endpoint::{Address, Driver, Event, NotSent, Outcome, Submission, directory};

use crate::harness::{ALICE, BOB, Lab, SMALL};

#[test]
fn a_host_that_stalls_through_new_keys_sends_nothing_on_its_old_paths() {
    let lab = Lab::up(SMALL);
    let bob = lab.receiver(BOB);
    let to: Address = bob.address.parse().unwrap();
    let mut driver = Driver::open(lab.net(ALICE), Default::default()).unwrap();
    let from = driver.add_endpoint(Default::default()).unwrap().endpoint;
    let clock = tessa_clock::Clock::system();
    driver.trace(true);
    driver.submit(Submission::new(from, to, "first"));
    while !std::iter::from_fn(|| driver.next_event()).any(|it| matches!(it, Event::Settled(_))) {
        driver.turn(clock.mono() + Duration::from_millis(100)).unwrap();
    }
    assert!(driver.paths(from, to).is_some_and(|paths| !paths.is_empty()));

    lab.fault("{do: rollover, isd: 2, grace_s: 0, new_keys: true}");
    sleep(Duration::from_secs(10));
    driver.submit(Submission::new(from, to, "second"));
    driver.flush();
    let mut events = std::iter::from_fn(|| driver.next_event_at(clock.mono()));
    assert!(!events.any(|it| matches!(it, Event::Transmitted { .. })));
}

#[test]
fn a_stall_while_a_message_is_submitted_does_not_move_its_deadline() {
    let lab = Lab::up(SMALL);
    let bob = lab.receiver(BOB);
    let mut driver = Driver::open(lab.net(ALICE), Default::default()).unwrap();
    let from = driver.add_endpoint(Default::default()).unwrap().endpoint;
    let message = Submission::new(from, bob.address.parse().unwrap(), "late");
    sleep(Duration::from_millis(1500));
    let (now, timeout) = (driver.clock().now(), Duration::from_secs(1));
    sleep(timeout);
    driver.submit_at(Submission { timeout, ..message }, now);
    let outcome = loop {
        driver.turn(driver.clock().mono() + Duration::from_millis(100)).unwrap();
        if let Some(Event::Settled(settled)) = driver.next_event() {
            break settled.outcome;
        }
    };
    assert_eq!(outcome, Outcome::NotSent(NotSent::Late));
}

#[test]
fn nor_does_it_move_that_of_the_first_message_of_a_batch() {
    let lab = Lab::up(SMALL);
    let bob = lab.receiver(BOB);
    let mut driver = Driver::open(lab.net(ALICE), Default::default()).unwrap();
    let from = driver.add_endpoint(Default::default()).unwrap().endpoint;
    let message = || Submission::new(from, bob.address.parse().unwrap(), "late");
    let next_settled = |driver: &mut Driver| loop {
        match driver.next_event() {
            Some(Event::Settled(settled)) => break settled,
            Some(_) => {}
            None => driver.turn(driver.clock().mono() + Duration::from_millis(100)).unwrap(),
        }
    };
    driver.submit(message());
    assert_eq!(next_settled(&mut driver).outcome, Outcome::Acknowledged);

    sleep(Duration::from_millis(1500));
    let (now, timeout) = (driver.clock().now(), Duration::from_millis(100));
    sleep(Duration::from_millis(2500));
    (0..100).for_each(|tag| driver.submit_at(Submission { tag, timeout, ..message() }, now));
    for settled in (0..100).map(|_| next_settled(&mut driver)).collect::<Vec<_>>() {
        let late = (Outcome::NotSent(NotSent::Late), now.mono + timeout);
        assert_eq!((settled.outcome, settled.deadline), late, "message {}", settled.tag);
    }
}

/// FO-40.
#[test]
fn an_application_that_works_through_its_events_between_two_turns_leaves_nothing_unknown() {
    let lab = Lab::up(SMALL);
    let [mut alice, mut bob] =
        [ALICE, BOB].map(|it| Driver::open(lab.net(it), Default::default()).unwrap());
    let from = alice.add_endpoint(Default::default()).unwrap().endpoint;
    let to = bob.add_endpoint(Default::default()).unwrap();
    let events = |driver: &mut Driver, each: &mut dyn FnMut(&mut Driver, Event)| {
        driver.turn(driver.clock().mono() + Duration::from_millis(100)).unwrap();
        while let Some(event) = driver.next_event() {
            each(driver, event);
        }
    };
    let payer = std::thread::spawn(move || {
        let mut outcomes = Vec::new();
        // The first opens the session. The others are 10 s of work.
        for count in [1, 101] {
            (outcomes.len()..count).for_each(|_| alice.submit(Submission::new(from, to, "pay")));
            while outcomes.len() < count {
                events(&mut alice, &mut |_, event| {
                    if let Event::Settled(settled) = event {
                        outcomes.push(settled.outcome);
                    }
                });
            }
        }
        outcomes
    });
    let mut booked = 0;
    while !payer.is_finished() {
        events(&mut bob, &mut |bob, event| {
            if let Event::Delivered(delivery) = event {
                sleep(Duration::from_millis(100));
                bob.acknowledge(delivery.token);
                booked += 1;
            }
        });
    }
    let outcomes = payer.join().unwrap();
    let paid = outcomes.iter().filter(|it| **it == Outcome::Acknowledged).count();
    let unknown = outcomes.iter().filter(|it| matches!(it, Outcome::Unknown(_))).count();
    assert!(paid == booked && paid > 10 && unknown == 0, "{paid} of {booked}, {unknown} unknown");
}

/// FO-46. A session has room for two of these files, so the others are refused at first.
#[test]
fn an_application_that_submits_refused_messages_again_comes_to_its_next_turn() {
    let lab = Lab::up(SMALL);
    let bob = lab.receiver(BOB);
    for (count, len, work) in [(5, 12_000_000, 25), (1000, 60_000, 2)] {
        let mut driver = Driver::open(lab.net(ALICE), Default::default()).unwrap();
        let from = driver.add_endpoint(Default::default()).unwrap().endpoint;
        let file = Submission::new(from, bob.address.parse().unwrap(), vec![0; len]);
        (0..count).for_each(|_| driver.submit(file.clone()));
        driver.turn(driver.clock().mono()).unwrap();
        let mut refused = 0;
        while let Some(event) = driver.next_event() {
            if matches!(event, Event::Settled(it) if it.outcome == Outcome::NotSent(NotSent::Busy))
            {
                refused += 1;
                assert!(refused <= count, "the events of {count} messages never end");
                sleep(Duration::from_millis(work));
                driver.submit(file.clone());
            }
        }
        assert!(refused > 0);
    }
}

/// Such an application may save all that it has acknowledged just before each turn.
#[test]
fn no_acknowledgement_leaves_while_a_slow_application_reads_its_events() {
    let lab = Lab::up(SMALL);
    let [mut alice, mut bob] =
        [ALICE, BOB].map(|it| Driver::open(lab.net(it), Default::default()).unwrap());
    let from = alice.add_endpoint(Default::default()).unwrap().endpoint;
    let to = bob.add_endpoint(Default::default()).unwrap();
    let soon = |driver: &Driver| driver.clock().mono() + Duration::from_millis(10);
    (0..10).for_each(|_| alice.submit(Submission::new(from, to, "pay")));
    let mut taken = 0;
    while taken == 0 {
        alice.turn(soon(&alice)).unwrap();
        bob.turn(soon(&bob)).unwrap();
        while let Some(event) = bob.next_event() {
            if let Event::Delivered(delivery) = event {
                bob.acknowledge(delivery.token);
                taken += 1;
                sleep(Duration::from_millis(30));
            }
        }
    }
    drop(bob);
    let outcome = loop {
        match alice.next_event() {
            Some(Event::Settled(settled)) => break settled.outcome,
            Some(_) => {}
            None => alice.turn(soon(&alice)).unwrap(),
        }
    };
    assert_ne!(outcome, Outcome::Acknowledged);
}

#[test]
fn a_slow_application_gets_all_its_last_outcomes_without_a_turn() {
    let lab = Lab::up(SMALL);
    let mut driver = Driver::open(lab.net(ALICE), Default::default()).unwrap();
    let own = driver.add_endpoint(Default::default()).unwrap();
    (0..5).for_each(|_| driver.submit(Submission::new(own.endpoint, own, "pay")));
    driver.remove_endpoint(own.endpoint);
    let events = std::iter::from_fn(|| driver.next_event());
    let slowly = events.inspect(|_| sleep(Duration::from_millis(30)));
    assert_eq!(slowly.filter(|it| matches!(it, Event::Settled(_))).count(), 5);
}

/// FO-51. Each message is refused at once, since it names no endpoint of this host.
#[test]
fn an_application_whose_events_never_run_out_gets_the_results_of_its_lookups() {
    let lab = Lab::up(SMALL);
    let mut driver = Driver::open(lab.net(ALICE), Default::default()).unwrap();
    let own = driver.add_endpoint(Default::default()).unwrap();
    let refused = Submission::new(own.endpoint + 1, own, "pay");
    (0..5).for_each(|_| driver.submit(refused.clone()));
    let (now, dst) = (driver.clock().now(), BOB.parse().unwrap());
    driver.directory().lookup(directory::Lookup { dst, ..Default::default() }, now);
    loop {
        assert!(driver.clock().mono() - now.mono < Duration::from_secs(20), "no result came");
        match driver.next_event() {
            Some(Event::Directory(directory::Event::Lookup(_))) => break,
            Some(Event::Settled(_)) => {
                sleep(Duration::from_millis(25));
                driver.submit(refused.clone());
            }
            Some(_) => {}
            None => driver.turn(driver.clock().mono() + Duration::from_millis(100)).unwrap(),
        }
    }
}
