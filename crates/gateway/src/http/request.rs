//! Reads `POST /v1/messages`.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONTENT_ENCODING, TRANSFER_ENCODING};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use tessa_endpoint::{Address, DEFAULT_TIMEOUT, Deadline, MAX_MESSAGE};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::label::Label;

/// The most instances of one receiver.
const MAX_RECEIVERS: usize = 8;
/// The longest `timeout`. It bounds how long a stop takes.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a client has to send its body.
pub(super) const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a request gets no further. Nothing was sent.
#[derive(Debug)]
pub(super) struct Refusal {
    pub status: StatusCode,
    pub reason: String,
    /// The body, if it was read whole.
    pub body: Option<Bytes>,
}

impl Refusal {
    pub fn new(status: StatusCode, reason: impl Into<String>) -> Refusal {
        Refusal { status, reason: reason.into(), body: None }
    }

    fn bad(reason: impl Into<String>) -> Refusal {
        Refusal::new(StatusCode::BAD_REQUEST, reason)
    }
}

/// A message to send.
pub(super) struct Order {
    /// The receiver's instances, in the order to try them. Never empty.
    pub to: Vec<Address>,
    pub began: Deadline,
    pub deadline: Deadline,
    /// Whether the client gave a deadline, which no delay on the way can move.
    pub is_dated: bool,
    pub protected: bool,
    pub label: Label,
    pub body: Bytes,
    _room: Option<OwnedSemaphorePermit>,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Query {
    to: Vec<Address>,
    timeout: Option<Duration>,
    deadline: Option<SystemTime>,
    protected: Option<bool>,
}

impl Order {
    /// The body is counted against `room` as it arrives, so that announcing one reserves nothing.
    pub async fn read(
        head: &Parts,
        body: &mut Incoming,
        began: Deadline,
        room: &Arc<Semaphore>,
    ) -> Result<Order, Refusal> {
        let query = Query::parse(head.uri.query().unwrap_or("")).map_err(Refusal::bad)?;
        let label = Label::of(&head.headers).map_err(Refusal::bad)?;
        check_codings(&head.headers)?;
        let (body, _room) =
            timeout(BODY_TIMEOUT, read_body(body, room)).await.map_err(|_| {
                let why = format!("the body did not arrive within {} s", BODY_TIMEOUT.as_secs());
                Refusal::new(StatusCode::REQUEST_TIMEOUT, why)
            })??;
        let deadline = query.ends(began, body.len());
        let (is_dated, protected) = (query.deadline.is_some(), query.protected.unwrap_or(false));
        Ok(Order { to: query.to, began, deadline, is_dated, protected, label, body, _room })
    }
}

/// The receivers that a request names well, whatever else is wrong with it.
pub(super) fn receivers(head: &Parts) -> Vec<Address> {
    let pairs = form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes());
    let named = pairs.filter(|(name, _)| name == "to").filter_map(|(_, to)| to.parse().ok());
    named.take(MAX_RECEIVERS).collect()
}

/// Refuses a body that would reach the application packed, and unmarked. The library undoes one
/// `chunked`, and nothing else.
pub(super) fn check_codings(headers: &HeaderMap) -> Result<(), Refusal> {
    let codings = |name| {
        let lists = headers.get_all(name).iter().map(|list| list.as_bytes());
        let codings =
            lists.flat_map(|list| list.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii);
        codings.filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case(b"identity"))
    };
    let mut transfer = codings(TRANSFER_ENCODING);
    let why = if codings(CONTENT_ENCODING).next().is_some() {
        "Content-Encoding is not passed on; say it in Content-Type instead"
    } else if transfer.next().is_some_and(|it| !it.eq_ignore_ascii_case(b"chunked"))
        || transfer.next().is_some()
    {
        "the only Transfer-Encoding is chunked; say any other in Content-Type instead"
    } else {
        return Ok(());
    };
    Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why))
}

