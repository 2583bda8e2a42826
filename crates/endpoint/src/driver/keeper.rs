//! Saves in a host's own folder what it must still know at a start with no replica up.

use std::fs::File;
use std::path::Path;
use std::thread::{self, JoinHandle};

use tessa_config::Member;
use tessa_trust::folder::Folder;
use tessa_trust::{Credentials, Decision, Material, Trc, TrustStore};

pub(super) struct Keeper {
    /// The trust store's generation at the last look.
    generation: u64,
    /// Each file waits for the disk, so messages must not.
    writers: Vec<JoinHandle<()>>,
}

impl Keeper {
    pub fn new(trust: &TrustStore) -> Keeper {
        Keeper { generation: trust.generation(), writers: Vec::new() }
    }

    /// Saves the own domain's TRCs and decisions and the own member's revocations of hosts, if there
    /// are new ones. Others need a replica to matter, since it brings the chains that they end.
    pub fn keep(&mut self, member: &Member, saved: &Credentials, trust: &TrustStore) {
        let me = member.topology.isd_as;
        let since = std::mem::replace(&mut self.generation, trust.generation());
        let is_news = |(_, piece): (_, &Material)| match piece {
            _ if piece.isd() != me.isd() => false,
            Material::Trc(trc) => !saved.trcs.contains(trc),
            Material::Decision(it) if it.is_by_root() => !saved.decisions.contains(it),
            Material::Decision(it) => {
                it.signed_by() == me && saved.decisions.iter().all(|old| old.subject != it.subject)
            }
            _ => false,
        };
        // A member's or a replica's folder is its operator's to keep.
        if saved.installed_signer().grant().is_none() || !trust.since(since).any(is_news) {
            return;
        }
        let decisions = trust.decisions(me.isd()).chain(trust.lasting_revocations(me));
        let decisions = Vec::from_iter(decisions.cloned());
        let (root, line) = (member.dir.root().to_owned(), trust.trcs(me.isd()).to_vec());
        let work = move || {
            if let Err(error) = write(&root, &line, &decisions) {
                tracing::warn!(%error, "this host cannot save the revocations that it has learned");
            }
        };
        self.writers.retain(|writer| !writer.is_finished());
        match thread::Builder::new().name("keeper".into()).spawn(work) {
            Ok(writer) => self.writers.push(writer),
            Err(_) => self.generation = since,
        }
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.writers.drain(..).for_each(|writer| drop(writer.join()));
    }
}

fn write(
    root: &Path,
    line: &[Trc],
    decisions: &[Decision],
) -> Result<(), Box<dyn std::error::Error>> {
    // Several processes may run from one folder.
    let turn = File::open(root)?;
    turn.lock()?;
    let folder = Folder::new(root);
    folder.keep_trcs(line, false)?;
    Ok(folder.merge(decisions).map(drop)?)
}
