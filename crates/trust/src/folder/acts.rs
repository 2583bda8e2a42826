//! Keeps a folder's chain of acts in step with its files, and tells when it is behind another's.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use tessa_clock::Wall;
use tessa_config::{NetDir, Secret, Topology, read_json, read_text};
use tessa_wire::IsdAs;

use super::{CA_KEY, CERTS, Folder, FolderError, at, read_key};
use crate::{ActId, Acts, Change, ConfigFile, Hash, Past, SecretKind, Topic, Trc};

/// The chain's file: in `certs/`, and beside the store of each replica that has run with it.
pub const ACTS_FILE: &str = "acts.txt";
/// The folders that this one has been exported to.
const EXPORTS: &str = "crypto/exports.json";
/// The id of the last act that has left this folder.
const HANDED_OUT: &str = "crypto/handed-out.txt";

pub(super) const SECRETS: [SecretKind; 4] =
    [SecretKind::Forwarding, SecretKind::FormerForwarding, SecretKind::Internal, SecretKind::Ca];

/// How each topic stands in a folder's files.
#[derive(Debug)]
pub struct Standing(pub(super) BTreeMap<Topic, Change>);

/// Reads a chain. A missing file holds no acts.
pub fn read_acts(path: &Path) -> Result<Acts, FolderError> {
    match path.metadata() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Acts::default())
        }
        _ => at(path, Acts::parse(&read_text(path)?)),
    }
}

impl Folder {
    /// The acts that its files rest on.
    pub fn acts(&self) -> Result<Acts, FolderError> {
        read_acts(&self.root.join(CERTS).join(ACTS_FILE))
    }

    /// Those, and how its files stand.
    pub fn past(&self) -> Result<Past, FolderError> {
        let standing = self.standing()?.0.into_values().collect();
        let base = self.own_line()?.last().map(|trc| trc.id().base);
        Ok(Past { acts: self.acts()?, standing, base })
    }

    /// The acts that a machine is to run with, unless some of its files are from before one.
    pub fn acts_in_force(&self) -> Result<Acts, FolderError> {
        let Some(change) = self.undone_acts()?.into_iter().next() else { return self.acts() };
        let step = "export it again, and copy all of it";
        at(&self.root, Err(format!("has files from before this act: {change}; {step}")))
    }

    pub(super) fn save_acts(&self, acts: &Acts) -> Result<(), FolderError> {
        self.write(&format!("{CERTS}/{ACTS_FILE}"), &acts.encode()).map(drop)
    }

    /// Where chains may be: its own first, and then those that replicas have kept in it. It may also
    /// be one replica's data folder. Other users' data is passed over.
    fn chain_files(&self) -> Vec<PathBuf> {
        let data = self.entries("data").unwrap_or_default().into_iter().chain([self.root.clone()]);
        let kept = data.map(|place| place.join(ACTS_FILE)).filter(|path| path.exists());
        [self.root.join(CERTS).join(ACTS_FILE)].into_iter().chain(kept).collect()
    }

    pub(super) fn has_chain(&self) -> bool {
        self.chain_files().iter().any(|path| path.exists())
    }

    /// The chains in those files.
    pub(super) fn all_acts(&self) -> Result<Vec<Acts>, FolderError> {
        self.chain_files().iter().map(|path| read_acts(path)).collect()
    }

    /// Records what has changed by other means than a command, or before there was a chain. What is
    /// older than the chain is left to [`Folder::check_own_acts`].
    pub fn begin_act(&self, now: Wall) -> Result<Standing, FolderError> {
        let standing = self.standing()?;
        // An earlier release has exported it, and is taken to have handed out all acts so far.
        if self.is_exported() && !self.root.join(HANDED_OUT).exists() {
            self.note_handed_out(&self.acts()?)?;
        }
        self.update_acts(|acts| {
            let mut news = standing.0.clone();
            news.retain(|_, found| !undoes_an_edit(acts, found));
            note(acts, &Standing(news), now);
        })?;
        Ok(standing)
    }

    /// Records what has changed since [`Folder::begin_act`].
    pub fn end_act(&self, before: &Standing, now: Wall) -> Result<(), FolderError> {
        let Standing(after) = self.standing()?;
        let changes = after.iter().filter(|&(topic, it)| before.0.get(topic) != Some(it));
        self.update_acts(|acts| changes.for_each(|(_, it)| acts.record(it, Some(now))))
    }

