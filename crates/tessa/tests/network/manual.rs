//! Runs the commands of the manual's pages, and follows its links.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Deserializer, Value};

use crate::harness::skipped;
use crate::joining::{commands, files, run};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// What a page's commands print, when they are run in an empty folder.
fn printed_by(page: &str, address: u8) -> String {
    let script = format!(
        "export no_proxy='*'
        trap 'tessa lab down --dir lab || :' EXIT; exec >> printed\n{}",
        commands(page)
    );
    fs::read_to_string(run(&script, address).path().join("printed")).unwrap()
}

const START: &str = include_str!("../../../../docs/start.md");

fn lacks_tools() -> bool {
    let tools = "curl --version && openssl version && python3 -c 'from datetime import UTC'";
    let lacks = !Command::new("sh").args(["-c", tools]).output().unwrap().status.success();
    if lacks {
        skipped("curl, openssl or Python 3.11 is missing");
    }
    lacks
}

/// The gateways' replies among what a page's commands have printed.
fn replies(printed: &str) -> Vec<Value> {
    let lines = printed.lines().filter(|line| line.starts_with('{'));
    let replies = lines.flat_map(|line| Deserializer::from_str(line).into_iter::<Value>());
    replies.map(Result::unwrap).collect()
}

#[test]
fn the_first_page_pays_once_and_again_across_a_cut() {
    if lacks_tools() {
        return;
    }
    let printed = printed_by(START, 41);
    let [first, repeat, second] = &replies(&printed)[..] else { panic!("{printed}") };
    assert_eq!([&first["outcome"], &second["outcome"]], ["acknowledged"; 2], "{printed}");
    assert_eq!(first, repeat);
    assert!(first["answer"]["body"].as_str().unwrap().contains("pacs.002"));
    assert!(second["paths"].to_string().contains("1-ff00:0:2 3>2 1-ff00:0:b"), "{second}");
}

#[test]
fn the_page_on_groups_grows_one_from_the_first_pages_gateway_and_outlasts_its_first_seat() {
    if lacks_tools() {
        return;
    }
    let (start, stop) = START.split_once("## Stop").unwrap();
    let page = include_str!("../../../../docs/operate/groups.md");
    let trial = page.split("\n## ").find(|section| section.starts_with("Try it")).unwrap();
    let printed = printed_by(&[start, trial, stop].concat(), 45);
    let [.., paid, asked] = &replies(&printed)[..] else { panic!("{printed}") };
    for reply in [paid, asked] {
        assert_eq!([&reply["key"], &reply["outcome"]], ["third", "acknowledged"], "{printed}");
    }
}

#[test]
fn the_page_on_receipts_proves_the_first_payment() {
    if lacks_tools() {
        return;
    }
    let page = include_str!("../../../../docs/build/receipts.md");
    let printed = printed_by(&START.replace("## Cut the link", page), 46);
    let proven = r#""payee":"1-ff00:0:b","key":"first","outcome":"acknowledged""#;
    assert!(printed.contains(proven) && printed.contains("refused with 1"), "{printed}");
}

#[test]
fn the_page_of_concepts_lists_paths_and_forbids_a_carrier() {
    let printed = printed_by(include_str!("../../../../docs/concepts.md"), 42);
    assert!(printed.contains("1-ff00:0:a 1>2 1-ff00:0:1 3>1 1-ff00:0:b"), "{printed}");
    assert!(printed.contains(r#"acl entry "- 1-ff00:0:1" denies"#), "{printed}");
}

#[test]
fn the_page_on_bad_links_probes_pings_and_traces() {
    let printed = printed_by(include_str!("../../../../docs/operate/links.md"), 43);
    for words in ["  4  up ", "2 of 2 answered", "  4  1-ff00:0:b#2"] {
        assert!(printed.contains(words), "{printed}");
    }
}

#[test]
fn the_page_on_failures_prints_what_it_shows() {
    let page = include_str!("../../../../docs/operate/what-if.md");
    let shown = page.split_once("```text\n").unwrap().1.split_once("```").unwrap().0;
    let printed = printed_by(page, 44);
    assert!(printed.contains(&format!("{shown}somebody is cut off")), "{printed}");
    assert!(printed.contains("No spare for one member in between: 1 pair"), "{printed}");
}

/// The anchors that GitHub gives a page's headings.
fn anchors(page: &Path) -> Vec<String> {
    let text = fs::read_to_string(page).unwrap().to_lowercase();
    let headings = text.lines().filter_map(|line| line.strip_prefix('#'));
    let anchor = |heading: &str| {
        let words = heading.trim_start_matches(['#', ' ']).replace(' ', "-");
        words.replace(|c: char| !c.is_alphanumeric() && !"-_".contains(c), "")
    };
    headings.map(anchor).collect()
}

#[test]
fn every_link_in_the_manual_leads_somewhere() {
    let mut pages = files(&Path::new(ROOT).join("docs"));
    pages.extend(["README.md", "CHANGELOG.md"].map(|name| Path::new(ROOT).join(name)));
    let mut broken = Vec::<(PathBuf, String)>::new();
    for page in pages.iter().filter(|page| page.extension().is_some_and(|it| it == "md")) {
        let text = fs::read_to_string(page).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.starts_with("http")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            if !target.exists() || !anchor.is_empty() && !anchors(&target).contains(&anchor.into())
            {
                broken.push((page.clone(), link.into()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}
