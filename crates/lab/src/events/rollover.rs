//! The `rollover` event: the lab acts as a domain's voters and as its issuing members' operators.
//!
//! Only the issuing members' folders change, and only their replicas are told. The TRC and the new
//! chains reach everybody else over the network.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tessa_clock::Wall;
use tessa_trust::folder::Folder;
use tessa_trust::{Handover, PrivateKey, PublicKey, Subject, Trc};
use tessa_wire::{Isd, IsdAs};

use crate::launch::Lab;
use crate::layout::Role;
use crate::provision::roots::next_root;

/// Replaces the roots of domain `isd` by a TRC that starts at `starts`.
///
/// On many machines each calls this with the same `starts`, and all arrive at the same TRC.
pub fn play(lab: &Lab, isd: Isd, grace_s: u32, new_keys: bool, starts: Wall) -> Result<()> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner);
    let folder = |member: IsdAs| Folder::scratch(&lab.dir.network(member));
    let members = || lab.layout.topology.networks.iter().filter(|net| net.isd_as.isd() == isd);
    let issuers: Vec<IsdAs> = members().filter(|net| net.issuing).map(|net| net.isd_as).collect();

    // The folder may already hold this rollover's TRC, if another machine was quicker.
    let first = folder(*issuers.first().context("the domain has no issuing member")?);
    let ca = first.authority()?.context("an issuing member has no CA")?;
    let handed_over = first.trcs()?.into_iter().filter(|trc| ca.root(trc).is_some());
    let before = handed_over.max_by_key(Trc::id).context("the issuing member has no TRC")?;
    let mut signers = Vec::new();
    for member in members().filter(|net| net.voting || net.issuing) {
        signers.extend(folder(member.isd_as).identities(Some(&before))?);
    }
    let root = |&issuer: &IsdAs| next_root(&lab.dir, issuer, before.id().serial + 1, starts);
    let roots = issuers.iter().map(root).collect::<Result<_>>()?;
    let grace = Duration::from_secs(grace_s.into());
    let handover = Handover::vote(&before, roots, &signers, grace, starts)?;

    let (mut authorities, mut decisions) = (Vec::new(), Vec::new());
    for &issuer in &issuers {
        decisions.extend(folder(issuer).decisions()?);
    }
    for &issuer in &issuers {
        let mut authority = folder(issuer).authority()?.context("an issuing member has no CA")?;
        for (&member, entry) in authority.register.iter_mut().filter(|_| new_keys) {
            let subject = |key: &PublicKey| Subject::Key(member, key.clone());
            entry.catch_up(&[], |key| decisions.iter().any(|it| it.subject == subject(key)));
        }
        handover.apply(&mut authority, PrivateKey::generate(), new_keys)?;
        authorities.push(authority);
    }
    for authority in authorities {
        folder(authority.isd_as).save_authority(&authority)?;
        folder(authority.isd_as).save_trc(&handover.trc)?;
    }
    for (node, state) in lab.layout.nodes.iter().zip(lab.keeper.status()?.nodes) {
        let concerned = node.role == Role::Control && issuers.contains(&node.network);
        if let Some(pid) = state.pid().filter(|_| concerned) {
            // One that has just died reads its folder when it starts again.
            let _ = kill(Pid::from_raw(pid), Signal::SIGHUP);
        }
    }
    Ok(())
}
