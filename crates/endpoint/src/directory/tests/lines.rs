//! A real connection to a replica, in virtual time.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use tessa_rpc::frame::{self, Decoder, HOST_PREFACE};

use super::*;

/// What comes of a lookup whose reply, a long refusal, arrives at so many bytes a second.
fn outcome_at(rate: usize) -> Outcome {
    let (Bench { net, mut now, .. }, listener) =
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
