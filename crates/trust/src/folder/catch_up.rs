//! Brings a restored folder up to the acts that its machines' folders have.

use tessa_clock::Wall;
use tessa_config::read_text;

use super::acts::{SECRETS, base_of, note};
use super::{CA, Folder, FolderError, at, read_certificate, to_pem};
use crate::{Act, Acts, Change, ConfigFile, SecretKind};

/// What [`Folder::catch_up`] has done.
#[derive(Debug)]
pub struct CaughtUp {
    /// What is now as the other folders' acts have it.
    pub changes: Vec<Change>,
    /// The folder's own acts that those had forestalled.
    pub void: Vec<Act>,
    /// The files that an act has changed, and that none of those folders has as it left them.
    pub stale: Vec<ConfigFile>,
}

impl Folder {
    /// Takes up the acts of `others`, and from their files the secrets and the base TRC that those
    /// name. [`Folder::check_own_acts`] then tells what none of them had.
    pub fn catch_up(&self, others: &[Folder], now: Wall) -> Result<CaughtUp, FolderError> {
        let before = self.begin_act(now)?;
        let (mut acts, mut void) = (self.acts()?, Vec::new());
        let sources = Vec::from_iter([self].into_iter().chain(others));
        for other in others {
            if self.is_of_another_member(other) {
                return at(&other.root, Err("is the folder of another member"));
            }
            void.extend(other.all_acts()?.iter().flat_map(|theirs| acts.merge(theirs)));
        }
        let chained = acts.clone();
        for other in others {
            if let Some(standing) = self.news_in_unchained(&chained, other, others)? {
                let mut theirs = Acts::default();
                note(&mut theirs, &standing, now);
                void.extend(acts.merge(&theirs));
            }
        }
        if acts != self.acts()? {
            self.note_handed_out(&acts)?;
        }
        // The chain goes first, so that a run that is cut short leaves the folder refused.
        self.save_acts(&acts)?;
        let news = Vec::from_iter(acts.state().filter(|it| before.0.get(&it.topic()) != Some(it)));
        // The forwarding key may have become the former one.
        for change in news.iter().rev() {
            match change {
                Change::Secret(kind, print) => {
                    self.take_secret(*kind, print.as_deref(), &sources)?
                }
                Change::Base(..) => self.take_base(change, others)?,
                Change::File(file, _) => self.take_file(*file, change, others)?,
                Change::Enrolled(..) | Change::Unenrolled(..) => {}
            }
        }
        self.take_register(&acts, others)?;
        for other in others {
            self.take_names(other)?;
            self.take_granted(other)?;
        }
        let after = self.standing()?.0;
        let is_done = |it: &&Change| match it {
            Change::Secret(_, None) => {
                before.0.contains_key(&it.topic()) && !after.contains_key(&it.topic())
            }
            _ => after.get(&it.topic()) == Some(it),
        };
        let (changes, left): (Vec<_>, Vec<_>) = news.into_iter().partition(is_done);
        let file = |it: &Change| if let Change::File(file, _) = it { Some(*file) } else { None };
        let stale = left.into_iter().filter_map(file).collect();
        Ok(CaughtUp { changes: changes.into_iter().cloned().collect(), void, stale })
    }

    fn take_file(
        &self,
        file: ConfigFile,
        edition: &Change,
        others: &[Folder],
    ) -> Result<(), FolderError> {
        let (name, path) = (file.name(), self.root.join(file.name()));
        if *edition == Change::File(file, None) {
            return if path.exists() { at(&path, tessa_disk::remove(&path)) } else { Ok(()) };
        }
        match others.iter().find(|other| other.edition(file).as_ref() == Some(edition)) {
            Some(source) => self.write(name, &read_text(source.root.join(name))?).map(drop),
            None => Ok(()),
        }
    }

    fn take_secret(
        &self,
        kind: SecretKind,
        fingerprint: Option<&str>,
        sources: &[&Folder],
    ) -> Result<(), FolderError> {
        let path = self.secret_path(kind);
        let Some(fingerprint) = fingerprint else {
            let is_to_go = kind == SecretKind::FormerForwarding && path.exists();
            return if is_to_go { at(&path, tessa_disk::remove(&path)) } else { Ok(()) };
        };
        let mut places = sources.iter().flat_map(|&source| SECRETS.map(|kind| (source, kind)));
        let has_it = |(source, kind): &(&Folder, _)| {
            source.fingerprint(*kind).as_deref() == Some(fingerprint)
        };
        let Some((source, found)) = places.find(has_it) else { return Ok(()) };
        if kind == SecretKind::Ca {
            // Its root may be lost, so these cannot be made again.
            for path in source.list(CA, "crt")? {
                let cert = read_certificate(&path)?;
                self.write(&source.name_of(&path), &to_pem("CERTIFICATE", [cert.raw()]))?;
            }
        }
        self.write(&self.name_of(&path), &read_text(source.secret_path(found))?).map(drop)
    }

    fn take_base(&self, base: &Change, others: &[Folder]) -> Result<(), FolderError> {
        for other in others {
            let line = other.own_line()?;
            if line.first().map(base_of).as_ref() == Some(base) {
                return self.keep_trcs(&line, true);
            }
        }
        Ok(())
    }

    fn take_register(&self, acts: &Acts, others: &[Folder]) -> Result<(), FolderError> {
        let Some(mut ca) = self.authority()? else { return Ok(()) };
        for change in acts.state() {
            match change {
                Change::Enrolled(member, entry) => {
                    ca.unenrolled.remove(member);
                    ca.register.insert(*member, entry.clone());
                }
                Change::Unenrolled(member, keys) => {
                    ca.register.remove(member);
                    ca.unenrolled.insert(*member, keys.clone());
                }
                Change::Secret(..) | Change::Base(..) | Change::File(..) => {}
            }
        }
        let mut issued = self.issued()?;
        others.iter().try_for_each(|other| other.issued().map(|more| issued.extend(more)))?;
        issued.sort_by_key(|chain| (chain.isd_as(), std::cmp::Reverse(chain.validity().from)));
        issued.dedup_by_key(|chain| chain.isd_as());
        let own = self.issued()?;
        for chain in issued.iter().filter(|chain| !own.contains(chain)) {
            self.save_issued(chain)?;
        }
        self.save_register(&ca)
    }
}
