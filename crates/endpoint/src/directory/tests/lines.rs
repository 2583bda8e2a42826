//! A real connection to a replica, in virtual time.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::time::ClockId;
use tessa_rpc::frame::{self, Decoder, HOST_PREFACE};

use tessa_proto::tessa::links::States;

use super::*;

/// A host that has made a lookup, its replica's end of the connection, and the questions read there.
fn asking() -> (Client, TcpStream, Vec<pb::Question>, Now) {
    let (Bench { net, now, .. }, listener) =
        (Bench::new(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut topology = topology(&net);
    topology.replicas.truncate(1);
    topology.replicas[0].addr = listener.local_addr().unwrap();
    let mut client = Client::open(&topology, trust(&net), Options::default(), now).unwrap();
    client.lookup(Lookup { dst: ia(BOB), ..Lookup::default() }, now);
    client.drive(now);
    let (mut replica, _) = listener.accept().unwrap();
    replica.set_nodelay(true).unwrap();
    client.drive(now);
    replica.read_exact(&mut [0; HOST_PREFACE.len()]).unwrap();
    let (mut decoder, mut byte) = (Decoder::default(), [0]);
    let questions = loop {
        replica.read_exact(&mut byte).unwrap();
        decoder.push(&byte);
        match decoder.pop().unwrap() {
            Some(Body::Lookup(it)) if !it.questions.is_empty() => break it.questions,
            _ => {}
        }
    };
    (client, replica, questions, now)
}

#[test]
fn a_replica_is_silent_only_if_its_reply_is_not_in_the_socket() {
    for unanswered in [0, 1] {
        let (mut client, mut replica, questions, now) = asking();
        let outcome = Some(answer::Outcome::Busy(Default::default()));
        let busy = |it: &pb::Question| pb::Answer { id: it.id, outcome: outcome.clone() };
        let answers = questions[unanswered..].iter().map(busy).collect();
        let reply = Body::Lookup(pb::LookupMessage { questions: Vec::new(), answers });
        replica.write_all(&frame::encode(reply)).unwrap();
        poll(&mut [PollFd::new(client.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).unwrap();
        client.drive(now + SECOND * 60);
        assert_eq!(client.last_silence(0).is_some(), unanswered > 0);
    }
}

/// What comes of a lookup whose reply, a long refusal, arrives at so many bytes a second.
fn outcome_at(rate: usize) -> Outcome {
    let (mut client, mut replica, questions, mut now) = asking();
    let outcome = Some(answer::Outcome::Refused("no".repeat(10_000)));
    let answers = vec![pb::Answer { id: questions[0].id, outcome }];
    let reply = frame::encode(Body::Lookup(pb::LookupMessage { questions: Vec::new(), answers }));
    for piece in reply.chunks(rate) {
        replica.write_all(piece).unwrap();
        let mut readable = [PollFd::new(client.as_fd(), PollFlags::POLLIN)];
        poll(&mut readable, PollTimeout::NONE).unwrap();
        now = now + SECOND;
        client.drive(now);
        client.drive(now);
        if let Some(Event::Lookup(attempt)) = client.next_event() {
            return attempt.outcome;
        }
    }
    panic!("the lookup has not ended");
}

#[test]
fn a_replica_is_waited_for_while_its_answer_keeps_arriving() {
    assert!(matches!(outcome_at(1_000), Outcome::Refused(_)));
    assert_eq!(outcome_at(10), Outcome::NoReply);
}

/// Has a host that was paused read up to `times` from a replica that sends `frame` for ever, and says
/// whether it has hung up. No reading may take a second of processor time.
fn hangs_up_on_a_flood_of(times: u32, frame: impl FnOnce(&Bench) -> Bytes) -> bool {
    let (bench, listener) = (Bench::new(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut topology, frame, now) = (topology(&bench.net), frame(&bench), bench.now);
    topology.replicas.truncate(1);
    topology.replicas[0].addr = listener.local_addr().unwrap();
    let mut client = Client::open(&topology, trust(&bench.net), Options::default(), now).unwrap();
    client.drive(now);
    let (mut replica, _) = listener.accept().unwrap();
    let flood = std::thread::spawn(move || while replica.write_all(&frame).is_ok() {});
    let spent = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    for pauses in (1..=times).take_while(|_| !flood.is_finished()) {
        let before = spent();
        client.drive(now + SECOND * pauses);
        assert!(spent() - before < SECOND, "one call took {:?}", spent() - before);
        std::thread::sleep(Duration::from_millis(10));
    }
    flood.is_finished()
}

fn forged_link_states(bench: &Bench, count: usize) -> Bytes {
    let state = LinkState::sign(bench.net.signer(ia(BOB)), 1, [1], bench.now.wall);
    let mut forged = state.bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let kind = Some(links_message::Kind::States(States { states: vec![forged.into(); count] }));
    frame::encode(Body::Links(LinksMessage { kind }))
}

/// STO-43.
#[test]
fn a_replica_that_floods_a_host_never_holds_it_for_a_second() {
    assert!(hangs_up_on_a_flood_of(3_000, |bench| forged_link_states(bench, 8)
        .repeat(1_000)
        .into()));
    hangs_up_on_a_flood_of(30, |bench| forged_link_states(bench, 25_000));
}

#[test]
fn nor_does_one_that_sends_only_what_this_release_skips() {
    assert!(hangs_up_on_a_flood_of(3_000, |_| vec![0; 1 << 20].into()));
}
