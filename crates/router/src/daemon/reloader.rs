//! Makes new setups on a thread of its own, so that a slow disk stops no forwarding.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use nix::net::if_::if_nameindex;
use signal_hook::consts::SIGHUP;
use tessa_clock::{Clock, Mono};

use super::setup::Setup;
use super::{Error, MEND_EVERY};

/// Waits for SIGHUP, and for the devices of links with a zone to change.
pub struct Reloader {
    hangups: UnixStream,
    /// The numbers and names of the machine's devices, when the zones were last looked up.
    devices: Vec<(u32, Vec<u8>)>,
}

/// A setup to change to.
pub struct Change {
    /// The workers were not told to stop before this.
    pub at: Mono,
    /// By SIGHUP.
    pub is_asked_for: bool,
    pub new: Result<Setup, Error>,
}

/// The other end of a [`Reloader`].
pub struct Changes {
    /// Readable while a change waits.
    pub ready: UnixStream,
    changes: Receiver<Change>,
    in_force: Sender<Setup>,
}

impl Reloader {
    /// No SIGHUP is lost, or ends the process, from here on.
    pub fn new() -> io::Result<Reloader> {
        let (hangups, handler) = UnixStream::pair()?;
        signal_hook::low_level::pipe::register(SIGHUP, handler)?;
        Ok(Reloader { hangups, devices: Vec::new() })
    }

    pub(super) fn start(mut self, first: Setup, clock: Clock) -> io::Result<Changes> {
        let (ready, mut bell) = UnixStream::pair()?;
        let ((offers, changes), (in_force, setups)) = (channel(), channel());
        let work = move || {
            for setup in [first].into_iter().chain(setups) {
                let (is_asked_for, new) = self.wait(&setup)?;
                _ = offers.send(Change { at: clock.mono(), is_asked_for, new });
                bell.write_all(&[0])?;
            }
            io::Result::Ok(())
        };
        thread::Builder::new().name("reload".to_owned()).spawn(work)?;
        Ok(Changes { ready, changes, in_force })
    }

    fn wait(&mut self, setup: &Setup) -> io::Result<(bool, Result<Setup, Error>)> {
        self.hangups.set_read_timeout(setup.has_zones().then_some(MEND_EVERY))?;
        loop {
            match self.hangups.read(&mut [0; 64]) {
                Ok(_) => {
                    self.devices.clear();
                    return Ok((true, setup.reread()));
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
            let Ok(all) = if_nameindex() else { continue };
            let devices =
                all.iter().map(|it| (it.index(), it.name().to_bytes().to_vec())).collect();
            if std::mem::replace(&mut self.devices, devices) != self.devices
                && let Some(new) = setup.rezoned()
            {
                return Ok((false, Ok(new)));
            }
        }
    }
}

impl Changes {
    /// The change that waits. No other comes until this one is [settled](Self::settled).
    pub fn take(&self) -> io::Result<Change> {
        (&self.ready).read_exact(&mut [0])?;
        self.changes.recv().map_err(io::Error::other)
    }

    /// The change has been made or refused, and `setup` is in force.
    pub fn settled(&self, setup: &Setup) {
        _ = self.in_force.send(setup.clone());
    }
}
