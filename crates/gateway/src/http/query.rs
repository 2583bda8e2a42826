//! Reads what follows the `?` of a request.

use std::time::{Duration, SystemTime};

use tessa_clock::Wall;
use tessa_endpoint::{Address, DEFAULT_TIMEOUT, Deadline, IsdAs, Name};

use crate::log::{Position, Seq};
use crate::settle::wire::is_header_value;
use crate::settle::{EVERY_TRY, Key, MAX_OFFERING, State, deadline_at, deadline_text, system_time};

/// The most instances of one receiver.
const MAX_RECEIVERS: usize = 8;
/// The longest `timeout` and `wait`. It bounds how long a stop takes.
const MAX_TIMEOUT: Duration = MAX_OFFERING;

/// The parameters of `POST /v1/messages`.
pub(super) const OF_POST: &[&str] =
    &["to", "timeout", "deadline", "protected", "wait", "after", "priority"];

#[derive(Debug, Default, PartialEq)]
pub(super) struct Query {
    pub to: Vec<Address>,
    /// Given as `to`, in place of addresses.
    pub name: Option<Name>,
    timeout: Option<Duration>,
    pub deadline: Option<Wall>,
    pub protected: Option<bool>,
    pub wait: Option<Duration>,
    /// A key, or for `/v1/outcomes` a record's number.
    pub after: Option<String>,
    pub is_bulk: Option<bool>,
    pub only_stored: Option<bool>,
    pub is_forced: Option<bool>,
    pub from: Option<IsdAs>,
    pub outcome: Option<State>,
}

impl Query {
    /// Takes only the parameters in `names`.
    pub fn parse(text: &str, names: &[&str]) -> Result<Query, String> {
        let mut query = Query::default();
        for (name, value) in form_urlencoded::parse(text.as_bytes()) {
            if !names.contains(&&*name) {
                let known = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
                return Err(format!("{name:?} is not a parameter; this request takes {known}"));
            }
            // The operator names a try by the deadline that is shown for it, and a DELETE is a try of its own.
            match name == "deadline"
                && names.contains(&"outcome")
                && value == deadline_text(EVERY_TRY)
            {
                true => query.deadline = Some(EVERY_TRY),
                false => query.set(&name, &value)?,
            }
        }
        query.checked()
    }

    /// Reads the parameter `name` alone, whatever is wrong with the others.
    pub fn only(text: &str, name: &str) -> Result<Query, String> {
        let mut query = Query::default();
        for (_, value) in form_urlencoded::parse(text.as_bytes()).filter(|(it, _)| it == name) {
            query.set(name, &value)?;
        }
        query.checked()
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        let named = |error: &dyn std::fmt::Display| format!("{name}: {error}");
        let is_repeat = match name {
            "to" if self.name.is_some() || value.contains('@') && !self.to.is_empty() => {
                return Err("to is one name, or else addresses".to_owned());
            }
            "to" if value.contains('@') => {
                self.name.replace(value.parse().map_err(|it| named(&it))?).is_some()
            }
            "to" => {
                let or_name =
                    |it| named(&format_args!("{it}, or a name such as payments@BANKDEFF"));
                self.to.push(value.parse().map_err(or_name)?);
                false
            }
            "timeout" => self.timeout.replace(duration(name, value, false)?).is_some(),
            "wait" => self.wait.replace(duration(name, value, true)?).is_some(),
            "deadline" => self.deadline.replace(deadline(value)?).is_some(),
            "protected" => self.protected.replace(switch(name, value)?).is_some(),
            "stored" => self.only_stored.replace(switch(name, value)?).is_some(),
            "force" => self.is_forced.replace(switch(name, value)?).is_some(),
            "after" => self.after.replace(value.to_owned()).is_some(),
            "priority" => self.is_bulk.replace(is_bulk(value)?).is_some(),
            "from" => self.from.replace(value.parse().map_err(|it| named(&it))?).is_some(),
            "outcome" => self.outcome.replace(outcome(value)?).is_some(),
            _ => unreachable!("only known names are passed"),
        };
        if is_repeat { Err(format!("{name} is given twice")) } else { Ok(()) }
    }

