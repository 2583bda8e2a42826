//! The systemd units in `deploy/`.

const USERS: &str = include_str!("../../../../deploy/tessa.sysusers");
const UNITS: [&str; 3] = [
    include_str!("../../../../deploy/tessa-control@.service"),
    include_str!("../../../../deploy/tessa-router@.service"),
    include_str!("../../../../deploy/tessa-gateway@.service"),
];

#[test]
fn routers_replicas_and_gateways_share_neither_a_user_nor_a_folder() {
    let roles = UNITS.map(|unit| {
        let value = |key| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap();
        let folder = value("ExecStart=").split_once("--net ").unwrap().1;
        (value("User="), folder.split("/%i").next().unwrap())
    });
    for (user, folder) in roles {
        assert_eq!(roles.iter().filter(|other| other.0 == user || other.1 == folder).count(), 1);
        let is_its = |line: &str| line.starts_with(&format!("u {user} ")) && line.ends_with(folder);
        assert!(USERS.lines().any(is_its), "{user}");
    }
}
