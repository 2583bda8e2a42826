//! `tessa send`, `recv` and `tunnel` on a running network.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::harness::{ALICE, BOB, Background, Lab, Run, SMALL, eventually, skipped};

pub fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(len as u64).fill(&mut bytes);
    bytes
}

#[test]
fn files_arrive_whole_and_mistakes_are_named_before_anything_is_sent() {
    let lab = Lab::up(SMALL);
    let bob = lab.receiver(BOB);
    let file = |name: &str, contents: &[u8]| lab.file(name, contents).display().to_string();
    let send = |args: &[&str]| lab.at(ALICE, &[&["send", &bob.address], args].concat());
    let messages = [noise(0), noise(2425), noise(16 << 20)];
    let [empty, small, large] = [0, 1, 2].map(|it| file(&format!("m{it}"), &messages[it]));

    let oversize = file("oversize", &noise((16 << 20) + 1));
    assert!(send(&[&small, &oversize]).fails(2).contains("16 MiB"));
    assert!(send(&[&small, "missing"]).fails(2).contains("nothing was sent"));
    let no_domain_2 = file("strict.yaml", b"acl: ['- 2', '+']");
    assert!(send(&[&small, "--policy", &no_domain_2]).fails(1).contains("policy forbids"));

    let detour =
        file("detour.yaml", b"\xef\xbb\xbf# Not by 110\r\nacl: ['- 1-ff00:0:110', '+']\r\n");
    let evidence = send(&[&empty, &small, &large, "--policy", &detour]).succeeds();
    assert_eq!(evidence.matches("acknowledged").count(), 3, "{evidence}");
    assert!(evidence.contains("1-ff00:0:120") && !evidence.contains("1-ff00:0:110"), "{evidence}");
    assert!(bob.messages() == messages, "other messages arrived than were sent");

    // Within one network, and to an endpoint that is not there.
    lab.send(BOB, &bob, b"next door");
    let nobody = bob.address.replace("/0", "/7");
    let refusal = lab.at(ALICE, &["send", &nobody, &small, "--timeout", "1"]).fails(1);
    assert!(refusal.contains("not sent") && refusal.contains("no endpoint"), "{refusal}");
}

#[test]
fn a_frozen_local_router_is_left_within_a_second() {
    // With router B's link this slow, the flow is sure to start on router A.
    let by_b = r#"111-B#2", linkAtoB: CHILD, latency_ms: 1"#;
    let lab = Lab::up(&SMALL.replace(by_b, &format!("{by_b}0")));
    let scenario = format!(
        "duration_s: 2.5\n\
         load: {{messages_per_s: 0, flows: [{{from: '{ALICE}', to: '{BOB}', messages_per_s: 200}}]}}\n\
         events: [{{at_s: 1, do: pause, nodes: ['{ALICE}/router-A']}}]"
    );
    let report = lab.play(&scenario);
    crate::harness::assert_all_delivered(&report);
    assert!(report["messages"]["resent"].as_u64() > Some(0), "the router was not in use");
    assert!(report["delay_ms"]["max"].as_f64() < Some(1000.0), "{report}");
}

/// Both ends of a tunnel from Alice's network to `target` in Bob's, and where it listens.
pub fn tunnel(
    lab: &Lab,
    target: SocketAddr,
    allow: &str,
    more: &[&str],
) -> ([Background; 2], String) {
    let serve = ["tunnel", "serve", "--to", &target.to_string(), "--allow", allow];
    let mut serve = lab.at(BOB, &serve).background();
    let connect = ["tunnel", "connect", &serve.line(), "--listen", "127.0.0.1:0"];
    let mut connect = lab.at(ALICE, &[&connect, more].concat()).background();
    let listening = connect.line();
    ([serve, connect], listening)
}

#[test]
fn a_curl_download_survives_a_cut_link_and_a_crashed_router() {
    if Command::new("curl").arg("--version").output().is_err() {
        return skipped("curl is not installed");
    }
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let (_ends, listening) = tunnel(&lab, server.local_addr().unwrap(), ALICE, &[]);
    let (saved, body) = (lab.scratch("download"), noise(24 << 20));
    let mut curl = Command::new("curl");
    curl.args(["-sS", "--noproxy", "*", "-m", "60", "-o"]).arg(&saved);
    let mut curl = curl.arg(format!("http://{listening}/")).background();

    // The faults strike from a second thread, each while a third of the body is under way.
    let (mut socket, _) = server.accept().unwrap();
    BufReader::new(&socket).lines().find(|line| line.as_ref().unwrap().is_empty());
    write!(socket, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len()).unwrap();
    let (progress, begun) = mpsc::sync_channel(0);
    thread::scope(|scope| {
        scope.spawn(|| {
            for third in body.chunks(8 << 20) {
                let (first, rest) = third.split_at(1 << 20);
                socket.write_all(first).unwrap();
                progress.send(()).unwrap();
                socket.write_all(rest).unwrap();
            }
        });
        begun.recv().unwrap();
        lab.fault(r#"{do: cut, link: "1-ff00:0:110#1"}"#);
        begun.recv().unwrap();
        lab.signal(&format!("{ALICE}/router-B"), Signal::SIGKILL);
        begun.recv().unwrap();
    });
    assert!(curl.finish().0.success());
    assert!(std::fs::read(saved).unwrap() == body, "the download differs");
}

#[test]
fn a_tunnel_admits_only_listed_members_and_follows_its_policy_file() {
    let lab = Lab::up(SMALL);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let target = server.local_addr().unwrap();
    thread::spawn(move || {
        for socket in server.incoming().flatten() {
            thread::spawn(move || std::io::copy(&mut &socket, &mut &socket));
        }
    });
    let echoes = |listening: &str| {
        let mut socket = TcpStream::connect(listening).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        let mut echo = String::new();
        let exchange = (socket.write_all(b"ping"))
            .and_then(|()| socket.shutdown(std::net::Shutdown::Write))
            .and_then(|()| socket.read_to_string(&mut echo));
        exchange.is_ok() && echo == "ping"
    };

    let policy = lab.file("policy.yaml", "acl: ['+']");
    let ([_serve, connect], listening) =
        tunnel(&lab, target, "1-0", &["--policy", policy.to_str().unwrap()]);
    eventually(10, "the tunnel carries nothing", || echoes(&listening));
    let (_barred, barred_listening) = tunnel(&lab, target, "1-ff00:0:110", &[]);
    assert!(!echoes(&barred_listening));

    let reload = |text: &str| {
        lab.file("policy.yaml", text);
        connect.signal(Signal::SIGHUP);
    };
    reload("acl: ['- 2', '+']");
    eventually(10, "the new policy is not in force", || !echoes(&listening));
    for mistake in ["acl: ['+ 1']", "acls: ['+']"] {
        reload(mistake);
        thread::sleep(Duration::from_millis(200));
        assert!(!echoes(&listening), "{mistake} replaced the policy");
    }
    reload("acl: ['+']");
    eventually(10, "the tunnel does not recover", || echoes(&listening));
}

#[test]
fn a_first_message_asks_for_paths_before_its_host_sleeps() {
    use tessa_endpoint::{Address, Driver, Submission};

    let lab = Lab::up(SMALL);
    let mut driver = Driver::open(lab.net(ALICE), Default::default()).unwrap();
    let from = driver.add_endpoint(Default::default()).unwrap();
    let to = Address { isd_as: BOB.parse().unwrap(), ..from };
    let timeout = std::time::Duration::from_secs(5);
    driver.submit(Submission { timeout, ..Submission::new(from.endpoint, to, "") });
    driver.flush();
    assert_eq!(driver.known().unsettled(), 1);
}
