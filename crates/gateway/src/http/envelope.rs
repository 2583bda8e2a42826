//! Many requests, or their replies, in one JSON text. Each keeps the headers and the body that it would have alone.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode, Uri};
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

pub(super) const JSON: &str = "application/json";
/// The most in one batch. With the longest answers, its reply still fits a message between the seats of a group.
const MAX_PARTS: usize = 500;
/// The most headers of each, as for a request that comes alone.
const MAX_HEADERS: usize = 100;

/// One of a client's batch.
#[derive(Deserialize)]
#[serde(try_from = "GivenRequest")]
pub(super) struct Request {
    pub target: Uri,
    pub headers: HeaderMap,
    pub body: Bytes,
}

/// The application's reply to one of a batch.
pub(super) struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GivenRequest<'a> {
    #[serde(borrow)]
    query: Cow<'a, str>,
    headers: Headers,
    body: Option<String>,
    #[serde(borrow)]
    base64: Option<Text<'a>>,
}

#[derive(Deserialize)]
struct GivenResponse<'a> {
    id: String,
    status: u16,
    headers: Option<Headers>,
    body: Option<String>,
    #[serde(borrow)]
    base64: Option<Text<'a>>,
}

impl TryFrom<GivenRequest<'_>> for Request {
    type Error = String;

    fn try_from(
        GivenRequest { query, headers, body, base64 }: GivenRequest,
    ) -> Result<Request, String> {
        let target = Uri::from_maybe_shared(Bytes::from(["/v1/messages?", &query].concat()));
        let target = (target.ok().filter(|it| it.query() == Some(&*query)))
            .ok_or("a query must be percent-encoded, as in a URL")?;
        let body = content(body, base64)?
            .ok_or("a request needs body or base64, even if that is empty")?;
        Ok(Request { target, headers: headers.0, body: body.into() })
    }
}

fn content(text: Option<String>, base64: Option<Text>) -> Result<Option<Vec<u8>>, String> {
    match (text, base64) {
        (Some(_), Some(_)) => Err("body and base64 are both given".to_owned()),
        (None, Some(Text(it))) => {
            BASE64_STANDARD.decode(&*it).map(Some).map_err(|why| format!("base64: {why}"))
        }
        (text, None) => Ok(text.map(String::into_bytes)),
    }
}

/// Reads a client's batch.
pub(super) fn requests(text: &[u8]) -> Result<Vec<Request>, String> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Batch {
        requests: Parts<Request>,
    }
    let batch: Batch = serde_json::from_slice(text).map_err(|why| why.to_string())?;
    Ok(batch.requests.0)
}

/// Writes `{"NAME": [PART, …]}`.
pub(super) struct Writer {
    text: Vec<u8>,
    is_empty: bool,
}

impl Writer {
    pub fn new(name: &str, capacity: usize) -> Writer {
        let mut text = Vec::with_capacity(capacity);
        text.extend(["{\"", name, "\":["].concat().as_bytes());
        Writer { text, is_empty: true }
    }

    /// Adds a reply to a client, whose body is `json`.
    pub fn response(&mut self, status: StatusCode, json: &[u8]) {
        self.begin(&["{\"status\":", status.as_str(), ",\"body\":"]);
        self.text.extend(json.trim_ascii_end());
        self.text.push(b'}');
    }

    /// Adds a request to the application.
    pub fn request(
        &mut self,
        id: &str,
        headers: impl Iterator<Item = (HeaderName, String)>,
        body: &[u8],
    ) {
        self.begin(&["{\"id\":\"", id, "\",\"headers\":{"]);
        for (at, (name, value)) in headers.enumerate() {
            self.put(&[if at == 0 { "\"" } else { ",\"" }, name.as_str(), "\":"]);
            self.put_json(&value);
        }
        // JSON would spend six bytes on each of those.
        let has_controls = body
            .iter()
            .fold(false, |has, &it| has | (it < b' ') & !matches!(it, b'\t' | b'\n' | b'\r'));
        match str::from_utf8(body).ok().filter(|_| !has_controls) {
            Some(text) => {
                self.put(&["},\"body\":"]);
                self.put_json(text);
                self.put(&["}"]);
            }
            None => self.put(&["},\"base64\":\"", &BASE64_STANDARD.encode(body), "\"}"]),
        }
    }

