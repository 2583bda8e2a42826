//! What an application says to a call, beyond its short reply.

use bytes::{Buf, BufMut, Bytes};

use crate::{IsdAs, Networks};

/// The longest body of an answer: 16 KiB, which hold a pacs.002 of about 50 transactions.
pub const MAX_ANSWER: usize = 16 << 10;
/// The longest type, and the longest reason why an answer is missing.
const MAX_TEXT: usize = u8::MAX as usize;

/// An application's answer, or why that is not there. Either way, the call was acknowledged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It is there, intact.
    #[non_exhaustive]
    Given {
        /// Its media type, which may be empty.
        kind: String,
        /// At most [`MAX_ANSWER`] bytes.
        body: Bytes,
        /// Those of the paths that it came by. Empty until it has come.
        networks: Networks,
    },
    /// The application gave one, which is not here, for this cause and reason.
    Missing(Missing, String),
}

/// Why an answer is not there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// Its body or its type was over the limit.
    TooLong = 1,
    /// It did not come whole from the application.
    Unreadable,
    /// One end had no room for it.
    NoRoom,
    /// No path is allowed by both ends' policies.
    NoSharedPath,
    /// It did not get through in time.
    Undelivered,
}

impl Missing {
    const ALL: [Missing; 5] = {
        use Missing::*;
        [TooLong, Unreadable, NoRoom, NoSharedPath, Undelivered]
    };

    /// Whether the answer may come if it is asked for again.
    pub fn may_pass(self) -> bool {
        !matches!(self, Missing::TooLong | Missing::Unreadable)
    }
}

impl Answer {
    /// One with a longer body than [`MAX_ANSWER`], or a longer type than 255 bytes, is [`Missing::TooLong`].
    pub fn new(kind: impl Into<String>, body: impl Into<Bytes>) -> Answer {
        let (kind, body) = (kind.into(), body.into());
        let (what, limit) = match (kind.len(), body.len()) {
            (..=MAX_TEXT, ..=MAX_ANSWER) => {
                return Answer::Given { kind, body, networks: Networks::new() };
            }
            (_, ..=MAX_ANSWER) => ("type", MAX_TEXT),
            _ => ("body", MAX_ANSWER),
        };
        let why = format!("the answer's {what} is over the limit of {limit} bytes");
        Answer::Missing(Missing::TooLong, why)
    }

    pub(super) fn by_way_of(mut self, crossed: impl IntoIterator<Item = IsdAs>) -> Answer {
        if let Answer::Given { networks, .. } = &mut self {
            networks.clear();
            for network in crossed {
                if !networks.contains(&network) && networks.len() < usize::from(u8::MAX) {
                    networks.push(network);
                }
            }
        }
        self
    }

    /// Appends its bytes, to be sent or stored. Every later release reads them. A reason is cut to 255 bytes.
    pub fn write(&self, out: &mut Vec<u8>) {
        let (code, text) = match self {
            Answer::Given { kind, .. } => (0, kind),
            Answer::Missing(cause, why) => (*cause as u8, why),
        };
        let text = (0..=MAX_TEXT.min(text.len())).rev().find_map(|len| text.get(..len));
        let text = text.unwrap_or_default();
        out.extend([code, text.len() as u8]);
        out.put_slice(text.as_bytes());
        if let Answer::Given { body, networks, .. } = self {
            out.put_u8(networks.len().try_into().expect("no more are noted"));
            networks.iter().for_each(|network| out.put_u64(network.0));
            out.put_u16(body.len().try_into().expect("it was checked"));
            out.put_slice(body);
        }
    }

    /// Takes what [`write`](Self::write) wrote from the start of `bytes`.
    pub fn read(bytes: &mut &[u8]) -> Option<Answer> {
        let (code, len) = (bytes.try_get_u8().ok()?, bytes.try_get_u8().ok()?);
        let text = str::from_utf8(bytes.split_off(..usize::from(len))?).ok()?;
        if code != 0 {
            let cause = Missing::ALL.into_iter().find(|&it| it as u8 == code);
            return Some(Answer::Missing(cause.unwrap_or(Missing::Undelivered), text.to_owned()));
        }
        let networks = (0..bytes.try_get_u8().ok()?).map(|_| bytes.try_get_u64().ok().map(IsdAs));
        let networks = networks.collect::<Option<Networks>>()?;
        let len = usize::from(bytes.try_get_u16().ok()?);
        Some(Answer::new(text, Bytes::copy_from_slice(bytes.split_off(..len)?)).by_way_of(networks))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn again(answer: &Answer) -> Answer {
        let mut bytes = Vec::new();
        answer.write(&mut bytes);
        Answer::read(&mut &bytes[..]).unwrap()
    }

    #[test]
    fn an_answer_is_whole_up_to_its_limits_and_flagged_past_them() {
        let longest = Answer::new("t".repeat(255), vec![7; MAX_ANSWER]).by_way_of([IsdAs(1); 2]);
        assert!(matches!(&longest, Answer::Given { networks, .. } if networks.len() == 1));
        assert_eq!(again(&longest), longest);
        for over in [Answer::new("t".repeat(256), "b"), Answer::new("", vec![7; MAX_ANSWER + 1])] {
            assert!(matches!(again(&over), Answer::Missing(Missing::TooLong, _)));
        }
        let missing = |count| Answer::Missing(Missing::NoSharedPath, "é".repeat(count));
        assert_eq!(again(&missing(200)), missing(127));
    }

    #[test]
    fn the_bytes_are_those_of_the_protocol() {
        let bytes = b"\0\x01t\x01\0\x01\0\0\0\0\0\x02\0\x02ok";
        let answer = Answer::new("t", "ok").by_way_of([IsdAs::new(1, 2)]);
        assert_eq!(Answer::read(&mut &bytes[..]), Some(answer));
    }

    proptest! {
        #[test]
        fn whatever_is_read_can_be_stored(bytes in prop::collection::vec(0..3u8, 0..40)) {
            if let Some(answer) = Answer::read(&mut &bytes[..]) {
                prop_assert_eq!(again(&answer), answer);
            }
        }
    }
}
