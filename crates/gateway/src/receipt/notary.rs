//! A running gateway's key, its warrants, and its checks of what other gateways sign.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tessa_clock::Wall;
use tessa_endpoint::{IsdAs, Trust};
use tessa_ops::Snapshot;
use tessa_trust::{Signatory, Signature, Signer, TrustError, Warrant, WarrantId};
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::time::timeout;

use super::checks::Checks;
use super::shelf::{Shelf, lock};
use crate::settle::signed::{Parties, SignedOffer, Signing};

/// How far ahead of this clock a signature may be dated. A later one could fall after its root's replacement, and
/// would then no longer verify.
const MAX_AHEAD: Duration = Duration::from_secs(60);
/// How long a verdict waits for the TRC that its signer has already. Hosts hear of one within about a second.
const NEWS_WAIT: Duration = Duration::from_secs(2);
/// How many of its own keys it remembers. An offer leaves within a minute of being signed.
const OWN_KEYS: usize = 8;

pub(crate) struct Notary {
    trust: watch::Receiver<Arc<Trust>>,
    /// The newest first. Their warrants are written only once a signature leaves.
    own: Mutex<VecDeque<(Signer, Arc<Signatory>)>>,
    shelf: Shelf,
    checks: Checks,
    fetching: Mutex<HashMap<IsdAs, Arc<tokio::sync::Mutex<()>>>>,
    /// For each member, its good signatures, its bad ones, and those that could not be checked.
    counts: Mutex<HashMap<IsdAs, [u64; 3]>>,
}

/// Why a signature or a warrant is not taken.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unchecked {
    #[error("its warrant is not known")]
    Stranger,
    /// It may be, a little later.
    #[error("{0}")]
    ForNow(String),
    #[error("{0}")]
    Bad(String),
}

impl From<TrustError> for Unchecked {
    fn from(why: TrustError) -> Unchecked {
        (if why.is_unknown() { Unchecked::ForNow } else { Unchecked::Bad })(why.to_string())
    }
}

impl From<io::Error> for Unchecked {
    fn from(why: io::Error) -> Unchecked {
        Unchecked::ForNow(format!("the log cannot keep a warrant: {why}"))
    }
}

impl Notary {
    pub fn new(log: &Path, trust: watch::Receiver<Arc<Trust>>) -> Arc<Notary> {
        let (own, checks, fetching, counts) = Default::default();
        Arc::new(Notary { trust, own, shelf: Shelf::of(log), checks, fetching, counts })
    }

    /// The host's key of the moment.
    pub fn signatory(&self) -> Arc<Signatory> {
        let (trust, mut own) = (self.trust(), lock(&self.own));
        if own.front().is_none_or(|(signer, _)| *signer != trust.signer) {
            own.push_front((trust.signer.clone(), Signatory::new(&trust.signer).into()));
            own.truncate(OWN_KEYS);
        }
        Arc::clone(&own[0].1)
    }

    /// A warrant of `member` that is in memory, and so on the disk too.
    pub fn held(&self, member: IsdAs, id: WarrantId) -> Option<Arc<Warrant>> {
        self.shelf.held(member, id)
    }

    /// A warrant of `member` that is on the disk. The work counts against the share of `asker`.
    pub async fn find(
        self: &Arc<Self>,
        asker: IsdAs,
        member: IsdAs,
        id: WarrantId,
    ) -> Result<Arc<Warrant>, Unchecked> {
        if let Some(warrant) = self.shelf.held(member, id) {
            return Ok(warrant);
        }
        self.in_turn(asker, move |notary| {
            let is_it = |it: &Warrant| (it.chain().isd_as(), it.id()) == (member, id);
            let own = lock(&notary.own).iter().find(|(_, it)| is_it(it.warrant())).cloned();
            match own {
                Some((_, own)) => Ok(notary.shelf.keep(own.warrant())?),
                None => notary.shelf.find(member, id).or(Err(Unchecked::Stranger)),
            }
        })
        .await
    }

