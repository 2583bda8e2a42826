//! Just enough of the protobuf encoding to read a message's fields.

/// A message's fields, by number.
pub struct Message<'a>(Vec<(u64, Value<'a>)>);

#[derive(Clone, Copy)]
enum Value<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

impl<'a> Message<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Option<Message<'a>> {
        let mut fields = Vec::new();
        while !bytes.is_empty() {
            let tag = varint(&mut bytes)?;
            let length = match tag & 7 {
                0 => {
                    fields.push((tag >> 3, Value::Number(varint(&mut bytes)?)));
                    continue;
                }
                1 => 8,
                2 => usize::try_from(varint(&mut bytes)?).ok()?,
                5 => 4,
                _ => return None,
            };
            fields.push((tag >> 3, Value::Bytes(bytes.split_off(..length)?)));
        }
        Some(Message(fields))
    }

    /// An integer field; 0 if it is absent.
    pub fn number(&self, field: u64) -> u64 {
        let number = |(number, value): &(u64, Value)| match value {
            Value::Number(value) if *number == field => Some(*value),
            _ => None,
        };
        self.0.iter().rev().find_map(number).unwrap_or(0)
    }

    /// Each value of a repeated field of bytes or messages.
    pub fn all(&self, field: u64) -> impl Iterator<Item = &'a [u8]> + '_ {
        self.0.iter().filter_map(move |(number, value)| match value {
            Value::Bytes(bytes) if *number == field => Some(*bytes),
            _ => None,
        })
    }

    /// A field of bytes; empty if it is absent.
    pub fn bytes(&self, field: u64) -> &'a [u8] {
        self.all(field).last().unwrap_or_default()
    }

    pub fn message(&self, field: u64) -> Option<Message<'a>> {
        Message::parse(self.bytes(field))
    }
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let length = bytes.iter().take(10).position(|byte| byte & 0x80 == 0)? + 1;
    Some(bytes.split_off(..length)?.iter().rev().fold(0, |n, byte| n << 7 | u64::from(byte & 0x7f)))
}
