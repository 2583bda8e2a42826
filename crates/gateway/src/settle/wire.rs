//! Calls between gateways, and their replies. `docs/reference/protocol/payments.md` has the layouts.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use tessa_clock::Wall;
use tessa_endpoint::courier::{Answer, MAX_ANSWERED_REPLY};
use tessa_endpoint::{Address, IsdAs, Name};

use super::stored::{
    address, arbiter, array, networks, option, put_address, put_arbiter, put_networks, put_option,
    put_state, put_text, state, text, wall,
};
use super::{Arbiter, EVERY_TRY, Fingerprint, State};

const VERSION: u8 = 2;
pub(super) const OFFER: u8 = 1;
/// The longest key or type.
pub(crate) const MAX_VALUE_BYTES: usize = 255;
/// As many as fit a reply, beside the decision and their number.
const MAX_NETWORKS: usize = (MAX_ANSWERED_REPLY - 7) / 8;

/// A call's label.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Question {
    /// Who decides the keys that come here?
    Describe,
    /// Take this try. The call's body is the message, and `kind` its [head](super::head). If the key's name has led here,
    /// `listed_as` is the instance as that lists it. If it `is_doubted`, an earlier offer may have been taken.
    Offer {
        about: About,
        kind: String,
        is_bulk: bool,
        listed_as: Option<Address>,
        is_doubted: bool,
    },
    /// Take no try up to this one. The fingerprint is missing if the caller's log never had the key.
    Void { about: About, fingerprint: Option<Fingerprint> },
}

/// The try that a call is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct About {
    /// The only one that may answer.
    pub arbiter: Arbiter,
    pub opened: Wall,
    pub deadline: Wall,
    /// The client's, which is later if this is a round of a stored message. For a void of every try, the latest that any may have.
    pub until: Wall,
    pub key: String,
    /// The one that the key is bound to.
    pub name: Option<Name>,
}

/// A call's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Word {
    /// The arbiter's record: a verdict, or a void that covers the try.
    Decided(State),
    /// The word of the receiver's operator. No round may follow such a void.
    Settled(State),
    /// The reply to a void: the try is void, but the key has had a later one.
    Overtaken,
    /// The application may have it, and has not said.
    Open,
    /// The same, and another offer might be booked too, since it took this one as if it had no ledger.
    Taken,
    /// The arbiter may have forgotten the key, so it cannot void it.
    Forgotten,
    /// This call did nothing. An earlier one may have.
    Declined(Why),
    /// This call did nothing, since it asked who decides here, or named another.
    Arbiter(Arbiter),
}

/// What comes with a decision.
#[derive(Clone, Debug, Default)]
pub(crate) struct Enclosed {
    /// For a void: those that its try's message came by, if it came.
    pub networks: Vec<IsdAs>,
    pub answer: Option<Arc<Answer>>,
}

/// Why a call did nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Why {
    #[error("its gateway cannot read the call")]
    Unreadable = 1,
    #[error("its gateway has no application")]
    NoApplication,
    #[error("its gateway cannot record the message")]
    NoRoom,
    #[error("its application could not answer in time")]
    NoTime,
    #[error("its application cannot be reached")]
    Unreachable,
    #[error("its application did not take the message")]
    NotTaken,
    #[error("its gateway does not know the name to lead there")]
    NotNamed,
    /// It has not seen this offer, which leaves no doubt even before a ledger.
    #[error("its application has asked for the message later")]
    PutOff,
    /// A void has the present arbiter say what became of it.
    #[error("it was voided there under another log or ledger")]
    Barred,
    /// The sender's own word for it, which no reply has.
    #[error("it runs 0.4 or is no gateway, and so cannot take the message's signature or digest")]
    NoHeaders,
}

impl Why {
    const ALL: [Why; 9] = {
        use Why::*;
        [Unreadable, NoApplication, NoRoom, NoTime, Unreachable, NotTaken, NotNamed, PutOff, Barred]
    };

    /// Whether the same instance may take the message a little later.
    pub fn may_pass(self) -> bool {
        !matches!(self, Why::Unreadable | Why::NoApplication | Why::NoHeaders)
    }
}

impl Question {
    pub fn to_bytes(&self) -> Bytes {
        let mut out = Vec::with_capacity(128);
        let mut begin = |operation, about: &About| {
            out.extend([VERSION, operation]);
            put_arbiter(&mut out, about.arbiter);
            out.put_u64(about.opened.0);
            out.put_u64(about.deadline.0);
            put_text(&mut out, &about.key);
        };
        let put_name = |out: &mut Vec<u8>, name: &Name| put_text(out, &name.to_string());
        match self {
            Question::Describe => out.extend([VERSION, 0]),
            Question::Offer { about, kind, is_bulk, listed_as, is_doubted } => {
                begin(OFFER, about);
                put_text(&mut out, super::head::type_of(kind));
                out.put_u8((*is_bulk).into());
                out.put_u64(about.until.0);
                let listed = about.name.as_ref().zip(listed_as.as_ref());
                put_option(&mut out, &listed, |out, (name, instance)| {
                    put_name(out, name);
                    put_address(out, instance);
                });
                if listed.is_none() {
                    put_option(&mut out, &about.name, put_name);
                }
                out.put_u8((*is_doubted).into());
            }
            Question::Void { about, fingerprint } => {
                begin(2, about);
                put_option(&mut out, fingerprint, |out, it| out.put_slice(it));
                out.put_u64(about.until.0);
                put_option(&mut out, &about.name, put_name);
            }
        }
        out.into()
    }

