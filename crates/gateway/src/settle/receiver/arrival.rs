//! Makes a [`Request`] of what a peer has sent.

use std::sync::Arc;

use bytes::Bytes;
use tessa_clock::{Mono, Wall};
use tessa_endpoint::{Address, IsdAs, Name};

use super::{Offered, Request};
use crate::settle::wire::{About, Question};
use crate::settle::{Arbiter, Content, Key, Route};

/// What the transport says of a call or a plain message.
pub(crate) struct Arrival<'a> {
    pub from: Address,
    /// An answer that is given by then reaches the caller.
    pub answer_by: Mono,
    pub networks: &'a [IsdAs],
    pub body: Bytes,
}

/// A request whose body has yet to be hashed. That is most of the work of reading it, and any thread can do it.
pub(crate) struct Unhashed(Request);

impl Arrival<'_> {
    /// `None` for a describe. `check` says why a name is not known to lead to an instance.
    pub fn call(
        self,
        question: Question,
        check: impl FnOnce(&Name, Address) -> Result<(), String>,
    ) -> Option<Unhashed> {
        let (about, fingerprint, message) = match question {
            Question::Describe => return None,
            Question::Offer { about, kind, is_bulk, listed_as, is_doubted } => {
                let named = about.name.as_ref().zip(listed_as);
                let stray = named.and_then(|(name, to)| check(name, to).err());
                (about, None, Some(Offered { is_bulk, is_doubted, stray, ..self.offered(kind) }))
            }
            Question::Void { about, fingerprint } => (about, fingerprint, None),
        };
        let (from, answer_by) = (self.from, self.answer_by);
        let About { arbiter, opened, deadline, until, key, name } = about;
        Some(Unhashed(Request {
            from,
            key: Key::received(from.isd_as, &key),
            arbiter,
            opened,
            deadline,
            until,
            answer_by,
            fingerprint,
            name,
            message,
        }))
    }

    /// A message from a peer that makes no calls, which has come `now`.
    pub fn plain(self, key: Key, kind: String, now: Wall, deadline: Wall) -> Unhashed {
        Unhashed(Request {
            from: self.from,
            key,
            arbiter: Arbiter::Nobody,
            opened: now,
            deadline,
            until: deadline,
            answer_by: self.answer_by,
            fingerprint: None,
            name: None,
            message: Some(self.offered(kind)),
        })
    }

    fn offered(&self, kind: String) -> Offered {
        Offered {
            kind,
            body: self.body.clone(),
            content: Content { fingerprint: [0; 32], digest: [0; 32], bytes: 0 },
            route: Route::new(Vec::new(), self.networks.to_vec()),
            is_bulk: false,
            is_doubted: false,
            stray: None,
        }
    }
}

impl Unhashed {
    /// A plain message that was sent to this `name`, if to any.
    pub fn sent_to(self, name: Option<Name>) -> Unhashed {
        Unhashed(Request { name, ..self.0 })
    }

    pub fn key(&self) -> &Key {
        &self.0.key
    }

    pub fn hashed(self) -> Arc<Request> {
        let Unhashed(mut request) = self;
        if let Some(message) = &mut request.message {
            message.content = Content::of(&message.kind, &message.body);
            request.fingerprint = Some(message.content.fingerprint);
        }
        Arc::new(request)
    }
}
