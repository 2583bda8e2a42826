//! Small cousins of the lab's scenarios, on real engines and real routers.
//!
//! They judge only what users see, so that any two senders can be compared on them.

mod cases;
mod classes;
mod figures;
mod fleet;
mod run;
mod topology;

pub use self::classes::Class;
pub use self::figures::{Figure, Figures};
pub use self::fleet::Fleet;
use super::Make;

/// What goes on in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// The main job: sparse flows on a nearly full machine, and the busiest trunks are cut.
    PeakCut,
    /// The same with round trips of up to 300 ms, on a machine with room.
    Continents,
    /// The same as the first, while every process stalls for 20 to 100 ms about every 2 s.
    Stalls,
    /// At the peak a core network dies whole. Then all trunks between two domains are cut.
    CarrierOutage,
    /// After a cut, other work wants the whole machine for 2 s.
    Stampede,
    /// The load leaps to twice what the machine can carry, a trunk is cut, and the load falls back.
    TwiceCapacity,
    /// The same, where only the core routers' own processors are short.
    SlowRouters,
    /// A trunk is cut. The faster spare cannot carry its load, but both spares together can.
    Spares,
    /// The load leaps past what all three lines carry, the trunk is cut, and the load falls back.
    OverloadCut,
    /// Three trunks turn hostile, one after another, and go on passing keepalives.
    HostileLinks,
    /// A core network lies about its queues and its neighbours', and delays its trunks. Then they turn hostile.
    Liar,
    /// Large messages fill a long line, and payments go beside them.
    LongLine,
    /// The spare of a protected flow is cut, and repaired.
    SpareReturns,
    /// One pair of endpoints sends 80,000 messages a second, and its trunk is cut.
    HeavyFlow,
    /// The mesh on many machines, of which one is harmed.
    Fleet(Fleet),
}

/// How a workload is run.
#[derive(Clone, Copy, Debug)]
pub struct Setting {
    /// Whose routers all networks run.
    pub routers: Make,
    /// The meshes have so many times 36 hosts, and as many more cores.
    pub size: u64,
}

impl Default for Setting {
    fn default() -> Setting {
        Setting { routers: Make::Present, size: 1 }
    }
}

impl Workload {
    /// Every one but those of a [`Fleet`].
    pub const ALL: [Workload; 14] = [
        Self::PeakCut,
        Self::Continents,
        Self::Stalls,
        Self::CarrierOutage,
        Self::Stampede,
        Self::TwiceCapacity,
        Self::SlowRouters,
        Self::Spares,
        Self::OverloadCut,
        Self::HostileLinks,
        Self::Liar,
        Self::LongLine,
        Self::SpareReturns,
        Self::HeavyFlow,
    ];

    /// Plays the run of `seed`. An error says which message's outcome was untrue.
    pub fn play(self, setting: Setting, seed: u64) -> Result<Figures, String> {
        let case = match self {
            Self::Fleet(case) => return judge(case.play(setting, seed), seed),
            Self::PeakCut => cases::peak_cut,
            Self::Continents => cases::continents,
            Self::Stalls => cases::stalls,
            Self::CarrierOutage => cases::carrier_outage,
            Self::Stampede => cases::stampede,
            Self::TwiceCapacity => cases::twice_capacity,
            Self::SlowRouters => cases::slow_routers,
            Self::Spares => cases::spares,
            Self::OverloadCut => cases::overload_cut,
            Self::HostileLinks => cases::hostile_links,
            Self::Liar => cases::liar,
            Self::LongLine => cases::long_line,
            Self::SpareReturns => cases::spare_returns,
            Self::HeavyFlow => cases::heavy_flow,
        };
        judge(case(setting, seed), seed)
    }

    /// What it should reach behind our own routers: the targets of the scenarios that it stands for.
    pub fn targets(self) -> Vec<(Figure, f64)> {
        use Figure::*;
        let none_refused = |worst| vec![(WorstMs, worst), (Refused, 0.0)];
        let mut targets = match self {
            Self::Fleet(case) => return case.targets(),
            Self::PeakCut => none_refused(300.0),
            Self::Spares | Self::HeavyFlow => none_refused(400.0),
            Self::Stampede => none_refused(600.0),
            Self::CarrierOutage => none_refused(700.0),
            Self::Stalls => none_refused(800.0),
            Self::Continents | Self::HostileLinks | Self::Liar => none_refused(1000.0),
            Self::TwiceCapacity | Self::SlowRouters => vec![(Goodput, 85.0), (NormalMs, 2000.0)],
            Self::OverloadCut => vec![(WorstMs, 1500.0), (Goodput, 90.0), (NormalMs, 2000.0)],
            Self::LongLine => vec![(WorstMs, 400.0), (Refused, 0.0), (Goodput, 85.0)],
            Self::SpareReturns => vec![(Refused, 0.0), (ApartMs, 10_000.0)],
        };
        targets.extend([(Unknown, 0.0), (LeftMs, 1000.0)]);
        targets
    }
}

fn judge(run: run::Run, seed: u64) -> Result<Figures, String> {
    run.judge().map_err(|untrue| format!("seed {seed}: {untrue}"))
}
