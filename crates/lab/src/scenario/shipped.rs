//! The workloads that come with the lab, and the manual's examples. They are compiled in, so they need no checkout.

use std::borrow::Cow;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use super::{Scenario, parse};
use crate::input::{InputError, Source, likely};
use crate::topology::Topology;

/// A scenario or topology that comes with the lab.
#[derive(Clone, Copy)]
pub struct Shipped {
    /// Its path in a copy.
    file: &'static str,
    text: fn() -> Cow<'static, str>,
}

macro_rules! stored {
    ($file:literal) => {
        Shipped { file: $file, text: || include_str!(concat!("../../workloads/", $file)).into() }
    };
}

macro_rules! examples {
    ($($file:literal),*) => {
        &[$(Shipped {
            file: concat!("examples/", $file),
            text: || include_str!(concat!("../../../../examples/", $file)).into(),
        }),*]
    };
}

static EXAMPLES: &[Shipped] =
    examples!("two-banks.topo", "payment-0001.xml", "python/payments.py", "java/Payments.java");

static TESSALINE: Shipped = stored!("tessaline.topo");

/// Scenarios come first, so a name without an ending means the scenario where there are both.
static ALL: &[Shipped] = &[
    stored!("peak-cut.yaml"),
    stored!("rough-peak.yaml"),
    stored!("hub-peak.yaml"),
    stored!("carrier-outage.yaml"),
    stored!("transit-peak.yaml"),
    stored!("global-peak.yaml"),
    stored!("bad-day.yaml"),
    stored!("flood.yaml"),
    stored!("stampede.yaml"),
    stored!("trunk-stampede.yaml"),
    stored!("rollover.yaml"),
    stored!("transit-stampede.yaml"),
    stored!("transit-rollover.yaml"),
    stored!("transit-planned-rollover.yaml"),
    stored!("small/continents.yaml"),
    stored!("small/heavy-flow.yaml"),
    stored!("small/hostile-border.yaml"),
    stored!("small/longer-way.yaml"),
    stored!("small/overload-cut.yaml"),
    stored!("small/protected.yaml"),
    stored!("small/spares.yaml"),
    stored!("small/thin-line.yaml"),
    stored!("slow/one-stall.yaml"),
    stored!("slow/short-stalls.yaml"),
    stored!("slow/half-idle.yaml"),
    stored!("slow/slow-line.yaml"),
    stored!("slow/starved-router.yaml"),
    stored!("slow/narrow-hosts.yaml"),
    stored!("slow/starved-hosts.yaml"),
    TESSALINE,
    Shipped { file: "outage.topo", text: outage },
    stored!("transit.topo"),
    stored!("trunks.topo"),
    stored!("global.topo"),
    stored!("small/continents.topo"),
    stored!("small/lines.topo"),
    stored!("small/pair.topo"),
    stored!("small/thin.topo"),
    stored!("small/three-domains.topo"),
    stored!("slow/sixty.topo"),
];

/// The member that fails in `carrier-outage` has no endpoints, so every message can still arrive.
fn outage() -> Cow<'static, str> {
    let core = |name: &str, endpoints: u32| {
        let roles = "core: true, voting: true, authoritative: true, issuing: true";
        format!("\"{name}\": {{{roles}, endpoints: {endpoints}}}")
    };
    let (carrier, heir) = ("1-ff00:1:4", "1-ff00:1:5");
    let tessaline = (TESSALINE.text)();
    let (_, body) = tessaline.split_once('\n').expect("it opens with a comment");
    let body = body
        .replace(&core(carrier, 17), &core(carrier, 0))
        .replace(&core(heir, 20), &core(heir, 37));
    format!("# tessaline.topo, with the endpoints of {carrier} moved to {heir}.\n{body}").into()
}

impl Shipped {
    /// The scenarios, the main job first.
    pub fn scenarios() -> impl Iterator<Item = Shipped> {
        ALL.iter().copied().filter(|it| it.is_scenario())
    }

    /// The one of this name, with or without its ending.
    pub(super) fn find(name: &Path) -> Option<Shipped> {
        ALL.iter().copied().find(|it| name == it.file || name == it.name())
    }

    /// The one of this name, or an error that gives the likely one.
    pub fn named(name: &Path) -> Result<Shipped, InputError> {
        Shipped::find(name).ok_or_else(|| unknown(name, "no workload has this name"))
    }

