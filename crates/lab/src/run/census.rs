//! Settles "the busiest link" among many machines, from the messages that were really sent.
//!
//! Shortly before an event, each machine tells the first which links its own endpoints have used.
//! The first chooses as a lab on one machine would, and answers. A forecast would not do: where a
//! flow goes depends on what has happened to it.

use std::time::Instant;

use anyhow::Result;

use super::meeting::Meetings;
use crate::layout::{Choice, Senders};

/// What `choose` makes of all machines' senders, given this one's `own`. `None` if that has not come when it is `due`.
pub(super) fn settle(
    meetings: &Meetings,
    event: usize,
    own: Senders,
    due: Instant,
    choose: impl FnOnce(&Senders) -> Result<Choice>,
) -> Result<Option<Choice>> {
    let mut all = vec![Vec::new(); own.len()];
    let used = Vec::from_iter(own.into_iter().enumerate().filter(|(_, over)| !over.is_empty()));
    meetings.settle(&format!("event {event}"), used, due, |told| {
        for (slot, senders) in told.into_values().flatten() {
            all.get_mut(slot).into_iter().for_each(|over| over.extend(&senders));
        }
        choose(&all)
    })
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// Three machines, of which those `present` take part. Each gets the slot with the most senders.
    fn settled(present: &[usize]) -> Vec<Option<Vec<usize>>> {
        let first = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let due = Instant::now() + Duration::from_secs(3);
        let used = [[vec![1, 2], vec![3]], [vec![], vec![4]], [vec![], vec![5]]];
        let busiest = |senders: &Senders| {
            let slot = (0..2).rev().max_by_key(|slot| senders[*slot].len());
            Ok(Choice { slots: Vec::from_iter(slot), ..Choice::default() })
        };
        let open = |machine: &usize| Meetings::open(first, *machine, 3).unwrap();
        let all = Vec::from_iter(present.iter().map(open));
        thread::scope(|scope| {
            let threads = Vec::from_iter(present.iter().zip(&all).map(|(machine, meetings)| {
                let own = used[*machine].to_vec();
                scope.spawn(move || settle(meetings, 7, own, due, busiest).unwrap())
            }));
            threads.into_iter().map(|it| it.join().unwrap().map(|choice| choice.slots)).collect()
        })
    }

    #[test]
    fn all_machines_hit_the_link_that_is_busiest_among_them_all() {
        assert_eq!(settled(&[0, 1, 2]), [Some(vec![1]), Some(vec![1]), Some(vec![1])]);
    }

    #[test]
    fn a_silent_machine_is_left_out() {
        assert_eq!(settled(&[0, 1]), [Some(vec![0]), Some(vec![0])]);
    }

    #[test]
    fn without_the_first_machine_there_is_no_answer() {
        assert_eq!(settled(&[1, 2]), [None, None]);
    }
}
