//! Tells sends how they ended, a turn's worth at a time.
//!
//! Waking a task from outside its runtime takes a lock and a system call. So the host's thread
//! starts one task in that runtime, which wakes the others from inside.

use tokio::runtime::{self, Handle};
use tokio::sync::oneshot;

use crate::Settled;

/// The way back to one send.
pub(super) struct Waiter {
    sender: oneshot::Sender<Settled>,
    /// Known only for a send in a task. A runtime that somebody merely blocks on may run none.
    runtime: Option<(runtime::Id, Handle)>,
}

pub(super) fn channel() -> (Waiter, oneshot::Receiver<Settled>) {
    let (sender, receiver) = oneshot::channel();
    let handle = tokio::task::try_id().and_then(|_| Handle::try_current().ok());
    (Waiter { sender, runtime: handle.map(|handle| (handle.id(), handle)) }, receiver)
}

/// What has gathered, by runtime.
#[derive(Default)]
pub(super) struct Endings(Vec<(Option<runtime::Id>, Batch)>);

/// Answers when it is dropped, so also if its runtime has shut down.
#[derive(Default)]
struct Batch(Vec<(Waiter, Settled)>);

impl Endings {
    pub fn push(&mut self, waiter: Waiter, settled: Settled) {
        let id = waiter.runtime.as_ref().map(|(id, _)| *id);
        match self.0.iter_mut().find(|(of, _)| *of == id) {
            Some((_, batch)) => batch.0.push((waiter, settled)),
            None => self.0.push((id, Batch(vec![(waiter, settled)]))),
        }
    }

    pub fn flush(&mut self) {
        for (_, batch) in self.0.drain(..) {
            if let [(Waiter { runtime: Some((_, handle)), .. }, _), _, ..] = &batch.0[..] {
                handle.clone().spawn(async move { drop(batch) });
            }
        }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        for (waiter, settled) in self.0.drain(..) {
            // The caller may have stopped waiting.
            let _ = waiter.sender.send(settled);
        }
    }
}

#[cfg(test)]
mod tests {
    use tessa_clock::Mono;

    use super::*;
    use crate::Outcome;

    fn flush(waiters: [Waiter; 3]) {
        let (mut gathered, to) = (Endings::default(), "1-1,10.0.0.1:1/0".parse().unwrap());
        for (tag, waiter) in (0..).zip(waiters) {
            let (outcome, deadline, paths) = (Outcome::Acknowledged, Mono(0), Default::default());
            let settled = Settled {
                tag,
                from: 0,
                to,
                outcome,
                reply: Default::default(),
                deadline,
                resent: false,
                paths,
            };
            gathered.push(waiter, settled);
        }
        gathered.flush();
    }

    #[test]
    fn each_send_gets_its_own_outcome_whatever_has_become_of_its_runtime() {
        for (in_task, shuts_down) in [(true, false), (true, true), (false, false)] {
            let runtime = runtime::Builder::new_current_thread().build().unwrap();
            let open = async { [channel(), channel(), channel()] };
            let [(a, x), (b, y), (c, z)] = match in_task {
                true => runtime.block_on(runtime.spawn(open)).unwrap(),
                false => runtime.block_on(open),
            };
            let runtime = (!shuts_down).then_some(runtime);
            flush([a, b, c]);
            if let Some(runtime) = runtime.as_ref().filter(|_| in_task) {
                runtime.block_on(tokio::task::yield_now());
            }
            assert_eq!([x, y, z].map(|mut it| it.try_recv().unwrap().tag), [0, 1, 2]);
        }
    }
}
