//! The `flood` event: a member that offers far more segments than anybody asked for.
//!
//! The lab plays one more machine inside that member's network, with the member's keys. It sends
//! beacons to every neighbour downstream and registrations to every core upstream, through the
//! member's routers and over real connections. It ignores busy replies. Only what a victim has
//! confirmed receiving counts towards the achieved rate.

mod press;
mod sender;

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::poll::{PollFd, PollFlags, poll};
use tessa_clock::Clock;
use tessa_config::Member;
use tessa_path::{Segment, Verified, Verifier};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::{Kind, LookupMessage, Question, answer::Outcome};
use tessa_rpc::HostLink;
use tessa_trust::{Credentials, Signer, feed};
use tessa_underlay::{Bundling, HostSocket};
use tessa_wire::{HopKey, IsdAs};

use self::press::Press;
use self::sender::Sender;
use crate::emulate::FLOOD_CLASS as CLASS;
use crate::launch::Lab;
use crate::layout::Role;
use crate::scenario::FloodKind;

/// Segments that one thread can be trusted to sign in a second on a busy machine.
const PER_THREAD: f64 = 12_500.0;
const MAX_THREADS: usize = 8;
/// How often a member whose replicas are all away asks them again for its segments.
const RETRY: Duration = Duration::from_millis(200);

/// What the flooding machine has of its member's.
struct Insider {
    member: Member,
    signer: Signer,
    hop_key: HopKey,
    /// The member's up segments. A core has none.
    segments: Vec<Verified<Segment>>,
}

/// Floods for as long as `lasts`, and returns the segments per second that arrived. Does nothing
/// on a machine that does not hold the member's first replica.
pub fn play(
    lab: &Lab,
    from: IsdAs,
    per_s: f64,
    kind: FloodKind,
    lasts: Duration,
) -> Result<Option<f64>> {
    let first =
        lab.layout.nodes.iter().find(|node| node.network == from && node.role == Role::Control);
    let Some(first) = first.filter(|node| node.machine == lab.machine) else { return Ok(None) };
    let (member, began) = (Member::load(lab.dir.network(from))?, Instant::now());
    let mut left = lasts;
    let insider = loop {
        match Insider::learn(member.clone()) {
            Ok(insider) => break insider,
            Err(_) if began.elapsed() + 2 * RETRY < lasts => {
                thread::sleep(RETRY);
                left = lasts.saturating_sub(began.elapsed());
            }
            Err(error) => {
                tessa_ops::note!("tessa: {from} did not flood: {error:#}");
                return Ok(Some(0.0));
            }
        }
    };
    let socket = bind(lab, &insider.member, first.addr)?;
    let sender = Sender::new(&insider, socket)?;
    let press = Press::new(&insider, kind, per_s)?;
    let threads = ((per_s / PER_THREAD).ceil() as usize).clamp(1, MAX_THREADS);
    let (made, batches) = sync_channel(64 * threads);
    thread::scope(|scope| {
        for made in vec![made; threads] {
            let press = &press;
            scope.spawn(move || while made.send(press.next_batch()).is_ok() {});
        }
        Ok(Some(sender.run(batches, per_s, left)? * left.div_duration_f64(lasts).min(1.0)))
    })
}

impl Insider {
    /// Asks the member's replicas, as any of its hosts may, for its segments and present chain.
    fn learn(member: Member) -> Result<Insider> {
        let credentials = Credentials::load(member.dir.root())?;
        let mut answers =
            member.topology.replicas.iter().map(|replica| ask(replica.addr, &member, &credentials));
        let first = answers.next().context("the member has no replica")?;
        let answer = first.or_else(|error| answers.find_map(Result::ok).ok_or(error));
        let (signer, segments) = answer.context("the flooding member cannot get its segments")?;
        let hop_key = HopKey::derive(member.dir.master0()?.as_bytes());
        Ok(Insider { member, signer, hop_key, segments })
    }
}

fn ask(
    replica: SocketAddr,
    member: &Member,
    credentials: &Credentials,
) -> Result<(Signer, Vec<Verified<Segment>>)> {
    let (clock, deadline) = (Clock::system(), Instant::now() + Duration::from_secs(2));
    let mut trust = credentials.trust_store(clock.now().wall)?;
    let mut verifier = Verifier::new();
    let mut link = HostLink::connect(replica)?;
    link.send(Body::Trust(feed::subscribe(&trust)));
    let question = Question { kind: Kind::Up.into(), breadth: 3, ..Question::default() };
    let request = Body::Lookup(LookupMessage { questions: vec![question], answers: Vec::new() });
    link.send(request.clone());
    loop {
        ensure!(Instant::now() < deadline, "{replica} gave no answer");
        link.flush()?;
        poll(&mut [PollFd::new(link.as_fd(), PollFlags::POLLIN)], 10u8)?;
        while let Some(body) = link.receive()? {
            let outcome = match body {
                Body::Trust(message) => {
                    feed::receive(&mut trust, message, clock.now().wall);
                    continue;
                }
                Body::Lookup(message) => {
                    message.answers.into_iter().find_map(|answer| answer.outcome)
                }
                _ => continue,
            };
            let now = clock.now().wall;
            let mut verify =
                |bytes: &[u8]| verifier.verify(&trust, Segment::decode(bytes).ok()?, now).ok();
            let segments = match outcome {
                _ if member.topology.core => Some(Vec::new()),
                Some(Outcome::Segments(set)) => set.segments.iter().map(|s| verify(s)).collect(),
                _ => None,
            };
            if let Some(segments) = segments {
                return Ok((credentials.signer(&trust, now), segments));
            }
            thread::sleep(Duration::from_millis(20));
            link.send(request.clone());
        }
    }
}

/// A socket beside the replica at `near`, on a port that routers deliver to and no node owns.
fn bind(lab: &Lab, member: &Member, near: SocketAddr) -> Result<HostSocket> {
    let bundling = Bundling { enabled: member.settings.bundles, mtu: member.settings.underlay_mtu };
    let addrs =
        member.topology.dispatched_ports.ports().map(|port| SocketAddr::new(near.ip(), port));
    let owned = |addr: &SocketAddr| {
        lab.layout.nodes.iter().any(|node| node.addr == *addr)
            || lab.layout.end_addrs.contains(addr)
    };
    let mut free = addrs.filter(|addr| addr.port() >= 1024 && !owned(addr));
    free.find_map(|addr| HostSocket::bind(addr, bundling).ok())
        .context("no dispatched port is free")
}
