//! One true line a message, through every order of what can befall the files.

use std::collections::BTreeMap;
use std::convert::identity;
use std::path::Path;

use super::disk::{Fault, Kept, Sim};
use super::{entry, line};
use crate::http::audit::files::Files;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// One message starts, one that is under way ends, and one is refused.
    Traffic,
    /// All that are under way end.
    Quiet,
    Rename,
    Hangup,
    /// The rotated files that are not open leave the folder.
    Archive,
    /// A second one, if the first is running.
    Start,
    Stop,
    Strike(Fault),
    Heal,
}

use Event::*;

const PLAIN: [Event; 7] = [Traffic, Quiet, Rename, Hangup, Archive, Start, Stop];
const FAULTS: [Fault; 6] = [
    Fault::Kill,
    Fault::Power(Kept::Nothing),
    Fault::Power(Kept::Holes),
    Fault::Full,
    Fault::Error,
    Fault::Unwritable,
];

/// What the files owe a message.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Owed {
    Nothing,
    AnyLine,
    FinalLine,
}

#[derive(Default)]
struct World {
    sim: Sim,
    files: Option<Files<Sim>>,
    messages: Vec<Owed>,
    under_way: Vec<u64>,
    /// The messages whose final lines the running gateway has been given.
    ended: Vec<u64>,
    archive: Vec<Vec<u8>>,
    renames: usize,
    /// Whether a write may have been cut short, or its mark lost, since all was last well.
    is_shaken: bool,
    /// Whether a file was taken away at such a time, or after a kill that a power cut followed.
    may_repeat: bool,
    has_archived_since_kill: bool,
    /// Whether a fault other than a full disk has met the running gateway.
    has_bad_disk: bool,
}

impl World {
    fn commit(&mut self, entries: &[(u64, bool)]) -> bool {
        let Some(files) = &mut self.files else { return false };
        let batches = entries.iter().map(|&(number, is_final)| entry(number, is_final));
        let is_ok = files.commit(batches.collect()).is_ok();
        self.ended.extend(entries.iter().filter(|it| it.1).map(|it| it.0));
        let state = self.sim.state();
        // A full disk alone keeps no line out of the log.
        if is_ok || !(self.has_bad_disk || state.is_unwritable || state.end.is_some()) {
            self.ended.iter().for_each(|&it| self.messages[it as usize] = Owed::FinalLine);
        }
        drop(state);
        let _ = files.secure();
        is_ok
    }

    fn number(&mut self) -> u64 {
        self.messages.push(Owed::Nothing);
        self.messages.len() as u64 - 1
    }

