//! A message's random bytes, which the receiver works out again and compares.
//!
//! The first bytes hold the message's number and due time, masked. A message too short for that is
//! *unnumbered*: its contents depend on its flow alone.

use fastrand::Rng;
use tessa_check::history::Nanos;
use tessa_check::mix;

use super::schedule::{Due, Schedule};

/// The shortest numbered message: number, due time, and four bytes that depend on both.
pub const HEADER: u32 = 12;

/// What arrived.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    /// This message, intact.
    Numbered(Due),
    /// One of the flow's short messages, intact.
    Unnumbered,
    /// Something that the flow never sent.
    Damaged,
}

/// Fills `body`, which has the message's length.
pub fn fill(schedule: &Schedule, flow: u32, due: Due, body: &mut [u8]) {
    let key = schedule.key(flow);
    if body.len() < HEADER as usize {
        return Rng::with_seed(key).fill(body);
    }
    let label = u64::from(due.seq) << 32 | u64::from((due.after / 1000) as u32);
    let (head, rest) = body.split_at_mut(8);
    head.copy_from_slice(&(label ^ key).to_le_bytes());
    Rng::with_seed(mix(key, label)).fill(rest);
}

/// Checks a message that arrived `after` time 0, with `scratch` to work in.
pub fn check(
    schedule: &Schedule,
    flow: u32,
    after: Nanos,
    body: &[u8],
    scratch: &mut Vec<u8>,
) -> Arrival {
    let head = body.first_chunk().filter(|_| body.len() >= HEADER as usize);
    let due = head.map(|head| {
        let label = u64::from_le_bytes(*head) ^ schedule.key(flow);
        // The label's microseconds wrap after 71 minutes, so take the nearest time that fits.
        let now_us = after / 1000;
        let due_us = now_us
            .saturating_add_signed((label as u32).wrapping_sub(now_us as u32).cast_signed().into());
        Due { seq: (label >> 32) as u32, after: due_us * 1000 }
    });
    let fits = match due {
        Some(due) => schedule.size(flow, due.seq) as usize == body.len(),
        None => schedule.has_size(flow, body.len() as u32),
    };
    if !fits {
        return Arrival::Damaged;
    }
    if scratch.len() < body.len() {
        scratch.resize(body.len(), 0);
    }
    let expected = &mut scratch[..body.len()];
    fill(schedule, flow, due.unwrap_or(Due { seq: 0, after: 0 }), expected);
    match due {
        _ if expected != body => Arrival::Damaged,
        Some(due) => Arrival::Numbered(due),
        None => Arrival::Unnumbered,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn any_changed_missing_or_misdirected_byte_is_noticed() {
        let schedule = Schedule::new(&Scenario::idle(Scenario::built_in().topology), []);
        let due = Due { seq: 7, after: 5_000_000_123_000 };
        let mut body = vec![0; 256];
        fill(&schedule, 1, due, &mut body);
        let check = |flow, body: &[u8]| {
            check(&schedule, flow, due.after + 80_000_000, body, &mut Vec::new())
        };
        assert_eq!(check(1, &body), Arrival::Numbered(due));
        assert_eq!(check(2, &body), Arrival::Damaged);
        assert_eq!(check(1, &body[..200]), Arrival::Damaged);
        assert_eq!(check(1, &[]), Arrival::Damaged, "the flow has no message so short");
        for at in 0..body.len() {
            let mut damaged = body.clone();
            damaged[at] ^= 1;
            assert_eq!(check(1, &damaged), Arrival::Damaged);
        }
    }
}
