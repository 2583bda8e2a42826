//! The work that other members' signatures cause. It runs beside the threads that carry payments, and members take turns.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::HashMap;
use tessa_endpoint::{DEFAULT_TIMEOUT, IsdAs};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::log::Shares;

/// The most threads that check at once: half of a gateway's four cores.
const MAX_WORKERS: usize = 2;
/// The most checks that wait, which is about a seventh of a second of work. Past its share, a member is refused.
const MAX_WAITING: u64 = 4096;

type Check = Box<dyn FnOnce() + Send>;

#[derive(Clone, Default)]
pub(super) struct Checks(Arc<Mutex<Line>>);

#[derive(Default)]
struct Line {
    waiting: HashMap<IsdAs, VecDeque<Check>>,
    /// Those members, in the order of their turns.
    turns: VecDeque<IsdAs>,
    shares: Shares,
    workers: usize,
}

impl Checks {
    /// `None` if the member has no room, or a disk holds the check up for a payment's usual time.
    pub async fn run<T: Send + 'static>(
        &self,
        member: IsdAs,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        {
            let mut line = self.line();
            line.join(member, Box::new(move || drop(done.send(check()))))?;
            if line.workers < MAX_WORKERS {
                line.workers += 1;
                let checks = self.clone();
                spawn_blocking(move || std::iter::from_fn(|| checks.next()).for_each(|it| it()));
            }
        }
        timeout(DEFAULT_TIMEOUT, result).await.ok()?.ok()
    }

    /// A worker that gets none has ended.
    fn next(&self) -> Option<Check> {
        let mut line = self.line();
        let check = line.next();
        line.workers -= usize::from(check.is_none());
        check
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().expect("nothing panics while it holds the line")
    }
}

impl Line {
    fn join(&mut self, member: IsdAs, check: Check) -> Option<()> {
        self.shares.has_room_for(member, MAX_WAITING).then(|| {
            let own = self.waiting.entry(member).or_default();
            self.turns.extend(own.is_empty().then_some(member));
            own.push_back(check);
            self.shares.add(member, 1);
        })
    }

    fn next(&mut self) -> Option<Check> {
        let member = self.turns.pop_front()?;
        let own = self.waiting.get_mut(&member).expect("only a member that waits has a turn");
        let check = own.pop_front();
        match own.is_empty() {
            true => drop(self.waiting.remove(&member)),
            false => self.turns.push_back(member),
        }
        self.shares.remove(member, 1);
        check
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_floods_is_refused_and_holds_another_up_for_one_check() {
        let (mut line, (note, order)) = (Line::default(), std::sync::mpsc::channel());
        let mut join = |member| {
            let note = note.clone();
            line.join(IsdAs(member), Box::new(move || note.send(member).unwrap()))
        };
        let taken = (0..2 * MAX_WAITING).filter_map(|_| join(1)).count();
        assert!(taken < MAX_WAITING as usize && join(2).is_some());
        std::iter::from_fn(|| line.next()).for_each(|check| check());
        let order = Vec::from_iter(order.try_iter());
        assert_eq!((&order[..3], order.len(), line.shares.total), (&[1, 2, 1][..], taken + 1, 0));
    }
}
