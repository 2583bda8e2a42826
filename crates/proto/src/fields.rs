//! Reads protobuf fields in place.
//!
//! Generated decoders allocate for every peer entry and cannot say where a field lay, and a
//! segment needs both: it is mostly peer entries, and its signatures cover the original bytes.

/// Why a field cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldError {
    /// Not protobuf, or cut short.
    Encoding,
    /// A number does not fit its type.
    OutOfRange,
}

/// A field's value.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    /// A varint.
    Number(u64),
    /// Bytes, a string or a nested message.
    Bytes(&'a [u8]),
    /// Eight bytes.
    Fixed64(u64),
    /// Four bytes, which no message here uses.
    Other,
}

/// The fields of one message, with their numbers. Ends after the first error.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Iterator for Fields<'a> {
    type Item = Result<(u64, Value<'a>), FieldError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        let field = self.field();
        if field.is_none() {
            self.0 = &[];
        }
        Some(field.ok_or(FieldError::Encoding))
    }
}

impl<'a> Fields<'a> {
    #[inline(always)]
    fn field(&mut self) -> Option<(u64, Value<'a>)> {
        let tag = self.varint()?;
        let value = match tag & 7 {
            0 => Value::Number(self.varint()?),
            2 => {
                let length = usize::try_from(self.varint()?).ok()?;
                Value::Bytes(self.0.split_off(..length)?)
            }
            1 => Value::Fixed64(u64::from_le_bytes(self.0.split_off(..8)?.try_into().ok()?)),
            5 => self.0.split_off(..4).map(|_| Value::Other)?,
            _ => return None,
        };
        Some((tag >> 3, value))
    }

    #[inline(always)]
    fn varint(&mut self) -> Option<u64> {
        let first = *self.0.split_off_first()?;
        if first < 0x80 {
            return Some(first.into());
        }
        let mut value = u64::from(first & 0x7f);
        for shift in (7..64).step_by(7) {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return (shift < 63 || byte < 2).then_some(value);
            }
        }
        None
    }
}

/// Fields 1 to `N` of a message that repeats none of them.
pub struct Record<'a, const N: usize>([Value<'a>; N]);

impl<'a, const N: usize> Record<'a, N> {
    /// Reads a message. Later fields are passed over.
    #[inline]
    pub fn read(message: &'a [u8]) -> Result<Self, FieldError> {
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
    pub fn number<T: TryFrom<u64>>(&self, field: usize) -> Result<T, FieldError> {
        let number = if let Value::Number(number) = self.0[field - 1] { number } else { 0 };
        T::try_from(number).map_err(|_| FieldError::OutOfRange)
    }

    /// Bytes or a nested message, empty if absent.
    #[inline]
    pub fn bytes(&self, field: usize) -> &'a [u8] {
        if let Value::Bytes(bytes) = self.0[field - 1] { bytes } else { &[] }
    }
}

/// Every occurrence of the nested message `number`.
pub fn repeated(message: &[u8], number: u64) -> impl Iterator<Item = Result<&[u8], FieldError>> {
    Fields(message).filter_map(move |field| match field {
        Ok((found, Value::Bytes(bytes))) if found == number => Some(Ok(bytes)),
        Ok(_) => None,
        Err(error) => Some(Err(error)),
    })
}