    /// As a release reads it that skips what follows.
    #[cfg(test)]
    pub fn parse(mut bytes: &[u8]) -> Option<Question> {
        Question::take(&mut bytes)
    }

    /// Takes it from the start of a label, whose sender may be any member.
    pub(super) fn take(bytes: &mut &[u8]) -> Option<Question> {
        let about = |bytes: &mut &[u8]| {
            let (arbiter, opened, deadline) = (arbiter(bytes)?, wall(bytes)?, wall(bytes)?);
            let key = text(bytes).filter(|key| is_header_value(key))?.to_owned();
            Some(About { arbiter, opened, deadline, until: deadline, key, name: None })
        };
        let with_until = |about: About, bytes: &mut &[u8]| {
            let least = if about.deadline == EVERY_TRY { about.opened } else { about.deadline };
            Some(About { until: wall(bytes)?.max(least), ..about })
        };
        let name = |bytes: &mut &[u8]| text(bytes)?.parse::<Name>().ok();
        match array(bytes)? {
            [VERSION, 0] => Some(Question::Describe),
            [VERSION, OFFER] => {
                let about = about(bytes)?;
                let kind = text(bytes).filter(|it| it.is_empty() || is_header_value(it))?.into();
                let (is_bulk, about) = (bytes.try_get_u8().ok()? != 0, with_until(about, bytes)?);
                let (name, listed_as) = match later(bytes, |it| name(it).zip(address(it)))? {
                    Some((name, instance)) => (Some(name), Some(instance)),
                    None => (later(bytes, name)?, None),
                };
                let (about, is_doubted) = (About { name, ..about }, bytes.try_get_u8() == Ok(1));
                Some(Question::Offer { about, kind, is_bulk, listed_as, is_doubted })
            }
            [VERSION, 2] => {
                let (about, fingerprint) = (about(bytes)?, option(bytes, array)?);
                let (about, name) = (with_until(about, bytes)?, later(bytes, name)?);
                Some(Question::Void { about: About { name, ..about }, fingerprint })
            }
            _ => None,
        }
    }
}

/// An optional part before which an earlier release's label ends.
fn later<T>(bytes: &mut &[u8], get: impl Fn(&mut &[u8]) -> Option<T>) -> Option<Option<T>> {
    if bytes.is_empty() { Some(None) } else { option(bytes, get) }
}

impl Word {
    /// A decision comes with the `networks` that the try's message came by, for a sender that has lost them.
    pub fn to_bytes(self, networks: &[IsdAs]) -> Vec<u8> {
        let mut out = Vec::with_capacity(18);
        match self {
            Word::Decided(state) => {
                out.put_u8(1);
                put_state(&mut out, state);
                let networks = if networks.len() > MAX_NETWORKS { &[] } else { networks };
                put_networks(&mut out, networks);
            }
            Word::Settled(state) => {
                out = Word::Decided(state).to_bytes(networks);
                out.put_u8(1);
            }
            Word::Overtaken => {
                out = Word::Decided(State::Void).to_bytes(networks);
                out.put_u8(2);
            }
            Word::Open => out.put_u8(2),
            Word::Forgotten => out.put_u8(3),
            Word::Taken => out.put_u8(6),
            Word::Declined(why) => out.extend([4, why as u8]),
            Word::Arbiter(arbiter) => {
                out.put_u8(5);
                put_arbiter(&mut out, arbiter);
            }
        }
        out
    }

    /// What follows the known fields is skipped.
    pub fn parse(mut bytes: &[u8]) -> Option<(Word, Vec<IsdAs>)> {
        let bytes = &mut bytes;
        let word = match bytes.try_get_u8().ok()? {
            1 => {
                let state = state(bytes).filter(|it| it.is_verdict() || *it == State::Void)?;
                let networks = networks(bytes)?;
                let word = match (state, bytes.first()) {
                    (_, Some(1)) => Word::Settled(state),
                    (State::Void, Some(2)) => Word::Overtaken,
                    _ => Word::Decided(state),
                };
                return Some((word, networks));
            }
            2 => Some(Word::Open),
            3 => Some(Word::Forgotten),
            4 => {
                let code = bytes.try_get_u8().ok()?;
                let why = Why::ALL.into_iter().find(|&why| why as u8 == code);
                Some(Word::Declined(why.unwrap_or(Why::NotTaken)))
            }
            5 => arbiter(bytes).map(Word::Arbiter),
            6 => Some(Word::Taken),
            _ => None,
        };
        Some((word?, Vec::new()))
    }
}