    /// Its file's name, without the ending.
    pub fn name(self) -> &'static str {
        self.file.rsplit_once('.').map_or(self.file, |(name, _)| name)
    }

    pub(super) fn file(self) -> &'static Path {
        Path::new(self.file)
    }

    /// The lines of its opening comment.
    pub fn about(self) -> Vec<String> {
        (self.text)().lines().map_while(|line| line.strip_prefix("# ").map(str::to_owned)).collect()
    }

    pub(super) fn is_scenario(self) -> bool {
        self.file.ends_with(".yaml")
    }

    /// Its topology is the shipped one too, whatever files lie about.
    pub(super) fn scenario(self) -> Result<Scenario, InputError> {
        parse::scenario(Source(self.file), &(self.text)(), |name| self.beside(name)?.topology())
    }

    pub(super) fn topology(self) -> Result<Topology, InputError> {
        Topology::parse(self.file, &(self.text)())
    }

    fn beside(self, name: &str) -> Result<Shipped, InputError> {
        Shipped::named(&self.file().with_file_name(name))
    }

    /// Writes it under `folder`, a scenario with its topology, and returns the paths. If one of
    /// them holds something else already, it writes nothing.
    pub fn copy_to(self, folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
        let mut files = vec![self];
        if self.is_scenario() {
            files.push(self.beside(&parse::topology_name(Source(self.file), &(self.text)())?)?);
        }
        write_new(&files, folder)
    }
}

/// Writes the manual's examples under `folder`, as [`Shipped::copy_to`] does a workload.
pub fn copy_examples(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    write_new(EXAMPLES, folder)
}

fn write_new(files: &[Shipped], folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut missing = Vec::new();
    for (path, text) in files.iter().map(|it| (folder.join(it.file), (it.text)())) {
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => missing.push((path, text)),
            found => ensure!(
                found.with_context(|| format!("cannot write {}", path.display()))?
                    == text.as_bytes(),
                "{} is there already, and differs; move it, or name another folder with --to",
                path.display()
            ),
        }
    }
    for (path, text) in missing {
        path.parent()
            .map_or(Ok(()), fs::create_dir_all)
            .and_then(|()| fs::write(&path, text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(files.iter().map(|it| folder.join(it.file)).collect())
}

/// The `problem` with a name, and the workload that was likely meant.
pub(super) fn unknown(name: &Path, problem: &str) -> InputError {
    let typed = name.to_string_lossy();
    let hint = match ALL.iter().find(|it| it.file().file_stem() == name.file_stem()) {
        Some(elsewhere) => format!("; did you mean `{}`?", elsewhere.name()),
        None => likely(&typed, ALL.iter().map(|it| it.name())),
    };
    Source(&typed).whole(format!("{problem} (`tessa lab list` shows them){hint}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shipped(name: &str) -> Shipped {
        Shipped::named(name.as_ref()).unwrap()
    }

    #[test]
    fn every_stored_file_is_shipped() {
        let root = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/workloads"));
        let entries =
            ["", "small", "slow"].iter().flat_map(|it| fs::read_dir(root.join(it)).unwrap());
        let files: Vec<_> =
            entries.map(|it| it.unwrap().path()).filter(|it| it.is_file()).collect();
        assert_eq!(files.len() + 1, ALL.len(), "only outage.topo is not stored");
        for file in files {
            assert!(Shipped::find(file.strip_prefix(root).unwrap()).is_some(), "{file:?}");
        }
    }

    #[test]
    fn every_scenario_is_valid_and_its_copy_is_the_same() {
        let folder = tempfile::tempdir().unwrap();
        for it in Shipped::scenarios() {
            let copy = Scenario::load(&it.copy_to(folder.path()).unwrap()[0]).unwrap();
            assert!(copy == it.scenario().unwrap() && !it.about().is_empty(), "{}", it.file);
        }
    }

    #[test]
    fn the_outage_moves_one_members_endpoints_and_nothing_else() {
        let mut expected = shipped("tessaline").topology().unwrap();
        expected.networks[4].endpoints += std::mem::take(&mut expected.networks[3].endpoints);
        assert!(shipped("outage").topology().unwrap() == expected);
    }

    #[test]
    fn the_hubs_keep_their_share_at_any_rate() {
        let mut scenario = shipped("hub-peak").scenario().unwrap();
        let written = scenario.load.clone();
        scenario.replace(Some(0.0), None);
        // As a plan stores it, for a run that may name yet another rate.
        scenario = serde_json::from_slice(&serde_json::to_vec(&scenario).unwrap()).unwrap();
        scenario.replace(Some(500_000.0), None);
        let listed: Vec<_> = scenario.load.flows.iter().map(|it| it.messages_per_s).collect();
        assert_eq!((scenario.load.messages_per_s, listed), (290_000.0, vec![75.0; 2800]));
        scenario.replace(Some(2e6), None);
        assert_eq!(scenario.load.messages_per_s, written.messages_per_s);
        assert!(scenario.load.flows == written.flows);
    }
}