    fn update_acts(&self, update: impl FnOnce(&mut Acts)) -> Result<(), FolderError> {
        let mut acts = self.acts()?;
        let last = acts.last().cloned();
        update(&mut acts);
        if acts.last() == last.as_ref() { Ok(()) } else { self.save_acts(&acts) }
    }

    /// Its chain with what has been done by hand since, if there is any such thing. A folder that lacks
    /// the former forwarding key has dropped it, if it `gives_secrets`. A replica's never had it, and may grant hosts.
    fn with_edits(&self, gives_secrets: bool, now: Wall) -> Result<Option<Acts>, FolderError> {
        let (mut standing, former) = (self.standing()?, SecretKind::FormerForwarding);
        if gives_secrets {
            standing.0.entry(Topic::Secret(former)).or_insert(Change::Secret(former, None));
        }
        let mut acts = self.acts()?;
        let last = acts.last().cloned();
        note(&mut acts, &standing, now);
        Ok((acts.last() != last.as_ref()).then_some(acts))
    }

    /// The chain that an export to `out` hands out, unless that would undo an act.
    pub fn begin_export(
        &self,
        out: &Folder,
        gives_secrets: bool,
        now: Wall,
    ) -> Result<Acts, FolderError> {
        let mut acts = self.acts()?;
        if let Some(edited) = self.with_edits(gives_secrets, now)? {
            // The same files always give the same first acts, so a folder that has none may be read-only.
            self.save_acts(&edited).or_else(|error| acts.last().map_or(Ok(()), |_| Err(error)))?;
            acts = edited;
        }
        self.check_not_behind(&acts, out)?;
        if !self.is_of_another_member(out) {
            self.check_unchained(&acts, out)?;
        }
        self.check_own_acts().map(|()| acts)
    }

    /// The changes in its chain that its files are from before.
    fn undone_acts(&self) -> Result<Vec<Change>, FolderError> {
        let acts = self.acts()?;
        if acts.last().is_none() {
            return Ok(Vec::new());
        }
        let Standing(standing) = self.standing()?;
        let is_ca = standing.contains_key(&Topic::Secret(SecretKind::Ca));
        let is_undone = |change: &&Change| match standing.get(&change.topic()) {
            Some(found) => acts.has_outdated(found),
            None => is_ca && matches!(change.topic(), Topic::Member(_)),
        };
        Ok(acts.state().filter(is_undone).cloned().collect())
    }

    /// Refuses if some of its files are older than its chain.
    pub fn check_own_acts(&self) -> Result<(), FolderError> {
        let Some(change) = self.undone_acts()?.into_iter().next() else { return Ok(()) };
        let step = format!("`tessa pki catch-up --net {}`", self.root.display());
        let step = match change.topic() {
            Topic::Secret(kind) => {
                let instead = kind.replacement();
                format!("{step} with a machine's folder that has that key, or else {instead}")
            }
            Topic::Member(_) | Topic::File(_) => step,
            Topic::Base => {
                format!("{step} with a replica's folder, or else `tessa pki trc publish --reset`")
            }
        };
        at(&self.root, Err(format!("has files from before this act: {change}; run {step}")))
    }

    /// Refuses if `other` is a folder of the same member, and has an act that this one's `own` lack.
    pub fn check_not_behind(&self, own: &Acts, other: &Folder) -> Result<(), FolderError> {
        if self.is_of_another_member(other) {
            return Ok(());
        }
        // Most are not read in full, and so an export mends one that is cut short.
        let is_known = |path: &&PathBuf| read_text(path).is_ok_and(|text| own.has_last_of(&text));
        let files = other.chain_files();
        let theirs = files.iter().filter(|path| !is_known(path)).map(|path| read_acts(path));
        let theirs = theirs.collect::<Result<Vec<_>, _>>()?;
        let lacking = theirs.iter().flat_map(|theirs| own.lacks(theirs));
        let Some(act) = lacking.max_by_key(|act| (act.change.is_some(), act.at)) else {
            return Ok(());
        };
        let (root, other) = (self.root.display(), other.root.display());
        let step = format!("tessa pki catch-up {other} --net {root}");
        let problem = format!("is behind {other}, as after a restore, and lacks this act: {act}");
        at(&self.root, Err(format!("{problem}; run `{step}`")))
    }

