//! The gateway's parsers, for a fuzzer.

use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, Request};
use tessa_clock::Deadline;

use super::keys::key_in;
use super::label::Label;
use super::query::{OF_POST, Query};
use super::request::check_codings;
use super::roster::{Roster, tokens_in};
use super::{Site, envelope, guard};
use crate::audit::release_0_3::wal;

/// Reads `bytes` as a request's target with a header on each later line, and as each other input.
pub fn parse_as_each_input(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    _ = (Site::new(&text, None, None), Roster::of_tokens(&text), Label::parse(bytes));
    _ = Roster::of_clients(&text, |file| tokens_in(&file.to_string_lossy()), true);
    _ = (wal::read(bytes), key_in(&text), crate::receipt::verify(bytes, &[]));
    _ = (envelope::requests(bytes), envelope::responses(bytes, &["0".to_owned()]));

    let (label, body) = bytes.split_at(bytes.len() / 2);
    _ = crate::settle::head::read_call(label, &body.to_vec().into());
    crate::log::read_as_each_file(bytes);

    let mut lines = bytes.split(|&byte| byte == b'\n');
    let Ok(request) = Request::post(lines.next().unwrap_or_default()).body(()) else { return };
    let head = request.into_parts().0;
    let headers: HeaderMap = lines.filter_map(header).collect();
    let token = Roster::of_tokens("0123456789abcdef").ok();
    _ = (guard::admit(&headers, None, None), guard::admit(&headers, token.as_ref(), None));
    _ = (check_codings(&headers), Label::key_of(&headers));
    let query = head.uri.query().unwrap_or_default();
    _ = (Query::only(query, "to"), Query::parse(query, &["after", "from", "outcome"]));
    if let Ok(label) = Label::of(&headers) {
        assert_eq!(Label::parse(&label.to_bytes()), Ok(label));
    }
    if let Ok(query) = Query::parse(query, OF_POST) {
        let limit = query.ends(Deadline::now(), 0).wall_at_least();
        _ = humantime::format_rfc3339_millis(limit).to_string();
    }
}

fn header(line: &[u8]) -> Option<(HeaderName, HeaderValue)> {
    let (name, value) = line.split_at(line.iter().position(|&byte| byte == b':')?);
    Some((HeaderName::from_bytes(name).ok()?, HeaderValue::from_bytes(&value[1..]).ok()?))
}
