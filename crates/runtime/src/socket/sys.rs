//! The Linux calls that no safe wrapper offers together: `recvmmsg` with receive offload, timestamps and the
//! local address, `sendmmsg` with segmentation offload and a source address, and the count of dropped datagrams.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{array, io, mem, ptr, slice};

use bytes::Bytes;
use larkspur_wire::Time;
use socket2::SockAddr;

use crate::clock::system_time;

/// A datagram that has arrived.
#[derive(Debug)]
pub struct Received {
    /// The source address that the datagram claims.
    pub from: SocketAddr,
    /// The address of this machine to which it was sent, if the socket listens on every address.
    pub to: Option<IpAddr>,
    /// The datagram's payload.
    pub bytes: Bytes,
    /// When the kernel received the datagram, on the system's clock.
    pub at: Time,
}

/// A datagram that is to leave.
#[derive(Debug)]
pub(super) struct Outgoing {
    pub to: SockAddr,
    /// The address to send from, if not the system's choice.
    pub from: Option<IpAddr>,
    pub bytes: Bytes,
}

/// The most packets in one system call.
pub(super) const BATCH: usize = 16;
/// The most datagrams that are sent in one system call.
pub(super) const SENT_MAX: usize = 128;
/// The most datagrams in one packet. So many of 1,472 B fit its 64 KiB.
const SEGMENTS_MAX: usize = 44;
/// The most that is kept of a datagram. It is more than any valid one has, so a longer one is cut short
/// and fails to parse.
const DATAGRAM_BYTES_MAX: usize = 1536;
/// The longest packet. It is a run of datagrams from one sender, all as long as the first but for the last.
const PACKET_BYTES_MAX: usize = 64 << 10;

const NO_VECTOR: libc::iovec = libc::iovec { iov_base: ptr::null_mut(), iov_len: 0 };

/// What the kernel says about a packet.
#[repr(C)]
struct Envelope {
    source: libc::sockaddr_in6,
    /// Room for three control messages: the datagrams' length, their time and the local address.
    control: [u64; 12],
}

/// The receive buffers for one batch of packets. Only the pages that packets have reached take memory.
pub(super) struct Buffers(Box<[MaybeUninit<u8>]>);

impl Buffers {
    pub(super) fn new() -> Self {
        Self(Box::new_uninit_slice(BATCH * PACKET_BYTES_MAX))
    }

    /// Moves the datagrams of up to a batch of packets from the kernel into `unread`, and says how many packets.
    pub(super) fn receive(
        &mut self,
        socket: BorrowedFd,
        unread: &mut VecDeque<Received>,
    ) -> io::Result<usize> {
        let (mut vectors, mut headers) = ([NO_VECTOR; BATCH], blank_headers());
        // SAFETY: an envelope holds only integers, for which zero is valid.
        let mut envelopes: [Envelope; BATCH] = unsafe { mem::zeroed() };
        let rooms = self.0.chunks_mut(PACKET_BYTES_MAX).zip(&mut envelopes);
        for (((payload, envelope), vector), header) in rooms.zip(&mut vectors).zip(&mut headers) {
            (vector.iov_base, vector.iov_len) = (payload.as_mut_ptr().cast(), payload.len());
            header.msg_hdr.msg_iov = vector;
            header.msg_hdr.msg_name = (&raw mut envelope.source).cast();
            header.msg_hdr.msg_namelen = size_of_val(&envelope.source) as _;
            header.msg_hdr.msg_control = (&raw mut envelope.control).cast();
            header.msg_hdr.msg_controllen = size_of_val(&envelope.control) as _;
        }
        // SAFETY: every header points at live buffers of the lengths that it states.
        let count = checked(unsafe {
            libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), BATCH as _, 0, ptr::null_mut())
        })?;
        let rooms = self.0.chunks(PACKET_BYTES_MAX).zip(&envelopes);
        for ((room, envelope), header) in rooms.zip(&headers).take(count) {
            let filled = &room[..header.msg_len as usize];
            // SAFETY: the kernel has written so many bytes.
            let packet = unsafe { slice::from_raw_parts(filled.as_ptr().cast(), filled.len()) };
            // SAFETY: the kernel has filled in this header, and its envelope is live.
            let Notes { at, to, datagram_bytes } = unsafe { Notes::of(&header.msg_hdr) };
            let (from, at) = (envelope.source(), at.unwrap_or_else(system_time));
            let datagrams = packet.chunks(datagram_bytes.unwrap_or(PACKET_BYTES_MAX));
            unread.extend(datagrams.chain(packet.is_empty().then_some(packet)).map(|bytes| {
                let bytes = Bytes::copy_from_slice(&bytes[..bytes.len().min(DATAGRAM_BYTES_MAX)]);
                Received { from, to, bytes, at }
            }));
        }
        Ok(count)
    }
}

