//! Who may say what of a name, and how tables come to agree.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{MAX_SKEW, Mono, Now, Wall};
use tessa_proto::tessa::names::names_message::Kind;
use tessa_trust::names::*;
use tessa_trust::{Domain, Subject, TrustError, TrustStore};
use tessa_wire::IsdAs;

const NOW: Wall = Wall::from_secs(1_800_000_000);
const SECOND: Duration = Duration::from_secs(1);
const BANK: IsdAs = IsdAs::new(1, 2);
const RIVAL: IsdAs = IsdAs::new(1, 3);
const ABROAD: IsdAs = IsdAs::new(2, 2);

struct World {
    domains: [Domain; 2],
    trust: TrustStore,
    table: Table,
}

fn name() -> Name {
    "pay@BANKDEFF".parse().unwrap()
}

impl World {
    fn new() -> World {
        let found = |isd| {
            Domain::with_members(&[IsdAs::new(isd, 1)], &[2, 3].map(|it| IsdAs::new(isd, it)), NOW)
        };
        let (domains, mut trust) = ([1, 2].map(found), TrustStore::new());
        domains.iter().for_each(|domain| domain.add_to(&mut trust, NOW).unwrap());
        World { domains, trust, table: Table::default() }
    }

    fn gift(&self, isd: u16, bic: Bic, to: Option<IsdAs>, at: u32) -> Option<Entry> {
        let domain = &self.domains[usize::from(isd) - 1];
        Entry::give(bic, to, NOW + at * SECOND, domain.authority(IsdAs::new(isd, 1))?, domain.trc())
            .ok()
    }

    fn list(&self, member: IsdAs, port: u16, at: u32) -> Entry {
        let instance = Instance { host: ([10, 0, 0, 1], port).into(), endpoint: 0, weight: 1 };
        let signer = self.domains[usize::from(member.isd()) - 1].signer(member);
        Entry::list(&[(name(), [instance].into())].into(), NOW + at * SECOND, &signer).unwrap()
    }

    fn add(&mut self, entry: &Entry) -> Result<bool, TrustError> {
        self.table.add(entry, Source::Anywhere, &self.trust, NOW)
    }

    fn give(&mut self, isd: u16, to: Option<IsdAs>, at: u32) -> bool {
        self.add(&self.gift(isd, name().bic, to, at).unwrap()).unwrap()
    }

    fn publish(&mut self, member: IsdAs, port: u16, at: u32) -> bool {
        self.add(&self.list(member, port, at)).unwrap()
    }

    fn resolve(&self, pin: Option<u16>) -> Result<(IsdAs, u16), Unresolved> {
        let pins = BTreeMap::from_iter(pin.map(|isd| (name().bic, isd)));
        let found = Book::new(&self.table, &pins, &self.trust, NOW).resolve(&name())?;
        Ok((found.member, found.instances[0].host.port()))
    }
}

#[test]
fn a_name_follows_its_bic_and_no_older_word_comes_back() {
    let mut world = World::new();
    assert!(world.publish(RIVAL, 9, 100));
    assert_eq!(world.resolve(None), Err(Unresolved::NoOwner(name().bic)));
    assert!(world.give(1, Some(BANK), 1));
    assert_eq!(world.resolve(None), Err(Unresolved::NoService(name(), BANK)));
    assert!(world.publish(BANK, 2, 2) && !world.publish(BANK, 1, 1));
    assert_eq!(world.resolve(None), Ok((BANK, 2)));
    assert!(world.give(1, Some(RIVAL), 2) && !world.give(1, Some(BANK), 1));
    assert_eq!(world.resolve(None), Ok((RIVAL, 9)));
    assert!(world.give(1, None, 2) && !world.give(1, Some(RIVAL), 2));
    assert_eq!(world.resolve(None), Err(Unresolved::NoOwner(name().bic)));
}

