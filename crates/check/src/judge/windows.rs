//! What each flow sent, and how late it arrived, in the time around each event.
//!
//! Events' windows may overlap by the hundred. Their ends cut time into slices, so that a message is
//! noted once, in its slice, and a window is put together from its slices when it closes.

use std::ops::Range;

use crate::history::{Nanos, SECOND};

/// The windows of a run's events.
#[derive(Default)]
pub(crate) struct Windows {
    /// Those that are not closed, each with its event's index.
    open: Vec<(usize, Range<Nanos>)>,
    /// By time. Each lasts until the next starts.
    slices: Vec<Slice>,
    /// By flow: what it last sent, and what last arrived, each in a slice that has yet to be told.
    sending: Vec<(u32, Range<u32>)>,
    arriving: Vec<(u32, u32)>,
    latest_due: Nanos,
}

/// One flow in one window or slice.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Seen {
    /// The numbers of the messages that were due.
    pub sent: Range<u32>,
    /// The longest delay of those that arrived; 0 if none did.
    pub worst_us: u32,
}

struct Slice {
    start: Nanos,
    /// How many open windows hold it.
    windows: usize,
    /// A flow may be listed several times.
    flows: Vec<(u32, Seen)>,
}

const BEFORE: Nanos = SECOND;
const AFTER: Nanos = 5 * SECOND;

/// When the messages are due that count for an event `at` this time.
pub fn window_of(at: Nanos) -> Range<Nanos> {
    at.saturating_sub(BEFORE)..at + AFTER
}

impl Windows {
    /// For events that are planned at these times.
    pub fn new(planned: impl Iterator<Item = Nanos>) -> Windows {
        let open: Vec<_> = planned.map(window_of).enumerate().collect();
        let mut starts: Vec<_> = open.iter().flat_map(|(_, due)| [due.start, due.end]).collect();
        starts.sort_unstable();
        starts.dedup();
        let slices = starts.into_iter().map(|start| Slice { start, windows: 0, flows: Vec::new() });
        let mut windows = Windows { slices: slices.collect(), ..Windows::default() };
        open.iter().for_each(|(_, due)| windows.hold(due.clone(), 1));
        Windows { open, ..windows }
    }

    /// The event at `index` was played at `t`, which is a little later than planned.
    pub fn played(&mut self, index: usize, t: Nanos) {
        let Some((_, due)) = self.open.iter_mut().find(|(event, _)| *event == index) else {
            return;
        };
        if t + AFTER > due.end {
            // Only a slice that has no message yet can be split.
            let more = due.end..(t + AFTER).max(self.latest_due + 1);
            due.end = more.end;
            if let Err(at) = self.slices.binary_search_by_key(&more.end, |slice| slice.start) {
                let windows = self.slices[at - 1].windows;
                self.slices.insert(at, Slice { start: more.end, windows, flows: Vec::new() });
            }
            self.hold(more, 1);
        }
    }

    /// A flow's messages are sent in order.
    #[inline]
    pub fn sent(&mut self, flow: u32, seq: u32, due: Nanos) {
        let Some(slice) = self.slice_of(flow, due) else { return };
        let (of, sent) = &mut self.sending[flow as usize];
        if *of != slice || sent.end == 0 {
            let seen = Seen { sent: std::mem::replace(sent, seq..seq), worst_us: 0 };
            self.slices[std::mem::replace(of, slice) as usize].add(flow, seen);
        }
        sent.end = seq.saturating_add(1);
    }

    #[inline]
    pub fn delivered(&mut self, flow: u32, due: Nanos, t: Nanos) {
        let Some(slice) = self.slice_of(flow, due) else { return };
        let (of, worst_us) = &mut self.arriving[flow as usize];
        if *of != slice {
            let seen = Seen { sent: 0..0, worst_us: std::mem::take(worst_us) };
            self.slices[std::mem::replace(of, slice) as usize].add(flow, seen);
        }
        *worst_us = (*worst_us).max(Seen::micros(t.saturating_sub(due)));
    }

    /// What a flow's next message will change. See [`Judge::warm`](super::Judge::warm).
    #[inline]
    pub fn place_of(&self, flow: usize, arriving: bool) -> *const u8 {
        match arriving {
            true => self.arriving.as_ptr().wrapping_add(flow).cast(),
            false => self.sending.as_ptr().wrapping_add(flow).cast(),
        }
    }

