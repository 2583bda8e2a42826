//! Folders that release 0.3 exported. They have no chain, so their files must tell how new they are.

use super::acts::Standing;
use super::{Folder, FolderError, at};
use crate::{Acts, Certificate, Change, SecretKind, Topic};

impl Folder {
    /// How things stand in this machine's folder, unless it has a chain that says so, or one of the
    /// `others` has replaced its forwarding key.
    pub(super) fn unchained(&self, others: &[&Folder]) -> Result<Option<Standing>, FolderError> {
        let former = SecretKind::FormerForwarding;
        if self.is_replaced_in(others) || self.has_chain() {
            return Ok(None);
        }
        let mut standing = self.standing()?;
        // Nothing in these tells which of two is the newer.
        standing.0.retain(|topic, _| !matches!(topic, Topic::File(_)));
        // Only a replica is given no former key.
        if self.fingerprint(SecretKind::Forwarding).is_some()
            && self.member_keys().is_ok_and(|keys| keys.is_empty())
        {
            standing.0.entry(Topic::Secret(former)).or_insert(Change::Secret(former, None));
        }
        Ok(Some(standing))
    }

    fn is_replaced_in(&self, others: &[&Folder]) -> bool {
        let in_use = self.fingerprint(SecretKind::Forwarding);
        let kept = |other: &&Folder| other.fingerprint(SecretKind::FormerForwarding);
        in_use.is_some() && others.iter().any(|other| kept(other) == in_use)
    }

    /// What this folder, with its `acts`, is to take up from a `machine` that has no chain. Refuses if
    /// one of the other `machines` has other secrets, and nothing tells which are the newer.
    pub(super) fn news_in_unchained(
        &self,
        acts: &Acts,
        machine: &Folder,
        machines: &[Folder],
    ) -> Result<Option<Standing>, FolderError> {
        let all = Vec::from_iter([self].into_iter().chain(machines));
        let Some(Standing(mut found)) = machine.unchained(&all)? else { return Ok(None) };
        for kind in [SecretKind::Forwarding, SecretKind::Internal] {
            let Some(news) = found.get(&Topic::Secret(kind)).filter(|it| !acts.knows(it)) else {
                continue;
            };
            let differs = |other: &&Folder| {
                let theirs = other.fingerprint(kind);
                theirs.is_some()
                    && Change::Secret(kind, theirs) != *news
                    && !other.is_replaced_in(&all)
            };
            if let Some(other) = machines.iter().find(differs) {
                let other = other.root.display();
                let problem =
                    format!("and {other} differ in {kind}; move away the one that is out of date");
                return at(&machine.root, Err(problem));
            }
        }
        // Each export has left a certificate here for the key that it handed out.
        let certs = self.authority()?.map(|ca| ca.certs).unwrap_or_default();
        let as_change = |it: &Certificate| Change::Secret(SecretKind::Ca, Some(it.key().digest()));
        found.retain(|_, it| !acts.knows(it) && certs.iter().all(|cert| as_change(cert) != *it));
        Ok(Some(Standing(found)))
    }

    /// Refuses if `out` has no chain, and has something that may be newer than all of this folder's `acts`.
    pub(super) fn check_unchained(&self, acts: &Acts, out: &Folder) -> Result<(), FolderError> {
        // An export mends what cannot be read.
        let Ok(Some(Standing(theirs))) = out.unchained(&[self]) else { return Ok(()) };
        let may_be_newer = |found: &&Change| match (found, acts.latest(&found.topic())) {
            // These have checks of their own.
            (Change::Secret(SecretKind::Ca, _) | Change::Base(..) | Change::File(..), _) => false,
            // It comes with a forwarding key, which is judged instead.
            (Change::Secret(SecretKind::FormerForwarding, Some(_)), _) => false,
            (Change::Secret(SecretKind::FormerForwarding, None), _) => {
                let in_use = Topic::Secret(SecretKind::Forwarding);
                theirs.get(&in_use) == acts.latest(&in_use)
            }
            (Change::Secret(..), _) | (_, None) => true,
            (Change::Unenrolled(..), Some(own)) => matches!(own, Change::Enrolled(..)),
            (Change::Enrolled(..), Some(own)) => own.precedes(found),
        };
        let Some(found) = theirs.values().filter(|it| !acts.knows(it)).find(may_be_newer) else {
            return Ok(());
        };
        let (root, out) = (self.root.display(), out.root.display());
        let problem = format!(
            "may be behind {out}, where {found}. If it is from a backup, run \
             `tessa pki catch-up {out} --net {root}`; if it is the newer, export to an empty folder"
        );
        at(&self.root, Err(problem))
    }
}