#[test]
fn a_bic_in_two_domains_is_refused_unless_it_is_pinned() {
    let mut world = World::new();
    assert!(world.gift(2, name().bic, Some(BANK), 1).is_none());
    assert!(
        world.publish(BANK, 1, 1) && world.publish(ABROAD, 2, 1) && world.give(2, Some(ABROAD), 1)
    );
    assert_eq!(world.resolve(Some(1)), Err(Unresolved::NotWherePinned(name().bic, 1)));
    assert!(world.give(1, Some(BANK), 1));
    assert_eq!(world.resolve(None), Err(Unresolved::Contested(name().bic, BANK, ABROAD)));
    assert_eq!([1, 2].map(|isd| world.resolve(Some(isd))), [Ok((BANK, 1)), Ok((ABROAD, 2))]);
}

#[test]
fn no_changed_byte_gives_another_entry() {
    let mut world = World::new();
    for entry in [world.gift(1, name().bic, Some(BANK), 1).unwrap(), world.list(BANK, 1, 1)] {
        for at in 0..entry.encode().len() {
            let mut raw = entry.encode().to_vec();
            raw[at] ^= 1;
            assert!(Entry::parse(&raw).ok().is_none_or(|it| world.add(&it).is_err()), "byte {at}");
        }
    }
}

#[test]
fn a_revoked_keys_list_ends_and_gives_way_however_it_is_dated() {
    let mut world = World::new();
    assert!(world.give(1, Some(BANK), 1) && world.publish(BANK, 666, 1_000_000));
    let (domain, core) = (&mut world.domains[0], IsdAs::new(1, 1));
    let stolen = Subject::Key(BANK, domain.signer(BANK).public().clone());
    let mut ca = domain.authority(core).unwrap().clone();
    world.trust.add_decision(ca.decide(&stolen, false, NOW, domain.trc()).unwrap(), NOW).unwrap();
    ca.register.get_mut(&BANK).unwrap().keys.remove(0);
    world.trust.add_chain(ca.issue(BANK, domain.trc(), NOW).unwrap(), NOW).unwrap();
    let next = domain.credentials(BANK).signer(&world.trust, NOW);
    assert_eq!(
        world.resolve(None),
        Err(Unresolved::KeyEnded(BANK, TrustError::Revoked(BANK).into()))
    );
    assert_eq!(world.add(&world.list(BANK, 1, 1).signed_again(&next, NOW).unwrap()), Ok(true));
    assert_eq!(world.resolve(None), Ok((BANK, 1)));
}

#[test]
fn a_member_that_has_all_its_bics_takes_none_of_anothers() {
    let mut world = World::new();
    let mut give = |number: u32, to, at| {
        let bic = format!("BANKDEFF{number:03}").parse().unwrap();
        let entry = world.gift(1, bic, to, at).unwrap();
        world.table.check_share(&entry).and_then(|()| world.add(&entry))
    };
    (0..256).for_each(|number| assert_eq!(give(number, Some(BANK), 1), Ok(true)));
    assert_eq!(give(256, Some(BANK), 1), Err(TrustError::Full("BICs of one member")));
    for (number, to) in [(257, Some(RIVAL)), (0, Some(BANK)), (1, None), (256, Some(BANK))] {
        assert_eq!(give(number, to, 2), Ok(true));
    }
}

