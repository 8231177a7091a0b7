//! Whether a stranger gets in, asked while the node sends nothing from its port.
//!
//! Some NATs admit every host to which the node has sent. A running node has sent to every validator,
//! so none of them can show it that readers are kept out. Only a start after a long stop can, so
//! what that finds is kept in `data_dir` until the next such start.

use std::fs;
use std::future::ready;
use std::net::IpAddr;
use std::pin::pin;
use std::time::Duration;

use discv5::Enr;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use larkspur_chain_view::location::Location;
use larkspur_discovery::{Service, Sockets};
use larkspur_runtime::{Udp, system_time};
use larkspur_wire::Addresses;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::error::RunError;
use crate::operator::config::Config;
use crate::operator::peers::has_just_run;

/// How long a start is put off at most. An open port takes three round trips, and each closed
/// address 2.1 s more.
const PATIENCE: Duration = Duration::from_secs(6);

/// The file that has the addresses at which a stranger was kept out, if one was.
const SHUT_AT: &str = "shut-at.txt";

/// Whether a stranger was kept out of `location`, at this start or else at the last one that could tell.
pub(in crate::operator) async fn is_shut(
    config: &Config,
    location: &Location,
    sockets: (&Udp, Option<&Sockets>),
) -> Result<bool, RunError> {
    let (note, addresses) = (config.data_dir.join(SHUT_AT), location.protocol.to_string());
    // After a short stop a NAT still knows the peers, and a member has no time to lose.
    if has_just_run(&config.data_dir, system_time()) {
        return Ok(fs::read_to_string(note).is_ok_and(|noted| noted == addresses));
    }
    let is_shut = is_kept_out(config, location, sockets).await?;
    // Only a warning rests on the note, so a failing disk need not stop the start.
    _ = if is_shut { fs::write(note, addresses) } else { fs::remove_file(note) };
    Ok(is_shut)
}

/// Whether a boot node on another host has sent to `udp`, at each address of `location` that one can
/// send to, and nothing has come. It is asked from `discovery`'s port, which must not be in use yet.
async fn is_kept_out(
    config: &Config,
    location: &Location,
    (udp, discovery): (&Udp, Option<&Sockets>),
) -> Result<bool, RunError> {
    let mut boot = config.discovery.boot_records()?;
    boot.retain(|it| it.ip4().is_none_or(|ip| !ip.is_loopback()));
    boot.retain(|it| it.ip6().is_none_or(|ip| !ip.is_loopback()));
    let Some(sockets) = discovery.filter(|_| !boot.is_empty()) else { return Ok(false) };
    let (service, _) = Service::start(sockets.try_clone()?, rand::random(), location).await?;
    let socket = UdpSocket::from_std(udp.lend()?)?;
    let knocked = async {
        // The quickest is asked, so that one which is down takes none of the time. Others are needed
        // only for an IP family that it lacks.
        let seen = boot.iter().map(async |peer| Some((peer, service.seen_at(peer).await?)));
        let mut seen = pin!(FuturesUnordered::from_iter(seen).filter_map(ready));
        let (peer, seen_at) = seen.next().await?;
        let families = |it: &Enr| [it.ip4().is_some(), it.ip6().is_some()];
        let unlike = boot.iter().filter(|it| families(it) != families(peer));
        let asked: Vec<_> = [peer].into_iter().chain(unlike).cloned().collect();
        Some(knock(&service, &asked, (location, Some(seen_at)), &socket).await)
    };
    let knocked = timeout(PATIENCE, knocked).await.ok().flatten();
    Ok(knocked.is_some_and(|[open, closed]| open.is_empty() && !closed.is_empty()))
}

/// Has a boot node send to each address of `location`, which it sees at `seen_at`, and listens for
/// that on `socket`. It gives the addresses that are open, and those that are closed.
pub(super) async fn knock(
    service: &Service,
    boot: &[Enr],
    (location, seen_at): (&Location, Option<IpAddr>),
    socket: &UdpSocket,
) -> [Addresses; 2] {
    let (mut open, mut closed) = (Vec::new(), Vec::new());
    for mut address in location.protocol.iter() {
        if address.ip().is_unspecified() {
            let Some(ip) = seen_at.filter(|ip| ip.is_ipv4() == address.is_ipv4()) else { continue };
            address.set_ip(ip);
        }
        for peer in boot {
            if let Some(is_let_in) = service.is_let_in(peer, address, socket).await {
                if is_let_in { &mut open } else { &mut closed }.push(address);
                break;
            }
        }
    }
    [open, closed].map(Addresses::from_iter)
}
