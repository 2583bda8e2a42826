//! The daemon while its worker hangs in the middle of a turn.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::{self, Command};
use std::time::Duration;
use std::{fs, thread};

use nix::sys::signal::{Signal, raise};
use nix::sys::stat::Mode;
use tessa_clock::Clock;
use tessa_control::run_witnessed;
use tessa_path::set::{SetName, each_answer};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_proto::tessa::lookup::{Cause, LookupMessage};
use tessa_rpc::frame::{self, Decoder, HOST_PREFACE};

struct Host(TcpStream, Decoder);

impl Host {
    /// Starts a replica in `dir`, at a loopback address of this process's own, and connects to it.
    fn of_new_replica(dir: &Path) -> Host {
        let member = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/decided-in-0.2/.");
        assert!(Command::new("cp").arg("-R").args([&member, dir]).status().unwrap().success());
        let addr = SocketAddr::from((Ipv4Addr::from(0x7f40_0000 | process::id()), 30_252));
        fs::write(dir.join("tessa.json"), "{}").unwrap();
        let (file, dir) = (dir.join("topology.json"), dir.to_owned());
        let topology = fs::read_to_string(&file).unwrap();
        fs::write(file, topology.replace("127.0.1.11:30252", &addr.to_string())).unwrap();
        let daemon = thread::spawn(move || {
            run_witnessed(&dir, "control-1", Clock::system(), (), Box::new(|| true)).unwrap()
        });
        loop {
            assert!(!daemon.is_finished());
            if let Ok(mut stream) = TcpStream::connect(addr) {
                stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
                stream.write_all(HOST_PREFACE).unwrap();
                return Host(stream, Decoder::default());
            }
            thread::sleep(Duration::from_millis(100));
        }
    }

    /// Sends so many questions in one message. The next message must reply to just those. Returns the
    /// cause, if it says "busy".
    fn ask(&mut self, count: u64) -> Option<Cause> {
        let questions = (0..count).map(|id| SetName::UP.question(id, 0, Duration::ZERO)).collect();
        let message = LookupMessage { questions, answers: Vec::new() };
        self.0.write_all(&frame::encode(Body::Lookup(message))).unwrap();
        let mut chunk = [0; 4_096];
        loop {
            if let Some(Body::Lookup(reply)) = self.1.pop().unwrap() {
                let mut answers = Vec::from_iter(each_answer(reply.answers));
                answers.sort_by_key(|it| it.id);
                assert!(answers.iter().map(|it| it.id).eq(0..count));
                let Outcome::Busy(busy) = answers.pop()?.outcome? else { return None };
                return Some(busy.cause());
            }
            let length = self.0.read(&mut chunk).expect("a reply");
            assert_ne!(length, 0, "the replica hung up");
            self.1.push(&chunk[..length]);
        }
    }
}

fn niceness_of(thread: &str) -> i32 {
    let tasks = fs::read_dir("/proc/self/task").unwrap();
    let mut stats = tasks.filter_map(|it| fs::read_to_string(it.ok()?.path().join("stat")).ok());
    let stat = stats.find(|it| it.contains(&format!("({thread})"))).unwrap();
    stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse().unwrap()
}

#[test]
fn busy_gets_out_while_the_worker_hangs_and_no_question_gets_a_second_reply() {
    let dir = tempfile::tempdir().unwrap();
    let mut host = Host::of_new_replica(dir.path());
    let lower = (rustix::process::nice(0).unwrap() + 10).min(19);
    assert_eq!(["worker", "disk"].map(niceness_of), [lower; 2]);

    // A reload reads this pipe for as long as we keep it open.
    let settings = dir.path().join("tessa.json");
    fs::remove_file(&settings).unwrap();
    nix::unistd::mkfifo(&settings, Mode::S_IRWXU).unwrap();
    raise(Signal::SIGHUP).unwrap();
    let pipe = fs::File::create(&settings).unwrap();

    // The first six or so wait for their deadline, and fill the connection's share.
    assert!((0..100).all(|_| host.ask(2_200).is_some()));
    assert_eq!(host.ask(1), Some(Cause::Stale));
    drop(pipe);
    for _ in 0..2 {
        assert_eq!(host.ask(0), None);
    }
}
