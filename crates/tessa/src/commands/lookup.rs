//! What the commands that look up paths share.

use std::path::Path;

use anyhow::{Context, Result};
use tessa_clock::Clock;
use tessa_config::Member;
use tessa_endpoint::directory::{Client, Options};
use tessa_path::Policy;
use tessa_trust::Credentials;

/// How many paths `tessa paths` lists unless told otherwise, and so how many `--path` can name.
pub const USUAL_PATHS: u16 = 50;
/// How long to wait for path servers that are busy or silent.
pub const USUAL_TIMEOUT_S: u16 = 8;

/// The policy in `FILE`, or the one so named in `FILE#NAME`; without a file, the one that allows all.
pub fn read_policy(file: Option<&Path>) -> Result<Policy> {
    let Some(file) = file else { return Ok(Policy::default()) };
    let named = file.to_str().filter(|_| !file.exists()).and_then(|text| text.rsplit_once('#'));
    let (file, name) = named.map_or((file, None), |(file, name)| (Path::new(file), Some(name)));
    let text = tessa_config::read_text(file)?;
    Policy::parse_named(&text, name).with_context(|| file.display().to_string())
}

/// A client of the member's replicas that looks for as many as `paths`.
pub fn client(member: &Member, paths: u16, fresh: bool, clock: &Clock) -> Result<Client> {
    let mut trust = Credentials::load(member.dir.root())?.trust_store(clock.now().wall)?;
    trust.forgo_others_hosts();
    let options =
        Options { paths: paths.into(), enough: paths.into(), fresh, ..Options::default() };
    Ok(Client::open(&member.topology, trust, options, clock.now())?)
}
