//! Text that YAML passes over in silence, though its writer meant something by it. The sequence
//! `!1-ff00:0:110 0*`, meant as "not that network", would allow every path.

use std::collections::BTreeMap;

use serde_saphyr::granit_parser::{Event, Parser};

/// A place where a text would not be read as it looks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind}")]
pub struct YamlTrap {
    /// Its line, from 1.
    pub line: u64,
    kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
enum Kind {
    #[error(
        "\"!\" starts a YAML tag, and does not mean \"not\"; deny a network in the acl, as in \"- 3\""
    )]
    Tag,
    #[error("\"&\" starts a YAML anchor, which nothing uses, and does not mean \"and\"")]
    Anchor,
    #[error(
        "\"<<\" merges more than one mapping, which drops keys that they share; write them out"
    )]
    Merges,
    #[error("U+{0:04X} ends a line in some programs, and not in others; use a plain line end")]
    LineEnd(u32),
}

/// What a node is to a merge. An alias is what its anchor's node is.
#[derive(Clone, Copy, PartialEq)]
enum Node {
    MergeKey,
    List,
    Other,
}

impl YamlTrap {
    /// Fails on a trap in `text`. Other mistakes are left to whatever reads the text next.
    pub fn refuse(text: &str) -> Result<(), YamlTrap> {
        let trap = |line: usize, kind| Err(YamlTrap { line: line as u64, kind });
        for (index, line) in text.lines().enumerate() {
            if let Some(end) = line.chars().find(|c| ['\u{85}', '\u{2028}', '\u{2029}'].contains(c))
            {
                return trap(index + 1, Kind::LineEnd(end.into()));
            }
        }
        // Whether each open mapping has had a merge key, and the lines of words with unused anchors.
        let (mut merged, mut unused, mut follows_merge) = (Vec::new(), BTreeMap::new(), false);
        let mut anchored = BTreeMap::new();
        for parsed in Parser::new_from_str(text) {
            let Ok((event, span)) = parsed else { return Ok(()) };
            let line = span.start.line();
            if event.tag().is_some() {
                return trap(span.tag_start().unwrap_or(span.start).line(), Kind::Tag);
            }
            let node = match &event {
                Event::Scalar { value, .. } if value == "<<" => Node::MergeKey,
                Event::SequenceStart { .. } => Node::List,
                Event::Alias { anchor_id, .. } => {
                    anchored.get(anchor_id).copied().unwrap_or(Node::Other)
                }
                _ => Node::Other,
            };
            anchored.extend(event.anchor_id().map(|id| (id, node)));
            match &event {
                Event::Comment { .. } => continue,
                _ if follows_merge && node == Node::List => return trap(line, Kind::Merges),
                Event::MappingStart { .. } => merged.push(false),
                Event::MappingEnd { .. } => drop(merged.pop()),
                Event::Scalar { .. } => unused.extend(event.anchor_id().map(|id| (id, line))),
                Event::Alias { anchor_id, .. } => drop(unused.remove(anchor_id)),
                _ => {}
            }
            follows_merge = node == Node::MergeKey;
            if follows_merge && merged.last_mut().is_some_and(|had| std::mem::replace(had, true)) {
                return trap(line, Kind::Merges);
            }
        }
        unused.into_values().next().map_or(Ok(()), |line| trap(line, Kind::Anchor))
    }
}
