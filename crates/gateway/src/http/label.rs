//! The headers that travel with a message, as its label.
//!
//! A label is empty, or `1 length:2 Content-Type length:2 Idempotency-Key`; a length of 0 means none.

use bytes::{Buf, BufMut, Bytes};
use hyper::HeaderMap;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};

const VERSION: u8 = 1;
/// The longest value of each.
const MAX_VALUE_BYTES: usize = 255;
static NAMES: [HeaderName; 2] = [CONTENT_TYPE, HeaderName::from_static("idempotency-key")];

/// Values for [`NAMES`], each of 1 to [`MAX_VALUE_BYTES`] bytes of UTF-8 with no line break.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Label([Option<HeaderValue>; 2]);

impl Label {
    /// Takes them from a request.
    pub fn of(headers: &HeaderMap) -> Result<Label, String> {
        let mut label = Label::default();
        for (name, place) in NAMES.iter().zip(&mut label.0) {
            for value in headers.get_all(name) {
                if place.replace(checked(name, value.as_bytes())?).is_some() {
                    return Err(format!("the header {name} is given twice"));
                }
            }
        }
        Ok(label)
    }

    /// The key alone, if it is good, of a request that may have other faults.
    pub fn key_of(headers: &HeaderMap) -> Label {
        Label([
            None,
            headers.get(&NAMES[1]).and_then(|key| checked(&NAMES[1], key.as_bytes()).ok()),
        ])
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
            *place = (len > 0).then(|| checked(name, value)).transpose()?;
        }
        if bytes.is_empty() { Ok(label) } else { Err(foreign()) }
    }

    pub fn to_bytes(&self) -> Bytes {
        if *self == Label::default() {
            return Bytes::new();
        }
        let mut bytes = Vec::with_capacity(128);
        bytes.put_u8(VERSION);
        for value in self.0.iter().map(|value| value.as_ref().map_or(&[][..], |it| it.as_bytes())) {
            bytes.put_u16(value.len() as u16);
            bytes.put_slice(value);
        }
        bytes.into()
    }

    pub fn headers(&self) -> impl Iterator<Item = (HeaderName, HeaderValue)> {
        NAMES.iter().zip(&self.0).filter_map(|(name, value)| Some((name.clone(), value.clone()?)))
    }

    /// The `Idempotency-Key`.
    pub fn key(&self) -> Option<String> {
        self.0[1].as_ref().map(|key| String::from_utf8_lossy(key.as_bytes()).into_owned())
    }
}

fn checked(name: &HeaderName, bytes: &[u8]) -> Result<HeaderValue, String> {
    if !(1..=MAX_VALUE_BYTES).contains(&bytes.len()) {
        let len = bytes.len();
        return Err(format!(
            "the header {name} has {len} bytes, and may have 1 to {MAX_VALUE_BYTES}"
        ));
    }
    // HTTP drops the blanks around a value, so two such keys would be one to the application.
    let text = str::from_utf8(bytes).ok().filter(|text| *text == text.trim_ascii());
    (text.and_then(|text| HeaderValue::from_bytes(text.as_bytes()).ok()))
        .ok_or_else(|| format!("the header {name} is not one line of text in UTF-8"))
}

#[cfg(test)]
mod tests {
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
            prop_assert_eq!(label.headers().collect::<HeaderMap>(), headers);
            prop_assert_eq!(label.key(), Some(key));
        }

        #[test]
        fn no_label_makes_the_parser_panic(bytes in prop::collection::vec(0..4u8, 0..12)) {
            let _ = Label::parse(&bytes);
        }
    }
}
