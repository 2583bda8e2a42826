//! Path policies, and running them over a path.
#![no_main]

use tessa_fuzz::*;
use tessa_path::{PathHop, PeerPolicy, Policy};

const SEEDS: [&str; 3] = [
    "a: &a {acl: [&no '- 3', '+']}\nb: {<<: *a, sequence: 0* 2}\nc: {acl: [*no, '-']}\nd: {extends: [a, b, c]}\n",
    "acl: ['- 2-ff00:0:1#3', '+ 1-0', '-']\nsequence: '1-1#0,1 (0* | 1-2#1,2+) 1-3?'\n",
    r#"{"acl": ["+"], "options": [{"weight": 1, "policy": {"sequence": "0*"}}], "local_isd_ases": ["1-1"]}"#,
];

libfuzzer_sys::fuzz_target!(init: seed("policy", SEEDS), |text: &str| {
    let hops = [(CORE, 0, 1), (MIDDLE, 1, 2), (LEAF, 1, 0)];
    let hops = hops.map(|(isd_as, ingress, egress)| PathHop { isd_as, ingress, egress });
    if let Ok(policy) = Policy::parse(text) {
        assert!(policy.check(&hops).is_err() || policy.check_ends(CORE, LEAF).is_ok());
        assert!(policy.statement().ok().is_none_or(|it| PeerPolicy::parse(it.as_bytes()).is_ok()));
    }
    if let Ok(peer) = PeerPolicy::parse(text.as_bytes()) {
        _ = Policy::default().and(&peer).check(&hops);
    }
});
