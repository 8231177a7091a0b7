//! Floods at a builder, sent from the builder's own host.
//!
//! At full size such a flood is some 400,000 datagrams a second. The builder's link has room for
//! them, but a virtual machine's interface may not. So they can go over loopback instead: the same
//! junk, under the same attackers' keys and at the same total rate, into the same shaped downlink.
//! As in the simulator, the attackers' uplinks then stay free, which errs in their favour.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;
use std::{io, thread};

use larkspur_runtime::Socket;

use crate::adversary::{Flood, JunkSource, time_to_send};
use crate::devnet::clock::Clock;
use crate::participants::Participants;
use crate::population::Who;
use crate::scenario::Drown;

/// The threads among which a flood's attackers are shared. Each can send over 100,000 datagrams a
/// second.
const THREADS: usize = 4;
/// How long a sender sleeps between two bursts.
const PAUSE: Duration = Duration::from_millis(1);
/// How far a sender may fall behind. What it owes beyond that is never sent.
const BEHIND_MAX: Duration = Duration::from_millis(100);

/// Gives `participants` the keys of all who flood a builder, so that none is made for a datagram.
pub(super) fn with_attackers_keys(participants: Participants) -> Participants {
    let population = participants.population().clone();
    let floods = |&node: &u32| population.group(node).is_some_and(|it| it.drown == Drown::Builder);
    let attackers = (0..population.nodes()).filter(floods).map(Who::Node);
    attackers.fold(participants, |all, who| {
        let keys = all.keys(who);
        all.with_keys(who, keys)
    })
}

/// Sends `flood` at its one target, and gives the share of its bytes that were sent.
pub(super) fn send(participants: &Participants, flood: &Flood, clock: Clock) -> io::Result<f64> {
    let sent = thread::scope(|scope| {
        let parts = flood.attackers.chunks(flood.attackers.len().div_ceil(THREADS));
        let senders: Vec<_> = parts
            .map(|part| scope.spawn(move || send_part(participants, flood, part, clock)))
            .collect();
        let join = |it: thread::ScopedJoinHandle<_>| it.join().expect("a sender does not panic");
        senders.into_iter().map(join).sum::<io::Result<Duration>>()
    })?;
    Ok(sent.div_duration_f64(flood.during.end - flood.during.start))
}

/// Sends the junk of `attackers`, and gives how long it would take at the whole flood's rate.
fn send_part(
    participants: &Participants,
    flood: &Flood,
    attackers: &[(u32, f64)],
    clock: Clock,
) -> io::Result<Duration> {
    let (population, target) = (participants.population(), flood.targets[0]);
    let (identity, contact) =
        participants.identity(target).zip(participants.contact(target)).expect("it is a builder");
    attackers.iter().for_each(|it| _ = participants.keys(Who::Node(it.0)).shared(&identity.key));
    let rng = population.rng(&format!("junk {}", flood.slot), attackers[0].0.into());
    let mut junk = JunkSource::new(participants, flood, rng);
    let mut socket = Socket::bind(SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)))?;
    let mbit: f64 = attackers.iter().map(|it| it.1).sum();

    clock.sleep_until(flood.during.start);
    let (mut due, mut sent) = (flood.during.start, Duration::ZERO);
    for &(attacker, _) in attackers.iter().cycle() {
        let now = clock.now();
        if now >= flood.during.end {
            break;
        }
        if due > now {
            socket.flush();
            thread::sleep((due - now).max(PAUSE));
        }
        let (_, bytes) = junk.next(participants, attacker, target);
        let takes = time_to_send(bytes.len(), mbit);
        (due, sent) = (due.max(now.saturating_sub(BEHIND_MAX)) + takes, sent + takes);
        socket.send(contact.address, bytes);
    }
    Ok(sent.mul_f64(mbit / flood.mbit_per_target()))
}
