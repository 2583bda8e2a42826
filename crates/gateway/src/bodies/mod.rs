//! The bodies of stored messages, in files beside the log.
//!
//! The log is an audit record and deletes nothing, so it only says where a body is. A body is synced before any
//! record names it. A file has the bodies for one member, end to end, and is removed once the records that ended
//! all of them are durable. So a member that is down holds no other's room.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tessa_endpoint::IsdAs;
use tessa_ops::Snapshot;

use crate::log::disk::{Access, if_found};
use crate::log::outbox::{self, name};
use crate::log::{Log, Seq, Shares};

/// Clones share them. Only [`open`](Self::open), [`write`](Self::write), [`read`](Self::read) and
/// [`tidy`](Self::tidy) touch the disk.
#[derive(Clone)]
pub(crate) struct Bodies {
    log: Log,
    limits: Limits,
    files: Arc<Mutex<Files>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub bytes: u64,
    pub messages: u64,
    /// A file takes no more bodies once it is so long.
    pub file_bytes: u64,
}

/// Where a body starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub file: u64,
    pub offset: u32,
}

/// A body on the disk, which is given up when this is dropped unless a record has taken it.
pub(crate) struct Written {
    bodies: Bodies,
    place: Place,
    is_taken: AtomicBool,
}

#[derive(Default)]
struct Files {
    all: BTreeMap<u64, File>,
    /// The one that takes each member's next body.
    growing: BTreeMap<IsdAs, u64>,
    last: u64,
    bytes: Shares,
    messages: Shares,
    /// Why the last body was refused, and for whom.
    refusal: Option<(IsdAs, usize, String)>,
    /// The last file in which a body was damaged, which stays until a restart.
    damaged: Option<u64>,
}

#[derive(Default)]
struct File {
    /// Whether it was gone or cut short at the start.
    is_short: bool,
    member: IsdAs,
    bytes: u64,
    messages: u64,
    /// Until this record is durable, a crash could bring one of its messages back.
    needed_until: Seq,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            // Seven times what the most messages take if each is a pacs.008.
            bytes: 10 << 30,
            // Half of the log's open keys, so that a full outbox leaves room for other payments.
            messages: 500_000,
            // A message that stays holds so much room. The outbox has 2,560 of these.
            file_bytes: 4 << 20,
        }
    }
}

impl Bodies {
    /// `kept` has the places that the log's open records name, with their members.
    pub fn open(
        log: &Log,
        limits: Limits,
        kept: impl Iterator<Item = (IsdAs, Place)>,
    ) -> io::Result<Bodies> {
        let (mut files, mut last_starts) = (Files::default(), BTreeMap::<u64, u64>::new());
        for (member, place) in kept {
            let file = files.all.entry(place.file).or_insert(File { member, ..File::default() });
            let last_start = last_starts.entry(place.file).or_default();
            *last_start = u64::from(place.offset).max(*last_start);
            file.messages += 1;
            files.messages.add(file.member, 1);
        }
        for (number, bytes) in outbox::list(log.disk())? {
            let file = files.all.entry(number).or_default();
            (file.bytes, file.needed_until) = (bytes, log.last());
            if last_starts.get(&number).is_some_and(|&start| start <= file.bytes) {
                last_starts.remove(&number);
            }
            files.bytes.add(file.member, file.bytes);
        }
        // Those that are left are gone or cut short. Other damage shows when the body is read.
        files
            .all
            .iter_mut()
            .for_each(|(number, it)| it.is_short = last_starts.contains_key(number));
        files.last = files.all.keys().next_back().copied().unwrap_or(0).max(log.earlier_files());
        log.share_removals(log.earlier_files(), files.all.keys().copied());
        Ok(Bodies { log: log.clone(), limits, files: Arc::new(Mutex::new(files)) })
    }

    /// Puts each body on the disk for its member, or says why not. Only one call may run at a time.
    pub fn write(&self, bodies: &[(IsdAs, Bytes)]) -> Vec<Result<Written, String>> {
        let limits = self.present_limits();
        let mut files = self.files();
        let place = |(member, body): &(IsdAs, Bytes)| files.place(*member, body.len(), limits);
        let places: Vec<_> = bodies.iter().map(place).collect();
        drop(files);
        let mut runs = BTreeMap::new();
        for ((_, body), place) in bodies.iter().zip(&places) {
            let Ok(Place { file, offset }) = *place else { continue };
            runs.entry(file).or_insert((offset, Vec::new())).1.extend_from_slice(body);
        }
        let failure = |(file, (at, bytes)): (_, (u32, Vec<_>))| {
            let bytes = Bytes::from(bytes);
            let shared = |()| {
                self.log.share_bodies(file, u64::from(at), bytes.clone()).map_err(io::Error::other)
            };
            Some((file, self.append(file, at, &bytes).and_then(shared).err()?))
        };
        let failures: BTreeMap<_, _> = runs.into_iter().filter_map(failure).collect();
        // A sync that has failed is not tried again.
        self.files().growing.retain(|_, file| !failures.contains_key(file));
        let written = |place: Result<Place, String>| {
            let body = Written { bodies: self.clone(), place: place?, is_taken: false.into() };
            match failures.get(&body.place.file) {
                Some(error) => Err(format!("the outbox cannot be written: {error}")),
                None => Ok(body),
            }
        };
        let results: Vec<_> = places.into_iter().map(written).collect();
        let refusal = &mut self.files().refusal;
        for ((member, body), result) in bodies.iter().zip(&results) {
            match result {
                Ok(_) => drop(refusal.take_if(|(refused, ..)| refused == member)),
                Err(why) => *refusal = Some((*member, body.len(), why.clone())),
            }
        }
        results
    }