    /// Keeps a warrant that `member` has given as its own. Whether it counts is judged with each signature.
    pub async fn learn(
        self: &Arc<Self>,
        member: IsdAs,
        raw: Bytes,
    ) -> Result<Arc<Warrant>, Unchecked> {
        self.in_turn(member, move |notary| match Warrant::parse(&raw)? {
            warrant if warrant.chain().isd_as() == member => Ok(notary.shelf.keep(&warrant)?),
            _ => Err(Unchecked::Bad("its warrant is another member's".to_owned())),
        })
        .await
    }

    /// Whoever fetches a warrant holds this, so that the payments which follow find it.
    pub async fn turn_to_fetch(&self, member: IsdAs) -> OwnedMutexGuard<()> {
        let turn = Arc::clone(lock(&self.fetching).entry(member).or_default());
        turn.lock_owned().await
    }

    /// Checks an offer that has arrived, and gets ready to sign its verdict.
    pub async fn check_offer(
        self: &Arc<Self>,
        parties: Parties,
        offer: SignedOffer,
        now: Wall,
    ) -> Result<Signing, Unchecked> {
        self.in_turn(parties.payer, move |notary| {
            let warrant = notary.shelf.find(parties.payer, offer.signature.warrant);
            let warrant = warrant.or(Err(Unchecked::Stranger))?;
            notary.check(&warrant, &parties.offer(&offer.message), &offer.signature, now)?;
            let signatory = notary.signatory();
            notary.shelf.keep(signatory.warrant())?;
            Ok(Signing { offer, signatory })
        })
        .await
    }

    /// Checks the reply to an own call, of which there is one for each, on the caller's thread.
    pub async fn check_reply(
        &self,
        warrant: &Warrant,
        statement: &[u8],
        signature: &Signature,
        now: Wall,
    ) -> Result<(), Unchecked> {
        let mut news = self.trust.clone();
        news.mark_unchanged();
        let mut checked = self.check(warrant, statement, signature, now);
        let again = async {
            while matches!(checked, Err(Unchecked::ForNow(_))) && news.changed().await.is_ok() {
                checked = self.check(warrant, statement, signature, now);
            }
        };
        let _ = timeout(NEWS_WAIT, again).await;
        checked
    }

    /// Counts what has come of a signature of `member`. A stranger comes again once it is introduced.
    pub fn count<T>(&self, member: IsdAs, checked: &Result<T, Unchecked>) {
        let place = match checked {
            Ok(_) => 0,
            Err(Unchecked::Bad(_)) => 1,
            Err(Unchecked::ForNow(_)) => 2,
            Err(Unchecked::Stranger) => return,
        };
        lock(&self.counts).entry(member).or_default()[place] += 1;
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        let mut counts = Vec::from_iter(lock(&self.counts).clone());
        counts.sort_unstable();
        for (member, counts) in counts {
            for (result, count) in ["good", "bad", "unchecked"].into_iter().zip(counts) {
                let labels = [("member", &*member.to_string()), ("result", result)];
                snapshot.counter("tessa_gateway_signatures_total", &labels, count);
            }
        }
    }

    /// The `warrant` was looked up under the member that is to have signed.
    fn check(
        &self,
        warrant: &Warrant,
        statement: &[u8],
        signature: &Signature,
        now: Wall,
    ) -> Result<(), Unchecked> {
        if signature.time > now + MAX_AHEAD {
            return Err(Unchecked::Bad(format!("it is dated {}, and it is {now}", signature.time)));
        }
        Ok(warrant.verify(warrant.chain().isd_as(), statement, signature, &self.trust().store)?)
    }

    async fn in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        member: IsdAs,
        work: impl FnOnce(&Notary) -> Result<T, Unchecked> + Send + 'static,
    ) -> Result<T, Unchecked> {
        let notary = Arc::clone(self);
        let busy = || Err(Unchecked::ForNow("too many checks wait, or the disk hangs".to_owned()));
        self.checks.run(member, move || work(&notary)).await.unwrap_or_else(busy)
    }

    fn trust(&self) -> Arc<Trust> {
        Arc::clone(&self.trust.borrow())
    }
}
