//! Puts records and bodies at whichever machines lead, and judges what they then say. It uses none of a group's rules.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use fastrand::Rng;
use tessa_clock::{Mono, Now};
use tessa_endpoint::IsdAs;

use crate::bodies::{self, Bodies, Place};
use crate::log::batch::PIECE_BYTES;
use crate::log::{Barrier, Entry, Key, Log, Seq, Stage};
use crate::settle::system_time;

const KEYS: usize = 40;
/// A log keeps a key for this besides its `keep`.
const LONGEST_TRY: Duration = Duration::from_secs(62);

/// All that any lead has called durable.
#[derive(Default)]
pub struct Confirmed {
    pub records: BTreeMap<Seq, Entry>,
    /// Each key's last, and when that was put.
    last: BTreeMap<Bytes, (Seq, Mono)>,
    /// The highest horizon that a confirmed record was put under.
    horizon: Option<SystemTime>,
    /// The last record that was to end each key. It may be committed although nobody has heard so.
    ends: BTreeMap<Bytes, Seq>,
    pub keep: Duration,
    pub forgotten: usize,
    pub barriers: usize,
}

/// Lasts as long as its lead.
pub struct User {
    pub log: Log,
    pub bodies: Bodies,
    puts: VecDeque<(Seq, Entry, Mono, SystemTime)>,
    /// With whether the lead lacked a confirmed record as each was made.
    barriers: VecDeque<(Barrier, bool)>,
}

/// A record is a random number, and for a stored message its place and length. The number gives the body.
fn body_of(mut record: &[u8]) -> Option<(Place, Bytes)> {
    let mut rng = Rng::with_seed(record.get_u64());
    let place = Place { file: record.try_get_u64().ok()?, offset: record.get_u32() };
    Some((place, body(&mut rng)))
}

fn body(rng: &mut Rng) -> Bytes {
    let mut body =
        vec![0; if rng.u16(..200) == 0 { rng.usize(..600_000) } else { rng.usize(..400) }];
    rng.fill(&mut body);
    body.into()
}

impl User {
    pub fn new(log: &Log) -> User {
        let open = log.open_entries();
        let kept = open.iter().filter_map(|(it, _)| Some((it.member, body_of(&it.record)?.0)));
        let bodies =
            Bodies::open(log, bodies::Limits { file_bytes: 1000, ..Default::default() }, kept)
                .unwrap();
        User { log: log.clone(), bodies, puts: VecDeque::new(), barriers: VecDeque::new() }
    }

    /// Opens a key, or ends it.
    pub fn act(&mut self, rng: &mut Rng, confirmed: &mut Confirmed, now: Now) {
        if rng.u8(..4) == 0 {
            let is_behind = confirmed
                .records
                .last_key_value()
                .is_some_and(|(&seq, _)| seq > self.log.durable());
            return self.barriers.push_back((self.log.barrier(), is_behind));
        }
        let number = rng.usize(..KEYS).min(rng.usize(..KEYS));
        let (key, member) =
            (Key { from: None, text: number.to_string().into() }, IsdAs(number as u64 % 3));
        let Ok(last) = self.log.get(&key) else { return };
        let open = last.map(|it| it.0).filter(|it| it.stage == Stage::Open);
        if open.is_none() && self.log.admit(member).is_err() {
            return;
        }
        let seed = rng.u64(..);
        let (mut record, mut deadline) =
            (seed.to_be_bytes().to_vec(), system_time(now.wall) - Duration::from_secs(7200));
        if open.is_none() && rng.bool() {
            let Some(stored) = self.store(seed, member) else { return };
            (record, deadline) = (stored, Entry::no_deadline());
        }
        // The log keeps milliseconds.
        deadline -= Duration::from_nanos(
            u64::from(deadline.duration_since(SystemTime::UNIX_EPOCH).unwrap().subsec_nanos())
                % 1_000_000,
        );
        let stage = if open.is_some() { Stage::Ended } else { Stage::Open };
        let entry = Entry { key, member, deadline, stage, kept_since: None, record: record.into() };
        let seq = self.put(entry, confirmed, now);
        open.and_then(|it| body_of(&it.record)).inspect(|(place, _)| self.bodies.free(*place, seq));
    }

