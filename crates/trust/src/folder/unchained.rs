//! Folders that release 0.3 exported. They have no chain, so their files must tell how new they are.

use super::acts::Standing;
use super::{Folder, FolderError, at};
use crate::{Acts, Change, SecretKind, Topic};

impl Folder {
    /// How things stand in this machine's folder, unless it has a chain that says so, or one of the
    /// `others` has replaced its forwarding key.
    pub(super) fn unchained(&self, others: &[&Folder]) -> Result<Option<Standing>, FolderError> {
        let (former, in_use) =
            (SecretKind::FormerForwarding, self.fingerprint(SecretKind::Forwarding));
        let is_replaced =
            in_use.is_some() && others.iter().any(|it| it.fingerprint(former) == in_use);
        if is_replaced || self.has_chain() {
            return Ok(None);
        }
        let mut standing = self.standing()?;
        // Only a replica is given no former key.
        if in_use.is_some() && self.member_keys().is_ok_and(|keys| keys.is_empty()) {
            standing.0.entry(Topic::Secret(former)).or_insert(Change::Secret(former, None));
        }
        Ok(Some(standing))
    }

    /// Refuses if `out` has no chain, and has something that may be newer than all of this folder's `acts`.
    pub(super) fn check_unchained(&self, acts: &Acts, out: &Folder) -> Result<(), FolderError> {
        // An export mends what cannot be read.
        let Ok(Some(Standing(theirs))) = out.unchained(&[self]) else { return Ok(()) };
        let may_be_newer = |found: &&Change| match (found, acts.latest(&found.topic())) {
            // These have checks of their own.
            (Change::Secret(SecretKind::Ca, _) | Change::Base(..), _) => false,
            // It comes with a forwarding key, which is judged instead.
            (Change::Secret(SecretKind::FormerForwarding, Some(_)), _) => false,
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