    pub fn end(mut self) -> Bytes {
        self.put(&["]}\n"]);
        self.text.into()
    }

    fn begin(&mut self, pieces: &[&str]) {
        if !std::mem::take(&mut self.is_empty) {
            self.put(&[",\n"]);
        }
        self.put(pieces);
    }

    fn put(&mut self, pieces: &[&str]) {
        pieces.iter().for_each(|it| self.text.extend(it.as_bytes()));
    }

    fn put_json(&mut self, value: &(impl Serialize + ?Sized)) {
        serde_json::to_writer(&mut self.text, value).expect("a string is plain data");
    }
}

/// Reads the application's reply to a batch, in the order of its requests' `ids`. One that answers anything else, or
/// one request twice, may have mixed them up, so none of it counts.
pub(super) fn responses(text: &[u8], ids: &[String]) -> Result<Vec<Option<Response>>, String> {
    #[derive(Deserialize)]
    struct Batch<'a> {
        #[serde(borrow)]
        responses: Parts<GivenResponse<'a>>,
    }
    let batch: Batch = serde_json::from_slice(text).map_err(|why| why.to_string())?;
    let mut each = Vec::from_iter(ids.iter().map(|_| None));
    for (given_at, GivenResponse { id, status, headers, body, base64 }) in
        batch.responses.0.into_iter().enumerate()
    {
        let mut places = (given_at..ids.len()).chain(0..given_at.min(ids.len()));
        let at = places
            .find(|&at| ids[at] == id)
            .ok_or_else(|| format!("no request had the id {:?}", format!("{id:.40}")))?;
        let response = Response {
            status: StatusCode::from_u16(status).map_err(|_| format!("{status} is no status"))?,
            headers: headers.map(|it| it.0).unwrap_or_default(),
            body: content(body, base64)?.unwrap_or_default(),
        };
        if each[at].replace(response).is_some() {
            return Err(format!("the id {id:?} is answered twice"));
        }
    }
    Ok(each)
}

/// A list that is refused as soon as it is too long, since a short text can stand for much memory.
struct Parts<T>(Vec<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Parts<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Reader::<Self>(PhantomData))
    }
}

struct Headers(HeaderMap);

impl<'de> Deserialize<'de> for Headers {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Reader::<Self>(PhantomData))
    }
}

struct Reader<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Reader<Parts<T>> {
    type Value = Parts<T>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Parts<T>, A::Error> {
        let mut parts = Vec::new();
        while let Some(part) = list.next_element()? {
            if parts.len() == MAX_PARTS {
                return Err(A::Error::custom(format!("a batch may have {MAX_PARTS} requests")));
            }
            parts.push(part);
        }
        Ok(Parts(parts))
    }
}

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'de> Visitor<'de> for Reader<Headers> {
    type Value = Headers;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object with a string for each header")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Headers, A::Error> {
        let mut headers = HeaderMap::new();
        while let Some((Text(name), Text(value))) = object.next_entry()? {
            let bad =
                |why| A::Error::custom(format!("the header {:?} {why}", format!("{name:.40}")));
            if headers.len() == MAX_HEADERS {
                return Err(bad("is one too many"));
            }
            headers.append(
                HeaderName::from_bytes(name.as_bytes()).map_err(|_| bad("has no header's name"))?,
                // As HTTP does with a header that comes alone (RFC 9110, section 5.5).
                HeaderValue::from_bytes(value.trim_matches([' ', '\t']).as_bytes())
                    .map_err(|_| bad("is not one line of text"))?,
            );
        }
        Ok(Headers(headers))
    }
}

