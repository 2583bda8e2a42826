//! A round's reads, and its sends, each in one call of io_uring. Only under `TESSA_VARIANT=io-uring`,
//! for the comparison in journal/router-roofline.md.

use std::io::{self, IoSlice};
use std::mem;
use std::net::SocketAddr;

use io_uring::{IoUring, opcode, squeue, types};
use socket2::SockAddr;

use crate::sys::{self, Details, Received, SLOT_BYTES, SLOTS, Segmenting, Transmit};

const ENTRIES: usize = 64;

pub struct Ring(IoUring);

impl Ring {
    pub fn if_asked_for(sockets: &[i32]) -> Option<Ring> {
        std::env::var("TESSA_VARIANT").ok().filter(|variant| variant == "io-uring")?;
        let ring = IoUring::builder()
            .setup_coop_taskrun()
            .setup_no_sqarray()
            .build(ENTRIES as u32)
            .ok()?;
        ring.submitter().register_files(sockets).ok()?;
        Some(Ring(ring))
    }

    /// Reads once from each of `sockets`, which may repeat. `each` gets the place among them.
    pub fn receive(
        &mut self,
        buffers: &mut [u8],
        sockets: &[usize],
        mut each: impl FnMut(usize, Received<'_>),
    ) -> io::Result<()> {
        let mut messages = smallvec::SmallVec::<[(libc::msghdr, Details); SLOTS]>::new();
        // SAFETY: both are plain C structures, for which zero bytes are valid.
        messages.extend(sockets.iter().map(|_| unsafe { mem::zeroed() }));
        let slots = messages.iter_mut().zip(buffers.chunks_mut(SLOT_BYTES));
        let entries = slots.zip(sockets).map(|(((header, details), buffer), socket)| {
            sys::point(header, details, buffer);
            opcode::RecvMsg::new(types::Fixed(*socket as u32), header)
                .flags(libc::MSG_DONTWAIT as u32)
                .build()
        });
        let results = self.run(entries)?;
        for (at, ((header, details), slot)) in
            messages.iter().zip(buffers.chunks_mut(SLOT_BYTES)).enumerate()
        {
            if let Ok(len) = usize::try_from(results[at]) {
                each(at, sys::received(header, details, &mut slot[..len]));
            }
        }
        Ok(())
    }

    pub fn send(
        &mut self,
        parts: &[IoSlice<'_>],
        transmits: &[(usize, Option<SocketAddr>, Transmit)],
    ) -> io::Result<()> {
        for transmits in transmits.chunks(ENTRIES) {
            let mut messages =
                smallvec::SmallVec::<[(libc::msghdr, Segmenting, Option<SockAddr>); 16]>::new();
            // SAFETY: both are plain C structures, for which zero bytes are valid.
            messages.extend(
                transmits
                    .iter()
                    .map(|it| unsafe { (mem::zeroed(), mem::zeroed(), it.1.map(SockAddr::from)) }),
            );
            let entries = messages.iter_mut().zip(transmits).map(
                |((header, option, to), (socket, _, transmit))| {
                    sys::describe(header, option, to.as_ref(), parts, transmit);
                    opcode::SendMsg::new(types::Fixed(*socket as u32), header)
                        .flags(libc::MSG_DONTWAIT as u32)
                        .build()
                },
            );
            self.run(entries)?;
        }
        Ok(())
    }

    fn run(&mut self, entries: impl Iterator<Item = squeue::Entry>) -> io::Result<[i32; ENTRIES]> {
        let mut count = 0;
        for entry in entries {
            // SAFETY: what the entry points at outlives this call, which waits for all completions.
            unsafe { self.0.submission().push(&entry.user_data(count as u64)) }
                .map_err(io::Error::other)?;
            count += 1;
        }
        self.0.submit_and_wait(count)?;
        let mut results = [-1; ENTRIES];
        self.0.completion().for_each(|done| results[done.user_data() as usize] = done.result());
        Ok(results)
    }
}
