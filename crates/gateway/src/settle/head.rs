//! The headers that travel beside a message's type, or an answer's.
//!
//! A **head** is the `Content-Type`, and then `\nname:value` for each of those. It goes wherever the type does, and only
//! the type counts for a fingerprint. An earlier release knows no heads, and must not drop a signature unnoticed.

use bytes::{Buf, BufMut, Bytes};
use tessa_endpoint::courier::{Answer, MAX_ANSWER, Missing};

use super::stored::{put_text, text};
use super::wire::{MAX_VALUE_BYTES, OFFER, Question, is_field_value};

/// A message may arrive without this one, and so it travels in a call's label.
const TRACE: &str = "traceparent";
pub(crate) const NAMES: [&str; 3] = ["content-digest", "x-jws-signature", TRACE];
/// Of all but the trace, with their names. A record has room for that beside its paths and its answer.
pub(crate) const MAX_HEADERS: usize = 4096;
/// The operation of an offer whose body begins with headers. An earlier release declines it.
const OFFER_WITH_HEADERS: u8 = 3;
/// It begins the type of an answer whose body begins with headers. No `Content-Type` does.
const MARK: char = '\n';

pub(crate) fn type_of(head: &str) -> &str {
    head.split('\n').next().unwrap_or_default()
}

pub(crate) fn headers_of(head: &str) -> impl Iterator<Item = (&str, &str)> {
    head.split('\n').skip(1).filter_map(|line| line.split_once(':'))
}

/// The lines of a head that follow its type, for those of [`NAMES`] that have a `value`. A trace that cannot travel is left out.
pub(crate) fn lines(value: impl Fn(&str) -> Option<Vec<u8>>) -> Result<String, String> {
    let mut lines = String::new();
    for (name, value) in NAMES.into_iter().filter_map(|name| Some((name, value(name)?))) {
        match String::from_utf8(value).ok().filter(|it| is_good(name, it)) {
            Some(value) => lines.extend(["\n", name, ":", &value]),
            None if name == TRACE => {}
            None => return Err(format!("the header {name} is not one line of text in UTF-8")),
        }
    }
    match split(&lines).0.len() {
        ..=MAX_HEADERS => Ok(lines),
        len => Err(format!(
            "the headers {} and {} have {len} bytes with their names, and may have {MAX_HEADERS}",
            NAMES[0], NAMES[1]
        )),
    }
}

fn is_good(name: &str, value: &str) -> bool {
    NAMES.contains(&name)
        && is_field_value(value)
        && (name != TRACE || value.len() <= MAX_VALUE_BYTES)
}

/// A head's lines that must arrive, and its trace, which is last.
fn split(head: &str) -> (&str, &str) {
    let lines = &head[type_of(head).len()..];
    lines.split_once("\ntraceparent:").unwrap_or((lines, ""))
}

/// Whether it has a header that must arrive.
pub(crate) fn is_signed(head: &str) -> bool {
    overhead(head) > 0
}

/// Whether a header of this name must arrive, if it is given.
pub(crate) fn must_arrive(name: &str) -> bool {
    name != TRACE && NAMES.contains(&name)
}

/// Whether `head` has a value for each header of `other` that must arrive.
pub(crate) fn covers(head: &str, other: &str) -> bool {
    let has = |name| headers_of(head).any(|it| it.0 == name);
    headers_of(other).all(|(name, _)| !must_arrive(name) || has(name))
}

/// How many bytes a head adds to its message's body.
pub(crate) fn overhead(head: &str) -> usize {
    Some(split(head).0.len()).filter(|&len| len > 0).map_or(0, |len| 2 + len)
}

/// A call's label and body.
pub(crate) fn write_call(question: &Question, body: Bytes) -> (Bytes, Bytes) {
    let (needed, trace) = match question {
        Question::Describe => return (question.to_bytes(), body),
        Question::Offer { kind, .. } => split(kind),
        Question::Void { .. } => ("", ""),
    };
    let mut label = Vec::from(question.to_bytes());
    label.put_u8(1);
    put_text(&mut label, trace);
    if needed.is_empty() {
        return (label.into(), body);
    }
    label[1] = OFFER_WITH_HEADERS;
    (label.into(), with_lines(needed, &body))
}

/// A call's question and message, and whether its sender takes an answer's headers. That may be any member.
pub(crate) fn read_call(label: &[u8], body: &Bytes) -> Option<(Question, Bytes, bool)> {
    let (as_offer, mut body) = (label.get(1) == Some(&OFFER_WITH_HEADERS), body.clone());
    let patched = as_offer.then(|| [&[label[0], OFFER], &label[2..]].concat());
    let rest = &mut patched.as_deref().unwrap_or(label);
    let mut question = Question::take(rest)?;
    let knows_heads = rest.try_get_u8() == Ok(1);
    if let Question::Offer { kind, .. } = &mut question {
        if as_offer {
            *kind += &take_lines(&mut body)?;
        }
        if let Some(trace) = text(rest).filter(|it| knows_heads && is_good(TRACE, it))
            && split(kind).1.is_empty()
        {
            kind.extend(["\n", TRACE, ":", trace]);
        }
    }
    Some((question, body, knows_heads))
}

fn with_lines(lines: &str, body: &[u8]) -> Bytes {
    let mut out = Vec::with_capacity(2 + lines.len() + body.len());
    put_text(&mut out, lines);
    out.put_slice(body);
    out.into()
}

