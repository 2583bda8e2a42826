//! The states of a try: of its message, of its offers, and of its voids.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_endpoint::Address;

use super::VOID_PAUSES;

/// It goes back and forth between the first two, and never back from the last.
pub(super) enum Phase {
    Offering(Message),
    /// Its name has led nowhere since then.
    Hindered {
        message: Message,
        why: String,
        since: Mono,
    },
    /// No further offer is made. It has a reason if that is no instance's doing.
    Settling(Option<String>),
}

pub(super) struct Message {
    pub kind: String,
    pub body: Body,
    pub protected: bool,
    pub is_bulk: bool,
    /// How many more offers it may have. A round has one for each instance, since its line paces the next.
    pub offers: usize,
}

/// A stored one is read only once it has somewhere to go.
pub(super) enum Body {
    Stored,
    Loading,
    Here(Bytes),
}

/// The call that is under way for the message.
#[derive(Clone, Copy)]
pub(super) enum Offer {
    None,
    /// It asks who decides there.
    Describing(UnderWay),
    /// With when to look whether its instance has fallen silent.
    Sent {
        call: UnderWay,
        leave_by: Mono,
        check_at: Mono,
    },
}

#[derive(Clone, Copy)]
pub(super) struct UnderWay {
    pub id: u64,
    pub to: Address,
    pub began: Mono,
}

/// Those for the bound arbiter.
#[derive(Clone, Copy)]
pub(super) enum Voids {
    None,
    UnderWay(UnderWay, Pause),
    Paused(Pause),
}

/// When the next void may leave, and how long the pause after that one is.
#[derive(Clone, Copy)]
pub(super) struct Pause {
    pub until: Mono,
    pub next: Duration,
}

impl Phase {
    pub fn message(&self) -> Option<&Message> {
        match self {
            Phase::Offering(message) | Phase::Hindered { message, .. } => Some(message),
            Phase::Settling(_) => None,
        }
    }

    pub fn message_mut(&mut self) -> Option<&mut Message> {
        match self {
            Phase::Offering(message) | Phase::Hindered { message, .. } => Some(message),
            Phase::Settling(_) => None,
        }
    }

    pub fn hindrance(&self) -> Option<&String> {
        match self {
            Phase::Hindered { why, .. } | Phase::Settling(Some(why)) => Some(why),
            Phase::Offering(_) | Phase::Settling(None) => None,
        }
    }

    /// Returns since when it is hindered, unless it is settling.
    pub fn hinder(&mut self, why: String, now: Mono) -> Option<Mono> {
        let since = if let Phase::Hindered { since, .. } = *self { since } else { now };
        let message = self.take_message()?;
        *self = Phase::Hindered { message, why, since };
        Some(since)
    }

    /// Returns whether it was hindered.
    pub fn go_on(&mut self) -> bool {
        let was_hindered = matches!(self, Phase::Hindered { .. });
        if was_hindered && let Some(message) = self.take_message() {
            *self = Phase::Offering(message);
        }
        was_hindered
    }

    /// Returns whether it had a message.
    pub fn settle(&mut self) -> bool {
        self.take_message().is_some()
    }

    fn take_message(&mut self) -> Option<Message> {
        let (message, why) = match std::mem::replace(self, Phase::Settling(None)) {
            Phase::Offering(message) => (Some(message), None),
            Phase::Hindered { message, why, .. } => (Some(message), Some(why)),
            Phase::Settling(why) => (None, why),
        };
        *self = Phase::Settling(why);
        message
    }
}

impl Offer {
    pub fn call(self) -> Option<UnderWay> {
        match self {
            Offer::None => None,
            Offer::Describing(call) | Offer::Sent { call, .. } => Some(call),
        }
    }
}

impl Voids {
    pub fn call(self) -> Option<UnderWay> {
        if let Voids::UnderWay(call, _) = self { Some(call) } else { None }
    }

    pub fn begin(&mut self, call: UnderWay) {
        let pause = self.pause().map_or(VOID_PAUSES.0, |it| it.next);
        *self = Voids::UnderWay(
            call,
            Pause { until: call.began + pause, next: (2 * pause).min(VOID_PAUSES.1) },
        );
    }

    /// Returns the call, if it has this id.
    pub fn end(&mut self, id: u64) -> Option<UnderWay> {
        let (call, pause) = self.call().filter(|it| it.id == id).zip(self.pause())?;
        *self = Voids::Paused(pause);
        Some(call)
    }

    /// Whether so many have settled nothing that their pause grows no more.
    pub fn are_in_vain(self) -> bool {
        self.pause().is_some_and(|it| it.next == VOID_PAUSES.1)
    }

    fn pause(self) -> Option<Pause> {
        match self {
            Voids::None => None,
            Voids::UnderWay(_, pause) | Voids::Paused(pause) => Some(pause),
        }
    }
}
