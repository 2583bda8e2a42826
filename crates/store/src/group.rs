//! What a replica knows of the others: who is connected, who has caught up, and which start of
//! each is the newest.

use tessa_proto::tessa::store::{self as proto, StoreMessage, store_message::Kind};

/// How far a replica has caught up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// It neither acknowledges nor counts in a sync.
    #[default]
    CatchingUp,
    /// It has caught up from a majority, but a replica that it needs is away: saved records may
    /// be missing until their sources send them again.
    Partial,
    /// It holds everything that it ever acknowledged.
    Ready,
}

impl State {
    fn of(message: &StoreMessage) -> State {
        match message.state() {
            proto::State::CatchingUp => State::CatchingUp,
            proto::State::Partial => State::Partial,
            proto::State::Ready => State::Ready,
        }
    }
}

/// One member's replicas, as seen by one of them.
pub(crate) struct Group {
    pub me: u8,
    views: Vec<View>,
}

#[derive(Clone, Copy, Default)]
struct View {
    /// Grows with each start. An acknowledgement from a lesser one may be on a disk that is gone.
    incarnation: u64,
    state: State,
    connected: bool,
}

/// What a message's header taught us.
#[derive(Default)]
pub(crate) struct News {
    /// The replicas that have a new incarnation, perhaps including this one.
    pub restarted: Vec<u8>,
    /// The sender has caught up further.
    pub advanced: bool,
    /// The sender has been superseded, so its answers count for nothing.
    pub superseded: bool,
}

impl Group {
    pub fn new(me: u8, replicas: u8, incarnation: u64) -> Group {
        assert!(me < replicas, "replica {me} is not one of {replicas}");
        let mut views = vec![View::default(); replicas.into()];
        views[usize::from(me)].incarnation = incarnation;
        Group { me, views }
    }

    pub fn size(&self) -> usize {
        self.views.len()
    }

    pub fn majority(&self) -> usize {
        self.size() / 2 + 1
    }

    pub fn is_sibling(&self, replica: u8) -> bool {
        replica != self.me && usize::from(replica) < self.size()
    }

    pub fn siblings(&self) -> impl Iterator<Item = u8> + use<> {
        let me = self.me;
        (0..self.size() as u8).filter(move |&replica| replica != me)
    }

    pub fn state(&self, replica: u8) -> State {
        self.views[usize::from(replica)].state
    }

    pub fn set_own_state(&mut self, state: State) {
        assert!(state >= self.state(self.me), "siblings rely on a state until the next start");
        self.views[usize::from(self.me)].state = state;
    }

    pub fn is_connected(&self, sibling: u8) -> bool {
        self.views[usize::from(sibling)].connected
    }

    pub fn set_connected(&mut self, sibling: u8, connected: bool) {
        self.views[usize::from(sibling)].connected = connected;
    }

    /// `kind` under this replica's header.
    pub fn message(&self, kind: Option<Kind>) -> StoreMessage {
        let state = match self.state(self.me) {
            State::CatchingUp => proto::State::CatchingUp,
            State::Partial => proto::State::Partial,
            State::Ready => proto::State::Ready,
        };
        let incarnations = self.views.iter().map(|view| view.incarnation).collect();
        StoreMessage { incarnations, state: state.into(), kind }
    }

    /// Whether a sibling's header says just what is known.
    pub fn has_heard(&self, from: u8, message: &StoreMessage) -> bool {
        self.is_sibling(from)
            && self.state(from) == State::of(message)
            && self.views.iter().map(|view| &view.incarnation).eq(&message.incarnations)
    }

    /// Merges a sibling's header. `None` if it counts a different number of replicas, since its
    /// majorities would not be ours.
    pub fn hear(&mut self, from: u8, message: &StoreMessage) -> Option<News> {
        if !self.is_sibling(from) || message.incarnations.len() != self.size() {
            return None;
        }
        let mut news = News::default();
        for ((replica, view), &told) in (0..).zip(&mut self.views).zip(&message.incarnations) {
            if told > view.incarnation {
                // If this is us, an earlier start drew a greater number from a faster clock.
                view.incarnation = if replica == self.me { told.saturating_add(1) } else { told };
                if replica != self.me {
                    view.state = State::CatchingUp;
                }
                news.restarted.push(replica);
            }
        }
        let sender = &mut self.views[usize::from(from)];
        news.superseded = message.incarnations[usize::from(from)] < sender.incarnation;
        if !news.superseded {
            let state = State::of(message);
            news.advanced = state > sender.state;
            sender.state = state;
        }
        Some(news)
    }
}