    fn present_limits(&self) -> Limits {
        let free_bytes = self.log.disk().free_bytes().unwrap_or(u64::MAX);
        // The other half is the log's, without which nothing can be paid.
        let half = free_bytes.saturating_add(self.files().bytes.total) / 2;
        Limits { bytes: self.limits.bytes.min(half), ..self.limits }
    }

    /// Ends the alarm of a refusal whose cause is gone, since a client that goes by the alarm stores nothing more.
    fn review_refusal(&self) {
        let Some((member, len, _)) = self.files().refusal.clone() else { return };
        let limits = self.present_limits();
        let has_room = self.files().admit(member, len, limits).is_ok();
        if has_room {
            self.write(&[(member, Bytes::from_static(&[0]))]);
            self.remove_spent();
        }
    }

    fn append(&self, number: u64, at: u32, bytes: &[u8]) -> io::Result<()> {
        let (disk, name) = (self.log.disk(), name(number));
        let file = if at == 0 { disk.create(&name) } else { disk.open(&name, Access::Write) }?;
        file.write(at.into(), bytes)?;
        file.sync()?;
        if at == 0 { disk.sync_names() } else { Ok(()) }
    }

    /// As much of a body as the disk has. The caller checks it against its digest.
    pub fn read(&self, place: Place, len: u32) -> io::Result<Bytes> {
        outbox::read(self.log.disk(), place.file, place.offset.into(), len as usize)
    }

    pub fn note_damage(&self, place: Place) {
        self.files().damaged = Some(place.file);
    }

    /// Gives a body up, since record `seq` no longer names it.
    pub fn free(&self, place: Place, seq: Seq) {
        let Files { all, messages, .. } = &mut *self.files();
        let file = all.get_mut(&place.file).expect("a file stays while it has a message");
        (file.messages, file.needed_until) = (file.messages - 1, file.needed_until.max(seq));
        messages.remove(file.member, 1);
    }

    /// The upkeep. It may not run beside [`write`](Self::write).
    pub fn tidy(&self) {
        // A lead that ended as the files were listed may have seen those of the next.
        if !self.log.is_deposed() {
            self.remove_spent();
            self.review_refusal();
        }
    }

    /// Removes the files that nothing needs. One that resists is tried again the next time.
    fn remove_spent(&self) {
        let (durable, mut files) = (self.log.durable(), self.files());
        let spent =
            files.all.iter().filter(|(_, it)| it.messages == 0 && it.needed_until <= durable);
        let spent: Vec<_> = spent.map(|(&number, _)| number).collect();
        files.growing.retain(|_, number| spent.binary_search(number).is_err());
        drop(files);
        for &number in &spent {
            if if_found(self.log.disk().remove(&name(number))).is_ok() {
                let mut files = self.files();
                let File { member, bytes, .. } = files.all.remove(&number).unwrap_or_default();
                if bytes > 0 {
                    files.bytes.remove(member, bytes);
                }
            }
        }
        if !spent.is_empty() {
            let files = self.files();
            self.log.share_removals(files.last, files.all.keys().copied());
        }
    }

    /// Adds its metrics and its alarm.
    pub fn report(&self, snapshot: &mut Snapshot) {
        let files = self.files();
        snapshot.gauge("tessa_gateway_outbox_messages", &[], files.messages.total as f64);
        snapshot.gauge("tessa_gateway_outbox_bytes", &[], files.bytes.total as f64);
        let short = files.all.iter().find(|(_, it)| it.is_short && it.messages > 0);
        if let Some(name) = files.damaged.or(short.map(|(&number, _)| number)).map(name) {
            snapshot
                .alarm(format!("stored messages are not sent, since {name} is damaged or gone"));
        }
        if let Some((.., why)) = &files.refusal {
            snapshot.alarm(format!("messages to be stored are refused, since {why}"));
        }
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("nothing panics while it holds the files")
    }
}

impl Files {
    fn admit(&self, member: IsdAs, len: usize, limits: Limits) -> Result<(), String> {
        let (len, full) = (len as u64, |what| format!("the outbox is full for {member}: {what}"));
        if !self.messages.has_room_for(member, limits.messages) {
            return Err(full(format!("it holds {} messages at most", limits.messages)));
        }
        if !self.bytes.has_room_for(member, limits.bytes.saturating_sub(len)) {
            return Err(full(format!("it may take {} MiB of this disk", limits.bytes >> 20)));
        }
        Ok(())
    }

    fn place(&mut self, member: IsdAs, len: usize, limits: Limits) -> Result<Place, String> {
        self.admit(member, len, limits)?;
        let number = *self.growing.entry(member).or_insert(self.last + 1);
        let file = self.all.entry(number).or_insert(File { member, ..File::default() });
        let offset = file.bytes.try_into().expect("a file ends long before 4 GiB");
        (file.bytes, file.messages) = (file.bytes + len as u64, file.messages + 1);
        if file.bytes >= limits.file_bytes {
            self.growing.remove(&member);
        }
        self.last = self.last.max(number);
        self.bytes.add(member, len as u64);
        self.messages.add(member, 1);
        Ok(Place { file: number, offset })
    }
}

impl Written {
    /// For a record. From now on only [`Bodies::free`] gives the body up, so a stop does not.
    pub fn take(&self) -> Place {
        assert!(!self.is_taken.swap(true, Relaxed), "a body belongs to one try");
        self.place
    }
}

impl Drop for Written {
    fn drop(&mut self) {
        if !*self.is_taken.get_mut() {
            self.bodies.free(self.place, 0);
        }
    }
}

impl std::fmt::Debug for Written {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.place.fmt(out)
    }
}
