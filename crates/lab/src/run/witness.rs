//! Watches the machine itself during a run, with none of the network's code or sockets.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::launch::Lab;
use crate::load::PORT;
use crate::measure::of_processors;
use crate::report::Witness;

/// How often it wakes, and asks another machine for an echo.
const TICK: Duration = Duration::from_millis(20);
/// So many machines are asked, in turn.
const PEERS: usize = 8;
const SECOND: Duration = Duration::from_secs(1);

/// Returns at the `end`.
pub(super) fn watch(lab: &Lab, end: Instant) -> Result<Witness> {
    let (machines, began) = (&lab.layout.machines, Instant::now());
    let socket = UdpSocket::bind((machines[lab.machine].ip, 0))?;
    let others = machines.iter().cycle().skip(lab.machine + 1).take(PEERS.min(machines.len() - 1));
    let mut peers = others.map(|machine| SocketAddr::new(machine.ip, PORT)).cycle();
    let cores = std::thread::available_parallelism()?.get();
    let mut witness = Witness::new(lab.machine, machines[lab.machine].name.clone(), cores);
    let (mut round_trips, mut asked) = (Vec::new(), 0);
    while let (from, before) = (Instant::now(), of_processors().unwrap_or_default())
        && from < end
    {
        let (mut stall, mut woke) = (Duration::ZERO, from);
        while woke < end.min(from + SECOND) {
            let question = (u128::from(began.elapsed().as_micros() as u64) << 64).to_be_bytes();
            // What cannot be sent counts as unanswered.
            _ = peers.next().map(|peer| socket.send_to(&question, peer));
            asked += 1;
            let due = woke + TICK;
            round_trips.extend(std::iter::from_fn(|| echo(&socket, began, due)));
            woke = Instant::now();
            stall = stall.max(woke - due);
        }
        let after = of_processors().unwrap_or_default();
        let (idle, stolen) = (after.idle - before.idle, after.stolen - before.stolen);
        witness.add_second(from - began, woke - from, stall, idle, stolen);
    }
    witness.add_round_trips(asked, round_trips);
    Ok(witness)
}

/// The round trip of the next echo, or `None` once it is `due` to ask again.
fn echo(socket: &UdpSocket, began: Instant, due: Instant) -> Option<Duration> {
    let mut datagram = [0; 16];
    loop {
        // A timeout of zero is refused.
        socket.set_read_timeout(Some(due.checked_duration_since(Instant::now())?)).ok()?;
        if let Ok(16) = socket.recv(&mut datagram) {
            let asked = Duration::from_micros((u128::from_be_bytes(datagram) >> 64) as u64);
            return Some(began.elapsed().saturating_sub(asked));
        }
    }
}