async fn read_body(
    body: &mut Incoming,
    room: &Arc<Semaphore>,
) -> Result<(Bytes, Option<OwnedSemaphorePermit>), Refusal> {
    // A body that comes in one piece, as most do, is not copied.
    let (mut first, mut whole, mut held) =
        (Bytes::new(), BytesMut::new(), None::<OwnedSemaphorePermit>);
    loop {
        let len = first.len() + whole.len();
        if body.size_hint().lower().saturating_add(len as u64) > MAX_MESSAGE as u64 {
            let why = "the body is over the limit of 16 MiB for one message";
            return Err(Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        let Some(frame) = body.frame().await else {
            return Ok((if whole.is_empty() { first } else { whole.freeze() }, held));
        };
        let frame = frame.map_err(|error| Refusal::bad(format!("the body is broken: {error}")))?;
        let Ok(data) = frame.into_data() else { continue };
        let more = Arc::clone(room).try_acquire_many_owned(data.len() as u32).map_err(|_| {
            Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "too much is waiting to be sent")
        })?;
        match &mut held {
            Some(held) => held.merge(more),
            None => held = Some(more),
        }
        if len == 0 {
            first = data;
        } else {
            whole.extend_from_slice(&std::mem::take(&mut first));
            whole.extend_from_slice(&data);
        }
    }
}

impl Query {
    /// When the timeout ends, for a body of `len` bytes.
    pub fn ends(&self, began: Deadline, len: usize) -> Deadline {
        let usual = DEFAULT_TIMEOUT + Duration::from_secs(len as u64 >> 20);
        match self.deadline.map(Deadline::at_wall) {
            Some(deadline) => deadline.min(began + self.timeout.unwrap_or(MAX_TIMEOUT)),
            None => began + self.timeout.unwrap_or(usual),
        }
    }

    pub fn parse(text: &str) -> Result<Query, String> {
        let mut query = Query::default();
        for (name, value) in form_urlencoded::parse(text.as_bytes()) {
            let is_repeat = match &*name {
                "to" => {
                    query.to.push(value.parse().map_err(|error| format!("to: {error}"))?);
                    false
                }
                "timeout" => query.timeout.replace(duration(&value)?).is_some(),
                "deadline" => query.deadline.replace(time(&value)?).is_some(),
                "protected" => query.protected.replace(switch(&value)?).is_some(),
                _ => {
                    return Err(format!(
                        "{name:?} is not a parameter; use to, timeout, deadline or protected"
                    ));
                }
            };
            if is_repeat {
                return Err(format!("{name} is given twice"));
            }
        }
        match query.to.len() {
            0 => Err("to is missing; give the receiver as ?to=ADDRESS".to_owned()),
            1..=MAX_RECEIVERS => Ok(query),
            count => Err(format!("to is given {count} times, and the limit is {MAX_RECEIVERS}")),
        }
    }
}

fn duration(text: &str) -> Result<Duration, String> {
    let time = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => tessa_clock::parse_duration(text).ok(),
    };
    time.filter(|time| !time.is_zero() && *time <= MAX_TIMEOUT).ok_or_else(|| {
        let most = MAX_TIMEOUT.as_secs();
        format!(
            "timeout is {text:?}; give more than 0 and at most {most} seconds, as in 2.5 or 500ms"
        )
    })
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

fn switch(text: &str) -> Result<bool, String> {
    match &*text.to_ascii_lowercase() {
        "" | "1" | "true" => Ok(true),
        "0" | "false" => Ok(false),
        _ => Err(format!("protected is {text:?}; give true or false")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: &str = "to=1-ff00:0:110,[::1]:4000/0";

    #[test]
    fn a_query_is_read_whether_or_not_it_is_escaped() {
        let escaped =
            "to=1-ff00%3A0%3A110%2C%5B%3A%3A1%5D%3A4000%2F0&timeout=2500ms&protected=True";
        let query = Query::parse(&format!("{TO}&timeout=2.5&protected")).unwrap();
        assert_eq!(
            (query.timeout, query.protected),
            (Some(Duration::from_millis(2500)), Some(true))
        );
        assert_eq!(Query::parse(escaped), Ok(query));
    }

    #[test]
    fn a_deadline_is_read_in_any_zone() {
        let noon = Some(SystemTime::UNIX_EPOCH + Duration::from_millis(1_896_091_200_250));
        for time in
            ["12:00:00.25z", "12:00:00.250000+00:00", "17:30:00.25%2B05:30", "04:00:00.25-08:00"]
        {
            let query = Query::parse(&format!("{TO}&deadline=2030-01-31T{time}"));
            assert_eq!(query.unwrap().deadline, noon, "{time}");
        }
        assert_eq!(time("2030-01-31t12:00:00.25z").ok(), noon);
        for time in ["", "5", "2030-01-31", "2030-01-31T12:00:00", "2030-01-31T12:00:00+5:30"] {
            assert!(
                Query::parse(&format!("{TO}&deadline={time}"))
                    .unwrap_err()
                    .starts_with("deadline is")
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
            let error = Query::parse(&format!("{TO}&timeout={timeout}")).unwrap_err();
            assert!(error.starts_with("timeout is"), "{error}");
        }
        for (query, words) in [
            (String::new(), "to is missing"),
            ("to=1-1".to_owned(), "not an endpoint address"),
            (format!("{TO}&timout=1"), "\"timout\" is not a parameter"),
            (format!("{TO}&timeout=1&timeout=2"), "twice"),
            (format!("{TO}&protected=maybe"), "true or false"),
            ([TO; 9].join("&"), "limit is 8"),
        ] {
            assert!(Query::parse(&query).unwrap_err().contains(words), "{query}");
        }
    }
}