#[test]
fn what_was_refused_is_fetched_again_once_its_key_counts_and_only_then() {
    let mut world = World::new();
    assert!(world.publish(BANK, 1, 1) && world.publish(ABROAD, 2, 1));
    let (mut table, mut trust) = (Table::default(), TrustStore::new());
    let (mut near, mut far) = (Exchange::default(), Exchange::default());
    let mut now = Now { mono: Mono::START, wall: NOW };
    let mut outward = Vec::from_iter(near.follow((), Source::Anywhere, &table));
    // Returns how many messages a minute brings, and how many entries the near end then has.
    let mut talk = |trust: &TrustStore| {
        let mut count = 0;
        for _ in 0..60 {
            let mut inward = Vec::new();
            count += outward.len();
            outward
                .drain(..)
                .for_each(|it| far.on_message((), it, &mut world.table, &world.trust, now));
            far.poll(&world.table, &world.trust, now, |(), it| inward.push(it));
            count += inward.len();
            inward.into_iter().for_each(|it| near.on_message((), it, &mut table, trust, now));
            near.poll(&table, trust, now, |(), it| outward.push(it));
            now = now + SECOND;
        }
        (count, table.entries().len())
    };
    assert_eq!([talk(&trust), talk(&trust)], [(4, 0), (0, 0)]);
    for (domain, held) in world.domains.iter().zip(1..) {
        domain.add_to(&mut trust, NOW).unwrap();
        assert_eq!([talk(&trust), talk(&trust)], [(2, held), (0, held)]);
    }
}

#[test]
fn a_peer_that_keeps_offering_what_it_never_sends_holds_it_up_for_a_second() {
    const LIAR: u8 = 0;
    let (mut world, mut now) = (World::new(), Now { mono: Mono::START, wall: NOW });
    assert!(world.give(1, None, 1));
    let (mut near, mut far, mut table) =
        (Exchange::default(), Exchange::default(), Table::default());
    let [_, follow] = [LIAR, 1].map(|peer| near.follow(peer, Source::Anywhere, &table).unwrap());
    let (trust, mut offer) = (&world.trust, None);
    far.on_message((), follow, &mut world.table, trust, now);
    far.poll(&world.table, trust, now, |(), it| offer = Some(it));
    near.on_message(1, offer.clone().unwrap(), &mut table, trust, now);
    let mut asked = Vec::new();
    for _ in 0..3 {
        for message in [Kind::Entries(Default::default()), offer.clone().unwrap()] {
            near.on_message(LIAR, message, &mut table, trust, now);
        }
        near.poll(&table, trust, now, |peer, _| asked.push(peer));
        now = now + SECOND / 2;
    }
    assert!(asked[0] == LIAR && asked.contains(&1), "{asked:?}");
}

const HOLDER: IsdAs = IsdAs::new(1, 1);

fn after(seconds: u32) -> Now {
    Now { mono: Mono::START, wall: NOW } + seconds * SECOND
}

impl World {
    fn seal(&self, by: IsdAs, now: Now) -> Vec<bytes::Bytes> {
        self.seal_on_word_of(now, by, now)
    }

    fn seal_on_word_of(&self, word: Now, by: IsdAs, now: Now) -> Vec<bytes::Bytes> {
        let (mut words, mut seals) = (Words::default(), Seals::default());
        words.give_for(1, word.mono + WORD_LIFE);
        seals.sign(&self.domains[0].signer(by), (&words, Wall(0)), &self.table, &self.trust, now);
        seals.tell(&[1], &self.trust, now.mono)
    }

    /// Whether a payer with `table` uses it, when it is told fresh word and `seal`.
    fn is_believed(&self, table: &Table, seal: &[bytes::Bytes], now: Now) -> bool {
        let (mut words, mut seals) = (Words::default(), Seals::default());
        words.give_for(1, now.mono + WORD_LIFE);
        seals.take(seal, table, &self.trust, now);
        now.mono < words.sealed(&seals, &self.trust, now.wall).until(1, &self.trust, now.wall)
    }
}

#[test]
fn a_relay_that_withholds_a_move_keeps_the_former_owner_in_use_only_until_the_last_seal_ends() {
    for next_owner in [Some(RIVAL), None] {
        let mut world = World::new();
        world.give(1, Some(BANK), 0);
        let (stale, last) = (world.table.clone(), world.seal(HOLDER, after(0)));
        world.give(1, next_owner, 1);
        let (late, fresh) = (after(6), world.seal(HOLDER, after(6)));
        assert!(world.is_believed(&world.table, &fresh, late));
        assert!(world.is_believed(&stale, &last, after(5)));

        world.table = stale.clone();
        let mut forged = world.seal(HOLDER, late)[0].to_vec();
        *forged.last_mut().unwrap() ^= 1;
        let (its_own, ahead) = (world.seal(BANK, late), world.seal(HOLDER, after(60)));
        for seal in [vec![], last, fresh, its_own, ahead, vec![forged.into()]] {
            assert!(!world.is_believed(&stale, &seal, late));
        }
    }
}

