//! The headers that travel with a message, and their form as the label of a plain one.
//!
//! That is empty, or `1 length:2 Content-Type length:2 Idempotency-Key`; a length of 0 means none.

use bytes::{Buf, BufMut, Bytes};
use hyper::HeaderMap;
use hyper::header::{CONTENT_TYPE, HeaderName};

use crate::settle::head;
use crate::settle::wire::{MAX_VALUE_BYTES, is_header_value};

const VERSION: u8 = 1;
pub(super) const KEY: HeaderName = HeaderName::from_static("idempotency-key");
static NAMES: [HeaderName; 2] = [CONTENT_TYPE, KEY];

/// Values for [`NAMES`], each empty or one that HTTP carries unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Label([String; 2]);

impl Label {
    pub fn new(kind: String, key: String) -> Label {
        Label([kind, key])
    }

    /// Takes them from a request.
    pub fn of(headers: &HeaderMap) -> Result<Label, String> {
        let mut label = Label::default();
        for (name, place) in NAMES.iter().zip(&mut label.0) {
            for value in headers.get_all(name) {
                if !std::mem::replace(place, checked(name, value.as_bytes())?).is_empty() {
                    return Err(format!("the header {name} is given twice"));
                }
            }
        }
        Ok(label)
    }

    /// The key alone, if it is good, of a request that may have other faults.
    pub fn key_of(headers: &HeaderMap) -> Label {
        let key = headers.get(KEY).and_then(|key| checked(&KEY, key.as_bytes()).ok());
        Label::new(String::new(), key.unwrap_or_default())
    }

    /// Reads the label of a message, whose sender may be any member.
    pub fn parse(mut bytes: &[u8]) -> Result<Label, String> {
        let (mut label, foreign) = (Label::default(), || "its label is not a gateway's".to_owned());
        match bytes.try_get_u8() {
            Err(_) => return Ok(label),
            Ok(VERSION) => {}
            Ok(other) => return Err(format!("its label has version {other}, not {VERSION}")),
        }
        for (name, place) in NAMES.iter().zip(&mut label.0) {
            let len = bytes.try_get_u16().map_err(|_| foreign())?;
            let value = bytes.split_off(..usize::from(len)).ok_or_else(foreign)?;
            if len > 0 {
                *place = checked(name, value)?;
            }
        }
        if bytes.is_empty() { Ok(label) } else { Err(foreign()) }
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = vec![VERSION];
        for value in &self.0 {
            bytes.put_u16(value.len() as u16);
            bytes.put_slice(value.as_bytes());
        }
        bytes.into()
    }

    /// The `Content-Type`, or nothing.
    pub fn kind(&self) -> &str {
        &self.0[0]
    }

    /// The `Idempotency-Key`.
    pub fn key(&self) -> Option<&str> {
        Some(&*self.0[1]).filter(|key| !key.is_empty())
    }
}

/// The lines of a [`head`] for a request's or a reply's `headers`. One that is repeated is a list (RFC 9110, section 5.3).
pub(super) fn travelling(headers: &HeaderMap) -> Result<String, String> {
    head::lines(|name| {
        let values =
            headers.get_all(name).iter().map(|it| it.as_bytes()).filter(|it| !it.is_empty());
        Some(Vec::from_iter(values).join(&b", "[..])).filter(|it| !it.is_empty())
    })
}

fn checked(name: &HeaderName, bytes: &[u8]) -> Result<String, String> {
    if !(1..=MAX_VALUE_BYTES).contains(&bytes.len()) {
        let len = bytes.len();
        return Err(format!(
            "the header {name} has {len} bytes, and may have 1 to {MAX_VALUE_BYTES}"
        ));
    }
    (str::from_utf8(bytes).ok().filter(|text| is_header_value(text)).map(str::to_owned))
        .ok_or_else(|| format!("the header {name} is not one line of text in UTF-8"))
}

#[cfg(test)]
mod tests {
    use hyper::header::HeaderValue;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_peer_cannot_add_a_header_of_its_own() {
        let forged = b"\x01\x00\x00\x00\x13k\r\nTessa-From: 1-11";
        assert!(Label::parse(forged).unwrap_err().contains("one line"));
    }

    proptest! {
        #[test]
        fn text_arrives_as_it_was_given(kind in "[!-~]{1,255}", key in r#"[é€"\\{}%][ -~]{0,99}x"#) {
            let values = [&kind, &key].map(|text| HeaderValue::from_bytes(text.as_bytes()).unwrap());
            let headers: HeaderMap = NAMES.iter().cloned().zip(values).collect();
            let label = Label::parse(&Label::of(&headers).unwrap().to_bytes()).unwrap();
            prop_assert_eq!((label.kind(), label.key()), (&*kind, Some(&*key)));
        }

        #[test]
        fn no_label_makes_the_parser_panic(bytes in prop::collection::vec(0..4u8, 0..12)) {
            let _ = Label::parse(&bytes);
        }
    }
}
