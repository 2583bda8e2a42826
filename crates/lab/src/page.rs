//! Puts the files of `web/` together into pages that need no other file.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tessa_wire::{IfId, IsdAs, LinkTo};

use crate::Topology;
use crate::topology::Link;

const D3: &str = concat!(
    "/*\n",
    include_str!("../web/vendor/d3.LICENSE"),
    "*/\n",
    include_str!("../web/vendor/d3.min.js")
);
const MAP_SCRIPTS: [&str; 2] = [include_str!("../web/network.js"), include_str!("../web/map.js")];

/// A page with a map.
pub(crate) struct Page<'a> {
    /// As HTML.
    pub title: &'a str,
    pub style: &'a str,
    pub body: &'a str,
    /// Modules, each after those that it imports. They become one, so their top-level names must differ.
    pub scripts: &'a [&'a str],
}

impl Page<'_> {
    /// The browser runs no script but these, and lets them reach nothing but the page's own server.
    pub fn html(&self) -> String {
        let Page { title, style, body, scripts } = self;
        let lines = MAP_SCRIPTS.iter().chain(*scripts).flat_map(|it| it.split_inclusive('\n'));
        let module = String::from_iter(lines.filter(|line| !line.starts_with("import ")));
        let [library_hash, module_hash] =
            [D3, &module].map(|it| BASE64_STANDARD.encode(digest(&SHA256, it.as_bytes())));
        format!(
            r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; img-src data:; style-src 'unsafe-inline'; connect-src 'self'; script-src 'sha256-{library_hash}' 'sha256-{module_hash}'">
<link rel="icon" href="data:,">
<title>{title}</title>
<style>{map_style}{style}</style>
{body}
<script>{D3}</script>
<script type="module">{module}</script>
</html>
"#,
            map_style = include_str!("../web/map.css"),
        )
    }
}

/// As much of a topology as is drawn. `web/network.js` reads it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outline {
    members: Vec<(IsdAs, bool)>,
    links: Vec<(usize, IfId, usize, IfId, String, f64)>,
}

impl Outline {
    pub fn new(topology: &Topology) -> Outline {
        let members = Vec::from_iter(topology.networks.iter().map(|it| (it.isd_as, it.core)));
        let places = BTreeMap::from_iter(members.iter().map(|it| it.0).zip(0..));
        let link = |Link { a, b, kind, latency_ms, .. }: &Link| {
            let kind = match kind {
                LinkTo::Core => "core",
                LinkTo::Peer => "peer",
                _ => "child",
            };
            (places[&a.isd_as], a.id, places[&b.isd_as], b.id, kind.to_owned(), *latency_ms)
        };
        Outline { links: topology.links.iter().map(link).collect(), members }
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }
}