    /// Takes out a window that ended by `t`: its event, its time, and by flow what was seen in it.
    pub fn close_one(&mut self, t: Nanos) -> Option<(usize, Range<Nanos>, Vec<Seen>)> {
        let (index, due) = self.open.remove(self.open.iter().position(|(_, due)| due.end <= t)?);
        let slices = self.slices_in(&due);
        let is_in = |slice: &u32| slices.contains(&(*slice as usize));
        let latest =
            self.sending.iter().zip(&self.arriving).map(|((sent_in, sent), (of, worst))| Seen {
                sent: if is_in(sent_in) { sent.clone() } else { 0..0 },
                worst_us: if is_in(of) { *worst } else { 0 },
            });
        let mut flows: Vec<_> = latest.collect();
        for (flow, seen) in self.slices[slices].iter().flat_map(|slice| &slice.flows) {
            flows[*flow as usize].merge(seen);
        }
        self.hold(due.clone(), -1);
        Some((index, due, flows))
    }

    /// The slice of a message, if a window holds it.
    #[inline]
    fn slice_of(&mut self, flow: u32, due: Nanos) -> Option<u32> {
        let slice = self.slices.partition_point(|slice| slice.start <= due).checked_sub(1)?;
        (self.slices[slice].windows > 0).then(|| {
            self.latest_due = self.latest_due.max(due.min(super::LATEST));
            if self.sending.len() <= flow as usize {
                self.sending.resize(flow as usize + 1, (0, 0..0));
                self.arriving.resize(flow as usize + 1, (0, 0));
            }
            slice as u32
        })
    }

    fn slices_in(&self, due: &Range<Nanos>) -> Range<usize> {
        let place = |t| self.slices.partition_point(|slice| slice.start < t);
        place(due.start)..place(due.end)
    }

    fn hold(&mut self, due: Range<Nanos>, more: isize) {
        let slices = self.slices_in(&due);
        for slice in &mut self.slices[slices] {
            slice.windows = slice.windows.strict_add_signed(more);
            if slice.windows == 0 {
                slice.flows = Vec::new();
            }
        }
    }
}

impl Slice {
    #[inline]
    fn add(&mut self, flow: u32, seen: Seen) {
        if self.windows > 0 && seen != Seen::default() {
            self.flows.push((flow, seen));
        }
    }
}

impl Seen {
    /// A delay as `worst_us` holds it.
    #[inline]
    pub fn micros(delay: Nanos) -> u32 {
        delay.div_ceil(1000).clamp(1, u32::MAX.into()) as u32
    }

    pub fn merge(&mut self, other: &Seen) {
        self.worst_us = self.worst_us.max(other.worst_us);
        if self.sent.is_empty() {
            self.sent = other.sent.clone();
        } else if !other.sent.is_empty() {
            self.sent = self.sent.start.min(other.sent.start)..self.sent.end.max(other.sent.end);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const TENTH: Nanos = SECOND / 10;

    proptest! {
        /// Each message is a flow, the time since the last, and a delay; each event a planned time
        /// and how late it is played. All are in tenths of a second.
        #[test]
        fn slices_give_what_each_window_would_see_by_itself(
            messages in vec((0..3u32, 0..5u64, 1..30u64), 1..150),
            events in vec((0..200u64, 0..3u64), 1..12),
        ) {
            let mut due = 0;
            let messages: Vec<_> = (0..).zip(messages).map(|(seq, (flow, gap, delay))| {
                due += gap * TENTH;
                (flow, seq, due, due + delay * TENTH)
            }).collect();
            let played = |index: usize| (events[index].0 + events[index].1) * TENTH;
            let (mut windows, mut closed) = (Windows::new(events.iter().map(|e| e.0 * TENTH)), 0);
            for now in (0..1000).map(|tenths| tenths * TENTH) {
                (0..events.len()).filter(|e| played(*e) == now).for_each(|e| windows.played(e, now));
                messages.iter().filter(|m| m.2 == now).for_each(|m| windows.sent(m.0, m.1, m.2));
                messages.iter().filter(|m| m.3 == now).for_each(|m| windows.delivered(m.0, m.2, now));
                while let Some((index, due, mut flows)) = windows.close_one(now.saturating_sub(30 * TENTH)) {
                    prop_assert_eq!(due.end, played(index) + AFTER);
                    let mut expected = vec![Seen::default(); 3];
                    for &(flow, seq, at, t) in messages.iter().filter(|m| due.contains(&m.2)) {
                        let worst_us = ((t - at) / 1000) as u32;
                        expected[flow as usize].merge(&Seen { sent: seq..seq + 1, worst_us });
                    }
                    flows.resize(3, Seen::default());
                    prop_assert_eq!(flows, expected);
                    closed += 1;
                }
            }
            prop_assert_eq!(closed, events.len());
        }
    }
}
