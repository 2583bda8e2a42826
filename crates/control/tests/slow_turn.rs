//! The daemon on a machine where every step of a turn waits for a processor.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::process::{self, Command};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{fs, thread};

use tessa_clock::Clock;
use tessa_control::{Action, Logic, Replica, run_wrapped};
use tessa_path::set::{SetKind, SetName};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::LookupMessage;
use tessa_rpc::Peer;
use tessa_rpc::frame::{self, Decoder, HOST_PREFACE};
use tessa_wire::IsdAs;

const STEP: Duration = Duration::from_millis(100);
const STEPS: usize = 100;

/// The messages that the replica has read, and that count when it sent the reply.
static READ: AtomicUsize = AtomicUsize::new(0);
static REPLIED_AT: AtomicUsize = AtomicUsize::new(0);

struct Starved(Replica);

impl Logic for Starved {
    fn will_read(&mut self, _: Peer, _: &Body) {
        READ.fetch_add(1, Ordering::SeqCst);
        thread::sleep(STEP);
    }

    fn take_action(&mut self) -> Option<Action> {
        let action = self.0.next_action()?;
        if matches!(&action, Action::Send(_, body) if is_reply(body)) {
            REPLIED_AT.store(READ.load(Ordering::SeqCst), Ordering::SeqCst);
        }
        Some(action)
    }
}

impl Deref for Starved {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.0
    }
}

impl DerefMut for Starved {
    fn deref_mut(&mut self) -> &mut Replica {
        &mut self.0
    }
}

fn is_reply(body: &Body) -> bool {
    matches!(body, Body::Lookup(message) if !message.answers.is_empty())
}

/// Starts a lone replica in `dir`, at a loopback address of this process's own.
fn start(dir: &Path) -> TcpStream {
    let member = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/decided-in-0.2/.");
    assert!(Command::new("cp").arg("-R").args([&member, dir]).status().unwrap().success());
    let addr = SocketAddr::from((Ipv4Addr::from(0x7f40_0000 | process::id()), 30_252));
    fs::write(dir.join("tessa.json"), "{}").unwrap();
    let (file, dir) = (dir.join("topology.json"), dir.to_owned());
    let topology = fs::read_to_string(&file).unwrap();
    fs::write(file, topology.replace("127.0.1.11:30252", &addr.to_string())).unwrap();
    let daemon = thread::spawn(move || {
        run_wrapped(&dir, "control-1", Clock::system(), Starved, Box::new(|| true)).unwrap()
    });
    loop {
        assert!(!daemon.is_finished());
        match TcpStream::connect(addr) {
            Ok(stream) => return stream,
            Err(_) => thread::sleep(STEP),
        }
    }
}

#[test]
fn a_reply_does_not_wait_for_the_end_of_a_long_turn() {
    let dir = tempfile::tempdir().unwrap();
    let mut stream = start(dir.path());
    let name = SetName { kind: SetKind::Down(IsdAs::new(7, 20)), ..SetName::UP };
    let questions = vec![name.question(1, 0, Duration::ZERO)];
    let mut burst = HOST_PREFACE.to_vec();
    burst.extend(frame::encode(Body::Lookup(LookupMessage { questions, answers: Vec::new() })));
    (1..STEPS).for_each(|_| burst.extend(frame::encode(Body::Lookup(Default::default()))));
    stream.write_all(&burst).unwrap();

    let (mut decoder, mut chunk) = (Decoder::default(), [0; 4_096]);
    while !std::iter::from_fn(|| decoder.pop().unwrap()).any(|body| is_reply(&body)) {
        let length = stream.read(&mut chunk).unwrap();
        assert_ne!(length, 0, "the replica hung up");
        decoder.push(&chunk[..length]);
    }
    let steps = REPLIED_AT.load(Ordering::SeqCst);
    assert!(STEP * steps as u32 <= Duration::from_secs(1), "the reply took {steps} steps");
    assert!(READ.load(Ordering::SeqCst) < STEPS, "the reply did not leave during the turn");
}