    pub(super) fn is_of_another_member(&self, other: &Folder) -> bool {
        self.member().zip(other.member()).is_some_and(|(own, other)| own != other)
    }

    fn member(&self) -> Option<IsdAs> {
        read_json::<Topology>(&NetDir::new(&self.root).topology()).ok().map(|it| it.isd_as)
    }

    /// The folders that it has been exported to, as far as they are still at hand and still its
    /// member's, and the data folders of the replicas that have run from it.
    pub fn machines(&self) -> Vec<Folder> {
        let (own, folder) = (self.member(), |root| Folder { root, durable: self.durable });
        let exports = self.export_paths().into_iter().map(folder);
        let data = self.entries("data").unwrap_or_default().into_iter();
        let data = data.filter(|place| place.join(ACTS_FILE).exists()).map(folder);
        exports.filter(|it| own.is_some() && it.member() == own).chain(data).collect()
    }

    /// The list only lets a command notice sooner what an export would, so it may be lost.
    fn export_paths(&self) -> Vec<PathBuf> {
        read_json(&self.root.join(EXPORTS)).unwrap_or_default()
    }

    /// The last acts of its last export and of the machines at hand. `None` if it was exported with no
    /// such note: those at hand may then be ones that were left lying.
    pub fn handed_out(&self) -> Option<Vec<ActId>> {
        let noted =
            read_text(self.root.join(HANDED_OUT)).ok().map(|id| id.trim().to_owned().into());
        let chains = self.machines().into_iter().flat_map(|it| it.all_acts().unwrap_or_default());
        let at_hand = chains.filter_map(|acts| Some(acts.last()?.id.clone()));
        (noted.is_some() || !self.is_exported()).then(|| at_hand.chain(noted).collect())
    }

    /// Whether other folders have been exported from it.
    pub fn is_exported(&self) -> bool {
        self.root.join(EXPORTS).exists()
    }

    /// A folder with no note may be read-only, but an old note must not stay.
    pub(super) fn note_handed_out(&self, acts: &Acts) -> Result<(), FolderError> {
        let noted = read_text(self.root.join(HANDED_OUT)).ok();
        let last = acts.last().map(|act| act.id.to_string()).unwrap_or_default();
        if noted.as_deref().map(str::trim) == Some(&last) {
            return Ok(());
        }
        let written = self.write(HANDED_OUT, &(last + "\n")).map(drop);
        written.or_else(|error| noted.map_or(Ok(()), |_| Err(error)))
    }

    pub(super) fn note_export(&self, out: &Folder) {
        let mut paths = self.export_paths();
        if let Some(path) = out.root.canonicalize().ok().filter(|path| !paths.contains(path)) {
            paths.retain(|path| path.exists());
            paths.push(path);
            self.write_json(EXPORTS, &paths).ok();
        }
    }

    /// Whether the forwarding key is the one that routers must go on accepting when it is replaced.
    /// It is not if an act has replaced it already, nor if the machines are still to be given it.
    pub fn forwarding_key_is_in_use(&self, handed_out: &[ActId]) -> Result<bool, FolderError> {
        let topic = Topic::Secret(SecretKind::Forwarding);
        let as_forwarding = |kind| Change::Secret(SecretKind::Forwarding, self.fingerprint(kind));
        let [own, former] =
            [SecretKind::Forwarding, SecretKind::FormerForwarding].map(as_forwarding);
        let acts = self.acts()?;
        Ok(!acts.has_outdated(&own) && acts.as_of(handed_out, &topic) != Some(&former))
    }

    /// A damaged secret is passed over, since replacing it is the cure.
    pub(super) fn standing(&self) -> Result<Standing, FolderError> {
        let secret = |kind| Some(Change::Secret(kind, Some(self.fingerprint(kind)?)));
        let mut changes = Vec::from_iter(SECRETS.into_iter().filter_map(secret));
        if let Some((_, register, unenrolled)) = self.register()? {
            changes.extend(unenrolled.into_iter().map(|(it, keys)| Change::Unenrolled(it, keys)));
            changes.extend(register.into_iter().map(|(it, entry)| Change::Enrolled(it, entry)));
        }
        let base = self.own_line()?.into_iter().find(|trc| trc.id().predecessor().is_none());
        changes.extend(base.as_ref().map(base_of));
        if NetDir::new(&self.root).topology().exists() {
            let files = [ConfigFile::Topology, ConfigFile::Settings];
            changes.extend(files.into_iter().filter_map(|file| self.edition(file)));
        }
        Ok(Standing(changes.into_iter().map(|it| (it.topic(), it)).collect()))
    }