impl std::fmt::Debug for Buffers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Buffers")
    }
}

/// What the control messages of a packet say.
#[derive(Default)]
struct Notes {
    at: Option<Time>,
    to: Option<IpAddr>,
    /// The length of its datagrams, if it has several.
    datagram_bytes: Option<usize>,
}

impl Notes {
    /// # Safety
    /// The kernel must have filled in `header`, whose control messages must still be live.
    unsafe fn of(header: &libc::msghdr) -> Self {
        let mut notes = Self::default();
        // SAFETY: these calls stay within the control messages, each of which has the data of its type.
        unsafe {
            let mut next = libc::CMSG_FIRSTHDR(header);
            while let Some(message) = next.as_ref() {
                let data = libc::CMSG_DATA(next);
                match (message.cmsg_level, message.cmsg_type) {
                    (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                        let time = data.cast::<libc::timespec>().read_unaligned();
                        let micros = time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000;
                        notes.at = Some(Time(micros));
                    }
                    (libc::SOL_UDP, libc::UDP_GRO) => {
                        let bytes = data.cast::<libc::c_int>().read_unaligned();
                        notes.datagram_bytes = (bytes > 0).then_some(bytes as usize);
                    }
                    (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                        let info = data.cast::<libc::in_pktinfo>().read_unaligned();
                        notes.to = Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into());
                    }
                    (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                        let info = data.cast::<libc::in6_pktinfo>().read_unaligned();
                        notes.to = Some(IpAddr::from(info.ipi6_addr.s6_addr).to_canonical());
                    }
                    _ => {}
                }
                next = libc::CMSG_NXTHDR(header, next);
            }
        }
        notes
    }
}

impl Envelope {
    fn source(&self) -> SocketAddr {
        let libc::sockaddr_in6 { sin6_family, sin6_port, sin6_flowinfo, sin6_addr, .. } =
            self.source;
        // An IPv4 address has its family and port in the same places, and its octets next.
        let ip = match i32::from(sin6_family) {
            libc::AF_INET => Ipv4Addr::from(sin6_flowinfo.to_ne_bytes()).into(),
            _ => IpAddr::from(sin6_addr.s6_addr).to_canonical(),
        };
        SocketAddr::new(ip, u16::from_be(sin6_port))
    }
}

/// The control message with the address from which a datagram is sent.
#[derive(Clone, Copy)]
#[repr(C)]
struct PacketInfo {
    header: libc::cmsghdr,
    /// An `in_pktinfo` or an `in6_pktinfo`, and then padding.
    info: [u8; 24],
}

impl PacketInfo {
    /// One that names `ip`, and no interface.
    fn new(ip: IpAddr) -> Self {
        // SAFETY: it holds only integers, for which zero is valid.
        let mut source: Self = unsafe { mem::zeroed() };
        let (level, kind, length) = match ip {
            IpAddr::V4(ip) => {
                source.info[4..8].copy_from_slice(&ip.octets());
                (libc::IPPROTO_IP, libc::IP_PKTINFO, size_of::<libc::in_pktinfo>())
            }
            IpAddr::V6(ip) => {
                source.info[..16].copy_from_slice(&ip.octets());
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, size_of::<libc::in6_pktinfo>())
            }
        };
        (source.header.cmsg_level, source.header.cmsg_type) = (level, kind);
        source.header.cmsg_len = (size_of::<libc::cmsghdr>() + length) as _;
        source
    }
}