#[cfg(test)]
mod tests {
    use hyper::header::CONTENT_TYPE;
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn each_fault_in_a_batchs_form_is_named() {
        let of = |request: Value| json!({ "requests": [request] });
        let many = HeaderMap::<String>::from_iter(
            (0..101).map(|it| (format!("h{it}").parse().unwrap(), String::new())),
        );
        let many = Value::from_iter(many.iter().map(|(name, value)| (name.as_str(), &**value)));
        let good = json!({ "query": "to=x", "headers": {}, "body": "" });
        for (batch, words) in [
            (json!({ "messages": [] }), "unknown field `messages`"),
            (json!({ "requests": vec![&good; MAX_PARTS + 1] }), "may have 500 requests"),
            (of(json!({ "query": "", "headers": {} })), "needs body or base64"),
            (of(json!({ "query": "", "headers": {}, "body": "", "base64": "" })), "both given"),
            (of(json!({ "query": "", "headers": {}, "base64": "*" })), "base64: "),
            (
                of(json!({ "query": "", "headers": {}, "body": "", "to": "x" })),
                "unknown field `to`",
            ),
            (of(json!({ "query": "after=a b", "headers": {}, "body": "" })), "percent-encoded"),
            (
                of(json!({ "query": "after=a#b&timeout=1", "headers": {}, "body": "" })),
                "percent-encoded",
            ),
            (
                of(json!({ "query": "", "headers": { "a": "b\r\nc: d" }, "body": "" })),
                "not one line",
            ),
            (of(json!({ "query": "", "headers": { "a b": "" }, "body": "" })), "no header's name"),
            (of(json!({ "query": "", "headers": many, "body": "" })), "one too many"),
        ] {
            let why = requests(batch.to_string().as_bytes()).err().unwrap();
            assert!(why.contains(words), "{why}");
        }
        let full = json!({ "requests": vec![good; MAX_PARTS] }).to_string();
        assert_eq!(requests(full.as_bytes()).unwrap().len(), MAX_PARTS);
    }

    #[test]
    fn a_response_counts_for_its_id_alone_and_a_strange_id_spoils_all() {
        let ids = ["a", "b", "c"].map(str::to_owned);
        let statuses = |given: &[(&str, u16)]| {
            let given =
                Vec::from_iter(given.iter().map(|it| json!({ "id": it.0, "status": it.1 })));
            let each = responses(json!({ "responses": given }).to_string().as_bytes(), &ids)?;
            Ok::<_, String>(Vec::from_iter(each.into_iter().map(|it| Some(it?.status.as_u16()))))
        };
        assert_eq!(statuses(&[("c", 200), ("a", 422)]), Ok(vec![Some(422), None, Some(200)]));
        assert!(statuses(&[("a", 200), ("d", 200)]).unwrap_err().contains("no request had"));
        assert!(
            statuses(&[("a", 200), ("b", 200), ("c", 200), ("a", 200)])
                .unwrap_err()
                .contains("twice")
        );
        assert!(statuses(&[("a", 0)]).unwrap_err().contains("no status"));
    }

    proptest! {
        #[test]
        fn a_body_and_a_header_arrive_as_they_were_given(
            kind in r#"[é"\\ -~]{0,20}"#,
            body in prop_oneof![any::<Vec<u8>>(), any::<String>().prop_map(String::into_bytes)],
        ) {
            let mut writer = Writer::new("requests", 0);
            (0..2).for_each(|_| writer.request("a", [(CONTENT_TYPE, kind.clone())].into_iter(), &body));
            let mut batch: Value = serde_json::from_slice(&writer.end()).unwrap();
            let mut echo = batch["requests"][1].take();
            echo["status"] = 200.into();
            let text = json!({ "responses": [echo] }).to_string();
            let read = responses(text.as_bytes(), &["a".to_owned()]).unwrap().remove(0).unwrap();
            prop_assert_eq!((read.headers[CONTENT_TYPE].as_bytes(), read.body), (kind.trim().as_bytes(), body));
        }
    }
}
