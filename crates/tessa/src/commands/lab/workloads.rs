//! `tessa lab list` and `copy`: the workloads that come with the lab.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tessa_lab::scenario::{Origin, Shipped, copy_examples};

use crate::commands::print;

#[derive(clap::Args)]
pub struct CopyArgs {
    /// As `tessa lab list` shows it, such as peak-cut; or `examples`, for those of the manual.
    name: PathBuf,
    /// The folder to write to [default: this one].
    #[arg(long, value_name = "DIR")]
    to: Option<PathBuf>,
}

pub fn list() -> Result<()> {
    let mut text = String::new();
    for scenario in Shipped::scenarios() {
        text += &format!("{}\n    {}\n", scenario.name(), scenario.about().join("\n    "));
    }
    text += "\n`tessa lab run NAME --rate N` plays one, and `tessa lab copy NAME` writes it out.\n";
    Ok(print(&text)?)
}

pub fn copy(args: CopyArgs) -> Result<()> {
    let folder = args.to.unwrap_or_default();
    let paths = match args.name == Path::new("examples") {
        true => copy_examples(&folder)?,
        false => Shipped::named(&args.name)?.copy_to(&folder)?,
    };
    Ok(paths.iter().try_for_each(|path| print(&format!("{}\n", path.display())))?)
}

/// What `name` stands for. The user is told, unless it is simply the file of that name.
pub fn find(name: &Path) -> Result<Origin> {
    let origin = Origin::of(name)?;
    if !matches!(&origin, Origin::File(path) if path == name) {
        tessa_ops::note!("using {origin}");
    }
    Ok(origin)
}