/// The signer is cut off just before the move, and the payer's clock is as far behind as it may be.
#[test]
fn no_lie_keeps_a_former_owner_in_use_for_eight_seconds() {
    let mut world = World::new();
    world.give(1, Some(BANK), 0);
    let behind = |it: Now| Now { wall: it.wall - MAX_SKEW, ..it };
    for signed in 0..5 {
        let last = world.seal_on_word_of(after(0), HOLDER, after(signed));
        assert!(world.is_believed(&world.table, &last, behind(after(7))));
        assert!(!world.is_believed(&world.table, &last, behind(after(8))));
    }
}

/// Each relay asks the one before it every 250 ms, in the least lucky order. Their clocks are as far ahead as they may be.
#[test]
fn seals_cross_eight_relays_without_a_gap_for_one_check_a_second() {
    let (world, mut relays) = (World::new(), [(); 9].map(|()| Seals::default()));
    let (World { table, trust, .. }, mut words) = (&world, Words::default());
    let (signer, mut ends) = (world.domains[0].signer(HOLDER), Vec::new());
    for step in 0..=100 {
        let now = after(0) + step * SECOND / 4;
        words.give_for(1, now.mono + WORD_LIFE - SECOND / 2);
        relays[0].sign(&signer, (&words, Wall(0)), table, trust, now);
        for at in (1..relays.len()).rev() {
            if relays[at].wanted(table, trust, now.mono).contains(&1) {
                let told = relays[at - 1].tell(&[1], trust, now.mono);
                relays[at].take(&told, table, trust, Now { wall: now.wall + MAX_SKEW, ..now });
            }
        }
        // A host asks twice a second.
        assert!(step < 12 || relays[8].until(1) > now.mono + SECOND / 2, "at step {step}");
        ends.push(relays[8].until(1));
    }
    ends.dedup();
    assert!(ends.len() <= 27, "{} in 25 s", ends.len());
}

#[test]
fn a_seal_fits_a_table_that_later_gifts_and_moves_have_reached_first() {
    let mut world = World::new();
    world.give(1, Some(BANK), 0);
    let seal = world.seal(HOLDER, after(0));
    world.give(1, Some(RIVAL), 1);
    world.give(1, None, 2);
    world.add(&world.gift(1, "OTHRDEFF".parse().unwrap(), Some(BANK), 3).unwrap()).unwrap();
    assert!(world.is_believed(&world.table, &seal, after(4)));
}

/// Two tables, of which the near one follows the far one.
struct Pair {
    near: (Exchange<()>, Table),
    far: Exchange<()>,
    outward: Vec<Kind>,
    now: Now,
}

impl Pair {
    fn new(table: Table) -> Pair {
        let mut near = Exchange::default();
        let outward = Vec::from_iter(near.follow((), Source::Anywhere, &table));
        Pair { near: (near, table), far: Exchange::default(), outward, now: after(0) }
    }

    /// The far end's messages in one round trip of 150 ms, as they are once they have passed `on_the_way`.
    fn round_trip(&mut self, world: &mut World, on_the_way: impl Fn(&mut Kind)) {
        let (Pair { near: (near, table), far, outward, now }, mut inward) = (self, Vec::new());
        outward
            .drain(..)
            .for_each(|it| far.on_message((), it, &mut world.table, &world.trust, *now));
        far.poll(&world.table, &world.trust, *now, |(), it| inward.push(it));
        inward
            .extend(far.take_askers(&world.table).iter().map(|()| Kind::Word(Default::default())));
        inward.iter_mut().for_each(on_the_way);
        *now = *now + Duration::from_millis(150);
        inward.into_iter().for_each(|it| near.on_message((), it, table, &world.trust, *now));
        near.poll(table, &world.trust, *now, |(), it| outward.push(it));
    }

