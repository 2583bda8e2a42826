//! Reads protobuf fields in place.
//!
//! Generated decoders allocate for every peer entry and cannot say where a field lay, and a
//! segment needs both: it is mostly peer entries, and its signatures cover the original bytes.

use super::Malformed;

/// A field's value. Fixed-width fields, which no message here uses, read as `Other`.
#[derive(Clone, Copy)]
pub(crate) enum Value<'a> {
    Number(u64),
    Bytes(&'a [u8]),
    Other,
}

/// The fields of one message, with their numbers. Ends after the first error.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Iterator for Fields<'a> {
    type Item = Result<(u64, Value<'a>), Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        let field = self.field();
        if field.is_none() {
            self.0 = &[];
        }
        Some(field.ok_or(Malformed::Encoding))
    }
}

impl<'a> Fields<'a> {
    #[inline]
    fn field(&mut self) -> Option<(u64, Value<'a>)> {
        let tag = self.varint()?;
        let value = match tag & 7 {
            0 => Value::Number(self.varint()?),
            2 => {
                let length = usize::try_from(self.varint()?).ok()?;
                Value::Bytes(self.0.split_off(..length)?)
            }
            1 => self.0.split_off(..8).map(|_| Value::Other)?,
            5 => self.0.split_off(..4).map(|_| Value::Other)?,
            _ => return None,
        };
        Some((tag >> 3, value))
    }

    #[inline]
    fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }
}

/// Fields 1 to `N` of a message that repeats none of them.
pub(crate) struct Record<'a, const N: usize>([Value<'a>; N]);

impl<'a, const N: usize> Record<'a, N> {
    #[inline]
    pub fn read(message: &'a [u8]) -> Result<Self, Malformed> {
        let mut values = [Value::Other; N];
        for field in Fields(message) {
            let (number, value) = field?;
            if let Some(slot) = values.get_mut((number as usize).wrapping_sub(1)) {
                *slot = value;
            }
        }
        Ok(Record(values))
    }

    /// A number, 0 if absent, that must fit `T`.
    #[inline]
    pub fn number<T: TryFrom<u64>>(&self, field: usize) -> Result<T, Malformed> {
        let number = if let Value::Number(number) = self.0[field - 1] { number } else { 0 };
        T::try_from(number).map_err(|_| Malformed::OutOfRange)
    }

    /// Bytes or a nested message, empty if absent.
    #[inline]
    pub fn bytes(&self, field: usize) -> &'a [u8] {
        if let Value::Bytes(bytes) = self.0[field - 1] { bytes } else { &[] }
    }
}

/// Every occurrence of the nested message `number`.
pub(crate) fn repeated(
    message: &[u8],
    number: u64,
) -> impl Iterator<Item = Result<&[u8], Malformed>> {
    Fields(message).filter_map(move |field| match field {
        Ok((found, Value::Bytes(bytes))) if found == number => Some(Ok(bytes)),
        Ok(_) => None,
        Err(error) => Some(Err(error)),
    })
}