/// The control message that has the kernel cut a packet into datagrams of so many `bytes`.
#[repr(C)]
struct SegmentSize {
    header: libc::cmsghdr,
    bytes: u16,
}

/// Room for the control messages of one packet.
#[repr(C)]
struct Control {
    size: SegmentSize,
    source: PacketInfo,
}

impl Control {
    /// Fills in the messages that are given, and points `header` at those.
    fn attach(&mut self, header: &mut libc::msghdr, size: Option<usize>, source: Option<IpAddr>) {
        let mut used = mem::offset_of!(Self, source)..mem::offset_of!(Self, source);
        if let Some(bytes) = size {
            let control = &mut self.size.header;
            (control.cmsg_level, control.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
            control.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
            (self.size.bytes, used.start) = (bytes as u16, 0);
        }
        if let Some(source) = source.map(PacketInfo::new) {
            (self.source, used.end) = (source, used.end + source.header.cmsg_len);
        }
        header.msg_control = ptr::from_mut(self).wrapping_byte_add(used.start).cast();
        header.msg_controllen = used.len() as _;
    }
}

/// Sends some of `datagrams` from the first on, and says how many. An error is about the first.
///
/// With `segments`, each run of one length for one address goes as one packet.
pub(super) fn send(
    socket: BorrowedFd,
    datagrams: &[Outgoing],
    segments: bool,
) -> io::Result<usize> {
    let datagrams = &datagrams[..datagrams.len().min(SENT_MAX)];
    let mut vectors = [NO_VECTOR; SENT_MAX];
    for (Outgoing { bytes, .. }, vector) in datagrams.iter().zip(&mut vectors) {
        (vector.iov_base, vector.iov_len) = (bytes.as_ptr().cast_mut().cast(), bytes.len());
    }
    // SAFETY: a control message holds only integers, for which zero is valid.
    let mut controls: [Control; BATCH] = unsafe { mem::zeroed() };
    let (mut headers, mut count, mut next_vector) = (blank_headers(), 0, vectors.as_mut_ptr());
    let runs = datagrams.chunk_by(|a, b| {
        segments
            && !a.bytes.is_empty()
            && (a.bytes.len(), &a.to, a.from) == (b.bytes.len(), &b.to, b.from)
    });
    let runs = runs.flat_map(|run| run.chunks(SEGMENTS_MAX));
    for ((run, header), control) in runs.zip(&mut headers).zip(&mut controls) {
        let (Outgoing { to, from, bytes }, header) = (&run[0], &mut header.msg_hdr);
        (header.msg_iov, header.msg_iovlen) = (next_vector, run.len() as _);
        (header.msg_name, header.msg_namelen) = (to.as_ptr().cast_mut().cast(), to.len());
        let size = (run.len() > 1).then_some(bytes.len());
        control.attach(header, size, *from);
        (count, next_vector) = (count + 1, next_vector.wrapping_add(run.len()));
    }
    // SAFETY: the first `count` headers point at live buffers, which the kernel only reads.
    let packets =
        checked(unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), count, 0) })?;
    Ok(headers[..packets].iter().map(|header| header.msg_hdr.msg_iovlen).sum())
}

/// Fails unless the kernel has all that this module uses. One that lacks segmentation offload would
/// ignore the request for it, and send each run of datagrams as one.
pub(super) fn check_kernel(socket: BorrowedFd) -> io::Result<()> {
    let mut size: libc::c_int = 0;
    let (fd, mut length) = (socket.as_raw_fd(), size_of_val(&size) as _);
    // SAFETY: the value points at an integer of that length.
    let segments = checked(unsafe {
        libc::getsockopt(fd, libc::SOL_UDP, libc::UDP_SEGMENT, (&raw mut size).cast(), &mut length)
    });
    segments.and(drops(socket)).map(drop).map_err(|error| {
        let problem = "this needs Linux 4.18 or later, with UDP_SEGMENT and SO_MEMINFO";
        io::Error::new(io::ErrorKind::Unsupported, format!("{problem}: {error}"))
    })
}

/// Has the kernel note when each datagram arrives.
pub(super) fn enable_timestamps(socket: BorrowedFd) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)
}

