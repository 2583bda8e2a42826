//! Keeps the member's own names signed by keys that count, and says when they do not lead to it.
//!
//! A list that ends with a revoked key may be a thief's, or the operator's own. So neither it nor an earlier one
//! counts where they differ: such a service leads nowhere until it is published again.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_ops::Snapshot;
use tessa_proto::tessa::names::SavedNames;
use tessa_trust::names::{Book, Entry, Says, Slot, Source, Table};
use tessa_trust::{Authority, Decision, PublicKey, Subject};

use super::Credentials;
use crate::context::Cx;

/// The speaker signs at once. The others do after this long, if its signature has not come.
const STANDBY_WAIT: Duration = Duration::from_millis(500);

pub struct Own {
    /// The member's last list that one of this replica's keys has signed.
    pub word: Option<Entry>,
    /// The last of those that a next key has endorsed. It is the operator's word, if a later one ends.
    pub endorsed: Option<Entry>,
    folder: Vec<Entry>,
    /// The list that the operator has published, as of the last export.
    said: Option<Entry>,
    keys: Vec<PublicKey>,
    /// Whether it knows which keys were revoked while it was down.
    pub has_news: bool,
    /// When the last list was decided that a sibling has seen. It is `NEVER` until enough of them are read.
    seen_by_siblings: Wall,
    /// If the folder has a root's key.
    root: Option<Authority>,
    /// The generations of the table and the trust store, and the signer's key, at the last look.
    seen: ([u64; 2], Vec<u8>),
    due: Mono,
}

impl Own {
    pub fn new(folder: &Credentials) -> Own {
        Own {
            word: None,
            endorsed: None,
            folder: folder.names.clone(),
            said: folder.said_services.clone(),
            keys: folder.member.keys().iter().map(|key| key.public().clone()).collect(),
            root: folder.authority.clone().filter(|it| !it.root_keys.is_empty()),
            has_news: false,
            seen_by_siblings: Wall::NEVER,
            seen: Default::default(),
            due: Mono(0),
        }
    }

    /// Takes up a folder that was read again.
    pub fn reload(&mut self, folder: &Credentials) {
        let (word, endorsed) = (self.word.take(), self.endorsed.take());
        let Own { has_news, seen_by_siblings, .. } = *self;
        *self = Own { word, endorsed, has_news, seen_by_siblings, ..Own::new(folder) };
    }

    pub fn restore(&mut self, cx: &Cx, saved: &SavedNames) {
        [self.word, self.endorsed] = [&saved.own, &saved.endorsed]
            .map(|raw| Entry::parse(raw).ok().filter(|it| it.signed_by() == cx.me));
    }

    pub fn on_news_of_keys(&mut self) {
        (self.has_news, self.due) = (true, Mono(0));
    }

    /// When the last list was decided that this replica has seen, whether or not it counts.
    pub fn last_seen(&self) -> Wall {
        self.word.as_ref().map(Entry::decided_at).unwrap_or_default()
    }

    pub fn poll(&mut self, cx: &Cx, table: &mut Table, seen_by_siblings: Wall) -> Mono {
        if table.generation() == 0 && self.folder.is_empty() && self.word.is_none() {
            return Mono::NEVER;
        }
        if std::mem::replace(&mut self.seen_by_siblings, seen_by_siblings) != seen_by_siblings
            || self.seen.0 != [table.generation(), cx.trust.generation()]
            || self.seen.1 != cx.signer.key_id()
        {
            self.note_word(cx, table);
            self.due = self.due.min(cx.now.mono + STANDBY_WAIT * u32::from(!cx.speaker));
        }
        if self.due <= cx.now.mono {
            self.due = Mono::NEVER;
            // One that fails may be waiting for its TRC or its chain.
            self.folder
                .iter()
                .filter(|it| {
                    it.slot().is_of_bic() || self.word.is_some() || !self.may_be_outdated(cx, it)
                })
                .for_each(|it| drop(table.add(it, Source::OwnMember, &cx.trust, cx.now.wall)));
            self.root.iter().for_each(|root| drop(table.carry_over(root, &cx.trust, cx.now.wall)));
            self.sign_again(cx, table);
            self.note_word(cx, table);
        }
        self.seen.0 = [table.generation(), cx.trust.generation()];
        cx.signer.key_id().clone_into(&mut self.seen.1);
        self.due
    }

