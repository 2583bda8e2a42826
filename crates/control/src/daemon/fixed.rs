//! The settings that a replica takes only when it starts.

use std::net::SocketAddr;
use std::path::PathBuf;

use tessa_config::Member;
use tessa_ops::Snapshot;

pub(super) struct Fixed {
    name: String,
    metrics: Option<SocketAddr>,
    data_dir: PathBuf,
    bundles: bool,
    underlay_mtu: u16,
}

impl Fixed {
    pub fn of(member: &Member, name: &str) -> Fixed {
        Fixed {
            name: name.to_owned(),
            metrics: member.metrics_addr(name),
            data_dir: member.data_dir(name),
            bundles: member.settings.bundles,
            underlay_mtu: member.settings.underlay_mtu,
        }
    }

    /// Raises an alarm for each that `member`, as it was last read, has changed.
    pub fn report(&self, member: &Member, snapshot: &mut Snapshot) {
        let Fixed { name, metrics, data_dir, bundles, underlay_mtu } =
            Fixed::of(member, &self.name);
        for (key, has_changed) in [
            ("metrics", metrics != self.metrics),
            ("data_dir", data_dir != self.data_dir),
            ("bundles", bundles != self.bundles),
            ("underlay_mtu", underlay_mtu != self.underlay_mtu),
        ] {
            if has_changed {
                snapshot.alarm(format!("{key} has changed, which needs a restart of {name}"));
            }
        }
    }
}
