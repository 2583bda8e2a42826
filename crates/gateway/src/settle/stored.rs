//! A record's bytes in the log, which stores the key beside them. Every later release must read these.
//!
//! `version:1 state:1 status:2 time:8 opened:8 deadline:8 voided:8 from to name bound content reason route plan answer marks extra`,
//! big-endian. A list starts with its length in two bytes, and so does text. An optional part starts
//! with 0 or 1, and a route that is an estimate with 2. New fields go into [`Extra`].

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use tessa_clock::Wall;
use tessa_endpoint::courier::Answer;
use tessa_endpoint::{Address, IsdAs};

use super::plan::Plan;
use super::{Arbiter, Content, EVERY_TRY, Id, Key, Marks, Origin, Record, Route, State};

/// Version 1 has no marks, and version 2 lacks the last. Before version 4 only the added addresses follow them.
const VERSION: u8 = 4;
/// A record may have 60 KiB. Reasons can quote what a peer says, and a message that is resent for a
/// minute can take very many paths; its networks are all kept even then.
const MAX_REASON_BYTES: usize = 2 << 10;
const MAX_PATHS_BYTES: usize = 32 << 10;

/// The end of a record. A field that an earlier release must not skip needs a new [`VERSION`].
#[derive(Message)]
struct Extra {
    #[prost(bytes = "vec", repeated, tag = "1")]
    added: Vec<Vec<u8>>,
    #[prost(string, optional, tag = "2")]
    key_name: Option<String>,
    #[prost(bool, tag = "3")]
    is_second_hand: bool,
    #[prost(fixed64, tag = "4")]
    handed: u64,
    #[prost(fixed64, tag = "8")]
    run: u64,
    /// Its id, and then the place in `to` of each of its instances.
    #[prost(bytes = "vec", optional, tag = "9")]
    ledger: Option<Vec<u8>>,
    #[prost(bytes = "vec", repeated, tag = "10")]
    others: Vec<Vec<u8>>,
    #[prost(string, optional, tag = "11")]
    client: Option<String>,
    /// The same as `ledger`, for a group's log.
    #[prost(bytes = "vec", optional, tag = "12")]
    log: Option<Vec<u8>>,
    #[prost(fixed64, tag = "13")]
    origin_run: u64,
    #[prost(uint64, tag = "14")]
    origin_number: u64,
    #[prost(fixed64, tag = "20")]
    barred: u64,
    #[prost(bool, tag = "21")]
    follows_only_own: bool,
}

impl Extra {
    fn of(record: &Record) -> Extra {
        let key_name = record.key_name().filter(|_| record.name.is_none());
        let written = |address| {
            let mut out = Vec::new();
            put_address(&mut out, address);
            out
        };
        let shared = record.plan.as_ref().and_then(|it| it.shared.as_ref());
        let places = |id: &Id, instances: &[Address]| {
            let places = (0..=u8::MAX).zip(&record.to).filter(|(_, to)| instances.contains(to));
            id.iter().copied().chain(places.map(|(place, _)| place)).collect()
        };
        Extra {
            added: record.added().iter().map(written).collect(),
            key_name: key_name.map(ToString::to_string),
            is_second_hand: record.marks.is_second_hand,
            others: record.others().iter().map(written).collect(),
            client: record.client.as_deref().map(str::to_owned),
            handed: record.marks.handed.0,
            run: record.marks.run,
            ledger: if let Some((Arbiter::Ledger(id), all)) = shared {
                Some(places(id, all))
            } else {
                None
            },
            log: if let Some((Arbiter::Log(id), all)) = shared {
                Some(places(id, all))
            } else {
                None
            },
            origin_run: record.marks.origin.run,
            origin_number: record.marks.origin.number,
            barred: record.marks.barred.0,
            follows_only_own: record.marks.follows_only_own,
        }
    }

    fn fill(self, record: &mut Record) -> Option<()> {
        record.marks.is_second_hand = self.is_second_hand;
        record.client = self.client.map(Arc::from);
        for bytes in self.added {
            record.plan.as_mut()?.added.push(address(&mut &*bytes)?);
        }
        for bytes in self.others {
            record.plan.as_mut()?.others.push(address(&mut &*bytes)?);
        }
        if let Some(name) = self.key_name {
            record.plan.as_mut()?.key_name = Some(name.parse().ok()?);
        }
        let arbiter = if self.ledger.is_some() { Arbiter::Ledger } else { Arbiter::Log };
        if let Some(bytes) = self.ledger.or(self.log) {
            let (id, places) = bytes.split_first_chunk()?;
            let instances = places.iter().map(|&at| record.to.get(usize::from(at)).copied());
            record.plan.as_mut()?.shared = Some((arbiter(*id), instances.collect::<Option<_>>()?));
        }
        record.marks.origin = Origin { run: self.origin_run, number: self.origin_number };
        record.marks.barred = Wall(self.barred);
        record.marks.follows_only_own = self.follows_only_own;
        (record.marks.run, record.marks.handed) = (self.run, Wall(self.handed));
        Some(())
    }
}

