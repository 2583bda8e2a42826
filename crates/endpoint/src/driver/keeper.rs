//! Saves in a host's own folder what it must still know at a start with no replica up.

use std::fs::File;
use std::path::Path;
use std::thread::{self, JoinHandle};

use tessa_config::Member;
use tessa_trust::folder::Folder;
use tessa_trust::{Chain, Credentials, Decision, Material, MaterialId, Trc, TrustStore};

pub(super) struct Keeper {
    /// The trust store's generation at the last look.
    generation: u64,
    /// The member's chain that was last written.
    chain: Option<MaterialId>,
    /// Each file waits for the disk, so messages must not.
    writers: Vec<JoinHandle<()>>,
}

impl Keeper {
    pub fn new(trust: &TrustStore) -> Keeper {
        Keeper { generation: trust.generation(), chain: None, writers: Vec::new() }
    }

    /// The folder has changed, and may have lost what was saved.
    pub fn look_again(&mut self) {
        (self.generation, self.chain) = (0, None);
    }

    /// Saves the own domain's TRCs and decisions, and the own member's `chain` and revocations of
    /// hosts, if there are new ones. Other decisions need a replica to matter, since it brings the chains that they end.
    pub fn keep(
        &mut self,
        member: &Member,
        saved: &Credentials,
        chain: &Chain,
        trust: &TrustStore,
    ) {
        let me = member.topology.isd_as;
        let since = std::mem::replace(&mut self.generation, trust.generation());
        let is_news = |(_, piece): (_, &Material)| match piece {
            _ if piece.isd() != me.isd() => false,
            Material::Trc(trc) => !saved.trcs.contains(trc),
            Material::Decision(it) if it.is_by_root() || it.signed_by() == me => {
                saved.decisions.iter().all(|old| old.id() != it.id())
            }
            _ => false,
        };
        let is_new_chain =
            chain != saved.installed_signer().chain() && self.chain != Some(chain.id());
        // A member's or a replica's folder is its operator's to keep.
        if saved.installed_signer().grant().is_none()
            || !(is_new_chain || trust.since(since).any(is_news))
        {
            return;
        }
        self.chain = Some(chain.id());
        let chain = is_new_chain.then(|| chain.clone());
        let decisions = trust.decisions(me.isd()).chain(trust.lasting_revocations(me));
        let decisions = Vec::from_iter(decisions.cloned());
        let (root, line) = (member.dir.root().to_owned(), trust.trcs(me.isd()).to_vec());
        let work = move || {
            if let Err(error) = write(&root, &line, chain.as_ref(), &decisions) {
                tracing::warn!(%error, "this host cannot save the trust material that it has learned");
            }
        };
        self.writers.retain(|writer| !writer.is_finished());
        match thread::Builder::new().name("keeper".into()).spawn(work) {
            Ok(writer) => self.writers.push(writer),
            Err(_) => (self.generation, self.chain) = (since, None),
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
    chain: Option<&Chain>,
    decisions: &[Decision],
) -> Result<(), Box<dyn std::error::Error>> {
    // Several processes may run from one folder.
    let turn = File::open(root)?;
    turn.lock()?;
    let folder = Folder::new(root);
    folder.keep_trcs(line, false)?;
    chain.map(|chain| folder.save_chain(chain)).transpose()?;
    Ok(folder.merge(decisions).map(drop)?)
}
