//! Opens the log of a gateway that is in no group.

use std::future::pending;
use std::path::Path;
use std::sync::Arc;

use tessa_config::Member;
use tessa_gateway::group::Store;
use tessa_gateway::log::{Disk, Log, LogError, Setup, Witness, Writer};

/// A log that the replicas of the host in `netdir` know to have gone back takes a new id.
pub async fn open(
    disk: Arc<dyn Disk>,
    setup: impl Fn() -> Setup,
    netdir: &Path,
) -> Result<(Log, Writer, Witness), LogError> {
    let open = |setup| {
        let ((log, writer), netdir) =
            (Log::open_shared(Arc::clone(&disk), setup)?, netdir.to_owned());
        let replicas = move || {
            Some(Member::load(&netdir).ok()?.topology.replicas.iter().map(|it| it.addr).collect())
        };
        Witness::start(&log, replicas).map(|witness| (log, writer, witness))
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

/// Waits until the replicas show that the gateway must do nothing more. A group has no use for them.
pub async fn objection(witness: Option<&Witness>) -> LogError {
    match witness {
        Some(witness) => witness.objection().await,
        None => pending().await,
    }
}
