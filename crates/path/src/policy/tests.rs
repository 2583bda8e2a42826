use proptest::prelude::*;

use super::*;

/// A path through these networks, entering each by interface 1 and leaving by 2.
fn through(networks: &str) -> Vec<PathHop> {
    let hop = |name: &str| PathHop { isd_as: name.parse().unwrap(), ingress: 1, egress: 2 };
    let mut hops: Vec<PathHop> = networks.split_whitespace().map(hop).collect();
    hops.first_mut().unwrap().ingress = 0;
    hops.last_mut().unwrap().egress = 0;
    hops
}

fn acl(entries: &[&str]) -> Policy {
    Policy::new(entries, None).unwrap()
}

fn sequence(text: &str) -> Result<Policy, PolicyError> {
    Policy::new::<&str>(&[], Some(text))
}

#[test]
fn a_denied_domain_is_rejected_at_every_position() {
    let policy = acl(&["+ 2", "- 1", "-"]);
    assert_eq!(policy.check(&through("2-1 2-2 2-3 2-4")), Ok(()));
    for position in 0..4 {
        let mut hops = through("2-1 2-2 2-3 2-4");
        hops[position].isd_as = "1-9".parse().unwrap();
        let reason = policy.check(&hops).unwrap_err().to_string();
        assert!(reason.starts_with("acl entry \"- 1\" denies 1-9#"), "{reason}");
    }
}

#[test]
fn interfaces_match_by_direction() {
    let path = through("1-1 1-2 1-3");
    for (entry, allowed) in [
        ("- 1-2#1", false),
        ("- 1-2#2", false),
        ("- 1-2#3", true),
        ("- 1-2#1,9", false),
        ("- 1-2#9,2", false),
        ("- 1-2#2,1", true),
        ("- 1-1#1", true),
    ] {
        assert_eq!(acl(&[entry, "+"]).check(&path).is_ok(), allowed, "{entry}");
    }
}

#[test]
fn a_long_acl_decides_as_a_short_one() {
    let entries = ["+ 1-2#4,5", "- 1-2", "- 0-3#7", "- 2", "+ 0-3", "+ 1", "-"];
    let padding = (100..200).map(|isd| format!("- {isd}"));
    let long = Vec::from_iter(padding.chain(entries.map(String::from)));
    let (short, long) = (acl(&entries), Policy::new(&long, None).unwrap());
    for n in 0..96u16 {
        let (isd_as, id) = (IsdAs::new(1 + n % 3, (1 + n / 3 % 4).into()), 4 + n / 12 % 4);
        let way = if n < 48 { Direction::In } else { Direction::Out };
        assert_eq!(long.denial(isd_as, id, way), short.denial(isd_as, id, way), "{isd_as}#{id}");
    }
}

#[test]
fn ends_are_denied_only_when_no_interface_is_left() {
    let (src, dst) = ("1-1".parse().unwrap(), "2-1".parse().unwrap());
    assert!(acl(&["- 2", "+"]).check_ends(src, dst).is_err());
    assert!(acl(&["- 2-1#4", "+ 1", "-"]).check_ends(src, dst).is_err());
    assert!(acl(&["+ 2-1#4", "- 2", "+"]).check_ends(src, dst).is_ok());
    assert!(acl(&["- 2-1#4", "+"]).check_ends(src, dst).is_ok());
}

#[test]
fn sequences_match_whole_paths() {
    let path = through("1-1 1-ff00:0:a 2-3 2-4");
    for (text, allowed) in [
        ("0*", true),
        ("0 0 0", false),
        ("1+ 2+", true),
        ("1+ 3? 2*", true),
        ("1-1#0,2 1-ff00:0:a#1,2 2-3#2 2-4#1", true),
        ("1-1#1 0*", false),
        ("0 1-ff00:0:a#2,1 0*", false),
        ("1 1 3|2 2", true),
        ("1 1 2 2|3 3", false),
        ("(1 1 2 2)|(3 3)", true),
        ("((0?)*)+ 2-4", true),
        ("0* 3 0*", false),
    ] {
        assert_eq!(sequence(text).unwrap().check(&path).is_ok(), allowed, "{text}");
    }
}

