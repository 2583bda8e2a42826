//! Opens the log of a gateway that is in no group, and ends it once there is one.

use std::future::pending;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tessa_config::{Member, NetDir};
use tessa_gateway::group::{Store, View};
use tessa_gateway::log::{Disk, Log, LogError, Setup, Witness, Writer};
use tokio::sync::watch;

/// A log that the replicas of the host in `netdir` know to have gone back takes a new id.
pub async fn open(
    disk: Arc<dyn Disk>,
    setup: impl Fn() -> Setup,
    netdir: &Path,
) -> Result<(Log, Writer, Witness), LogError> {
    let open = |setup| {
        let (log, writer) = Log::open_shared(Arc::clone(&disk), setup)?;
        Witness::start(&log, replicas(netdir.to_owned())).map(|witness| (log, writer, witness))
    };
    if setup().new_id {
        Store::leave(&disk, setup())?;
    }
    let (log, writer, witness) = open(setup())?;
    let old_id = match witness.check().await {
        Err(LogError::WentBack { lacks, .. }) => {
            tracing::error!(
                has = log.last(),
                lacks,
                "the log has gone back, as the member's replicas show"
            );
            Some(log.id())
        }
        checked => return checked.map(|()| (log, writer, witness)),
    };
    drop((log, writer, witness));
    let (log, writer, witness) = open(Setup { new_id: true, old_id, ..setup() })?;
    witness.check().await.map(|()| (log, writer, witness))
}

/// Has a seat tell the replicas, once it has a log, that no lone gateway may run on that.
pub async fn end(mut seat: watch::Receiver<View>, netdir: PathBuf) {
    let log = seat.wait_for(|it| it.log.is_some()).await.ok().and_then(|it| it.log.clone());
    if let Some(Err(error)) = log.map(|log| Witness::tell_of_group(&log, replicas(netdir))) {
        tracing::error!(%error, "cannot tell the replicas that this log is a group's");
    }
}

/// Gives the replicas' addresses at first, and whenever the topology's file has changed.
fn replicas(netdir: PathBuf) -> impl FnMut() -> Option<Vec<SocketAddr>> {
    let (path, mut read) = (NetDir::new(&netdir).topology(), None);
    move || {
        let file = path.metadata().ok()?;
        let version = Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        let member = (version != read).then(|| Member::load(&netdir).ok())??;
        read = version;
        Some(member.topology.replicas.iter().map(|it| it.addr).collect())
    }
}

/// Waits until the replicas show that the gateway must do nothing more. A group does not ask them.
pub async fn objection(witness: Option<&Witness>) -> LogError {
    match witness {
        Some(witness) => witness.objection().await,
        None => pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_members_folder_is_read_again_only_when_its_topology_has_changed() {
        let folder = tempfile::tempdir().unwrap();
        let write = |addr: &str| {
            let topology = serde_json::json!({
                "isd_as": "1-ff00:0:1", "mtu": 1472, "dispatched_ports": "1-65535",
                "control_service": {"control-1": {"addr": addr}},
                "border_routers": {"router-A": {"internal_addr": "127.0.0.1:2", "interfaces": {}}},
            });
            std::fs::write(NetDir::new(folder.path()).topology(), topology.to_string()).unwrap();
        };
        let mut replicas = replicas(folder.path().to_owned());
        assert_eq!(replicas(), None);
        for addr in ["127.0.0.1:1", "127.0.0.1:10"] {
            write(addr);
            assert_eq!([replicas(), replicas()], [Some(vec![addr.parse().unwrap()]), None]);
        }
    }
}
