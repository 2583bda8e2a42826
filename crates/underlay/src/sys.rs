//! `recvmmsg` and `sendmmsg`, with segmentation offload and arrival times.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV6};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{mem, ptr};

use memmap2::{Advice, MmapMut, UncheckedAdvice};
use socket2::SockAddr;

/// Datagrams per `recvmmsg`.
pub const SLOTS: usize = 32;
/// Datagrams per `sendmmsg`.
pub const SEND_BATCH: usize = 64;
/// Holds any datagram. The odd size keeps the slots' first bytes in different cache sets.
const SLOT_BYTES: usize = 65_536 + 320;

/// Room for two control messages, aligned for `cmsghdr`.
type Ancillary = [usize; 64 / size_of::<usize>()];

/// What the header of one datagram to receive points at.
struct Details {
    vector: libc::iovec,
    name: libc::sockaddr_in6,
    ancillary: Ancillary,
}

/// Receive buffers. They are mapped apart from the heap, which may be in huge pages, so that only
/// the pages that datagrams reach take up memory.
pub struct Inbox {
    bytes: MmapMut,
    /// How far datagrams have reached into each slot: since pages were last released, and in all that it holds.
    lately: [u32; SLOTS],
    held: [u32; SLOTS],
}

/// What the kernel says about one filled slot.
pub struct Received<'a> {
    pub from: SocketAddr,
    pub bytes: &'a mut [u8],
    /// If the kernel joined datagrams, the length of each but the last.
    pub segment_len: Option<usize>,
    /// In nanoseconds since the Unix epoch.
    pub arrived: Option<u64>,
}

impl Inbox {
    pub fn new() -> Inbox {
        let bytes = MmapMut::map_anon(SLOTS * SLOT_BYTES).expect("out of memory");
        _ = bytes.advise(Advice::NoHugePage);
        Inbox { bytes, lately: [0; SLOTS], held: [0; SLOTS] }
    }

    /// Gives back the pages that only earlier bursts have reached. A steady load would fault its own in again.
    pub fn release_pages(&mut self) {
        let lately = mem::take(&mut self.lately);
        for (slot, (held, lately)) in self.held.iter_mut().zip(lately).enumerate() {
            if lately < *held / 2 {
                let (from, len) = (slot * SLOT_BYTES + lately as usize, (*held - lately) as usize);
                // SAFETY: the range is within the slot. Nothing borrows the buffer, and the advice only makes
                // some of it read as zeros.
                _ = unsafe {
                    self.bytes.unchecked_advise_range(UncheckedAdvice::DontNeed, from, len)
                };
                *held = 0;
            }
            *held = lately.max(*held);
        }
    }

    /// Reads up to `slots` waiting datagrams, [`SLOTS`] at most, and returns how many there were.
    pub fn receive(
        &mut self,
        socket: BorrowedFd<'_>,
        slots: usize,
        mut each: impl FnMut(Received<'_>),
    ) -> io::Result<usize> {
        let slots = slots.min(SLOTS);
        let mut headers = [const { mem::MaybeUninit::<libc::mmsghdr>::uninit() }; SLOTS];
        let mut details = [const { mem::MaybeUninit::<Details>::uninit() }; SLOTS];
        let buffers = self.bytes.chunks_mut(SLOT_BYTES).take(slots);
        for ((header, details), buffer) in headers.iter_mut().zip(&mut details).zip(buffers) {
            // SAFETY: both are plain C structures, for which zero bytes are valid.
            let (header, Details { vector, name, ancillary }) =
                unsafe { (&mut header.write(mem::zeroed()).msg_hdr, details.write(mem::zeroed())) };
            *vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: SLOT_BYTES };
            (header.msg_iov, header.msg_iovlen) = (vector, 1);
            (header.msg_namelen, header.msg_name) =
                (size_of_val(name) as _, (&raw mut *name).cast());
            header.msg_controllen = size_of::<Ancillary>() as _;
            header.msg_control = ancillary.as_mut_ptr().cast();
        }
        // SAFETY: the first `slots` headers are initialised, and point at live buffers of the stated
        // sizes, which no one else uses.
        let count = unsafe {
            libc::recvmmsg(
                socket.as_raw_fd(),
                headers.as_mut_ptr().cast(),
                slots as _,
                0,
                ptr::null_mut(),
            )
        };
        let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
        let slots = self.bytes.chunks_mut(SLOT_BYTES).zip(&mut self.lately);
        for ((header, details), (slot, reach)) in headers[..count].iter().zip(&details).zip(slots) {
            // SAFETY: `count` is at most `slots`, so these were initialised above.
            let (header, name) =
                unsafe { (header.assume_init_ref(), &details.assume_init_ref().name) };
            let (segment_len, arrived) = read_ancillary(&header.msg_hdr);
            *reach = header.msg_len.max(*reach);
            let bytes = &mut slot[..header.msg_len as usize];
            each(Received { from: read_name(name), bytes, segment_len, arrived });
        }
        Ok(count)
    }
}

/// An IPv4 address has its port, and then its four bytes, where IPv6 has port and flow label.
fn read_name(name: &libc::sockaddr_in6) -> SocketAddr {
    let port = u16::from_be(name.sin6_port);
    match libc::c_int::from(name.sin6_family) {
        libc::AF_INET => (Ipv4Addr::from(name.sin6_flowinfo.to_ne_bytes()), port).into(),
        _ => SocketAddrV6::new(name.sin6_addr.s6_addr.into(), port, 0, name.sin6_scope_id).into(),
    }
}

