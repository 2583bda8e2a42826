//! No outcome is ever wrong, whatever stalls or stops.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use super::{after, bob, fixed_socket};
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, BOB, Lab, SMALL, eventually, own_address};

#[test]
fn the_next_instance_is_tried_only_after_not_sent() {
    let lab = Lab::up(SMALL);
    let (failing, willing) = (Application::start("127.0.0.1:0", |_| 500), Application::willing());
    let ((_first, failing_to), (second, willing_to)) =
        (bob(&lab, &failing, &[]), bob(&lab, &willing, &[]));
    let no_application = format!("http://{}:8080", own_address(61));
    let unserved = Gateway::start(&lab, BOB, &["--deliver-to", &no_application]);
    let only_sends = Gateway::start(&lab, BOB, &[]);
    let gone = Gateway::start(&lab, BOB, &[]).address;
    let alice = Gateway::start(&lab, ALICE, &[]);

    let useless = format!("to={gone}&to={}&to={}", unserved.address, only_sends.address);
    let (status, reply) = alice.post(&format!("{useless}&timeout=3"), &[], b"nowhere");
    assert_eq!((status, reply["outcome"].as_str()), (503, Some("not_sent")), "{reply}");
    assert!(reply["reason"].as_str().unwrap().contains("does not answer"), "{reply}");
    let (status, reply) = alice.post(&format!("{useless}&{willing_to}"), &[], b"fourth");
    assert_eq!((status, reply["to"].as_str()), (200, Some(&*second.address)), "{reply}");

    let (status, reply) = alice.post(&format!("{failing_to}&{willing_to}&timeout=3"), &[], b"seen");
    assert_eq!((status, reply["outcome"].as_str()), (504, Some("unknown")), "{reply}");
    assert_ne!(reply["paths"].as_array().unwrap().len(), 0);
    assert_eq!((failing.texts(), willing.texts()), (vec!["seen".into()], vec!["fourth".into()]));
}

#[test]
fn a_silent_instance_is_tried_again_after_the_others_have_refused() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((first, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let others = [(); 5].map(|()| Gateway::start(&lab, BOB, &[]));
    let query = others.iter().fold(to, |query, it| format!("{query}&to={}", it.address));
    first.process.signal(Signal::SIGSTOP);
    assert_eq!(alice.pay("key", &format!("{query}&timeout=20&wait=0")).0, 202);
    assert_eq!(alice.outcome("key", 3), "unknown");
    first.process.signal(Signal::SIGCONT);
    assert_eq!(alice.outcome("key", 20), "acknowledged");
}

/// A first payment waits for a lookup and a handshake, which on a busy machine outlast an instance's turn.
fn warm(payer: &Gateway, to: &str) {
    let (status, reply) = payer.post(&format!("{to}&timeout=30"), &[], b"warm");
    assert_eq!(status, 200, "{reply}");
}

#[test]
fn a_crashed_first_instance_costs_only_the_messages_that_were_sent_to_it() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let [(first, first_to), (second, second_to)] = [(); 2].map(|()| bob(&lab, &application, &[]));
    let alice = Gateway::start(&lab, ALICE, &[]);
    let query = format!("{first_to}&{second_to}&timeout=3");
    warm(&alice, &first_to);
    assert_eq!(alice.post(&query, &[], b"before").1["to"], first.address);
    drop(first);
    alice.post(&query, &[], b"in doubt");
    let (status, reply) = alice.post(&query, &[], b"after");
    assert_eq!((status, reply["to"].as_str()), (200, Some(&*second.address)), "{reply}");
}

#[test]
fn a_planned_stop_of_the_first_instance_costs_no_message() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let [(mut first, first_to), (second, second_to)] =
        [(); 2].map(|()| bob(&lab, &application, &[]));
    let (alice, query) = (Gateway::start(&lab, ALICE, &[]), format!("{first_to}&{second_to}"));
    warm(&alice, &first_to);
    assert_eq!(alice.post(&query, &[], b"before").1["to"], first.address);
    first.process.signal(Signal::SIGTERM);
    assert_eq!(alice.post(&query, &[], b"during").0, 200);
    assert!(first.process.finish().0.success());
    assert_eq!(alice.post(&query, &[], b"after").1["to"], second.address);
    assert_eq!(application.texts(), ["warm", "before", "during", "after"]);
}

