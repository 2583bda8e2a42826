//! Walks and writes DER, keeping the bytes as they were received.
//!
//! Typed X.509 and CMS decoders sort SETs, and other implementations sign unsorted ones, so a
//! re-encoded structure may no longer verify. The `der` crate decodes tags, lengths and values.

use std::time::Duration;

use der::asn1::{GeneralizedTime, ObjectIdentifier, UtcTime};
use der::{Decode, Encode, Header, Length, Reader, SliceReader};
use tessa_clock::Wall;

use crate::error::{FormatError, require};

pub const BOOLEAN: u8 = 0x01;
pub const INTEGER: u8 = 0x02;
pub const BIT_STRING: u8 = 0x03;
pub const OCTET_STRING: u8 = 0x04;
const OID: u8 = 0x06;
pub const UTF8_STRING: u8 = 0x0c;
pub const PRINTABLE_STRING: u8 = 0x13;
pub const SEQUENCE: u8 = 0x30;
pub const SET: u8 = 0x31;
const UTC_TIME: u8 = 0x17;

/// The tag of the constructed field `[number]`.
pub const fn field(number: u8) -> u8 {
    0xa0 | number
}

/// An object identifier from its dotted form.
pub const fn oid(dotted: &str) -> ObjectIdentifier {
    ObjectIdentifier::new_unwrap(dotted)
}

/// The unread part of a run of DER values.
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    /// The inside of the one SEQUENCE that `raw` consists of.
    pub fn sequence(raw: &'a [u8]) -> Result<Cursor<'a>, FormatError> {
        let mut outer = Cursor(raw);
        let inner = outer.enter(SEQUENCE)?;
        outer.finish()?;
        Ok(inner)
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    pub fn finish(self) -> Result<(), FormatError> {
        require(self.is_empty(), "unexpected data after the last field")
    }

    pub fn next_is(self, tag: u8) -> bool {
        self.0.first() == Some(&tag)
    }

    /// The next value with its tag and length.
    pub fn whole(&mut self) -> Result<&'a [u8], FormatError> {
        let before = self.0;
        self.inside()?;
        Ok(&before[..before.len() - self.0.len()])
    }

    /// The next value without its tag and length.
    fn inside(&mut self) -> Result<&'a [u8], FormatError> {
        // Most values of a certificate are short ones of these kinds, and every start reads them all.
        if let [SEQUENCE | SET | OID | OCTET_STRING | UTF8_STRING, length @ ..0x80, rest @ ..] =
            self.0
            && let Some((inside, rest)) = rest.split_at_checked(usize::from(*length))
        {
            self.0 = rest;
            return Ok(inside);
        }
        let mut reader = SliceReader::new(self.0)?;
        let length = Header::decode(&mut reader)?.length;
        let inside = reader.read_slice(length)?;
        self.0 = &self.0[usize::try_from(reader.position())?..];
        Ok(inside)
    }

    /// The inside of the next value, which must have this tag.
    pub fn enter(&mut self, tag: u8) -> Result<Cursor<'a>, FormatError> {
        require(self.next_is(tag), "a field is missing or has the wrong type")?;
        self.inside().map(Cursor)
    }

    /// The inside of the next value, if it has this tag.
    pub fn optional(&mut self, tag: u8) -> Result<Option<Cursor<'a>>, FormatError> {
        self.next_is(tag).then(|| self.enter(tag)).transpose()
    }

    pub fn read<T: Decode<'a>>(&mut self) -> Result<T, FormatError> {
        Ok(T::from_der(self.whole()?)?)
    }

    /// A BIT STRING of whole bytes.
    pub fn bits(&mut self) -> Result<&'a [u8], FormatError> {
        let bits = self.enter(BIT_STRING)?.0;
        bits.strip_prefix(&[0]).ok_or(FormatError::Rule("a bit string is not whole bytes"))
    }

    pub fn text(&mut self) -> Result<&'a str, FormatError> {
        let tag = if self.next_is(PRINTABLE_STRING) { PRINTABLE_STRING } else { UTF8_STRING };
        str::from_utf8(self.enter(tag)?.0).map_err(|_| FormatError::Rule("text is not UTF-8"))
    }

    pub fn time(&mut self) -> Result<Wall, FormatError> {
        let since_epoch = match self.next_is(UTC_TIME) {
            true => self.read::<UtcTime>()?.to_unix_duration(),
            false => self.read::<GeneralizedTime>()?.to_unix_duration(),
        };
        Ok(Wall::from_secs(since_epoch.as_secs()))
    }

    /// Every element of the next SEQUENCE or SET.
    pub fn list<T>(
        &mut self,
        tag: u8,
        mut element: impl FnMut(&mut Cursor<'a>) -> Result<T, FormatError>,
    ) -> Result<Vec<T>, FormatError> {
        let (mut inside, mut list) = (self.enter(tag)?, Vec::new());
        while !inside.is_empty() {
            list.push(element(&mut inside)?);
        }
        Ok(list)
    }
}

/// The DER of a value that we made ourselves.
pub fn encode(value: impl Encode) -> Vec<u8> {
    value.to_der().expect("our own values are far below DER's size limit")
}

/// A value with this tag around the joined `parts`.
pub fn wrap<P: AsRef<[u8]>>(tag: u8, parts: impl IntoIterator<Item = P>) -> Vec<u8> {
    let mut inside = Vec::new();
    parts.into_iter().for_each(|part| inside.extend_from_slice(part.as_ref()));
    let length = Length::try_from(inside.len()).expect("far below DER's size limit");
    [vec![tag], encode(length), inside].concat()
}

pub fn sequence(parts: &[&[u8]]) -> Vec<u8> {
    wrap(SEQUENCE, parts)
}

pub fn bits(bytes: &[u8]) -> Vec<u8> {
    wrap(BIT_STRING, [&[0], bytes])
}

pub fn generalized_time(time: Wall) -> Vec<u8> {
    let time = GeneralizedTime::from_unix_duration(Duration::from_secs(time.as_secs()));
    encode(time.expect("the wall clock ends before the year 9999"))
}

/// A time as X.509 has it: UTCTime up to 2049.
pub fn certificate_time(time: Wall) -> Vec<u8> {
    UtcTime::from_unix_duration(Duration::from_secs(time.as_secs()))
        .map_or_else(|_| generalized_time(time), encode)
}
