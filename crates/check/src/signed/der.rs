//! Just enough of DER to walk certificates and TRCs.

/// One encoded value.
#[derive(Clone, Copy)]
pub struct Der<'a> {
    pub tag: u8,
    /// With tag and length.
    pub whole: &'a [u8],
    pub content: &'a [u8],
}

const UTC_TIME: u8 = 0x17;

impl<'a> Der<'a> {
    /// The values that follow each other in `bytes`.
    pub fn all(mut bytes: &'a [u8]) -> Option<Vec<Der<'a>>> {
        let mut values = Vec::new();
        while let [tag, first, rest @ ..] = bytes {
            let extra = if *first < 0x80 { 0 } else { usize::from(first & 0x7f) };
            let digits = rest.get(..extra).filter(|digits| digits.len() <= 3)?;
            let length = if extra == 0 { u64::from(*first) } else { big_endian(digits) } as usize;
            let whole = bytes.split_off(..2 + extra + length)?;
            values.push(Der { tag: *tag, whole, content: &whole[2 + extra..] });
        }
        bytes.is_empty().then_some(values)
    }

    /// The first value in `bytes`.
    pub fn first(bytes: &'a [u8]) -> Option<Der<'a>> {
        Der::all(bytes)?.first().copied()
    }

    /// The value found by taking these children in turn.
    pub fn at(self, path: &[usize]) -> Option<Der<'a>> {
        path.iter().try_fold(self, |value, i| value.children()?.get(*i).copied())
    }

    pub fn children(self) -> Option<Vec<Der<'a>>> {
        Der::all(self.content)
    }

    pub fn integer(self) -> u64 {
        big_endian(self.content)
    }

    /// A bit string's bytes.
    pub fn bits(self) -> Option<&'a [u8]> {
        self.content.get(1..)
    }

    /// A time, in Unix seconds.
    pub fn time(self) -> Option<u64> {
        let century = if self.tag == UTC_TIME { "20" } else { "" };
        let text = format!("{century}{}", str::from_utf8(self.content).ok()?);
        let number = |from: usize, to| text.get(from..to)?.parse::<u64>().ok();
        let (year, month, day) = (number(0, 4)?, number(4, 6)?, number(6, 8)?);
        // Years are counted from March, which puts the leap day last.
        let (year, month) =
            if month > 2 { (year, month - 3) } else { (year.checked_sub(1)?, month + 9) };
        let days = year * 365 + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5 + day;
        let hours = days.checked_sub(719_469)? * 24 + number(8, 10)?;
        Some((hours * 60 + number(10, 12)?) * 60 + number(12, 14)?)
    }
}

fn big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |n, byte| n << 8 | u64::from(*byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_of_time_are_read() {
        assert_eq!(Der::first(b"\x17\x0d240229120000Z").unwrap().time(), Some(1_709_208_000));
        assert_eq!(Der::first(b"\x18\x0f19700101000001Z").unwrap().time(), Some(1));
    }
}