    fn apply(&mut self, event: Event) {
        let path = Path::new("audit");
        let faults = self.sim.state().faults.clone();
        self.has_bad_disk |=
            faults.values().any(|it| matches!(it, Fault::Error | Fault::Unwritable));
        match event {
            Traffic if self.files.is_some() => {
                let (starting, refused) = (self.number(), self.number());
                let ending = self.under_way.pop().map(|number| (number, true));
                let entries = [(starting, false), (refused, true)].into_iter().chain(ending);
                if self.commit(&entries.collect::<Vec<_>>()) {
                    self.messages[starting as usize] = Owed::AnyLine;
                    self.under_way.push(starting);
                } else {
                    self.commit(&[(starting, true)]);
                }
            }
            Traffic => {}
            Quiet => {
                let ending: Vec<_> = self.under_way.drain(..).map(|it| (it, true)).collect();
                self.commit(&ending);
            }
            Rename => {
                self.renames += 1;
                let name = path.with_added_extension(self.renames.to_string());
                self.sim.state().rename(path, Some(name));
            }
            Hangup => {
                self.files.iter_mut().for_each(Files::reopen);
                self.commit(&[]);
            }
            Archive => {
                let mut state = self.sim.state();
                for (name, text, is_open) in state.audit_files() {
                    if name != path && !is_open {
                        state.rename(&name, None);
                        self.archive.push(text);
                        self.may_repeat |= self.is_shaken;
                        self.has_archived_since_kill |= self.files.is_none();
                    }
                }
            }
            Start => {
                let started = Files::open(self.sim.clone(), path, identity).ok();
                assert!(started.is_none() || self.files.is_none(), "two gateways run");
                if started.is_some() {
                    (self.files, self.is_shaken, self.has_archived_since_kill) =
                        (started, false, false);
                }
            }
            Stop => {
                self.apply(Quiet);
                if let Some(mut files) = self.files.take() {
                    self.is_shaken &= files.close().is_err();
                    // It would name these, and fail.
                    let unsaved: Vec<_> = files.unsaved().collect();
                    let saved = self
                        .ended
                        .drain(..)
                        .filter(|&it| !unsaved.contains(&line(it, true).as_bytes()));
                    saved.for_each(|it| self.messages[it as usize] = Owed::FinalLine);
                }
            }
            Strike(fault) => {
                self.sim.state().strike(fault);
                self.has_bad_disk |= fault == Fault::Unwritable;
                self.is_shaken |= !matches!(fault, Fault::Kill | Fault::Full);
            }
            Heal => {
                let mut state = self.sim.state();
                (state.is_full, state.is_unwritable) = (false, false);
            }
        }
        let state = self.sim.state();
        let met = faults.iter().filter(|(call, _)| !state.faults.contains_key(call));
        self.is_shaken |= state.is_unwritable || met.into_iter().any(|it| *it.1 != Fault::Full);
        drop(state);
        let end = self.sim.state().end.take();
        if let Some(end) = end {
            (self.files, self.under_way, self.ended) = Default::default();
            if let Fault::Power(kept) = end {
                self.may_repeat |= self.has_archived_since_kill;
                self.sim.state().lose_power(kept);
            }
        }
    }

    /// Heals all, stops in order, cuts the power, and reads what is on disk.
    fn check(mut self) -> Result<(), String> {
        self.sim.state().faults.clear();
        [Heal, Start, Quiet].into_iter().for_each(|event| self.apply(event));
        if !self.commit(&[]) {
            return Err("it does not recover".into());
        }
        [Stop, Strike(Fault::Power(Kept::Nothing))].into_iter().for_each(|it| self.apply(it));
        let present = self.sim.state().audit_files().into_iter().map(|file| file.1);
        let texts: Vec<_> = present.chain(self.archive).collect();
        let mut counts = BTreeMap::<&[u8], usize>::new();
        for line in texts.iter().flat_map(|text| text.split_inclusive(|&byte| byte == b'\n')) {
            *counts.entry(line).or_default() += 1;
        }
        for (number, owed) in (0..).zip(self.messages) {
            let [first, last] =
                [false, true].map(|it| counts.remove(line(number, it).as_bytes()).unwrap_or(0));
            let has = match (first, last) {
                (0, 0) => Owed::Nothing,
                (1, 0) => Owed::AnyLine,
                (0, 1) => Owed::FinalLine,
                (2.., 0) if self.may_repeat => Owed::AnyLine,
                (0, 2..) if self.may_repeat => Owed::FinalLine,
                _ => return Err(format!("{number} has {first} unsettled and {last} final lines")),
            };
            if has < owed {
                return Err(format!("{number} has {has:?}, and is owed {owed:?}"));
            }
        }
        match counts.pop_first() {
            Some((torn, _)) if !self.may_repeat => {
                Err(format!("a file has {}", torn.escape_ascii()))
            }
            _ => Ok(()),
        }
    }
}

/// Returns how many calls the events made. `faults` count calls from the first event.
fn run(events: &[Event], faults: &[(usize, Fault)]) -> usize {
    run_in(World::default(), events, faults)
}

fn run_in(mut world: World, events: &[Event], faults: &[(usize, Fault)]) -> usize {
    [Start, Traffic].into_iter().for_each(|event| world.apply(event));
    let before = world.sim.state().calls;
    world.sim.state().faults.extend(faults.iter().map(|&(call, it)| (before + call, it)));
    events.iter().for_each(|&event| world.apply(event));
    let calls = world.sim.state().calls - before;
    world.check().unwrap_or_else(|error| panic!("{error} after {events:?} with {faults:?}"));
    calls
}