#[test]
fn malformed_sequences_name_the_place() {
    assert_eq!(sequence("1 (2 3"), Err(PolicyError::Parenthesis(3)));
    assert_eq!(sequence("1 2)"), Err(PolicyError::Parenthesis(4)));
    assert!(matches!(sequence("1 | * 2"), Err(PolicyError::Sequence { column: 5, .. })));
    assert_eq!(sequence("1#2"), Err(PolicyError::Predicate("1#2".into())));
    assert!(matches!(sequence(&"(".repeat(9999)), Err(PolicyError::TooLarge { .. })));
    assert!(matches!(sequence(&"0 ".repeat(129)), Err(PolicyError::TooLarge { .. })));
}

#[test]
fn files_are_read_as_people_save_them() {
    let expected = Policy::new(&["- 3", "+"], Some("0* 2")).unwrap();
    for text in [
        "acl: ['- 3', '+']\nsequence: 0* 2",
        "\u{feff}# Not through 3\r\nacl:\r\n  - \"- 3\"  # why\r\n  - +\r\nsequence: '0* 2'\r\n",
        "{\n\t\"acl\": [\"- 3\", \"+\"],\n\t\"sequence\": \"0* 2\"\n}",
    ] {
        assert_eq!(Policy::parse(text).as_ref(), Ok(&expected), "{text}");
    }
}

#[test]
fn a_named_policy_takes_what_it_lacks_from_the_last_that_it_extends() {
    let list = "- main:\n    extends:\n    - one\n    - two\n    - three\n\n\
                - one:\n    acl: ['- 1', '+']\n\
                - two:\n    sequence: 0* 2\n\
                - three:\n    extends: [one]\n    acl:\n    - '- 1'\n    - '- 3'\n    - +\n";
    let map = r#"{"main": {"extends": ["one", "two"], "acl": ["- 1", "- 3", "+"]},
                  "one": {"acl": ["- 1", "+"]}, "two": {"sequence": "0* 2"}}"#;
    for text in [list, map] {
        assert_eq!(Policy::parse(text), Policy::new(&["- 1", "- 3", "+"], Some("0* 2")));
        assert_eq!(Policy::parse_named(text, Some("one")), Policy::new(&["- 1", "+"], None));
    }
    assert!(Policy::parse_named("acl: ['+']", Some("strict")).is_err());
}

#[test]
fn files_that_might_allow_too_much_are_refused() {
    for (text, cause) in [
        ("", "neither acl nor sequence"),
        ("# nothing\n", "neither acl nor sequence"),
        ("{}", "neither acl nor sequence"),
        ("acl:\n", "acl has no value"),
        ("acl: []", "no default"),
        ("acl: ['- 3']", "no default"),
        ("acl: ['+', '- 3']", "follows the default"),
        ("acl:\n  - 3\n  - +", "must be a quoted"),
        ("acl: ['- 3-0#1', '+']", "must name an AS"),
        ("acl: ['+']\nsequnce: '1*'", "line 2"),
        ("acl: ['-']\nacl: ['+']", "line 2"),
        ("acl: ['+']\nsequence:\n", "sequence has no value"),
        ("acll: ['- 3', '+']", "\"acll\" is neither"),
        ("- acl: ['-']\n- acl: ['+']", "needs a name"),
        ("acl: ['+']\nstrict: {acl: ['-']}", "needs a name"),
        ("a: {acl: ['-']}\nb: {acl: ['+']}", "choose one"),
        ("- a: {acl: ['-']}\n- a: {acl: ['+']}", "two policies"),
        ("a: {acl: ['+'], extends: [b]}", "no policy is named \"b\""),
        ("a: {extends: [b]}\nb: {acl: ['+'], extends: [b]}", "extends itself"),
        ("a: {acl: ['+'], options: []}", "options"),
        ("a: {acl: ['+'], sequence: }", "sequence has no value"),
        ("a: {}", "neither acl nor sequence"),
    ] {
        let error = Policy::parse(text).unwrap_err().to_string();
        assert!(error.contains(cause), "{text:?}: {error}");
    }
}

fn assert_refused(cause: &str, texts: &[&str]) {
    for text in texts {
        let error = Policy::parse(text).expect_err(text).to_string();
        assert!(error.contains(cause), "{text:?}: {error}");
    }
}

