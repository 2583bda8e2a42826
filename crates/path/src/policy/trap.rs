//! Text that YAML passes over in silence, though its writer meant something by it. The sequence
//! `!1-ff00:0:110 0*`, meant as "not that network", would allow every path.

use std::collections::BTreeMap;
use std::rc::Rc;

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
    #[error(
        "{0:?} would replace the one that \"<<\" merges, with all that it forbids; write it out"
    )]
    Replaces(String),
    #[error("U+{0:04X} ends a line in some programs, and not in others; use a plain line end")]
    LineEnd(u32),
}

/// The keys whose values say what a policy forbids.
const RULES: [&str; 3] = ["acl", "sequence", "extends"];

/// What a node is to a merge. An alias is what its anchor's node is.
#[derive(Clone, Default)]
struct Node {
    word: Option<Rc<str>>,
    is_list: bool,
    /// A mapping's keys, merged ones included, and whether a rule stands at or under each.
    keys: Rc<BTreeMap<Rc<str>, bool>>,
    has_rule: bool,
}

/// A list or mapping whose end has not come.
#[derive(Default)]
struct Open {
    node: Node,
    anchor: Option<usize>,
    /// The key whose value comes next.
    key: Option<Node>,
    merged: Option<Node>,
}

impl Open {
    fn add(&mut self, child: Node) -> Result<(), Kind> {
        self.node.has_rule |= child.has_rule;
        let Some(key) = self.key.take() else {
            self.key = Some(child).filter(|_| !self.node.is_list);
            return Ok(());
        };
        match key.word {
            Some(word) if &*word != "<<" => {
                let has_rule = child.has_rule || RULES.contains(&&*word);
                self.node.has_rule |= has_rule;
                Rc::make_mut(&mut self.node.keys).insert(word, has_rule);
            }
            Some(_) if child.is_list || self.merged.is_some() => return Err(Kind::Merges),
            Some(_) => self.merged = Some(child),
            None => {}
        }
        Ok(())
    }

    fn close(mut self) -> Result<Node, Kind> {
        for (key, _) in self.merged.iter().flat_map(|it| &*it.keys).filter(|(_, rule)| **rule) {
            if Rc::make_mut(&mut self.node.keys).insert(Rc::clone(key), true).is_some() {
                return Err(Kind::Replaces(key.to_string()));
            }
        }
        Ok(self.node)
    }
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
        // `unused` has the lines of words whose anchors nothing has used.
        let (mut open, mut unused) = (Vec::<Open>::new(), BTreeMap::new());
        let mut anchored = BTreeMap::<usize, Node>::new();
        for parsed in Parser::new_from_str(text) {
            let Ok((event, span)) = parsed else { return Ok(()) };
            let (line, anchor) = (span.start.line(), event.anchor_id());
            if event.tag().is_some() {
                return trap(span.tag_start().unwrap_or(span.start).line(), Kind::Tag);
            }
            let (anchor, node) = match &event {
                Event::MappingStart { .. } | Event::SequenceStart { .. } => {
                    let is_list = matches!(event, Event::SequenceStart { .. });
                    let node = Node { is_list, ..Node::default() };
                    open.push(Open { node, anchor, ..Open::default() });
                    continue;
                }
                Event::MappingEnd { .. } | Event::SequenceEnd { .. } => {
                    let ended = open.pop().unwrap_or_default();
                    (ended.anchor, ended.close())
                }
                Event::Scalar { value, .. } => {
                    unused.extend(anchor.map(|id| (id, line)));
                    (anchor, Ok(Node { word: Some(Rc::from(&**value)), ..Node::default() }))
                }
                Event::Alias { anchor_id, .. } => {
                    unused.remove(anchor_id);
                    (None, Ok(anchored.get(anchor_id).cloned().unwrap_or_default()))
                }
                _ => continue,
            };
            let added = node.and_then(|node| {
                anchored.extend(anchor.map(|id| (id, node.clone())));
                open.last_mut().map_or(Ok(()), |parent| parent.add(node))
            });
            added.or_else(|kind| trap(line, kind))?;
        }
        unused.into_values().next().map_or(Ok(()), |line| trap(line, Kind::Anchor))
    }
}