fn read_ancillary(header: &libc::msghdr) -> (Option<usize>, Option<u64>) {
    let (mut segment_len, mut arrived) = (None, None);
    // SAFETY: the kernel filled the live, aligned buffer that `header` points at. The macros stay
    // within it, and each message's level and type give the type of its data.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(header);
        while let Some(message) = next.as_ref() {
            let data = libc::CMSG_DATA(next);
            match (message.cmsg_level, message.cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    segment_len = usize::try_from(data.cast::<libc::c_int>().read_unaligned()).ok();
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    arrived = Some(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64);
                }
                _ => {}
            }
            next = libc::CMSG_NXTHDR(header, next);
        }
    }
    (segment_len.filter(|len| *len > 0), arrived)
}

/// One buffer to send, which is one datagram unless the kernel is to split it.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// Its parts, as a range of the slices given to [`send`].
    pub parts: Range<usize>,
    /// The length of each datagram but the last; 0 for a single datagram.
    pub segment_len: u16,
}

/// Sends the first of `transmits` and perhaps more, and returns how many went.
pub fn send(
    socket: BorrowedFd<'_>,
    to: Option<SocketAddr>,
    parts: &[IoSlice<'_>],
    transmits: &[Transmit],
) -> io::Result<usize> {
    #[repr(C)]
    struct Segmenting {
        header: libc::cmsghdr,
        len: u16,
    }
    let to = to.map(SockAddr::from);
    let count = transmits.len().min(SEND_BATCH);
    let mut headers = [const { mem::MaybeUninit::<libc::mmsghdr>::uninit() }; SEND_BATCH];
    let mut options = [const { mem::MaybeUninit::<Segmenting>::uninit() }; SEND_BATCH];
    for ((transmit, header), option) in transmits.iter().zip(&mut headers).zip(&mut options) {
        // SAFETY: both are plain C structures, for which zero bytes are valid.
        let (header, option) =
            unsafe { (header.write(mem::zeroed()), option.write(mem::zeroed())) };
        let (header, parts) = (&mut header.msg_hdr, &parts[transmit.parts.clone()]);
        // `IoSlice` is guaranteed to have the layout of `iovec`.
        (header.msg_iov, header.msg_iovlen) = (parts.as_ptr().cast_mut().cast(), parts.len() as _);
        if let Some(to) = &to {
            (header.msg_name, header.msg_namelen) = (to.as_ptr().cast_mut().cast(), to.len());
        }
        if transmit.segment_len > 0 {
            option.len = transmit.segment_len;
            (option.header.cmsg_level, option.header.cmsg_type) =
                (libc::SOL_UDP, libc::UDP_SEGMENT);
            option.header.cmsg_len = (mem::offset_of!(Segmenting, len) + size_of::<u16>()) as _;
            header.msg_controllen = size_of::<Segmenting>() as _;
            header.msg_control = (&raw mut *option).cast();
        }
    }
    // SAFETY: the first `count` headers are initialised, and point at live buffers of the stated
    // sizes. The kernel only reads those.
    let sent =
        unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), count as _, 0) };
    usize::try_from(sent).map_err(|_| io::Error::last_os_error())
}

/// The MTU of the route by which `socket` is connected to `remote`.
pub fn route_mtu(socket: BorrowedFd<'_>, remote: SocketAddr) -> io::Result<u32> {
    let (level, name) = match remote {
        SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_MTU),
        SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_MTU),
    };
    option(socket, level, name).map(|[mtu]| mtu)
}

/// The socket's count of drops.
pub fn overflows(socket: BorrowedFd<'_>) -> io::Result<u32> {
    const DROPS: usize = libc::SK_MEMINFO_DROPS as usize;
    option::<{ DROPS + 1 }>(socket, libc::SOL_SOCKET, libc::SO_MEMINFO).map(|info| info[DROPS])
}

/// How much of its send buffer the datagrams take that have not left yet, and its size.
pub fn send_buffer(socket: BorrowedFd<'_>) -> io::Result<[u32; 2]> {
    const SIZE: usize = libc::SK_MEMINFO_SNDBUF as usize;
    let info = option::<{ SIZE + 1 }>(socket, libc::SOL_SOCKET, libc::SO_MEMINFO)?;
    Ok([info[libc::SK_MEMINFO_WMEM_ALLOC as usize], info[SIZE]])
}

fn option<const N: usize>(socket: BorrowedFd<'_>, level: i32, name: i32) -> io::Result<[u32; N]> {
    let (mut words, mut len) = ([0; N], size_of::<[u32; N]>() as libc::socklen_t);
    // SAFETY: `words` is a live array of `len` bytes, and any bytes are valid in it.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), level, name, words.as_mut_ptr().cast(), &mut len)
    };
    if result == 0 { Ok(words) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn a_steady_load_keeps_its_pages_and_a_burst_gives_them_back() {
        let (socket, mut inbox) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Inbox::new());
        let mut kept_after = |len: usize| {
            socket.send_to(&vec![1; len], socket.local_addr().unwrap()).unwrap();
            inbox.receive(socket.as_fd(), 1, |_| ()).unwrap();
            inbox.release_pages();
            inbox.bytes.iter().filter(|&&byte| byte == 1).count()
        };
        assert_eq!([60_000, 50_000].map(&mut kept_after), [60_000; 2]);
        assert!(kept_after(100) <= 100);
    }
}
