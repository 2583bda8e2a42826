//! Gets each flow its paths and its session, ahead of its messages.

use std::collections::VecDeque;

use foldhash::HashMap;
use tessa_check::history::{Nanos, SECOND};
use tessa_endpoint::{Address, Driver, NotSent};

use super::pen::Pen;
use crate::load::duty::{Duty, FlowEnd};
use crate::load::note::Note;
use crate::time::now;

/// The flows that are not connected yet.
pub struct Sessions<'a> {
    duty: &'a Duty,
    /// Each with the time from which it may be tried.
    waiting: VecDeque<(Nanos, FlowEnd)>,
    /// Flows between the same endpoints share a session.
    trying: HashMap<(u16, Address), Vec<FlowEnd>>,
    connected: usize,
    last_failure: Option<String>,
    /// When progress is told next; `None` once all has been told.
    tell_at: Option<Nanos>,
}

/// How many connections a host tries at once.
const AT_ONCE: usize = 256;
const PAUSE: Nanos = SECOND / 4;
/// What a host's heap grows by under load, for each message a second that it sends.
const BYTES_PER_RATE: f64 = 1500.0;
/// Small enough to come from the heap, and to stay there when freed.
const BLOCK: usize = 64 << 10;

impl<'a> Sessions<'a> {
    pub fn new(duty: &'a Duty) -> Sessions<'a> {
        let waiting =
            duty.outgoing.iter().filter(|out| out.reachable).map(|out| (0, out.route)).collect();
        Sessions {
            duty,
            waiting,
            trying: HashMap::default(),
            connected: 0,
            last_failure: None,
            tell_at: Some(0),
        }
    }

    /// Tries the flows whose turn it is, and tells the collector how far it has come.
    #[inline]
    pub fn connect_some(&mut self, driver: &mut Driver, pen: &mut Pen) {
        let Some(tell_at) = self.tell_at else { return };
        let t = now();
        while self.trying.len() < AT_ONCE
            && let Some((_, route)) = self.waiting.pop_front_if(|(from, _)| *from <= t)
        {
            let flows = self.trying.entry((route.local, route.peer_address())).or_default();
            flows.push(route);
            if flows.len() == 1 {
                driver.connect(route.local, route.peer_address());
            }
        }
        let connected = self.waiting.is_empty() && self.trying.is_empty();
        // A flow has its paths once no wider lookup for them is under way.
        let ready = connected && driver.known().unsettled() == 0;
        if ready {
            make_room(self.duty, pen);
        }
        if ready || t >= tell_at {
            let wider = || connected.then(|| "some flows still look for more paths".to_owned());
            let waiting = wider().or(self.last_failure.clone()).filter(|_| !ready);
            pen.note(t, Note::Connected { flows: self.connected, ready, waiting });
            self.tell_at = (!ready).then_some(t + PAUSE);
        }
    }

    /// Whether every flow has its paths and its session.
    pub fn are_ready(&self) -> bool {
        self.tell_at.is_none()
    }

    pub fn ended(&mut self, t: Nanos, from: u16, to: Address, result: Result<(), NotSent>) {
        let Some(routes) = self.trying.remove(&(from, to)) else { return };
        match result {
            Ok(()) => self.connected += routes.len(),
            Err(why) => {
                self.last_failure = Some(format!("no session with {to}: {why}"));
                self.waiting.extend(routes.into_iter().map(|route| (t + PAUSE, route)));
            }
        }
    }
}

/// Touches the memory that the load will need. A virtual machine takes milliseconds to back a new
/// huge page, and all hosts would ask for theirs at time 0.
fn make_room(duty: &Duty, pen: &Pen) {
    let per_s: f64 = duty.outgoing.iter().map(|out| out.cursor.per_s).sum();
    // The collector empties the queue several times a second.
    pen.make_room(per_s as usize / 2);
    let blocks = ((per_s * BYTES_PER_RATE) as usize / BLOCK).min(512);
    std::hint::black_box(vec![vec![1u8; BLOCK]; blocks]);
    crate::huge_pages::collapse_heap();
}