    /// Opens a key of its own with a body of several pieces, or ends one that it has not opened.
    pub fn put_one(&mut self, stage: Stage, confirmed: &mut Confirmed, now: Now) {
        let seed = (0..).find(|&it| body(&mut Rng::with_seed(it)).len() > 2 * PIECE_BYTES).unwrap();
        let (key, member) = (Key { from: None, text: "one".into() }, IsdAs(0));
        let record =
            if stage == Stage::Open { self.store(seed, member).unwrap() } else { vec![0; 8] };
        let deadline = SystemTime::UNIX_EPOCH;
        self.put(
            Entry { key, member, deadline, stage, kept_since: None, record: record.into() },
            confirmed,
            now,
        );
    }

    /// Writes a body, and returns its record.
    pub fn store(&self, seed: u64, member: IsdAs) -> Option<Vec<u8>> {
        let place =
            self.bodies.write(&[(member, body(&mut Rng::with_seed(seed)))]).pop()?.ok()?.take();
        Some(
            [&seed.to_be_bytes()[..], &place.file.to_be_bytes(), &place.offset.to_be_bytes()]
                .concat(),
        )
    }

    fn put(&mut self, entry: Entry, confirmed: &mut Confirmed, now: Now) -> Seq {
        let seq = self.log.put(entry.clone());
        if entry.stage == Stage::Ended {
            let end = confirmed.ends.entry(entry.key.text.clone()).or_default();
            *end = seq.max(*end);
        }
        self.puts.push_back((seq, entry, now.mono, self.log.horizon(None)));
        seq
    }

    /// Takes up what the lead now calls durable.
    pub fn hear(&mut self, confirmed: &mut Confirmed) -> Result<(), String> {
        while let Some((seq, entry, put_at, horizon)) =
            self.puts.pop_front_if(|it| it.0 <= self.log.durable())
        {
            let last = confirmed.last.entry(entry.key.text.clone()).or_default();
            (*last, confirmed.horizon) =
                ((seq, put_at).max(*last), confirmed.horizon.max(Some(horizon)));
            if confirmed.records.insert(seq, entry).is_some() {
                return Err(format!("two records were confirmed under one number: {seq}"));
            }
        }
        while let Some((_, is_behind)) = self.barriers.pop_front_if(|it| self.log.has_passed(it.0))
        {
            confirmed.barriers += 1;
            if is_behind {
                return Err("a barrier has passed at a former leader".to_owned());
            }
        }
        Ok(())
    }
}

impl Confirmed {
    /// Checks a log that has all that is committed, or had as its lead began.
    pub fn check(&mut self, log: &Log, now: Mono) -> Result<(), String> {
        if self.horizon > Some(log.horizon(None)) {
            return Err("a horizon has fallen below a record that rests on it".to_owned());
        }
        for (text, &(seq, put_at)) in &self.last {
            let entry = &self.records[&seq];
            match log.get(&entry.key).map_err(|it| format!("a key cannot be read: {it}"))? {
                Some((found, at)) if at > seq || at == seq && found == *entry => {}
                Some(_) => return Err(format!("a confirmed record is lost: {seq}")),
                None if self.ends.get(text) < Some(&seq)
                    || now < put_at + self.keep + LONGEST_TRY =>
                {
                    return Err(format!("a key is lost, or forgotten too soon: {text:?}"));
                }
                None if entry.stage != Stage::Open && log.horizon(None) < entry.deadline => {
                    return Err(format!("a horizon misses a key: {text:?}"));
                }
                None => self.forgotten += 1,
            }
        }
        for (entry, _) in log.open_entries() {
            if let Some((place, body)) = body_of(&entry.record)
                && crate::log::outbox::read(log.disk(), place.file, place.offset.into(), body.len())
                    .unwrap()
                    != body
            {
                return Err(format!("a stored body is lost: {:?}", entry.key.text));
            }
        }
        Ok(())
    }
}
