//! Durations as people write them.

use std::time::Duration;

/// The longest duration that is read: 500 years, which the clocks' nanoseconds can still hold.
const MAX_DURATION: Duration = Duration::from_secs(500 * 31_557_600);

/// Why a text is no duration.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum BadDuration {
    /// It is not numbers with units.
    #[error(transparent)]
    Syntax(#[from] humantime::DurationError),
    /// It is over the limit.
    #[error("it is longer than 500 years")]
    TooLong,
}

/// Reads a duration such as `500ms` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, BadDuration> {
    // humantime 2.4 panics where the carry of a sum overflows, so it gets one term at a time.
    let (mut rest, mut sum) = (text, Duration::ZERO);
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let next =
            rest[unit..].find(|c: char| c.is_ascii_digit()).map_or(rest.len(), |at| unit + at);
        sum = sum.saturating_add(humantime::parse_duration(&rest[..next])?);
        rest = &rest[next..];
        if sum > MAX_DURATION {
            return Err(BadDuration::TooLong);
        }
        if rest.is_empty() {
            return Ok(sum);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_sum_that_overflows_is_refused() {
        for text in [
            "18446744073709551615s1000ms",
            "500ms 18446744073709551615.5s",
            "9223372036854775807s 9223372036854775808s 1000000000ns",
            "501y",
        ] {
            assert_eq!(parse_duration(text), Err(BadDuration::TooLong), "{text}");
        }
    }

    proptest! {
        #[test]
        fn ordinary_durations_are_read_as_humantime_reads_them(
            text in "( ?[0-9]{1,2}(\\.[0-9])? ?(ns|µs|ms|s|min|h|days|x) ?){0,4}",
        ) {
            prop_assert_eq!(parse_duration(&text).ok(), humantime::parse_duration(&text).ok());
        }

        #[test]
        fn no_text_gives_more_than_the_limit(
            text in "(18446744073709551615|307445734561825860|1000|\\.5|ms|s|m|y| |é){0,8}",
        ) {
            prop_assert!(parse_duration(&text).unwrap_or_default() <= MAX_DURATION);
        }
    }
}