    /// How a file stands, whatever its layout. A damaged one is passed over.
    pub(super) fn edition(&self, file: ConfigFile) -> Option<Change> {
        let path = self.root.join(file.name());
        let json = path.exists().then(|| read_json::<serde_json::Value>(&path)).transpose().ok()?;
        let digest = json.map(|json| hex::encode(Hash::Sha256.of([json.to_string().as_bytes()])));
        Some(Change::File(file, digest))
    }

    /// The files that an export with these `acts` takes back to what they once were, in `out`. That may
    /// be meant, or come from a backup without a chain that was unpacked over this folder.
    pub fn reverted_files(&self, acts: &Acts, out: &Folder) -> Vec<ConfigFile> {
        let reverted = acts.state().filter_map(|change| match change {
            Change::File(file, _) if acts.has_recurred(change) => {
                let found = out.edition(*file).filter(|_| out.member().is_some())?;
                (found != *change).then_some(*file)
            }
            _ => None,
        });
        reverted.collect()
    }

    /// Refuses if a file is back to an earlier edition, and no act says so yet. A timer must not take
    /// that for an edit.
    pub fn check_no_edit_undone(&self) -> Result<(), FolderError> {
        let acts = self.acts()?;
        for file in [ConfigFile::Topology, ConfigFile::Settings] {
            if self.edition(file).is_some_and(|it| undoes_an_edit(&acts, &it)) {
                let problem = "is back to what it was before an earlier edit, as after a restore; bring it up \
                               to date, or if that is meant, run `tessa pki export` first";
                return at(&self.root.join(file.name()), Err(problem));
            }
        }
        Ok(())
    }

    /// The own domain's TRCs of the newest base, oldest first.
    pub(super) fn own_line(&self) -> Result<Vec<Trc>, FolderError> {
        let Some(me) = self.member() else { return Ok(Vec::new()) };
        // An export mends a machine's damaged TRC.
        let trcs = self.trc_files(me.isd())?.flat_map(|it| super::read_trc(&it));
        let mut line = Vec::from_iter(trcs.filter(|trc| trc.id().isd == me.isd()));
        line.sort_by_key(Trc::id);
        let base = line.last().map(|trc| trc.id().base);
        line.retain(|trc| Some(trc.id().base) == base);
        Ok(line)
    }

    pub(super) fn secret_path(&self, kind: SecretKind) -> PathBuf {
        let dir = NetDir::new(&self.root);
        match kind {
            SecretKind::Forwarding => dir.master0_path(),
            SecretKind::FormerForwarding => dir.master1_path(),
            SecretKind::Internal => dir.internal_key_path(),
            SecretKind::Ca => self.root.join(CA_KEY),
        }
    }

    /// Tells secrets apart, and gives nothing away: each has at least 128 random bits.
    pub(super) fn fingerprint(&self, kind: SecretKind) -> Option<String> {
        let path = self.secret_path(kind);
        if kind == SecretKind::Ca {
            return Some(read_key(&path).ok()?.public().digest());
        }
        let secret = Secret::read(&path).ok()?;
        Some(hex::encode(Hash::Sha256.of([&b"tessa secret 1"[..], secret.as_bytes()])))
    }
}

pub(super) fn base_of(base: &Trc) -> Change {
    Change::Base(base.id().base, hex::encode(Hash::Sha256.of([base.raw_payload()])))
}

/// Whether a file is back to an earlier edition. A `catch-up` may have been cut short, so only an export takes that for an edit.
fn undoes_an_edit(acts: &Acts, found: &Change) -> bool {
    matches!(found, Change::File(..))
        && acts.knows(found)
        && acts.latest(&found.topic()) != Some(found)
}

/// Adds how things stand, where that is news. The first word on a topic has no time.
pub(super) fn note(acts: &mut Acts, standing: &Standing, now: Wall) {
    for (topic, found) in &standing.0 {
        if !acts.has_outdated(found) {
            acts.record(found, acts.latest(topic).map(|_| now));
        }
    }
}
