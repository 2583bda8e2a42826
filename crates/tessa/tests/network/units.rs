//! The systemd units in `deploy/`.

const USERS: &str = include_str!("../../../../deploy/tessa.sysusers");
const UNITS: [&str; 2] = [
    include_str!("../../../../deploy/tessa-control@.service"),
    include_str!("../../../../deploy/tessa-router@.service"),
];

#[test]
fn routers_and_replicas_share_neither_a_user_nor_a_folder() {
    let [replica, router] = UNITS.map(|unit| {
        let value = |key| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap();
        (value("User="), value("ExecStart=").split_once("--net ").unwrap().1)
    });
    assert!(replica.0 != router.0 && replica.1 != router.1);
    for (user, folder) in [replica, router] {
        let is_its = |line: &str| line.starts_with(&format!("u {user} ")) && line.ends_with(folder);
        assert!(USERS.lines().any(is_its), "{user}");
    }
}