#[test]
fn a_blank_sequence_is_refused() {
    assert_refused(
        "sequence is blank",
        &[
            "sequence: ''",
            "sequence: '  '",
            "sequence: >\n",
            "acl: ['+']\nsequence: ''",
            "strict: {sequence: 1*}\nmain: {extends: [strict], acl: ['+'], sequence: ''}",
        ],
    );
    assert!(sequence("").is_err());
}

#[test]
fn a_mistake_in_any_policy_of_a_file_refuses_the_file() {
    let beside_open = |rest| format!("open: {{acl: ['+']}}\n{rest}");
    for (rest, cause) in [
        ("a: {acl: ['-'], extends: [a]}", "extends itself"),
        ("a: {acl: ['-'], extends: [b]}\nb: {extends: [a]}", "extends itself"),
        ("a: {extends: [open, b]}\nb: {}", "\"b\" has neither acl nor sequence"),
        ("a: {extends: [open]}\nb: {sequence: 1*, extends: }", "extends has no value"),
        ("a: {extends: [gone]}", "no policy is named \"gone\""),
    ] {
        assert_refused(cause, &[&beside_open(rest)]);
        assert!(Policy::parse_named(&beside_open(rest), Some("open")).is_err(), "{rest}");
    }
}

#[test]
fn an_exclamation_mark_is_refused_and_not_skipped_as_a_tag() {
    assert_refused(
        "YAML tag",
        &[
            "sequence: !1-ff00:0:110 0*",
            "sequence: ! 1-ff00:0:110 0*",
            "sequence: !!1-ff00:0:110 0*",
            "acl: [!1-ff00:0:110 '+']",
            "acl: ! ['+']",
            "a: {extends: [!b c]}\nc: {acl: ['+']}",
        ],
    );
    assert!(Policy::parse("# Not through 3!\nacl: ['- 3', '+'] # !3").is_ok());
}

#[test]
fn a_denial_behind_a_wider_permission_is_refused() {
    assert_refused(
        "would never apply",
        &[
            "acl: ['+ 1', '- 1-ff00:0:110', '-']",
            "acl: ['+ 1-2', '- 1-2', '+']",
            "acl: ['+ 0-2', '- 3', '- 1-2#4', '+']",
            "acl: ['+ 1-2#4', '- 1-2#4,4', '+']",
            "acl: ['+ 1-2#0,9', '+ 1-2#9,0', '- 1-2', '+']",
            "acl: ['- 1-2#4', '+ 1', '- 1-2', '+']",
            "acl: ['+ 1', '- 0-ff00:0:110', '-']",
            "acl: ['+ 0-2', '- 1', '+ 3', '-']",
            "acl: ['+ 1-2#4,0', '- 1-2#0,5', '-']",
        ],
    );
    for entries in [
        &["+ 1-2", "- 1", "+"][..],
        &["+ 1-2", "- 1", "+ 2", "-"],
        &["+ 1-3", "- 1", "-"],
        &["+ 2", "- 0-2", "+"],
        &["+ 1-2#4", "- 1-2", "+"],
        &["+ 1-2#4,0", "- 1-2", "+"],
        &["- 1", "+ 1-2", "- 1-2", "+"],
    ] {
        assert!(acl(entries).check(&through("2-1 1-2 2-2")).is_ok() == (entries[0] == "+ 1-2"));
    }
}

#[test]
fn a_rule_that_yaml_would_drop_is_refused() {
    assert_refused(
        "merges more than one",
        &[
            "<<: {acl: ['+']}\n<<: {acl: ['- 3', '+']}",
            "<<: [{acl: ['+']}, {acl: ['- 3', '+']}]",
            "&m <<: {acl: ['+']}\n*m : {acl: ['- 3', '+']}",
            "a: {&m <<: {acl: ['+']}}\nb: {*m : [{acl: ['+']}, {acl: ['-']}]}",
            "a: &a {extends: &l [{acl: ['+']}, {acl: ['-']}]}\nb: {<<: *l}",
            "a: &a {acl: ['+']}\nb: &b {acl: ['-']}\nc: {<<: *a, extends: [a, b], <<: *b}",
        ],
    );
    for end in ['\u{85}', '\u{2028}', '\u{2029}'] {
        assert_refused("line 2: U+", &[&format!("acl: ['+']\n# Stay at home{end}sequence: 1*")]);
    }
    assert_refused("YAML anchor", &["sequence: &1-ff00:0:110 0*", "acl: [&1 '+']"]);
    let shared = "a: &a {acl: [&no '- 3', '+']}\nb: {<<: *a, sequence: 0* 2}\nc: {acl: [*no, '+']}";
    assert_eq!(Policy::parse_named(shared, Some("b")), Policy::new(&["- 3", "+"], Some("0* 2")));
}

