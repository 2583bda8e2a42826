//! Counts what an envelope would decode to, without decoding it.
//!
//! An element of a repeated field may be two bytes on the wire, and a whole structure in memory.

use crate::fields::{FieldError, Fields, Value};

/// A field that has a length: its number, whether it is repeated, and for a message its shape.
type Field = (u64, bool, Option<usize>);

/// The shapes of all messages, the envelope's first. No message contains itself.
const SHAPES: &[&[Field]] = include!(concat!(env!("OUT_DIR"), "/shapes.rs"));

/// How many messages and byte strings the repeated fields of an encoded envelope hold, at any depth.
pub fn in_envelope(envelope: &[u8]) -> Result<usize, FieldError> {
    count(envelope, SHAPES[0])
}

fn count(message: &[u8], shape: &[Field]) -> Result<usize, FieldError> {
    let mut elements = 0;
    for field in Fields(message) {
        if let (number, Value::Bytes(bytes)) = field?
            && let Some(&(_, is_repeated, inner)) = shape.iter().find(|it| it.0 == number)
        {
            elements += usize::from(is_repeated);
            elements += inner.map_or(Ok(0), |inner| count(bytes, SHAPES[inner]))?;
        }
    }
    Ok(elements)
}