    fn note_word(&mut self, cx: &Cx, table: &Table) {
        let Some(held) = table.get(Slot::of_member(cx.me)) else { return };
        let is_next = self.word.as_ref().is_none_or(|word| {
            // The operator has spoken again since, or had said the same.
            let is_answered = || {
                let heard = self.endorsed.iter().chain(self.saved(cx));
                let mut known = self.said.iter().chain(heard.filter(|it| is_sound(cx, it)));
                held.says() == word.says()
                    || !held.is_remnant() && known.all(|it| it.decided_at() < held.decided_at())
            };
            held.overrides(word) || held != word && is_revoked(cx, word) && is_answered()
        });
        if is_next && self.has_signed(cx, held) {
            self.word = Some(held.clone());
            // A replica may get the next key only after the theft.
            let next = self.keys.iter().skip_while(|key| held.verify(key).is_err()).nth(1);
            if next.map_or(held.claims_endorsements(), |key| held.is_endorsed_by(key)) {
                self.endorsed = Some(held.clone());
            }
        }
    }

    /// Whether a later list than this may have ended, so that nobody passes it on.
    fn may_be_outdated(&self, cx: &Cx, list: &Entry) -> bool {
        let is_later = |it: &Decision| {
            matches!(it.subject, Subject::Key(member, _) if member == cx.me)
                && it.decided_at > list.decided_at()
        };
        !self.has_news || is_revoked(cx, list) || cx.trust.decisions(cx.me.isd()).any(is_later)
    }

    /// A list under a key that is not the member's own was made with a stolen CA, and is never signed again.
    fn has_signed(&self, cx: &Cx, list: &Entry) -> bool {
        cx.trust.chains(cx.me).iter().any(|it| {
            it.key_id() == list.key_id()
                && self.keys.contains(it.key())
                && list.verify(it.key()).is_ok()
        })
    }

    /// The folder's copy of the list.
    fn saved(&self, cx: &Cx) -> Option<&Entry> {
        self.folder.iter().find(|it| it.slot() == Slot::of_member(cx.me))
    }

    /// When the last list was decided that the next must start from.
    pub fn listed_at(&self, cx: &Cx, table: &Table) -> Option<Wall> {
        let slot = Slot::of_member(cx.me);
        let held = table.get(slot).filter(|_| table.standing(slot, &cx.trust, cx.now.wall).is_ok());
        let word = self.word.iter().filter(|it| !is_revoked(cx, it));
        word.chain(held).map(Entry::decided_at).max()
    }