/// `None` unless they are just as [`lines`] writes them.
fn take_lines(body: &mut Bytes) -> Option<String> {
    let given = text(&mut &body[..])?;
    let value = |name: &str| Some(headers_of(given).find(|it| it.0 == name)?.1.into());
    let lines = lines(value).ok().filter(|it| it == given)?;
    body.advance(2 + lines.len());
    Some(lines)
}

/// An answer with these `lines`. They take of the room for its body, and the trace gives way first.
pub(crate) fn answer(kind: &str, lines: &str, body: Vec<u8>) -> Answer {
    let fits = |it: &str| kind.len() < MAX_VALUE_BYTES && 2 + it.len() + body.len() <= MAX_ANSWER;
    match [lines, split(lines).0].into_iter().find(|it| it.is_empty() || fits(it)) {
        Some("") => Answer::new(kind, body),
        Some(lines) => Answer::new(format!("{MARK}{kind}"), with_lines(lines, &body)),
        None => {
            let why =
                format!("the answer's body and headers are over the limit of {MAX_ANSWER} bytes");
            Answer::Missing(Missing::TooLong, why)
        }
    }
}

/// The head and the body of an [`answer`] that was given with this `kind` and `body`.
pub(crate) fn open_answer(kind: &str, body: &Bytes) -> (String, Bytes) {
    let mut rest = body.clone();
    match kind.strip_prefix(MARK).and_then(|kind| Some((kind, take_lines(&mut rest)?))) {
        Some((kind, lines)) => (type_of(kind).to_owned() + &lines, rest),
        None => (type_of(kind).to_owned(), rest),
    }
}

/// What a caller that knows no heads gets of an [`answer`], if that differs.
pub(crate) fn bare_answer(answer: &Answer) -> Option<Answer> {
    let Answer::Given { kind, body, .. } = answer else { return None };
    let (head, body) = kind.starts_with(MARK).then(|| open_answer(kind, body))?;
    Some(Answer::new(type_of(&head), body))
}

#[cfg(test)]
mod tests {
    use tessa_clock::Wall;

    use super::*;
    use crate::settle::wire::About;
    use crate::settle::{Arbiter, Content};

    const SIGNED: &str = "text/xml\nx-jws-signature:a..b\ntraceparent:00-1-2-01";

    fn offer(head: &str) -> Question {
        let (arbiter, key, [opened, deadline, until]) =
            (Arbiter::Nobody, "k".repeat(255), [Wall(1); 3]);
        let name = format!("{}@BANKDEFF500", "s".repeat(32)).parse().ok();
        let about = About { arbiter, opened, deadline, until, key, name };
        let listed_as = "1-1,[fd00::1]:1/0".parse().ok();
        Question::Offer {
            about,
            kind: head.to_owned(),
            is_bulk: false,
            listed_as,
            is_doubted: false,
        }
    }

    #[test]
    fn an_earlier_release_skips_a_trace_and_declines_a_signature() {
        let longest = format!("{0}\ntraceparent:{0}", "t".repeat(255));
        for (head, is_taken) in [("text/xml", true), (&*longest, true), (SIGNED, false)] {
            let (label, body) = write_call(&offer(head), "pay".into());
            assert!(label.len() <= tessa_endpoint::MAX_LABEL);
            assert_eq!(body.len(), 3 + overhead(head));
            assert_eq!(read_call(&label, &body), Some((offer(head), "pay".into(), true)));
            assert_eq!(Question::parse(&label), is_taken.then(|| offer(type_of(head))));
            assert_eq!(Content::of(head, b""), Content::of(type_of(head), b""));
        }
        assert_eq!(read_call(&offer("").to_bytes(), &Bytes::new()).map(|it| it.2), Some(false));
    }

    #[test]
    fn a_peer_cannot_add_a_header_of_its_own() {
        let (label, _) = write_call(&offer(SIGNED), Bytes::new());
        for lines in [
            "\ntessa-from:1-11",
            "\nx-jws-signature:a\rTessa-From: 1-11",
            "\nx-jws-signature:a\nx-jws-signature:b",
            "more\nx-jws-signature:a",
            &format!("\nx-jws-signature:{}", "a".repeat(MAX_HEADERS)),
        ] {
            assert_eq!(read_call(&label, &with_lines(lines, b"pay")), None, "{lines:?}");
        }
        assert_eq!(read_call(&label, &Bytes::from_static(b"\xff\xff")), None);
    }

    #[test]
    fn an_answer_keeps_its_signature_or_is_flagged() {
        let opened = |lines, len| match answer("text/xml", lines, vec![0; len]) {
            Answer::Given { kind, body, .. } => {
                Some(open_answer(&kind, &body)).map(|it| (it.0, it.1.len()))
            }
            Answer::Missing(..) => None,
        };
        assert_eq!(opened(&SIGNED[8..], 3), Some((SIGNED.to_owned(), 3)));
        assert_eq!(opened(&SIGNED[8..], MAX_ANSWER), None);
        assert_eq!(
            opened("\ntraceparent:1", MAX_ANSWER),
            Some(("text/xml".to_owned(), MAX_ANSWER))
        );
        let signed = answer("text/xml", &SIGNED[8..], b"ok".into());
        assert_eq!(bare_answer(&signed), Some(Answer::new("text/xml", "ok")));
    }
}
