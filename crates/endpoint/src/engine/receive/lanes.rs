//! The receiver's part of [being one engine among several](crate::engine::lanes).

use tessa_clock::Mono;
use tessa_wire::IsdAs;

use super::{Recalled, Receiver};

impl Receiver {
    pub fn fork(&self, recalled: Recalled) -> Receiver {
        let Receiver { max_sessions, forgot_at, addressed_at, hold, .. } = *self;
        Receiver { max_sessions, forgot_at, addressed_at, hold, recalled, ..Receiver::new() }
    }

    pub fn members(&self) -> impl Iterator<Item = (u64, IsdAs)> {
        self.sessions.iter().map(|(&id, session)| (id, session.from.isd_as))
    }

    pub fn ask_to_renew(&mut self, session: u64) {
        if let Some(session) = self.sessions.get_mut(&session) {
            session.is_leaving = true;
        }
    }

    pub fn forgot_at(&self) -> Mono {
        self.forgot_at
    }

    pub fn note_forgetting(&mut self, at: Mono) {
        self.forgot_at = self.forgot_at.max(at);
    }
}