    fn checked(self) -> Result<Query, String> {
        match self.to.len() {
            0..=MAX_RECEIVERS => Ok(self),
            count => Err(format!("to is given {count} times, and the limit is {MAX_RECEIVERS}")),
        }
    }

    /// A record's number, and its position if the request gives that.
    pub fn after_record(&self) -> Result<(Seq, Option<Position>), String> {
        let after = self.after.as_deref().unwrap_or("0");
        match (after.parse::<Position>(), after.parse()) {
            (Ok(position), _) => Ok((position.seq, Some(position))),
            (_, Ok(seq)) => Ok((seq, None)),
            _ => Err(format!("after is {after:?}; give 0, or the last reply's position")),
        }
    }

    /// What the message with the key `own` follows, if the request says. An empty `after` names none.
    pub fn after_key(&self, own: &Key) -> Result<Option<Option<Key>>, String> {
        match self.after.as_deref() {
            None => Ok(None),
            Some("") => Ok(Some(None)),
            Some(key) if key == &*own.name => Err("after names this message's own key".to_owned()),
            Some(key) if is_header_value(key) => Ok(Some(Some(Key::sent(key)))),
            Some(key) => Err(format!("after is {key:?}; give an Idempotency-Key, percent-encoded")),
        }
    }

    pub fn has_receiver(&self) -> bool {
        !self.to.is_empty() || self.name.is_some()
    }

    /// Whether the message goes to the outbox.
    pub fn is_stored(&self, began: Deadline) -> bool {
        let is_far = |deadline| Deadline::at_wall(system_time(deadline)) > began + MAX_OFFERING;
        self.timeout.is_none() && self.deadline.is_some_and(is_far)
    }

    /// When offering stops unless the message is stored, for a body of `len` bytes.
    pub fn ends(&self, began: Deadline, len: usize) -> Deadline {
        let usual = DEFAULT_TIMEOUT + Duration::from_secs(len as u64 >> 20);
        match self.deadline.map(|deadline| Deadline::at_wall(system_time(deadline))) {
            Some(deadline) => deadline.min(began + self.timeout.unwrap_or(MAX_TIMEOUT)),
            None => began + self.timeout.unwrap_or(usual),
        }
    }
}

fn duration(name: &str, text: &str, may_be_zero: bool) -> Result<Duration, String> {
    let time = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => tessa_clock::parse_duration(text).ok(),
    };
    time.filter(|time| (may_be_zero || !time.is_zero()) && *time <= MAX_TIMEOUT).ok_or_else(|| {
        let (least, most) =
            (if may_be_zero { "" } else { "more than 0 and " }, MAX_TIMEOUT.as_secs());
        format!("{name} is {text:?}; give {least}at most {most} seconds, as in 2.5 or 500ms")
    })
}

fn deadline(text: &str) -> Result<Wall, String> {
    deadline_at(time(text)?)
        .ok_or_else(|| format!("deadline is {text:?}; give one before the year 2554"))
}

fn outcome(text: &str) -> Result<State, String> {
    match text {
        "acknowledged" => Ok(State::Acknowledged),
        "rejected" => Ok(State::Rejected(422)),
        "not_sent" => Ok(State::Void),
        _ => Err(format!("outcome is {text:?}; give acknowledged, rejected or not_sent")),
    }
}

/// RFC 3339. A `+` that was not escaped has become a blank.
fn time(text: &str) -> Result<SystemTime, String> {
    let read = || {
        let text = &text.to_ascii_uppercase();
        let (local, zone) = text.split_at_checked(text.len().checked_sub(6)?)?;
        let (sign, zone) = zone.split_at_checked(1)?;
        if !["+", " ", "-"].contains(&sign) {
            return humantime::parse_rfc3339(text).ok();
        }
        let [local, zone] = [format!("{local}Z"), format!("1970-01-01T{zone}:00Z")]
            .map(|text| humantime::parse_rfc3339(&text).ok());
        let offset = zone?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        if sign == "-" { local?.checked_add(offset) } else { local?.checked_sub(offset) }
    };
    read().ok_or_else(|| {
        format!("deadline is {text:?}; give a time such as 2030-01-31T12:00:05.250Z")
    })
}