    fn round_trips_until_alike(
        &mut self,
        world: &mut World,
        on_the_way: impl Fn(&mut Kind),
    ) -> usize {
        let differ = |_: &usize| {
            let differ = !self.near.1.entries().eq(world.table.entries());
            self.round_trip(world, &on_the_way);
            differ
        };
        (0..1_000).take_while(differ).count()
    }
}

fn branch(number: u32) -> Bic {
    format!("BANKDE{:02}{:03}", 20 + number / 1000, number % 1000).parse().unwrap()
}

impl World {
    fn with_branches(count: u32) -> World {
        let mut world = World::new();
        for number in 0..count {
            assert_eq!(world.add(&world.gift(1, branch(number), Some(BANK), 1).unwrap()), Ok(true));
        }
        world
    }
}

#[test]
fn ten_times_as_many_bics_take_one_more_round_trip() {
    let trips = [400, 4_000].map(|count| {
        Pair::new(Table::default())
            .round_trips_until_alike(&mut World::with_branches(count), |_| ())
    });
    assert_eq!(trips, [2, 3]);
}

#[test]
fn a_peer_of_release_0_4_is_asked_for_one_want_at_a_time() {
    let as_earlier = |it: &mut Kind| {
        if let Kind::Have(have) = it {
            (have.gists, have.wants) = Default::default();
        }
    };
    let trips = Pair::new(Table::default())
        .round_trips_until_alike(&mut World::with_branches(320), as_earlier);
    assert_eq!(trips, 11);
}

#[test]
fn word_waits_for_a_move_but_for_no_bic_that_is_only_signed_again() {
    for moves in [false, true] {
        let mut world = World::with_branches(2_500);
        let mut pair = Pair::new(world.table.clone());
        let domain = &mut world.domains[0];
        domain.roll_over(Duration::from_secs(7_200), false, NOW).unwrap();
        world.trust.add_trc(domain.trc().clone(), NOW).unwrap();
        assert_eq!(
            world.table.carry_over(domain.authority(HOLDER).unwrap(), &world.trust, NOW).len(),
            2_500
        );
        let last = Slot::of_bic(1, branch(2_499));
        if moves {
            assert_eq!(world.add(&world.gift(1, branch(2_499), Some(RIVAL), 2).unwrap()), Ok(true));
        }
        pair.outward.extend(pair.near.0.ask((), true, pair.now.mono));
        for _ in 0..=usize::from(moves) {
            assert!(pair.near.0.take_answers().is_empty());
            pair.round_trip(&mut world, |_| ());
        }
        assert_eq!(pair.near.0.take_answers().len(), 1);
        assert_eq!(pair.near.1.get(last).map(Entry::says), world.table.get(last).map(Entry::says));
        assert_eq!(pair.near.1.digest_of_what_is_said(), world.table.digest_of_what_is_said());
        assert!((1..=2).contains(&pair.round_trips_until_alike(&mut world, |_| ())));
    }
}

#[test]
fn a_table_catches_up_with_a_swap_between_two_members_that_have_all_their_bics() {
    let mut world = World::with_branches(256);
    (256..512).for_each(|it| _ = world.add(&world.gift(1, branch(it), Some(RIVAL), 1).unwrap()));
    let mut pair = Pair::new(world.table.clone());
    for (number, to, at) in [(256, None, 2), (0, Some(RIVAL), 3), (256, Some(BANK), 4)] {
        let entry = world.gift(1, branch(number), to, at).unwrap();
        assert_eq!(world.table.check_share(&entry).and_then(|()| world.add(&entry)), Ok(true));
    }
    assert_eq!(pair.round_trips_until_alike(&mut world, |_| ()), 2);
}
