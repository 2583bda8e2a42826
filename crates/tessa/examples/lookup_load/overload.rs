//! Offers one replica ever more questions from greedy clients, beside one modest client.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use tessa_path::set::{Breadth, SetKind, SetName, each_answer};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::LookupMessage;
use tessa_proto::tessa::lookup::answer::Outcome;
use tessa_rpc::HostLink;
use tessa_wire::IsdAs;

use crate::{Lab, quantile, skewed};

const MODEST_PER_S: f64 = 100.0;

#[derive(clap::Args)]
pub struct Args {
    /// Questions a second, from all greedy clients together. They hold no set and never back off.
    #[arg(long, value_delimiter = ',', default_value = "2000,200000,300000,400000,600000")]
    rates: Vec<f64>,
    /// How often it then offers the best of those rates, and ten times what that had answered.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    rounds: u8,
    #[arg(long, default_value_t = 8)]
    greedy: u64,
    #[arg(long, default_value_t = 0.5)]
    seconds: f64,
}

#[derive(Default)]
struct Tally {
    sent: u64,
    /// While questions were being offered.
    answered_in_time: u64,
    busy: u64,
    /// Of every reply.
    millis: Vec<f64>,
}

pub fn run(lab: &Lab, args: &Args) -> Result<()> {
    let leaves = &lab.networks(false);
    let me = *leaves.last().context("the lab has only cores")?;
    let replica = lab.member(me)?.topology.replicas.pop().context("no replica")?.addr;
    let pid = lab.replica_pids(me)?.pop().context("no replica")?;
    give_own_core(pid)?;
    println!(
        "offered/s  answered/s     busy/s  no reply  slowest ms  peak MiB | modest: busy  p99 ms"
    );
    let step = |rate: f64| -> Result<f64> {
        let rates = (0..args.greedy).map(|_| rate / args.greedy as f64).chain([MODEST_PER_S]);
        let mut tallies = thread::scope(|scope| {
            let client = |(seed, rate)| {
                scope.spawn(move || offer(replica, leaves, rate, args.seconds, seed))
            };
            let clients: Vec<_> = (0..).zip(rates).map(client).collect();
            clients
                .into_iter()
                .map(|client| client.join().expect("no panic"))
                .collect::<Result<Vec<_>>>()
        })?;
        let mut modest = tallies.pop().context("no client")?;
        let per_s =
            |count: fn(&Tally) -> u64| tallies.iter().map(count).sum::<u64>() as f64 / args.seconds;
        let answered = per_s(|tally| tally.answered_in_time);
        let lost: u64 = tallies.iter().map(|tally| tally.sent - tally.millis.len() as u64).sum();
        let slowest = tallies.iter().flat_map(|tally| &tally.millis).fold(0.0, |a, &b| b.max(a));
        println!(
            "{:9.0} {answered:11.0} {:10.0} {lost:9} {slowest:11.0} {:9} | {:12} {:7.1}",
            per_s(|tally| tally.sent),
            per_s(|tally| tally.busy),
            peak_mib(pid)?,
            modest.busy,
            quantile(&mut modest.millis, 0.99),
        );
        Ok(answered)
    };
    let mut best = (0.0, 0.0);
    for &rate in &args.rates {
        let answered = step(rate)?;
        best = if answered > best.0 { (answered, rate) } else { best };
    }
    // In turn, since a shared machine's speed changes from second to second.
    let (mut at_best, mut at_tenfold) = (0.0, 0.0);
    for _ in 0..args.rounds {
        at_best += step(best.1)?;
        at_tenfold += step(10.0 * best.0)?;
    }
    println!("at ten times its best rate it keeps {:.0}%", 100.0 * at_tenfold / at_best);
    Ok(())
}

/// Keeps the replica to one of our cores from now on, and the clients to the others. At millions
/// of questions a second they would otherwise take turns with it.
fn give_own_core(pid: u32) -> Result<()> {
    let (mut ours, mut own) = (sched_getaffinity(Pid::from_raw(0))?, CpuSet::new());
    let core =
        (0..CpuSet::count()).find(|&core| ours.is_set(core) == Ok(true)).context("no core")?;
    own.set(core)?;
    ours.unset(core)?;
    sched_setaffinity(Pid::from_raw(0), &ours).context("the clients need a core too")?;
    Ok(sched_setaffinity(Pid::from_raw(pid.cast_signed()), &own)?)
}

fn offer(
    replica: SocketAddr,
    dsts: &[IsdAs],
    per_s: f64,
    seconds: f64,
    seed: u64,
) -> Result<Tally> {
    let (mut link, mut rng) = (HostLink::connect(replica)?, fastrand::Rng::with_seed(seed));
    // The first question of each message, and when it was sent.
    let (mut tally, mut messages, began) = (Tally::default(), VecDeque::new(), Instant::now());
    loop {
        let now = began.elapsed().as_secs_f64();
        if now > seconds + 3.0 || now > seconds && tally.millis.len() as u64 == tally.sent {
            return Ok(tally);
        }
        let due = ((now.min(seconds) * per_s) as u64).min(tally.sent + 4_096);
        let questions: Vec<_> = (tally.sent..due)
            .map(|id| {
                let kind = SetKind::Down(*skewed(dsts, &mut rng));
                SetName { kind, breadth: Breadth::Usual, local: false }.question(
                    id,
                    0,
                    Duration::MAX,
                )
            })
            .collect();
        if !questions.is_empty() {
            messages.push_back((std::mem::replace(&mut tally.sent, due), now));
            link.send(Body::Lookup(LookupMessage { questions, answers: Vec::new() }));
        }
        link.flush()?;
        for _ in 0..64 {
            let Some(Body::Lookup(message)) = link.receive()? else {
                thread::sleep(Duration::from_millis(1));
                break;
            };
            let now = began.elapsed().as_secs_f64();
            for answer in each_answer(message.answers) {
                let (_, sent) =
                    messages[messages.partition_point(|(first, _)| *first <= answer.id) - 1];
                tally.millis.push((now - sent) * 1e3);
                match answer.outcome {
                    Some(Outcome::Segments(_)) => {
                        tally.answered_in_time += u64::from(now <= seconds)
                    }
                    _ => tally.busy += 1,
                }
            }
        }
    }
}

fn peak_mib(pid: u32) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
}