fn is_bulk(text: &str) -> Result<bool, String> {
    match &*text.to_ascii_lowercase() {
        "bulk" => Ok(true),
        "normal" => Ok(false),
        _ => Err(format!("priority is {text:?}; give normal or bulk")),
    }
}

fn switch(name: &str, text: &str) -> Result<bool, String> {
    match &*text.to_ascii_lowercase() {
        "" | "1" | "true" => Ok(true),
        "0" | "false" => Ok(false),
        _ => Err(format!("{name} is {text:?}; give true or false")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: &str = "to=1-ff00:0:110,[::1]:4000/0";

    fn parse(text: &str) -> Result<Query, String> {
        Query::parse(text, OF_POST)
    }

    #[test]
    fn a_query_is_read_whether_or_not_it_is_escaped() {
        let escaped =
            "to=1-ff00%3A0%3A110%2C%5B%3A%3A1%5D%3A4000%2F0&timeout=2500ms&protected=True";
        let query = parse(&format!("{TO}&timeout=2.5&protected")).unwrap();
        assert_eq!(
            (query.timeout, query.protected),
            (Some(Duration::from_millis(2500)), Some(true))
        );
        assert_eq!(parse(escaped), Ok(query));
    }

    #[test]
    fn a_deadline_is_read_in_any_zone() {
        let noon = Some(SystemTime::UNIX_EPOCH + Duration::from_millis(1_896_091_200_250));
        for time in
            ["12:00:00.25z", "12:00:00.250000+00:00", "17:30:00.25%2B05:30", "04:00:00.25-08:00"]
        {
            let query = parse(&format!("{TO}&deadline=2030-01-31T{time}"));
            assert_eq!(query.unwrap().deadline.map(system_time), noon, "{time}");
        }
        assert_eq!(time("2030-01-31t12:00:00.25z").ok(), noon);
        for time in ["", "5", "2030-01-31", "2030-01-31T12:00:00", "2030-01-31T12:00:00+5:30"] {
            assert!(
                parse(&format!("{TO}&deadline={time}")).unwrap_err().starts_with("deadline is")
            );
        }
    }

    proptest::proptest! {
        #[test]
        fn no_deadline_makes_the_parser_panic(
            text in "[0-9]{4}-[01][0-9]-[0-3][0-9]T[0-2][0-9]:[0-6][0-9]:[0-6][0-9][-+.:Zé0-9]{0,40}"
        ) {
            let _ = time(&text).map(Deadline::at_wall);
        }
    }

    #[test]
    fn each_mistake_is_named() {
        for timeout in ["0", "-1", "NaN", "inf", "1e99", "61", "soon", ""] {
            let error = parse(&format!("{TO}&timeout={timeout}")).unwrap_err();
            assert!(error.starts_with("timeout is"), "{error}");
        }
        for (query, words) in [
            ("wait=61".to_owned(), "at most 60"),
            ("from=1-1".to_owned(), "not a parameter"),
            ("priority=high".to_owned(), "normal or bulk"),
            ("deadline=9999-12-31T23:59:59.999Z".to_owned(), "before the year"),
            ("to=1-1".to_owned(), "not an endpoint address"),
            (format!("{TO}&timout=1"), "\"timout\" is not a parameter"),
            (format!("{TO}&timeout=1&timeout=2"), "twice"),
            (format!("{TO}&protected=maybe"), "true or false"),
            ([TO; 9].join("&"), "limit is 8"),
        ] {
            assert!(parse(&query).unwrap_err().contains(words), "{query}");
        }
    }
}
