//! What an application's reply says of a message.

use hyper::header::{HeaderName, HeaderValue, LOCATION};
use hyper::{HeaderMap, StatusCode};

use crate::settle::State;
use crate::settle::receiver::Answer;
use crate::settle::wire::Why;

const OUTCOME: HeaderName = HeaderName::from_static("tessa-outcome");

/// Only these speak of a request's content (RFC 9110, sections 15.5.10 and 15.5.21). Any other 4xx may be a proxy's.
const REJECTS: [StatusCode; 2] = [StatusCode::CONFLICT, StatusCode::UNPROCESSABLE_ENTITY];
/// Only these say that the request was not acted on (RFC 9110, section 15.5.20; RFC 6585, section 4). A proxy may give
/// any other in place of an application that has booked and died, and a redirect can follow an action.
const NOT_TAKEN: [StatusCode; 2] = [StatusCode::MISDIRECTED_REQUEST, StatusCode::TOO_MANY_REQUESTS];

/// A proxy may stand before a ledger and answer anything, so only the ledger's header is final there.
pub(super) fn meaning(status: StatusCode, headers: &HeaderMap, has_ledger: bool) -> Answer {
    let refusal = status.is_client_error().then_some(status.as_u16());
    let word = headers.get(OUTCOME).filter(|_| has_ledger).map(HeaderValue::as_bytes);
    let decided = |state| Answer::Decided(state, None);
    let answered = || match headers.get(LOCATION).filter(|_| status.is_redirection()) {
        Some(to) => {
            let to = String::from_utf8_lossy(to.as_bytes());
            format!("the application answered {status}, which leads to {to:.200}")
        }
        None => format!("the application answered {status}"),
    };
    match word {
        Some(b"acknowledged") => decided(State::Acknowledged),
        Some(b"rejected") => decided(State::Rejected(refusal.unwrap_or(422))),
        Some(b"not_sent") => decided(State::Void),
        Some(b"conflict") => decided(State::Conflict),
        Some(_) => Answer::Unanswered(answered() + ", with a Tessa-Outcome that is no outcome"),
        None if NOT_TAKEN.contains(&status) => Answer::NotTaken(Why::NotTaken, answered()),
        None if has_ledger && status.is_success() => {
            Answer::Taken(answered() + ", with no Tessa-Outcome")
        }
        None if has_ledger => Answer::Unanswered(answered() + ", with no Tessa-Outcome"),
        None if status.is_success() => decided(State::Acknowledged),
        None if REJECTS.contains(&status) => decided(State::Rejected(status.as_u16())),
        None if status.is_client_error() => {
            Answer::Unanswered(answered() + ", and only 409 and 422 reject a payment")
        }
        None => Answer::Unanswered(answered()),
    }
}

/// For a message that has no response of its own in the reply to its batch, because of `fault` if that was read.
/// A batch's status speaks of no message's content, so it decides none.
pub(super) fn meaning_of_batch(
    status: StatusCode,
    headers: &HeaderMap,
    has_ledger: bool,
    fault: &str,
) -> Answer {
    let why = || format!("the application answered {status} to a batch, {fault}");
    let mut headers = headers.clone();
    headers.remove(OUTCOME);
    match meaning(status, &headers, has_ledger) {
        not_taken @ Answer::NotTaken(..) => not_taken,
        Answer::Taken(_) => Answer::Taken(why()),
        Answer::Decided(..) | Answer::Unanswered(_) => Answer::Unanswered(why()),
    }
}

#[cfg(test)]
mod tests {
    use hyper::header::RETRY_AFTER;

    use super::*;

    #[test]
    fn each_answer_means_what_its_arbiter_lets_it() {
        let mean = |status, header: Option<(HeaderName, &'static str)>, has_ledger| {
            let headers = header.map(|(name, value)| (name, HeaderValue::from_static(value)));
            let status = StatusCode::from_u16(status).unwrap();
            match meaning(status, &headers.into_iter().collect(), has_ledger) {
                Answer::Decided(state, _) => state,
                Answer::NotTaken(..) => State::Returned,
                Answer::Unanswered(_) | Answer::Taken(_) => State::Handed,
            }
        };
        for (status, header, by_log, by_ledger) in [
            (204, None, State::Acknowledged, State::Handed),
            (409, None, State::Rejected(409), State::Handed),
            (400, None, State::Handed, State::Handed),
            (403, None, State::Handed, State::Handed),
            (405, None, State::Handed, State::Handed),
            (408, None, State::Handed, State::Handed),
            (421, None, State::Returned, State::Returned),
            (429, None, State::Returned, State::Returned),
            (503, Some((RETRY_AFTER, "1")), State::Handed, State::Handed),
            (503, None, State::Handed, State::Handed),
            (301, None, State::Handed, State::Handed),
            (307, None, State::Handed, State::Handed),
            (303, None, State::Handed, State::Handed),
            (302, None, State::Handed, State::Handed),
            (500, Some((OUTCOME, "acknowledged")), State::Handed, State::Acknowledged),
            (200, Some((OUTCOME, "rejected")), State::Acknowledged, State::Rejected(422)),
            (409, Some((OUTCOME, "rejected")), State::Rejected(409), State::Rejected(409)),
            (200, Some((OUTCOME, "not_sent")), State::Acknowledged, State::Void),
            (422, Some((OUTCOME, "conflict")), State::Rejected(422), State::Conflict),
            (429, Some((OUTCOME, "booked")), State::Returned, State::Handed),
        ] {
            let meant = [false, true].map(|has_ledger| mean(status, header.clone(), has_ledger));
            assert_eq!(meant, [by_log, by_ledger], "{status} {header:?}");
            let (status, header) = (
                StatusCode::from_u16(status).unwrap(),
                header.map(|it| (it.0, it.1.parse().unwrap())),
            );
            for has_ledger in [false, true] {
                let of_batch =
                    meaning_of_batch(status, &header.clone().into_iter().collect(), has_ledger, "");
                assert!(!matches!(of_batch, Answer::Decided(..)), "{status} {header:?}");
            }
        }
    }

    #[test]
    fn only_421_and_429_say_that_nothing_was_done() {
        let headers = HeaderMap::from_iter([(RETRY_AFTER, 5.into()), (LOCATION, 1.into())]);
        for code in 100..1000 {
            let status = StatusCode::from_u16(code).unwrap();
            let alone = meaning(status, &headers, false);
            for meant in [alone, meaning_of_batch(status, &headers, false, "")] {
                assert_eq!(matches!(meant, Answer::NotTaken(..)), [421, 429].contains(&code));
            }
        }
    }
}
