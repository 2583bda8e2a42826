//! Neighbours keep each other's word on what they have given up, and hand it back on every connection.
//!
//! So a member that has lost all its machines and folders learns that its backup is behind. The word
//! only takes away: whoever has stolen the member's key can stop it that way, as with a link state, but
//! cannot make it trust anything. `journal/deposits.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Mono;
use tessa_ops::Snapshot;
use tessa_proto::tessa::trust::SavedDeposits;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_trust::{Deposit, Past, PublicKey, Revived};
use tessa_wire::IsdAs;

use super::send;
use crate::context::{Action, Cx, Sender};

/// So many are kept from each neighbour, and the oldest gives way. A restored member deposits too, so
/// the latest is not enough. At worst it is 136 KiB for a neighbour, with those that it hands back.
const KEPT: usize = 4;
/// A command is given no more than so many: all that four neighbours hand back.
const MAX_TOLD: usize = 4 * KEPT;
/// They are saved no more often, whatever a neighbour sends.
const SAVE_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Deposits {
    /// The open connections over links, and to siblings.
    open: BTreeMap<Peer, IsdAs>,
    /// This member's, unless it has given up nothing.
    own: Option<Bytes>,
    /// The neighbours'.
    kept: BTreeMap<IsdAs, VecDeque<Deposit>>,
    is_unsaved: bool,
    save_not_before: Mono,
    /// Ours that the folder is behind, by who has handed them back.
    returned: BTreeMap<IsdAs, VecDeque<Returned>>,
    /// What those that count say of the folder.
    revived: Vec<Revived>,
}

struct Returned {
    deposit: Deposit,
    /// Who has signed it. That key's chain may be yet to come.
    key: Option<PublicKey>,
    counts: bool,
}

impl Deposits {
    /// Deposits anew, since the folder or the signer has changed.
    pub fn renew(&mut self, cx: &mut Cx, past: &Past) {
        let given_up = past.given_up();
        let has_any = given_up.base > 1 || !given_up.marks.is_empty();
        self.own = has_any.then(|| Deposit::sign(&given_up, &cx.signer, cx.now.wall));
        for (&peer, &member) in &self.open {
            if let Some(own) = self.own.clone().filter(|_| member != cx.me) {
                send(cx, peer, Kind::Deposit(own));
            }
        }
        for returned in self.returned.values_mut() {
            returned.retain(|it| past.is_behind(&it.deposit.given_up));
        }
        self.judge(cx, past);
    }

    /// Takes back the present neighbours' from an earlier run. Their members check them.
    pub fn restore(&mut self, cx: &Cx, saved: &[u8]) {
        let saved = SavedDeposits::decode(saved).unwrap_or_default().deposits;
        for deposit in saved.iter().flat_map(|bytes| Deposit::parse(bytes)) {
            if cx.member.topology.interfaces().any(|link| link.isd_as == deposit.member()) {
                keep(self.kept.entry(deposit.member()).or_default(), deposit);
            }
        }
    }

    /// Has the neighbours' saved, if they have changed. Returns when to be called again.
    pub fn save(&mut self, cx: &mut Cx) -> Mono {
        if self.is_unsaved && cx.now.mono < self.save_not_before {
            return self.save_not_before;
        } else if std::mem::take(&mut self.is_unsaved) {
            let deposits = self.kept.values().flatten().map(Deposit::encode).collect();
            cx.act(Action::SaveDeposits(SavedDeposits { deposits }.encode_to_vec()));
            self.save_not_before = cx.now.mono + SAVE_GAP;
        }
        Mono::NEVER
    }

    pub fn on_opened(&mut self, cx: &mut Cx, to: Sender) {
        let deposits = match to.peer {
            Peer::Sibling(_) => Vec::from_iter(self.counting().map(|it| it.deposit.encode())),
            _ if to.interface.is_some() => {
                let theirs = self.kept.get(&to.isd_as).into_iter().flatten();
                theirs.map(Deposit::encode).chain(self.own.clone()).collect()
            }
            _ => return,
        };
        self.open.insert(to.peer, to.isd_as);
        deposits.into_iter().for_each(|it| send(cx, to.peer, Kind::Deposit(it)));
    }