/// Has the kernel hand over a run of datagrams from one sender as one packet. It can since Linux 5.0.
pub(super) fn enable_runs(socket: BorrowedFd) -> io::Result<()> {
    set_option(socket, libc::SOL_UDP, libc::UDP_GRO, 1)
}

/// Has the kernel say to which address each datagram was sent. IPv6's option covers both families.
pub(super) fn enable_local_addresses(socket: BorrowedFd, is_ipv6: bool) -> io::Result<()> {
    match is_ipv6 {
        true => set_option(socket, libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, 1),
        false => set_option(socket, libc::IPPROTO_IP, libc::IP_PKTINFO, 1),
    }
}

/// Has an IPv6 socket send from a stable address rather than a temporary one (RFC 5014).
pub(super) fn prefer_stable_source(socket: BorrowedFd) -> io::Result<()> {
    set_option(
        socket,
        libc::IPPROTO_IPV6,
        libc::IPV6_ADDR_PREFERENCES,
        libc::IPV6_PREFER_SRC_PUBLIC,
    )
}

fn set_option(
    socket: BorrowedFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as _);
    // SAFETY: `pointer` points at an integer of that length.
    checked(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) }).map(drop)
}

/// Has all that arrives at a shared port go to the socket that was bound to it first.
pub(super) fn steer_to_first(socket: BorrowedFd) -> io::Result<()> {
    steer(socket, &mut [instruction(libc::BPF_RET, 0, 0)])
}

/// The same, except that datagrams which begin with one of two `prefixes` go to the second socket.
pub(super) fn steer_to_second(socket: BorrowedFd, prefixes: [[u8; 2]; 2]) -> io::Result<()> {
    let [one, other] = prefixes.map(|prefix| u16::from_be_bytes(prefix).into());
    let skip_if_equal = libc::BPF_JMP | libc::BPF_JEQ;
    let mut program = [
        instruction(libc::BPF_LD | libc::BPF_H | libc::BPF_ABS, 0, 0),
        instruction(skip_if_equal, 2, one),
        instruction(skip_if_equal, 1, other),
        instruction(libc::BPF_RET, 0, 0),
        instruction(libc::BPF_RET, 0, 1),
    ];
    steer(socket, &mut program)
}

fn instruction(code: u32, skipped: u8, operand: u32) -> libc::sock_filter {
    libc::sock_filter { code: code as u16, jt: skipped, jf: 0, k: operand }
}

fn steer(socket: BorrowedFd, instructions: &mut [libc::sock_filter]) -> io::Result<()> {
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    let (fd, option) = (socket.as_raw_fd(), libc::SO_ATTACH_REUSEPORT_CBPF);
    let (value, length) = ((&raw const program).cast(), size_of_val(&program) as _);
    // SAFETY: `value` points at a program of that length, whose instructions are live.
    checked(unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, option, value, length) }).map(drop)
}

/// How many incoming datagrams the kernel has dropped since the socket was made, which wraps, and
/// whether a quarter of its room is taken.
pub(super) fn drops(socket: BorrowedFd) -> io::Result<(u32, bool)> {
    let mut figures = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&figures) as _;
    let (fd, value) = (socket.as_raw_fd(), figures.as_mut_ptr().cast());
    // SAFETY: `value` points at an array of that length.
    checked(unsafe {
        libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, value, &mut length)
    })?;
    let [drops, queued, room] =
        [libc::SK_MEMINFO_DROPS, libc::SK_MEMINFO_RMEM_ALLOC, libc::SK_MEMINFO_RCVBUF]
            .map(|it| figures[it as usize]);
    Ok((drops, queued >= room / 4))
}

/// Headers for one vector each, which point nowhere yet.
fn blank_headers() -> [libc::mmsghdr; BATCH] {
    array::from_fn(|_| {
        // SAFETY: a header holds only integers and raw pointers, for which zero is valid.
        let mut header: libc::mmsghdr = unsafe { mem::zeroed() };
        header.msg_hdr.msg_iovlen = 1;
        header
    })
}

fn checked(result: libc::c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
