//! The door's loop. It moves messages between the sockets and the replica, and keeps its deadlines
//! whatever becomes of the worker.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tessa_clock::{Clock, Mono};
use tessa_config::Member;
use tessa_ops::Trimmer;
use tessa_proto::tessa::lookup::Cause;
use tessa_rpc::Mesh;
use tessa_underlay::{Bundling, HostSocket};
use tessa_wire::ScionAddr;
use tokio::net::TcpSocket;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::Receiver;
use tokio::task::yield_now;

use super::alarm::Alarm;
use super::desk::Desk;
use super::listen::{Front, bind};
use super::sockets::Sockets;
use super::worker::Worker;
use super::{Error, IsIsolated, Witness};
use crate::handle::{Handle, Input, Knock};

/// A worker that has owed a turn for this long cannot vouch for anything: the reports that it last
/// saw are too old. Askers are told to try a sibling.
const STALE_AFTER: Duration = crate::context::links::FRESH_FOR;

/// After this long it hangs, and other members' connections are closed, so that they get their
/// beacons from a sibling. It is the time after which a disk counts as hung.
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// The door sleeps through a turn of the worker for so long at most. Acknowledgements then leave with the
/// replies, and what arrives meanwhile is read at one go. QUIC lets an acknowledgement wait 25 ms.
const NAP: Duration = Duration::from_millis(20);

/// So many inputs from TCP connections are taken between two looks at the deadlines.
const KNOCKS_PER_ROUND: usize = 256;

struct Driver<W> {
    sockets: Sockets<W>,
    worker: Worker,
    /// Since when the worker has owed a turn.
    called_at: Mono,
    trimmer: Trimmer,
    clock: Clock,
}

/// The worker has just been called.
struct Call {
    /// The connections' tasks may have something to write.
    has_sent: bool,
}

pub(super) async fn run(
    netdir: &Path,
    name: &str,
    clock: Clock,
    witness: impl Witness,
    is_isolated: IsIsolated,
) -> Result<(), Error> {
    let (handle, knocks) = Handle::new();
    handle.pass_on(signal(SignalKind::hangup())?, || Knock::Input(Input::Reload));
    handle.pass_on(signal(SignalKind::terminate())?, || Knock::Stop);
    handle.pass_on(signal(SignalKind::interrupt())?, || Knock::Stop);
    let mut driver = Driver::start(netdir, name, clock, handle, witness, is_isolated).await?;
    let served = serve(&mut driver, knocks).await;
    served.and(driver.worker.stop(HUNG_AFTER).map_err(Error::from))
}

/// Runs until a stop or an error. That closes the `knocks`, so no thread still waits for room among them.
async fn serve(
    driver: &mut Driver<impl Witness>,
    mut knocks: Receiver<Knock>,
) -> Result<(), Error> {
    let (mut alarm, mut batch, mut deadline) = (Alarm::new()?, Vec::new(), Instant::now());
    loop {
        let (cause, sockets) = (driver.cause(), &mut driver.sockets);
        sockets.owed.on_late(deadline.elapsed(), driver.clock.mono());
        // Whatever woke us, everything that has arrived is taken in before any timeout is judged.
        let more = sockets.receive(cause)?;
        let room = if sockets.unread.is_full() { 0 } else { KNOCKS_PER_ROUND };
        batch.extend(std::iter::from_fn(|| knocks.try_recv().ok()).take(room));
        if batch.drain(..).try_for_each(|knock| sockets.on_knock(knock, cause)).is_break() {
            return Ok(());
        }
        let call;
        (deadline, call) = driver.turn();
        let (now, has_room) = (Instant::now(), !driver.sockets.unread.is_full());
        if more || has_room && !knocks.is_empty() || deadline <= now {
            deadline = now;
            // The connections' tasks share this thread.
            yield_now().await;
            continue;
        }
        if let Some(Call { has_sent }) = call {
            if has_sent {
                yield_now().await;
            }
            deadline = deadline.min(now + NAP);
            driver.worker.sleep_through_turn(deadline);
            continue;
        }
        alarm.set(deadline)?;
        tokio::select! {
            _ = knocks.recv_many(&mut batch, KNOCKS_PER_ROUND), if has_room => {}
            () = driver.worker.has_ended_turn() => {}
            ready = driver.sockets.arrivals.wait() => ready?,
            rung = alarm.rung() => rung?,
        }
    }
}

