//! Binding UDP ports, and further sockets on a port that this process already has.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;

use socket2::{Domain, SockRef, Type};

use super::sys;
use crate::batching::SOCKET_BUFFER_BYTES;

/// A socket at `address` that never blocks. At `[::]` it serves both IP families, whatever the
/// system's default is.
pub fn bind_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    bind(address, false, false)
}

/// A socket with large buffers that never blocks, and that can have twins. It is refused if the
/// port is taken. At `[::]` it serves IPv4 too, unless it `is_only_v6`.
pub fn bind_shared(address: SocketAddr, is_only_v6: bool) -> io::Result<UdpSocket> {
    let socket = with_large_buffers(bind(address, is_only_v6, false)?)?;
    // Only now, so that a port which is taken has been refused.
    SockRef::from(&socket).set_reuse_port(true)?;
    if let Err(error) = twin_of(&socket).and_then(|twin| sys::steer_to_first(twin.as_fd())) {
        tracing::warn!(%error, "a socket that is full of datagrams to dead hosts will stay so");
        SockRef::from(&socket).set_reuse_port(false)?;
    }
    Ok(socket)
}

/// A socket at one address, `ip`, on the port of a [shared](bind_shared) one that listens on all of them.
/// It takes all that arrives there, and sends from there.
pub fn narrow_to(socket: &UdpSocket, ip: IpAddr) -> io::Result<UdpSocket> {
    with_large_buffers(bind(SocketAddr::new(ip, socket.local_addr()?.port()), true, true)?)
}

/// Another socket that sends from the port of a [shared](bind_shared) one, with an empty buffer of the
/// same size. Nothing arrives at it unless it is steered there.
pub(super) fn twin_of(socket: &UdpSocket) -> io::Result<UdpSocket> {
    let (address, options) = (socket.local_addr()?, SockRef::from(socket));
    let twin = bind(address, address.is_ipv6() && options.only_v6()?, true)?;
    // The kernel doubles what it is asked for.
    SockRef::from(&twin).set_send_buffer_size(options.send_buffer_size()? / 2)?;
    Ok(twin)
}

pub(super) fn with_large_buffers(socket: UdpSocket) -> io::Result<UdpSocket> {
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    Ok(socket)
}

fn bind(address: SocketAddr, is_only_v6: bool, is_twin: bool) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(is_twin)?;
    if address.is_ipv6() {
        socket.set_only_v6(is_only_v6)?;
    }
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}