#[test]
fn extending_two_policies_does_not_drop_what_the_first_forbids() {
    let both = |a, b| format!("a: {{{a}}}\nb: {{{b}}}\nmain: {{extends: [a, b]}}");
    assert_refused(
        "only one can apply",
        &[
            &both("acl: ['- 2', '+']", "acl: ['- 3', '+']"),
            &both("acl: ['+ 1', '-']", "acl: ['- 3', '+']"),
            &both("acl: ['- 2', '+']", "acl: ['+ 2-1#4', '- 2', '+']"),
            &both("sequence: 1*", "sequence: 0* 2"),
            &both("extends: [b], acl: ['- 2', '+']", "acl: ['+']"),
            "a: {acl: ['- 2', '+']}\nb: {acl: ['- 3', '+']}\nc: {extends: [a]}\nd: {extends: [c, b]}",
        ],
    );
    // The first is SCION's own example.
    for (a, b) in [
        ("acl: ['- 1-3#0', '+']", "acl: ['- 1-1#0', '- 1-2#0', '- 1-3#0', '+']"),
        ("acl: ['+']", "acl: ['- 3', '+']"),
        ("acl: ['+ 1-2', '- 1', '+']", "acl: ['+ 1-2', '- 1', '- 3', '+']"),
        ("sequence: 1*", "sequence: 1*"),
        ("sequence: 1*", "sequence: 1 1-2 1"),
    ] {
        assert_eq!(
            Policy::parse(&both(a, b)).unwrap(),
            Policy::parse(&format!("{{{b}}}")).unwrap()
        );
    }
}

fn extending(base: &str, own: &str) -> String {
    format!("base: {{{base}}}\nmiddle: {{extends: [base]}}\ndesk: {{extends: [middle], {own}}}")
}

#[test]
fn a_policys_own_rule_lifts_no_inherited_denial() {
    for (base, own, cause) in [
        ("acl: ['- 2', '- 4', '+']", "acl: ['- 2', '- 3', '+']", "\"- 4\" of \"base\""),
        ("acl: ['- 2', '+']", "acl: ['+ 2-1#4', '- 2', '+']", "\"+ 2-1#4\""),
        ("acl: ['- 2-1#4', '+']", "acl: ['- 2-1#4,5', '+']", "\"- 2-1#4\" of \"base\""),
        ("acl: ['+ 1', '-']", "acl: ['- 3', '+']", "\"-\" of \"base\""),
        ("acl: ['- 2', '+']", "acl: ['+'], sequence: 1*", "\"- 2\" of \"base\""),
        ("sequence: 1*", "sequence: 1* 2", "the hops \"2\""),
        ("sequence: 1 1-2 1", "sequence: 1 1 1", "the hops \"1 1 1\""),
        ("sequence: '0 1-2#3,4 0'", "sequence: '0 1-2#3 0'", "1-2#"),
    ] {
        assert_refused(cause, &[&extending(base, own)]);
        assert_refused("replaces", &[&extending(base, own)]);
        assert!(Policy::parse_named(&extending(base, own), Some("base")).is_err());
    }
}