impl<W: Witness> Driver<W> {
    async fn start(
        netdir: &Path,
        name: &str,
        clock: Clock,
        handle: Handle,
        witness: W,
        is_isolated: IsIsolated,
    ) -> Result<Driver<W>, Error> {
        let trimmer = Trimmer::new(clock.mono());
        let its = (netdir.to_owned(), name.to_owned(), clock.clone(), handle.clone());
        let (worker, Doorway { member, secret, index, socket, listener }) =
            Worker::start(move || open(its.0, &its.1, its.2, its.3)).await?;
        let (me, replicas) = (member.topology.isd_as, &member.topology.replicas);
        let addr = replicas[usize::from(index)].addr;
        if let Some(addr) = member.metrics_addr(name) {
            let handle = handle.clone();
            let snapshot = move || handle.snapshot();
            tessa_ops::serve(addr, snapshot).map_err(|error| Error::Listen(addr, error))?;
        }

        let mesh = Mesh::new(ScionAddr::new(me, addr), &secret);
        let front = Rc::new(Front::new(handle, index, replicas, &secret, is_isolated)?);
        front.open(listener).map_err(|error| Error::Listen(addr, error))?;
        tracing::info!(isd_as = %me, name, %addr, "started");
        let sockets = Sockets::new(me, socket, mesh, front, witness, clock.clone())?;
        Ok(Driver { sockets, worker, called_at: Mono::NEVER, trimmer, clock })
    }

    /// Why the door says "busy", if it has to.
    fn cause(&self) -> Cause {
        if self.clock.mono() - self.called_at < STALE_AFTER {
            Cause::Overloaded
        } else {
            Cause::Stale
        }
    }

    /// Does all that is due and needs no worker. Returns the next deadline.
    fn turn(&mut self) -> (Instant, Option<Call>) {
        let cause = self.cause();
        let Driver { sockets, worker, called_at, trimmer, clock } = self;
        sockets.drop_silent_siblings();
        let Some(mut desk) = worker.free_desk() else {
            let mut due = *called_at + HUNG_AFTER;
            if due <= clock.mono() {
                sockets.mesh.set_accepting(false, Instant::now());
                due = clock.mono() + HUNG_AFTER;
            }
            return (sockets.flush(None, cause).min(clock.instant(due)), None);
        };
        let mut has_sent = *called_at != Mono::NEVER;
        if !desk.awaits_worker && std::mem::replace(called_at, Mono::NEVER) != Mono::NEVER {
            sockets.on_turn_ended();
        }
        sockets.front.handle.note_place(&desk.replica, clock.now());
        desk.replica.on_stalls(sockets.owed.stalls(), clock.mono());
        let due = loop {
            sockets.hand_in(&mut desk);
            let links_due = desk.replica.poll_links(clock.now());
            desk.collect();
            has_sent |= !desk.outbox.is_empty() || clock.mono() < desk.work_due();
            if !has_sent {
                break clock.instant(links_due.min(sockets.owed.next_due()));
            }
            for output in std::mem::take(&mut desk.outbox) {
                sockets.carry_out(output, &desk.replica);
            }
            sockets.mesh.set_accepting(desk.replica.accepts_callers(), Instant::now());
            let due = sockets.flush(Some(&desk.replica), cause);
            if !sockets.has_inputs() {
                break due.min(clock.instant(links_due));
            }
        };
        // This takes the C library's locks, which the worker does not hold now.
        trimmer.keep_up(clock.mono(), || {
            sockets.shed();
            tessa_ops::Heap::shed();
            desk.is_to_shed = true;
        });
        let (now, work_due) = (clock.mono(), desk.work_due());
        if now < work_due {
            return (due.min(clock.instant(work_due)), None);
        }
        *called_at = now.min(*called_at);
        desk.replica.on_worker_called(now);
        let call = (!desk.awaits_worker).then_some(Call { has_sent });
        worker.call(desk);
        (due, call)
    }
}

/// What the door starts with.
struct Doorway {
    member: Member,
    secret: Vec<u8>,
    index: u8,
    socket: HostSocket,
    listener: TcpSocket,
}

/// Reads and verifies the member's folder and the replica's own, which is work for the worker.
fn open(
    netdir: PathBuf,
    name: &str,
    clock: Clock,
    handle: Handle,
) -> Result<(Desk, Doorway), Error> {
    let member = Member::load(&netdir)?;
    let secret = member.dir.internal_key()?.as_bytes().to_vec();
    let replicas = &member.topology.replicas;
    let index = member.topology.replica_index(name).ok_or_else(|| Error::UnknownName {
        name: name.to_owned(),
        known: replicas.iter().map(|replica| &*replica.name).collect::<Vec<_>>().join(", "),
    })?;
    let (addr, index) = (replicas[index].addr, index as u8);
    let bundling = Bundling { enabled: member.settings.bundles, mtu: member.settings.underlay_mtu };
    let socket = HostSocket::bind(addr, bundling).map_err(|error| Error::Listen(addr, error))?;
    let listener = bind(addr).map_err(|error| Error::Listen(addr, error))?;
    let desk = Desk::open(netdir, member.clone(), index, clock, handle)?;
    Ok((desk, Doorway { member, secret, index, socket, listener }))
}