#[test]
fn nothing_is_posted_after_its_time_and_every_unknown_settles() {
    let lab = Lab::up(SMALL);
    let slow = Application::start("127.0.0.1:0", |request| {
        thread::sleep(Duration::from_secs(if request.body.starts_with(b"slow") { 4 } else { 0 }));
        200
    });
    let (bob, to) = bob(&lab, &slow, &[]);
    let alice = Gateway::start(&lab, ALICE, &[]);
    assert_eq!(alice.post(&to, &[], b"first").0, 200);
    let query = format!("{to}&timeout=1");

    // In the receiving gateway's socket.
    bob.process.signal(Signal::SIGSTOP);
    let (status, reply) = alice.pay("late", &query);
    assert_eq!(status, 504, "{reply}");
    bob.process.signal(Signal::SIGCONT);
    assert_eq!(alice.outcome("late", 20), "not_sent");
    assert_eq!(alice.post(&to, &[], b"second").0, 200);

    // In its queue, behind all the POSTs that one member may have under way.
    let keys: Vec<_> = (0..400).map(|n| format!("slow-{n}")).collect();
    let replies: Vec<_> = thread::scope(|scope| {
        let posts: Vec<_> = keys.iter().map(|key| scope.spawn(|| alice.pay(key, &query))).collect();
        posts.into_iter().map(|post| post.join().unwrap()).collect()
    });
    let outcomes: Vec<_> = keys.iter().map(|key| alice.outcome(key, 20)).collect();
    let requests = slow.requests();
    assert_eq!(slow.texts()[..2], ["first", "second"]);
    assert!(requests.len() > 2);
    for ((key, (status, reply)), outcome) in keys.iter().zip(replies).zip(outcomes) {
        let posts: Vec<_> = requests.iter().filter(|it| it.body == key.as_bytes()).collect();
        let is_true = matches!(
            (status, &*outcome, posts.len()),
            (504, "acknowledged", 1) | (503 | 504, "not_sent", 0)
        );
        assert!(is_true, "{reply}, and then {outcome}, for {posts:?}");
        let time = |text| humantime::parse_rfc3339(text).unwrap();
        let limit = time(reply["deadline"].as_str().unwrap()) + Duration::from_secs(2);
        for post in posts {
            assert!(post.at < limit && time(&post.headers["tessa-deadline"]) < limit, "{post:?}");
        }
    }
}

#[test]
fn a_request_that_outlives_its_deadline_in_a_stalled_gateway_is_not_sent() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let ((_bob, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    assert_eq!(alice.post(&to, &[], b"first").0, 200);
    alice.process.signal(Signal::SIGSTOP);
    thread::scope(|scope| {
        let (alice, query) = (&alice, format!("{to}&deadline={}", after(1.0)));
        // The larger does not fit the socket's buffer, so its end arrives only after the stall.
        let posts = [2425, 1 << 20].map(|len| {
            let query = query.clone();
            scope.spawn(move || alice.post(&query, &[], &vec![b'x'; len]).0)
        });
        thread::sleep(Duration::from_secs(3));
        alice.process.signal(Signal::SIGCONT);
        assert_eq!(posts.map(|post| post.join().unwrap()), [503, 503]);
    });
    assert_eq!(alice.post(&to, &[], b"second").0, 200);
    assert_eq!(application.texts(), ["first", "second"]);
}

#[test]
fn sigterm_finishes_what_is_under_way_at_both_ends() {
    let lab = Lab::up(SMALL);
    let application = Application::start("127.0.0.1:0", |_| {
        thread::sleep(Duration::from_secs(1));
        200
    });
    let (mut bob, to) = bob(&lab, &application, &[]);
    let mut alice = Gateway::start(&lab, ALICE, &[]);
    thread::scope(|scope| {
        let post = scope.spawn(|| alice.post(&to, &[], b"under way"));
        eventually(10, "it arrives", || application.requests().len() == 1);
        [&alice, &bob].iter().for_each(|gateway| gateway.process.signal(Signal::SIGTERM));
        eventually(
            1,
            "it says that it is stopping",
            || matches!(alice.page("/health"), (503, text) if text.contains("takes no new payment")),
        );
        assert_eq!(alice.post(&to, &[], b"too late").0, 507);
        assert_eq!(post.join().unwrap().0, 200);
    });
    assert!(alice.process.finish().0.success() && bob.process.finish().0.success());
    assert_eq!(application.texts(), ["under way"]);
}

#[test]
fn outcomes_stay_true_across_a_cut_and_restarts_of_the_receiver() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let (socket, state) = (fixed_socket(&lab, BOB), lab.scratch("bob").display().to_string());
    let start = || bob(&lab, &application, &["--bind", &socket, "--state", &state]);
    let ((mut bob, to), alice) = (start(), Gateway::start(&lab, ALICE, &[]));
    // Each message's status, and when it ended.
    let (ends, is_over) = (Mutex::new(Vec::new()), Mutex::new(false));
    let flows = |what| {
        let acknowledged = || application.requests().len();
        let before = acknowledged();
        eventually(20, what, || acknowledged() > before + 100);
    };
    let crashed = thread::scope(|scope| {
        for client in 0..8 {
            let (alice, to, ends, is_over) = (&alice, &to, &ends, &is_over);
            // A failed test must not wait for its clients for ever.
            let give_up = Instant::now() + Duration::from_secs(90);
            scope.spawn(move || {
                for n in (0..).take_while(|_| !*is_over.lock().unwrap() && Instant::now() < give_up)
                {
                    let body = format!("{client}-{n:>2400}");
                    let (status, reply) = alice.post(to, &[], body.as_bytes());
                    ends.lock().unwrap().push((body, status, reply, Instant::now()));
                }
            });
        }
        flows("at first");
        lab.fault("{do: cut, link: '1-ff00:0:110#1'}");
        flows("after the cut");
        bob.process.signal(Signal::SIGTERM);
        assert!(bob.process.finish().0.success());
        bob = start().0;
        flows("after a planned restart");
        let crashed = Instant::now();
        bob.process.signal(Signal::SIGKILL);
        bob.process.finish();
        bob = start().0;
        flows("after a crash");
        *is_over.lock().unwrap() = true;
        crashed
    });
    let delivered = application.texts();
    for (body, status, reply, ended) in ends.into_inner().unwrap() {
        let times = delivered.iter().filter(|text| **text == body).count();
        let is_true = matches!((status, times), (200, 1) | (503, 0) | (504, 0 | 1));
        assert!(is_true, "{reply} for a message that was delivered {times} times");
        assert!(status != 504 || ended > crashed, "unknown without a crash");
    }
}