#[test]
fn a_policys_own_rule_may_add_denials() {
    for (base, own) in [
        ("acl: ['- 2', '+']", "acl: ['- 3', '- 2', '+']"),
        ("acl: ['- 2-7', '+']", "acl: ['- 2', '+']"),
        ("acl: ['- 2', '+']", "acl: ['+ 1', '-']"),
        ("acl: ['- 2-7', '+']", "acl: ['- 0-7', '+ 2', '-']"),
        ("acl: ['+ 1-7', '- 1', '+']", "acl: ['+ 1-7', '- 1', '- 0-9', '+']"),
        ("sequence: 0*", "sequence: 1+ 2+"),
        ("sequence: 1+ 2+", "sequence: (1-1|1-2) 1? 2-5"),
        ("sequence: '0 1-2#3 0'", "sequence: '0 1-2#3,4 0'"),
    ] {
        let alone = Policy::parse(&format!("{{{own}}}"));
        assert_eq!(Policy::parse(&extending(base, own)), Ok(alone.unwrap()), "{base} and {own}");
    }
}

#[test]
fn sequences_that_take_too_long_to_compare_are_refused() {
    let late = format!("0* 1 {}", "0 ".repeat(40));
    let text = extending(&format!("sequence: {late}"), &format!("sequence: 2 {late}"));
    assert_refused("too intricate", &[&text]);
}

#[test]
fn a_merged_rule_is_not_replaced() {
    assert_refused(
        "would replace",
        &[
            "a: &a {acl: ['- 2', '+']}\nb: {<<: *a, acl: ['- 3', '+']}",
            "a: &a {sequence: 1*}\nb: {sequence: 0*, <<: *a}",
            "a: &a {sequence: 1*}\nb: &b {<<: *a}\nc: {<<: *b, sequence: 0*}",
            "a: {acl: ['-']}\nb: {sequence: 0*}\nc: &c {extends: [a]}\nd: {<<: *c, extends: [b]}",
            "a: &a {&k acl: ['-']}\nb: {<<: *a, *k : ['+']}",
            "<<: {a: {acl: ['-']}}\na: {acl: ['+']}",
        ],
    );
    assert_eq!(YamlTrap::refuse("a: &a {bytes: 1, acl: ['+']}\nb: {<<: *a, bytes: 2}"), Ok(()));
}

fn stated(policy: &Policy) -> PeerPolicy {
    PeerPolicy::parse(policy.statement().unwrap().as_bytes()).unwrap()
}

#[test]
fn a_path_must_satisfy_both_ends_and_a_refusal_says_whose_rule_it_breaks() {
    let both = acl(&["- 3", "+"]).and(&stated(&acl(&["-  4", "+"])));
    assert_eq!(both.check(&through("1-1 5-1 2-1")), Ok(()));
    let why = |path| both.check(&through(path)).unwrap_err().to_string();
    assert_eq!(why("1-1 3-1 2-1"), "acl entry \"- 3\" denies 3-1#1");
    assert_eq!(why("1-1 4-1 2-1"), "in the peer's policy, acl entry \"- 4\" denies 4-1#1");
    assert!(both.check_ends("4-1".parse().unwrap(), "2-1".parse().unwrap()).is_err());
}

#[test]
fn a_policy_that_forbids_nothing_states_nothing() {
    for text in ["acl: ['+']", "sequence: 0*", "{acl: ['+ 1', '+'], sequence: 0 0*}"] {
        let policy = Policy::parse(text).unwrap();
        assert_eq!(policy.statement().unwrap(), "", "{text}");
        assert_eq!(Policy::default().and(&stated(&policy)), Policy::default());
    }
}

#[test]
fn the_longest_policy_can_be_stated_and_no_longer_statement_is_read() {
    let entry = |n| format!("- 65535-ffff:ffff:ffff#65535,{}", 65535 - n);
    let entries = Vec::from_iter((0..4095).map(entry).chain(["+".into()]));
    let hops = "(65535-ffff:ffff:ffff#65535,65535)* ".repeat(128);
    let statement = Policy::new(&entries, Some(&hops)).unwrap().statement().unwrap();
    assert!(PeerPolicy::parse(statement.as_bytes()).is_ok());
    for text in
        ["\n- 1".repeat(4096) + "\n+", format!("0{}", "*".repeat(9000)), " ".repeat(1 << 20)]
    {
        assert!(matches!(PeerPolicy::parse(text.as_bytes()), Err(PolicyError::TooLarge { .. })));
    }
    assert_eq!(PeerPolicy::parse(b"\n- 1"), Err(PolicyError::NoDefault));
}