/// Whether HTTP carries it unchanged (RFC 9110, section 5.5). It drops the blanks around a value, so two
/// keys that differ in those would be one to the application.
pub(crate) fn is_header_value(text: &str) -> bool {
    text.len() <= MAX_VALUE_BYTES && is_field_value(text)
}

/// The same, of any length.
pub(super) fn is_field_value(text: &str) -> bool {
    !text.is_empty()
        && text == text.trim_ascii()
        && text.bytes().all(|byte| byte == b'\t' || !byte.is_ascii_control())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn about(key: &str) -> About {
        let (opened, deadline, until) = (Wall(1), Wall(2), Wall(3));
        let arbiter = Arbiter::Ledger([7; 16]);
        About { arbiter, opened, deadline, until, key: key.to_owned(), name: None }
    }

    #[test]
    fn the_bytes_are_those_of_the_protocol_and_what_follows_them_is_skipped() {
        let about_k = "020707070707070707070707070707070700000000000000010000000000000002 0001 6b";
        let bytes = |text: &str| hex::decode(text.replace(' ', "")).unwrap();
        let (name, instance) =
            ("000a 6140 42414e4b44454646", "0001000000000002 04 0a000007 0003 0004");
        let named = About { name: "a@BANKDEFF".parse().ok(), ..about("k") };
        let offer = |about, listed_as: Option<Address>| Question::Offer {
            about,
            kind: "t".into(),
            is_bulk: true,
            listed_as,
            is_doubted: listed_as.is_some(),
        };
        let void = |about, fingerprint| Question::Void { about, fingerprint };
        let (offered, until) = (format!("0201{about_k}000174 01"), "0000000000000003");
        for (question, text) in [
            (Question::Describe, "0200".to_owned()),
            (offer(about("k"), None), format!("{offered} {until} 00 00 00")),
            (offer(named.clone(), None), format!("{offered} {until} 00 01 {name} 00")),
            (
                offer(named.clone(), "1-2,10.0.0.7:3/4".parse().ok()),
                format!("{offered} {until} 01 {name} {instance} 01"),
            ),
            (void(about("k"), None), format!("0202{about_k}00 {until} 00")),
            (
                void(named, Some([0x11; 32])),
                format!("0202{about_k}01{} {until} 01 {name}", "11".repeat(32)),
            ),
        ] {
            assert_eq!(question.to_bytes(), bytes(&text));
            assert_eq!(Question::parse(&bytes(&format!("{text}ff"))), Some(question));
        }
        assert_eq!(Question::parse(&bytes(&offered)), None);
        for (question, earlier_form) in [
            (offer(about("k"), None), format!("{offered} {until}")),
            (offer(about("k"), None), format!("{offered} {until} 00")),
            (void(about("k"), None), format!("0202{about_k}00 {until}")),
        ] {
            assert_eq!(Question::parse(&bytes(&earlier_form)), Some(question));
        }
        for (word, text) in [
            (Word::Decided(State::Void), "01 04 0000 0000"),
            (Word::Decided(State::Acknowledged), "01 05 0000 0000"),
            (Word::Decided(State::Rejected(409)), "01 06 0199 0000"),
            (Word::Decided(State::Conflict), "01 07 01a6 0000"),
            (Word::Settled(State::Void), "01 04 0000 0000 01"),
            (Word::Settled(State::Rejected(422)), "01 06 01a6 0000 01"),
            (Word::Overtaken, "01 04 0000 0000 02"),
            (Word::Open, "02"),
            (Word::Taken, "06"),
            (Word::Forgotten, "03"),
            (Word::Declined(Why::NoTime), "04 04"),
            (Word::Arbiter(Arbiter::Log([0x11; 16])), "05 01 11111111111111111111111111111111"),
        ] {
            assert_eq!(word.to_bytes(&[]), bytes(text));
            assert_eq!(Word::parse(&bytes(&format!("{text}ff"))), Some((word, vec![])));
        }
        let (word, text) = (Word::Decided(State::Void), "01 04 0000 0001 0001000000000002");
        assert_eq!(word.to_bytes(&[IsdAs::new(1, 2)]), bytes(text));
        assert_eq!(Word::parse(&bytes(text)), Some((word, vec![IsdAs::new(1, 2)])));
        assert!(word.to_bytes(&[IsdAs(1); 200]).len() <= MAX_ANSWERED_REPLY);
    }

    #[test]
    fn a_peer_cannot_add_a_header_or_name_a_plain_message() {
        for key in ["k\r\nTessa-From: 1-11", " 1 k", ""] {
            let label = Question::Offer {
                about: about(key),
                kind: String::new(),
                is_bulk: false,
                listed_as: None,
                is_doubted: false,
            }
            .to_bytes();
            assert_eq!(Question::parse(&label), None, "{key:?}");
        }
    }

    proptest! {
        #[test]
        fn nothing_makes_the_parsers_panic(bytes in prop::collection::vec(0..6u8, 0..60)) {
            let _ = (Question::parse(&bytes), Word::parse(&bytes));
        }
    }
}