    pub fn on_gone(&mut self, peer: Peer) {
        self.open.remove(&peer);
    }

    /// After a trust reset, neither end of a link can prove itself to the other.
    pub fn on_deposit(&mut self, cx: &mut Cx, from: Peer, bytes: &[u8], past: &Past) {
        let (Some(&from), Ok(deposit)) = (self.open.get(&from), Deposit::parse(bytes)) else {
            return;
        };
        let is_same =
            |it: &Deposit| (&it.given_up, it.key_id()) == (&deposit.given_up, deposit.key_id());
        if deposit.member() == cx.me {
            let returned = self.returned.entry(from).or_default();
            if past.is_behind(&deposit.given_up) && !returned.iter().any(|it| is_same(&it.deposit))
            {
                keep(returned, Returned { deposit, key: None, counts: false });
                self.judge(cx, past);
            }
        } else if deposit.member() == from {
            let kept = self.kept.entry(from).or_default();
            self.is_unsaved |= !kept.back().is_some_and(is_same);
            kept.retain(|it| !is_same(it));
            keep(kept, deposit);
        }
    }

    /// One counts while its key is trusted, or is the one in use here and not revoked. Siblings get those.
    pub fn judge(&mut self, cx: &mut Cx, past: &Past) {
        let mut news = Vec::new();
        for (&from, returned) in &mut self.returned {
            returned.retain_mut(|it| {
                let chains = cx.trust.chains(cx.me).iter();
                let trusted = chains.filter(|chain| cx.trust.vouches_for(chain, cx.now.wall));
                let named = trusted.chain([cx.signer.chain()]).find(|chain| {
                    chain.key_id() == it.deposit.key_id()
                        && !cx.trust.is_revoked(cx.me.isd(), chain.key())
                });
                let key = named.map(|chain| chain.key());
                if let Some(key) = key.filter(|&key| it.key.as_ref() != Some(key)) {
                    if !it.deposit.is_by(key) {
                        return false;
                    }
                    it.key = Some(key.clone());
                    news.extend((from != cx.me).then(|| it.deposit.encode()));
                }
                it.counts = key.is_some();
                true
            });
        }
        for &peer in self.open.keys().filter(|peer| matches!(peer, Peer::Sibling(_))) {
            news.iter().for_each(|it| send(cx, peer, Kind::Deposit(it.clone())));
        }
        let revived = past.revives(self.counting().map(|it| &it.deposit.given_up));
        for it in revived.iter().filter(|it| !self.revived.contains(it)) {
            tracing::error!("{}", complaint(it));
        }
        self.revived = revived;
    }

    fn counting(&self) -> impl Iterator<Item = &Returned> {
        self.returned.values().flatten().filter(|it| it.counts)
    }

    /// What a command is to hold its own folder against, those that count first.
    pub fn lost(&self) -> Vec<Bytes> {
        let mut seen = BTreeSet::new();
        let all = self.counting().chain(self.returned.values().flatten());
        let distinct = all.map(|it| it.deposit.encode()).filter(|it| seen.insert(it.clone()));
        distinct.take(MAX_TOLD).collect()
    }

    /// Whether the member has given up the roots that this replica trusts.
    pub fn has_abandoned_roots(&self) -> bool {
        self.revived.iter().any(|it| matches!(it, Revived::Base(_)))
    }

    /// Those in the CA's register that the member has unenrolled.
    pub fn unenrolled(&self) -> BTreeSet<IsdAs> {
        let member = |it: &Revived| if let Revived::Member(it) = it { Some(*it) } else { None };
        self.revived.iter().filter_map(member).collect()
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        for revived in &self.revived {
            snapshot.alarm(complaint(revived));
        }
    }
}

fn complaint(revived: &Revived) -> String {
    format!(
        "the folder is from a backup, and since then {revived}; mend the member's own folder, \
         export, and reload"
    )
}

fn keep<T>(list: &mut VecDeque<T>, newest: T) {
    list.push_back(newest);
    if list.len() > KEPT {
        list.pop_front();
    }
}