fn each_order(of: &[Event], len: u32, mut visit: impl FnMut(&[Event])) {
    for order in 0..of.len().pow(len) {
        visit(&(0..len).map(|at| of[order / of.len().pow(at) % of.len()]).collect::<Vec<_>>());
    }
}

fn all_events() -> Vec<Event> {
    PLAIN.into_iter().chain(FAULTS.map(Strike)).chain([Heal]).collect()
}

#[test]
fn every_order_of_five_events_leaves_one_true_line_a_message() {
    each_order(&all_events(), 5, |events| _ = run(events, &[]));
}

#[test]
fn so_does_each_fault_at_each_system_call_of_every_order_of_four() {
    each_order(&PLAIN, 4, |events| {
        for call in 0..run(events, &[]) {
            FAULTS.into_iter().for_each(|fault| _ = run(events, &[(call, fault)]));
        }
    });
}

#[test]
fn so_do_long_histories_with_many_faults() {
    let (mut random, events) = (fastrand::Rng::with_seed(1), all_events());
    let events = [&events[..], &[Traffic, Traffic, Start, Start, Heal, Heal]].concat();
    for _ in 0..50_000 {
        let order: Vec<_> = (0..20).map(|_| events[random.usize(..events.len())]).collect();
        let faults = [(); 4].map(|()| (random.usize(..150), FAULTS[random.usize(..FAULTS.len())]));
        run(&order, &faults);
    }
}

#[test]
fn so_do_kills_and_a_full_disk_with_a_file_that_cannot_be_cut() {
    let run = |events: &[Event], faults: &[(usize, Fault)]| {
        let world = World::default();
        world.sim.state().is_append_only = true;
        run_in(world, events, faults)
    };
    let events = [Traffic, Hangup, Start, Stop, Strike(Fault::Full), Strike(Fault::Kill), Heal];
    each_order(&events, 4, |events| {
        for call in 0..run(events, &[]) {
            [Fault::Kill, Fault::Full].into_iter().for_each(|it| _ = run(events, &[(call, it)]));
        }
    });
}

#[test]
fn a_full_disk_takes_the_outcomes_of_all_that_is_under_way_however_much_is_refused() {
    let mut world = World::default();
    world.apply(Start);
    let moving: Vec<_> = (0..3000).map(|_| (world.number(), false)).collect();
    assert!(world.commit(&moving));
    world.apply(Strike(Fault::Full));
    let files = world.files.as_mut().unwrap();
    assert!(files.commit((0..300_000).map(|it| entry(10_000 + it, true)).collect()).is_err());
    let unsaved = files.unsaved().count();
    assert!((1..299_000).contains(&unsaved), "{unsaved}");
    for &(number, _) in &moving {
        assert!(files.commit(vec![entry(number, true)]).is_err());
        assert!(files.unsaved().next().is_some_and(|it| it != line(number, true).as_bytes()));
    }
    assert!(files.unsaved().count() <= unsaved);
}

/// GW-9: nothing says whether a file that has gone took the lines of the last moment.
#[test]
#[should_panic(expected = "2 final lines")]
fn known_issue_a_file_that_leaves_the_folder_after_a_crash_has_no_line_repeated() {
    let kill_at = |call: usize| {
        let mut world = World::default();
        world.apply(Start);
        let before = world.sim.state().calls;
        world.sim.state().faults.insert(before + call, Fault::Kill);
        [Traffic, Rename, Archive].into_iter().for_each(|event| world.apply(event));
        world.may_repeat = false;
        world.check().err()
    };
    let errors: Vec<_> = (0..run(&[Traffic], &[])).filter_map(kill_at).collect();
    assert!(errors.is_empty(), "{errors:?}");
}

/// GW-10: no room is left for them.
#[test]
#[should_panic(expected = "has Nothing, and is owed FinalLine")]
fn known_issue_a_kill_on_a_full_disk_loses_no_refusal() {
    let mut world = World::default();
    [Start, Strike(Fault::Full)].into_iter().for_each(|event| world.apply(event));
    let refusals: Vec<_> = (0..20_000).map(|_| (world.number(), true)).collect();
    world.commit(&refusals);
    world.apply(Strike(Fault::Kill));
    world.check().unwrap();
}