proptest! {
    #[test]
    fn a_peers_policy_allows_the_way_back_of_exactly_the_paths_that_it_allows(
        entries in prop::collection::vec("[+-] [0-2]-[1-2](#[0-2](,[0-2])?)?", 0..3),
        text in "(\\(?(0|0|1|0-1|1-1#1|0-0#1,0|0-0#0,2|1\\|0-1)[?*+]?\\)?\n){1,4}",
    ) {
        let entries = [&entries[..], &["+".into()]].concat();
        if let Ok(theirs) = Policy::new(&entries, Some(&*text).filter(|it| sequence(it).is_ok())) {
            let ours = Policy::default().and(&stated(&theirs));
            let hop = |n: u16| PathHop {
                isd_as: IsdAs::new(1 + n % 2, (1 + n / 2 % 2).into()),
                ingress: 1 + n / 4 % 2,
                egress: 1 + n / 8 % 2,
            };
            for n in 0..4096u16 {
                let there = [hop(n), hop(n >> 4), hop(n >> 8)];
                let mut back = there.map(|it| PathHop { ingress: it.egress, egress: it.ingress, ..it });
                back.reverse();
                prop_assert_eq!(ours.check(&back).is_ok(), theirs.check(&there).is_ok());
            }
        }
    }

    #[test]
    fn any_sequence_is_refused_or_unchanged_by_parentheses(text in "[0-2 ()|?+*#,é-]{1,24}") {
        let path = through("1-1 1-2 2-1");
        if let Ok(policy) = sequence(&text) {
            let wrapped = sequence(&format!("({text})")).unwrap();
            prop_assert_eq!(policy.check(&path).is_ok(), wrapped.check(&path).is_ok());
        }
    }

    #[test]
    fn an_acl_is_refused_exactly_if_it_lifts_a_denial(
        lists in prop::array::uniform2(prop::collection::vec("[+-] [0-2]-[0-2](#[0-2](,[0-2])?)?", 0..4)),
        defaults in prop::array::uniform2("[+-]"),
    ) {
        let entries = [0, 1].map(|i| [&lists[i][..], &defaults[i..=i]].concat());
        if let [Ok(base), Ok(own)] = entries.each_ref().map(|it| Policy::new(it, None)) {
            let lifts = (0..54u16).any(|n| {
                let (isd_as, id) = (IsdAs::new(1 + n % 3, (1 + n / 3 % 3).into()), 1 + n / 9 % 3);
                let way = if n < 27 { Direction::In } else { Direction::Out };
                own.denial(isd_as, id, way).is_none() && base.denial(isd_as, id, way).is_some()
            });
            let [base, own] = entries.map(|it| format!("acl: {it:?}"));
            prop_assert_eq!(Policy::parse(&extending(&base, &own)).is_err(), lifts);
        }
    }

    /// Without repetition, no match has more hops than the sequence has predicates.
    #[test]
    fn a_sequence_is_refused_exactly_if_it_allows_more(
        texts in prop::array::uniform2("((0|1|0-1|1-1|1-1#1|1-1#1,0|1\\|0-1)\\?? ){1,3}"),
    ) {
        let [base, own] = texts.each_ref().map(|it| sequence(it).unwrap());
        let hop = |n: u16| PathHop {
            isd_as: IsdAs::new(1 + n % 2, (1 + n / 2 % 2).into()),
            ingress: 1 + n / 4 % 2,
            egress: 1 + n / 8 % 2,
        };
        let lifts = (0..4096u16).any(|n| {
            let hops = [hop(n), hop(n >> 4), hop(n >> 8)];
            (1..=3).any(|len| own.check(&hops[..len]).is_ok() && base.check(&hops[..len]).is_err())
        });
        let [base, own] = texts.map(|it| format!("sequence: {it:?}"));
        prop_assert_eq!(Policy::parse(&extending(&base, &own)).is_err(), lifts);
    }

    #[test]
    fn any_entry_is_refused_or_cannot_widen_a_denial(entry in "[+é-]? ?[0-2f:#,-]{0,12}") {
        if let Ok(policy) = Policy::new(&["- 2", &entry, "+"], None) {
            prop_assert!(policy.check(&through("1-1 2-1 1-2")).is_err());
        }
    }
}