    /// What only the network says may be the word of a revoked key's thief, and ends with that key.
    fn sign_again(&self, cx: &Cx, table: &mut Table) {
        let (slot, trust, now) = (Slot::of_member(cx.me), &cx.trust, cx.now.wall);
        let heard = self.word.iter().chain(self.saved(cx));
        let (sound, mut ended): (Vec<_>, Vec<_>) = heard.partition(|it| is_sound(cx, it));
        let parts = Vec::from_iter(ended.iter().filter_map(|it| it.said_part(&cx.signer, trust)));
        let is_left = |it: &&Entry| it.is_remnant() && self.has_signed(cx, it) && is_sound(cx, it);
        let remnants = parts.iter().chain(table.get(slot).filter(is_left));
        let endorsed = self.endorsed.iter().filter(|it| is_sound(cx, it));
        let lists = endorsed.chain(remnants).chain(sound).chain(&self.said);
        let Some(list) = lists.max_by_key(|it| it.decided_at()) else { return };
        let known = ended.iter().map(|it| it.decided_at()).fold(list.decided_at(), Wall::max);
        let may_have_missed_one = self.word.is_none() || known < self.seen_by_siblings;
        if may_have_missed_one && self.may_be_outdated(cx, list) {
            return;
        }
        let is_said = self.said.as_ref() == Some(list);
        if !is_said && !self.has_news && self.keys.iter().all(|key| list.verify(key).is_err()) {
            return;
        }
        let end = |key_id| {
            let chains = trust.chains(cx.me).iter().filter(|it| it.key_id() == key_id);
            chains.map(|it| trust.trusted_until(it)).max()
        };
        let held = table.get(slot).filter(|_| table.standing(slot, trust, now).is_ok());
        let worth = |list: &Entry, key_id| (list.decided_at(), end(key_id));
        let at = held.map_or(now, |it| it.after(now));
        let again = || match is_said {
            true => list.signed_again(&cx.signer, at),
            false => list.taken_over(&cx.signer, trust, at),
        };
        // What was published since a revocation holds, however far ahead a thief has dated its list.
        let is_last_word = self.word.as_ref() == Some(list) && !list.is_remnant();
        ended.retain(|it| {
            !is_last_word && it.decided_at() > list.decided_at() && list.is_disputed_by(it)
        });
        let next = if !ended.is_empty() {
            again().and_then(|it| it.undisputed_part(&ended, &cx.signer))
        } else if held.is_none_or(|it| worth(it, it.key_id()) < worth(list, cx.signer.key_id())) {
            again()
        } else {
            return;
        };
        if let Ok(next) = next {
            // It fails while the member has no trusted key, and is tried again with the next.
            drop(table.add(&next, Source::Anywhere, trust, now));
        }
    }

    pub fn report(&self, cx: &Cx, table: &Table, snapshot: &mut Snapshot) {
        let (slot, trust, now) = (Slot::of_member(cx.me), &cx.trust, cx.now.wall);
        let concerns_us = |it: &Entry| match *it.says() {
            Says::Owner(bic, owner) if owner == Some(cx.me) || cx.member.topology.core => Some(bic),
            _ => None,
        };
        let mut ending = table.by_replaced_roots(cx.me.isd(), trust).filter_map(concerns_us);
        if let Some(bic) = ending.next() {
            snapshot.alarm(format!(
                "the BIC {bic} and {} more were given or withdrawn by a root that is replaced, and end with it; a \
                 holder of a new root must run `tessa pki trc publish` again",
                ending.count()
            ));
        }
        let listed = table.get(slot).filter(|_| table.standing(slot, trust, now).is_ok());
        let meant = self.word.as_ref().or(self.saved(cx)).or(table.get(slot));
        let is_lost = |it: &Entry| {
            listed.is_none_or(|listed| is_revoked(cx, it) && listed.says() != it.says())
        };
        if meant.is_some_and(is_lost) || listed.is_some_and(Entry::is_remnant) {
            snapshot.alarm(
                "the names that this member last published are signed by no key that counts; check \
                 them with `tessa name show`, and run `tessa name publish` again",
            );
        }
        let Some(services) = listed.and_then(Entry::services) else { return };
        let book = Book::new(table, &cx.member.settings.pinned_bics, trust, now);
        for bic in BTreeSet::from_iter(services.keys().map(|name| name.bic)) {
            let why = match book.owner(bic) {
                Ok(owner) if owner == cx.me => continue,
                Ok(owner) => format!("that BIC is given to {owner}"),
                Err(why) => why.to_string(),
            };
            snapshot.alarm(format!("this member's names at {bic} do not lead to it: {why}"));
        }
    }
}

fn is_sound(cx: &Cx, list: &Entry) -> bool {
    !is_revoked(cx, list) || list.is_endorsed_by(cx.signer.public())
}

fn is_revoked(cx: &Cx, list: &Entry) -> bool {
    list.is_by_revoked_key(&cx.trust)
}
