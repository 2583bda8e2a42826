//! SCION's control service, alone, as one of the lab's cores and holding that core's segments.

use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::json;
use tempfile::TempDir;
use tessa_config::Member;
use tessa_path::Segment;

/// It takes segments only from other control services, so they go straight into its database.
const INSERT: &str = "
import json, sqlite3, sys, time
db = sqlite3.connect(sys.argv[1], timeout=10)
for row, line in enumerate(sys.stdin, 1):
    kind, name, raw, *rest = json.loads(line)
    name, raw = bytes.fromhex(name), bytes.fromhex(raw)
    values = [row, name, name, time.time_ns(), rest[0], raw, *rest[1:]]
    db.execute('INSERT INTO Segments VALUES (?,?,?,?,?,?,?,?,?,?,?)', values)
    db.execute('INSERT INTO SegTypes VALUES (?,?)', (row, kind))
    db.execute('INSERT INTO HPGroupIDs VALUES (?,0)', (row,))
db.commit()
";

pub struct Stock {
    pub addr: SocketAddr,
    process: Child,
    folder: TempDir,
}

impl Stock {
    pub fn start<'a>(
        binaries: &Path,
        member: &Member,
        segments: impl Iterator<Item = &'a (i32, Bytes)>,
    ) -> Result<Stock> {
        let folder = tempfile::tempdir()?;
        let addr = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        configure(folder.path(), member, addr)?;
        let mut control = Command::new(binaries.join("control"));
        let process = control.args(["--config", "control.toml"]).current_dir(&folder).spawn()?;
        let stock = Stock { addr, process, folder };
        let listens = (0..100).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            TcpStream::connect(addr).is_ok()
        });
        ensure!(listens, "SCION's control service did not start");
        stock.insert(segments)?;
        Ok(stock)
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    fn insert<'a>(&self, segments: impl Iterator<Item = &'a (i32, Bytes)>) -> Result<()> {
        let mut python = Command::new("python3");
        python.args(["-c", INSERT]).arg(self.folder.path().join("path.db")).stdin(Stdio::piped());
        let mut python = python.spawn()?;
        let mut rows = python.stdin.take().context("no pipe")?;
        for (kind, raw) in segments {
            let segment = Segment::decode(raw)?;
            let (name, first, last) = (segment.id().to_string(), segment.first(), segment.last());
            let (made, expiry) =
                (u64::from(segment.timestamp()) * 1_000_000_000, segment.expiry().as_secs());
            let row = json!([
                kind,
                name,
                hex::encode(raw),
                made,
                expiry,
                first.isd(),
                first.asn(),
                last.isd(),
                last.asn()
            ]);
            writeln!(rows, "{row}")?;
        }
        drop(rows);
        ensure!(python.wait()?.success(), "the segments could not be stored");
        Ok(())
    }
}

impl Drop for Stock {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// The member's keys and certificates, and a topology without routers, so that it only answers.
fn configure(folder: &Path, member: &Member, addr: SocketAddr) -> Result<()> {
    for shared in ["certs", "crypto"] {
        symlink(member.dir.root().join(shared), folder.join(shared))?;
    }
    fs::create_dir(folder.join("keys"))?;
    for key in ["keys/master0.key", "keys/master1.key"] {
        fs::copy(member.dir.master0_path(), folder.join(key))?;
    }
    let service = json!({"cs-1": {"addr": addr}});
    let topology = json!({
        "isd_as": member.topology.isd_as, "mtu": 1472, "attributes": ["core"],
        "dispatched_ports": "1024-65535", "control_service": service, "discovery_service": service,
    });
    fs::write(folder.join("topology.json"), topology.to_string())?;
    let databases =
        ["beacon", "trust", "path"].map(|db| format!("[{db}_db]\nconnection = '{db}.db'\n"));
    let general = "[general]\nid = 'cs-1'\nconfig_dir = '.'\n[log.console]\nlevel = 'error'\n";
    Ok(fs::write(folder.join("control.toml"), general.to_owned() + &databases.concat())?)
}
