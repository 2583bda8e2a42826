//! A folder's bans, revocations and admissions.
//!
//! A replica's key can revoke a host, and so can its thief. So a host's revocation that only the network
//! has told of is saved under another name than one that the operator has said.

use std::collections::BTreeMap;
use std::path::PathBuf;

use tessa_wire::IsdAs;

use super::{CERTS, Folder, FolderError, file_stem, read_one, to_pem, trc_name};
use crate::{Decision, Subject, TrustStore};

/// The extension and the PEM label of a ban's file, and of any other decision's.
const BAN: (&str, &str) = ("ban", "TESSA BAN");
const DECISION: (&str, &str) = ("decision", "TESSA DECISION");
/// What comes before the extension, if the operator has not said it.
const FETCHED: &str = ".fetched";

impl Folder {
    /// The roots' saved decisions and the operator's revocations of hosts, not yet verified.
    pub fn decisions(&self) -> Result<Vec<Decision>, FolderError> {
        Ok([self.read_decisions(BAN, false)?, self.read_decisions(DECISION, false)?].concat())
    }

    /// The other revocations of hosts.
    pub fn fetched_revocations(&self) -> Result<Vec<Decision>, FolderError> {
        self.read_decisions(DECISION, true)
    }

    /// The file of one of those on this subject that several keys have signed, as they do the operator's.
    pub fn fetched_from_a_members_folder(
        &self,
        subject: &Subject,
    ) -> Result<Option<PathBuf>, FolderError> {
        let is_there = self
            .fetched_revocations()?
            .iter()
            .any(|it| it.subject == *subject && it.is_by_several_keys());
        Ok(is_there.then(|| self.root.join(decision_name(subject, FETCHED).0)))
    }

    fn read_decisions(
        &self,
        (extension, label): (&str, &'static str),
        fetched: bool,
    ) -> Result<Vec<Decision>, FolderError> {
        let mut paths = self.list(CERTS, extension)?;
        paths.retain(|it| it.with_extension("").to_string_lossy().ends_with(FETCHED) == fetched);
        paths.iter().map(|path| read_one(path, label, Decision::parse)).collect()
    }

    /// Installs the operator's decision, in place of whatever is saved on its subject.
    pub fn save_decision(&self, decision: &Decision) -> Result<PathBuf, FolderError> {
        let (name, label) = decision_name(&decision.subject, "");
        self.write(&name, &to_pem(label, [decision.encode()]))
    }

    /// Installs those of `decisions` that are news to the folder, and returns their files. A host's
    /// revocation takes the place of one that another key has signed, or no other key as well.
    /// Outside a host's folder it then counts as the operator's word.
    pub fn merge<'a>(
        &self,
        decisions: impl IntoIterator<Item = &'a Decision>,
    ) -> Result<Vec<PathBuf>, FolderError> {
        self.merge_as(decisions, "")
    }

    fn merge_as<'a>(
        &self,
        decisions: impl IntoIterator<Item = &'a Decision>,
        mark: &str,
    ) -> Result<Vec<PathBuf>, FolderError> {
        let mut news = BTreeMap::<String, (&str, &Decision)>::new();
        for decision in decisions {
            let (name, label) = decision_name(&decision.subject, mark);
            let old = news.get(&name).map(|it| Ok(it.1.clone()));
            let is_news = match old
                .unwrap_or_else(|| read_one(&self.root.join(&name), label, Decision::parse))
            {
                // Of two that are the same but for the signature, the saved one may be damaged.
                Ok(old) if old.signed_bytes() == decision.signed_bytes() => old != *decision,
                Ok(old) if decision.is_by_root() => decision.overrides(&old),
                Ok(old) if old.address > decision.address => false,
                Ok(old) => decision.key_id() != old.key_id() || decision.adds_signers_to(&old),
                Err(_) => true,
            };
            if is_news {
                news.insert(name, (label, decision));
            }
        }
        self.write_all(
            news.into_iter().map(|(name, (label, it))| (name, to_pem(label, [it.encode()]))),
        )
    }

    /// Merges what the member's domain has decided and the member's revocations of hosts, with the
    /// TRCs of earlier bases that they may need. Returns the files of the decisions that were news.
    pub fn keep_decisions(
        &self,
        trust: &TrustStore,
        me: IsdAs,
    ) -> Result<Vec<PathBuf>, FolderError> {
        for trc in trust.domains().flat_map(|isd| trust.former_trcs(isd)) {
            if !self.root.join(trc_name(trc)).exists() {
                self.save_trc(trc)?;
            }
        }
        let (said, fetched): (Vec<_>, Vec<_>) =
            trust.lasting_revocations(me).partition(|it| trust.operator_has_said(it));
        let said = self.merge(trust.decisions(me.isd()).chain(said))?;
        Ok([said, self.merge_as(fetched, FETCHED)?].concat())
    }
}

/// The file of the decisions on `subject`, and its PEM label.
fn decision_name(subject: &Subject, mark: &str) -> (String, &'static str) {
    let (stem, (extension, label)) = match subject {
        Subject::Member(member) => (file_stem(*member), BAN),
        Subject::Key(_, key) => (format!("key-{}", key.digest()), DECISION),
        Subject::Domain(isd, _) => (format!("ISD{isd}"), DECISION),
        Subject::Host(_, key) => (format!("host-{}", key.digest()), DECISION),
    };
    (format!("{CERTS}/{stem}{mark}.{extension}"), label)
}
