//! The name that a message was sent to travels at the end of its label, as `name length:1 SEAL`.
//!
//! An earlier release would take that for a part of the label, so it goes only to a peer whose welcome says that it reads it.

use bytes::Bytes;
use tessa_trust::names::Name;

/// No text has its first byte.
const SEAL: &[u8] = b"\xffsent to name";

pub(crate) fn with_name(label: &[u8], name: &Name) -> Bytes {
    let name = name.to_string();
    [label, name.as_bytes(), &[name.len() as u8], SEAL].concat().into()
}

pub(crate) fn has_name(label: &[u8]) -> bool {
    split(label).is_some()
}

/// Takes it off the end of a label.
pub(crate) fn take_name(label: &mut Bytes) -> Option<Name> {
    let (start, name) = split(label)?;
    label.truncate(start);
    Some(name)
}

/// The name, and where it starts.
fn split(label: &[u8]) -> Option<(usize, Name)> {
    let (&len, rest) = label.strip_suffix(SEAL)?.split_last()?;
    let start = rest.len().checked_sub(len.into())?;
    Some((start, str::from_utf8(&rest[start..]).ok()?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_leaves_the_label_as_it_was() {
        let name: Name = "statements@BANKDEFF".parse().unwrap();
        for given in [&b""[..], b"\x01\x00\x00\x00\x01k", SEAL, &[b"\xff", SEAL].concat()] {
            let mut label = with_name(given, &name);
            assert_eq!([(); 2].map(|()| take_name(&mut label)), [Some(name.clone()), None]);
            assert_eq!(label, given);
        }
    }
}
