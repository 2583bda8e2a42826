//! Saves in a host's own folder what it must still know at a start with no replica up.

use std::fs::File;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tessa_config::Member;
use tessa_trust::folder::Folder;
use tessa_trust::{Chain, Credentials, Decision, Material, MaterialId, Trc, TrustStore};
use tessa_wire::IsdAs;

/// A write that takes this long counts as failed until it ends, and a host that closes leaves it.
const HUNG_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Keeper {
    /// The trust store's generation at the last look.
    generation: u64,
    /// The member's chain that was last written.
    chain: Option<MaterialId>,
    /// Each file waits for the disk, so messages must not.
    writers: Vec<(JoinHandle<Result<(), String>>, Instant)>,
    /// Why the last write failed.
    failure: Option<String>,
}

impl Keeper {
    pub fn new(trust: &TrustStore) -> Keeper {
        Keeper { generation: trust.generation(), chain: None, writers: Vec::new(), failure: None }
    }

    /// The folder has changed, and may have lost what was saved.
    pub fn look_again(&mut self) {
        (self.generation, self.chain) = (0, None);
    }

    /// Notes how the writes have ended. Returns whether one failed or was late, so that all is to be tried again.
    pub fn has_failed(&mut self) -> bool {
        let mut has_failed = false;
        for (writer, began) in Vec::from_iter(self.writers.extract_if(.., |it| it.0.is_finished()))
        {
            let failure = writer.join().ok().and_then(Result::err);
            has_failed |= failure.is_some() || began.elapsed() >= HUNG_AFTER;
            self.note(failure);
        }
        if self.is_hung() {
            self.note(Some("its folder is locked, or its disk hangs".to_owned()));
        }
        has_failed
    }

    fn note(&mut self, failure: Option<String>) {
        if let Some(error) = failure.as_ref().filter(|_| self.failure.is_none()) {
            tracing::warn!(%error, "this host cannot save the trust material that it has learned");
        }
        self.failure = failure;
    }

    fn is_hung(&self) -> bool {
        self.writers.iter().any(|(_, began)| began.elapsed() >= HUNG_AFTER)
    }

    /// A folder that cannot be written is no fault until it lacks something that takes trust away.
    pub fn alarm(&self, me: IsdAs, saved: &Credentials, trust: &TrustStore) -> Option<String> {
        let failure = self.failure.as_ref()?;
        let is_saved = |it: &Decision| {
            saved
                .decisions
                .iter()
                .chain(&saved.fetched)
                .any(|old| old.subject == it.subject && old.restricts())
        };
        let mut held = trust.decisions(me.isd()).chain(trust.lasting_revocations(me));
        let subject = &held.find(|it| it.restricts() && !is_saved(it))?.subject;
        Some(format!(
            "this host cannot save {subject}, and would miss it at a start with no \
             replica up: {failure}; see `tessa pki host grant`"
        ))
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
            || self.is_hung()
            || !(is_new_chain || trust.since(since).any(is_news))
        {
            return;
        }
        self.chain = Some(chain.id());
        let chain = is_new_chain.then(|| chain.clone());
        let decisions = trust.decisions(me.isd()).chain(trust.lasting_revocations(me));
        let decisions = Vec::from_iter(decisions.cloned());
        let (root, line) = (member.dir.root().to_owned(), trust.trcs(me.isd()).to_vec());
        let work =
            move || write(&root, &line, chain.as_ref(), &decisions).map_err(|it| it.to_string());
        match thread::Builder::new().name("keeper".into()).spawn(work) {
            Ok(writer) => self.writers.push((writer, Instant::now())),
            Err(_) => (self.generation, self.chain) = (since, None),
        }
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        for (writer, began) in &self.writers {
            while !writer.is_finished() && began.elapsed() < HUNG_AFTER {
                thread::sleep(Duration::from_millis(1));
            }
        }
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