impl Record {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(384);
        out.put_u8(VERSION);
        put_state(&mut out, self.state);
        for time in [self.time, self.opened, self.deadline, self.voided] {
            out.put_u64(time.0);
        }
        put_address(&mut out, &self.from);
        put_list(&mut out, &self.to, put_address);
        put_option(&mut out, &self.name, |out, name| put_text(out, &name.to_string()));
        put_option(&mut out, &self.bound, |out, (to, arbiter)| {
            put_address(out, to);
            put_arbiter(out, *arbiter);
        });
        put_option(&mut out, &self.content, |out, content| {
            out.put_slice(&content.fingerprint);
            out.put_slice(&content.digest);
            out.put_u32(content.bytes);
        });
        put_option(&mut out, &self.reason, |out, reason| {
            let fits =
                (0..=MAX_REASON_BYTES).rev().find_map(|len| reason.get(..len.min(reason.len())));
            put_text(out, fits.unwrap_or_default());
        });
        out.put_u8(self.route.as_ref().map_or(0, |route| 1 + u8::from(route.is_estimate)));
        if let Some(route) = &self.route {
            let mut bytes = 0;
            let fitting = route.paths().iter().take_while(|path| {
                bytes += path.len() + 2;
                bytes <= MAX_PATHS_BYTES
            });
            put_list(&mut out, &route.paths()[..fitting.count()], |out, path| put_text(out, path));
            put_networks(&mut out, route.networks());
        }
        put_option(&mut out, &self.plan, |out, plan| Plan::put(out, plan));
        put_option(&mut out, &self.answer, |out, answer| answer.write(out));
        let Marks { latest, horizon, settled, is_operators, is_inherited, .. } = self.marks;
        for time in [latest, horizon, settled] {
            out.put_u64(time.0);
        }
        out.extend([u8::from(is_inherited), is_operators.into()]);
        out.extend(Extra::of(self).encode_to_vec());
        out.into()
    }

    /// `None` if the bytes are not a record of this or an earlier release.
    pub fn decode(key: Key, mut bytes: &[u8]) -> Option<Record> {
        let bytes = &mut bytes;
        let version = bytes.try_get_u8().ok().filter(|it| (1..=VERSION).contains(it))?;
        let mut record = Record {
            key,
            state: state(bytes)?,
            time: wall(bytes)?,
            opened: wall(bytes)?,
            deadline: wall(bytes)?,
            voided: wall(bytes)?,
            from: address(bytes)?,
            to: list(bytes, address)?,
            name: option(bytes, |bytes| text(bytes)?.parse().ok())?,
            bound: option(bytes, |bytes| Some((address(bytes)?, arbiter(bytes)?)))?,
            content: option(bytes, |bytes| {
                let (fingerprint, digest) = (array(bytes)?, array(bytes)?);
                Some(Content { fingerprint, digest, bytes: bytes.try_get_u32().ok()? })
            })?,
            reason: option(bytes, |bytes| text(bytes).map(str::to_owned))?,
            route: route(bytes)?,
            plan: option(bytes, Plan::take)?,
            answer: option(bytes, Answer::read)?.map(Arc::new),
            client: None,
            marks: Marks::default(),
        };
        if version > 1 {
            record.marks = marks(bytes)?;
        }
        record.marks.is_operators = match version {
            1 | 2 => record.reason.as_deref() == Some("the operator has settled it"),
            _ => flag(bytes)?,
        };
        if version == 1 {
            record.marks = record.marks_of_version_1();
        }
        // Such an estimate has guesses among its paths.
        if version < 4 && record.route.as_ref().is_some_and(|route| route.is_estimate) {
            record.route = Some(Route::default().estimated(true));
        }
        if version > 3 {
            Extra::decode(&mut *bytes).ok()?.fill(&mut record)?;
        } else if version > 1 && !bytes.is_empty() {
            record.plan.as_mut()?.added = list(bytes, address).filter(|it| !it.is_empty())?;
        }
        bytes.is_empty().then_some(record)
    }

    /// Any try that was over before this one began may have been forgotten.
    fn marks_of_version_1(&self) -> Marks {
        let is_settled = self.marks.is_operators;
        Marks {
            latest: match self.key.member {
                // It may be a round, which any other can follow.
                Some(_) => EVERY_TRY,
                None if self.deadline == EVERY_TRY => self.time,
                None => self.deadline,
            },
            horizon: self.time.min(Wall(self.deadline.0.saturating_sub(1))),
            settled: if is_settled && self.state == State::Void { self.deadline } else { Wall(0) },
            ..self.marks
        }
    }
}

fn marks(bytes: &mut &[u8]) -> Option<Marks> {
    let (latest, horizon, settled) = (wall(bytes)?, wall(bytes)?, wall(bytes)?);
    let origin = bytes.try_get_u8().ok().filter(|&it| it <= 3)?;
    Some(Marks { latest, horizon, settled, is_inherited: origin > 0, ..Marks::default() })
}

pub(super) fn flag(bytes: &mut &[u8]) -> Option<bool> {
    Some(option(bytes, |_| Some(()))?.is_some())
}

