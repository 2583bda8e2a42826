//! The second of two witnesses speaks for both while a link between them stays up.
//!
//! The first is a quorum by itself, and nobody can tell whether its replicas are dead or out of reach. But it takes a
//! BIC from its owner without the second only once its routers have found all their links down, for so long that the
//! second cannot have missed it. So an unbroken link shows that the last word still holds.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::names::{WORD_LIFE, Witnesses, Words};
use tessa_wire::IsdAs;
use tessa_wire::status::InterfaceState;

use crate::context::Cx;
use crate::context::links::Spell;

/// The longest gap in a spell, and the time in which the far router finds a link down too.
pub const PARTED_AFTER: Duration = Spell::MAX_GAP.saturating_add(Duration::from_secs(2));

/// Prolongs the domain's word, if this member is the deputy.
pub fn stand_in(cx: &Cx, words: &mut Words) {
    let Some([first, _]) = pair(cx).filter(|it| it[1] == cx.me) else { return };
    let last_word = words.until(cx.me.isd(), &cx.trust, cx.now.wall);
    let unbroken = spells(cx, first)
        .flatten()
        .filter(|it| it.state == InterfaceState::Up && it.since + WORD_LIFE <= last_word);
    if let Some(as_of) = unbroken.map(|it| it.as_of).max() {
        words.give_for(cx.me.isd(), words.of(cx.me).min(as_of + WORD_LIFE));
    }
}

/// This member's deputy, unless it [`is_parted`].
pub fn unless_parted(cx: &Cx, since: Mono, period: Duration) -> Option<IsdAs> {
    let [_, deputy] = pair(cx).filter(|it| it[0] == cx.me)?;
    (!is_parted(cx, deputy, since, period)).then_some(deputy)
}

/// Whether all links to `other` have been down for `period` after `since`.
pub fn is_parted(cx: &Cx, other: IsdAs, since: Mono, period: Duration) -> bool {
    let is_down =
        |it: Spell| it.state == InterfaceState::Down && it.since.max(since) + period <= it.as_of;
    spells(cx, other).all(|it| it.is_some_and(is_down))
}

fn pair(cx: &Cx) -> Option<[IsdAs; 2]> {
    Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall).all().try_into().ok()
}

/// One for each link to `other`. Those without keepalives show nothing, to either end.
fn spells(cx: &Cx, other: IsdAs) -> impl Iterator<Item = Option<Spell>> {
    let links = cx.member.topology.interfaces();
    let watched = links.filter(move |it| it.isd_as == other && !it.bfd.disable);
    watched.map(|it| cx.links.spells.get(&it.id).copied())
}