fn route(bytes: &mut &[u8]) -> Option<Option<Route>> {
    let kind = bytes.try_get_u8().ok().filter(|&kind| kind <= 2)?;
    if kind == 0 {
        return Some(None);
    }
    let paths = list(bytes, |bytes| text(bytes).map(str::to_owned))?;
    Some(Some(Route::new(paths, networks(bytes)?).estimated(kind == 2)))
}

pub(super) fn put_state(out: &mut Vec<u8>, state: State) {
    out.put_u8(match state {
        State::Bound => 1,
        State::Handed => 2,
        State::Returned => 3,
        State::Void => 4,
        State::Acknowledged => 5,
        State::Rejected(_) => 6,
        State::Conflict => 7,
    });
    out.put_u16(state.status().unwrap_or(0));
}

pub(super) fn state(bytes: &mut &[u8]) -> Option<State> {
    Some(match (bytes.try_get_u8().ok()?, bytes.try_get_u16().ok()?) {
        (1, _) => State::Bound,
        (2, _) => State::Handed,
        (3, _) => State::Returned,
        (4, _) => State::Void,
        (5, _) => State::Acknowledged,
        (6, status) => State::Rejected(status),
        (7, _) => State::Conflict,
        _ => return None,
    })
}

pub(super) fn put_arbiter(out: &mut Vec<u8>, arbiter: Arbiter) {
    let (kind, id) = match arbiter {
        Arbiter::Nobody => (0, [0; 16]),
        Arbiter::Log(id) => (1, id),
        Arbiter::Ledger(id) => (2, id),
    };
    out.put_u8(kind);
    out.put_slice(&id);
}

pub(super) fn arbiter(bytes: &mut &[u8]) -> Option<Arbiter> {
    match (bytes.try_get_u8().ok()?, array(bytes)?) {
        (0, _) => Some(Arbiter::Nobody),
        (1, id) => Some(Arbiter::Log(id)),
        (2, id) => Some(Arbiter::Ledger(id)),
        _ => None,
    }
}

pub(super) fn put_address(out: &mut Vec<u8>, address: &Address) {
    out.put_u64(address.isd_as.0);
    match address.host.ip() {
        IpAddr::V4(ip) => out.extend([4].into_iter().chain(ip.octets())),
        IpAddr::V6(ip) => out.extend([6].into_iter().chain(ip.octets())),
    }
    out.put_u16(address.host.port());
    out.put_u16(address.endpoint);
}

pub(super) fn address(bytes: &mut &[u8]) -> Option<Address> {
    let isd_as = IsdAs(bytes.try_get_u64().ok()?);
    let ip = match bytes.try_get_u8().ok()? {
        4 => IpAddr::from(array::<4>(bytes)?),
        6 => IpAddr::from(array::<16>(bytes)?),
        _ => return None,
    };
    let host = SocketAddr::new(ip, bytes.try_get_u16().ok()?);
    Some(Address { isd_as, host, endpoint: bytes.try_get_u16().ok()? })
}

pub(super) fn put_networks(out: &mut Vec<u8>, networks: &[IsdAs]) {
    put_list(out, networks, |out, network| out.put_u64(network.0));
}

pub(super) fn networks(bytes: &mut &[u8]) -> Option<Vec<IsdAs>> {
    list(bytes, |bytes| bytes.try_get_u64().ok().map(IsdAs))
}

pub(super) fn put_text(out: &mut Vec<u8>, text: &str) {
    out.put_u16(text.len().try_into().expect("texts are cut or checked before"));
    out.put_slice(text.as_bytes());
}

pub(super) fn text<'a>(bytes: &mut &'a [u8]) -> Option<&'a str> {
    let len = usize::from(bytes.try_get_u16().ok()?);
    str::from_utf8(bytes.split_off(..len)?).ok()
}

pub(super) fn wall(bytes: &mut &[u8]) -> Option<Wall> {
    bytes.try_get_u64().ok().map(Wall)
}

pub(super) fn array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn put_list<T>(out: &mut Vec<u8>, items: &[T], put: impl Fn(&mut Vec<u8>, &T)) {
    out.put_u16(items.len().try_into().expect("there are fewer instances, paths and networks"));
    items.iter().for_each(|item| put(out, item));
}

fn list<T>(bytes: &mut &[u8], get: impl Fn(&mut &[u8]) -> Option<T>) -> Option<Vec<T>> {
    (0..bytes.try_get_u16().ok()?).map(|_| get(bytes)).collect()
}

pub(super) fn put_option<T>(out: &mut Vec<u8>, item: &Option<T>, put: impl Fn(&mut Vec<u8>, &T)) {
    out.put_u8(item.is_some().into());
    item.iter().for_each(|item| put(out, item));
}

pub(super) fn option<T>(
    bytes: &mut &[u8],
    get: impl Fn(&mut &[u8]) -> Option<T>,
) -> Option<Option<T>> {
    match bytes.try_get_u8().ok()? {
        0 => Some(None),
        1 => get(bytes).map(Some),
        _ => None,
    }
}
