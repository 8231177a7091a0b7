//! Checking a configuration against the real world.
//!
//! `doctor` does it once, for `larkspurd doctor`, and `watch` does it for as long as a node runs.
//! This module has what they share: the measurements against the boot nodes, the limits, and the
//! words in which a failure says what to change.
//!
//! Only boot nodes are measured against. The operator chose them, while most other peers may lie.
//! The exception is a long datagram, where one that gets through to anybody clears this machine's own path.

mod delivery;
mod doctor;
mod grounds;
mod holding;
mod knock;
mod mtu;
mod path;
mod watch;

use std::net::IpAddr;
use std::time::Duration;

use discv5::Enr;
use larkspur_chain_view::finding::{Check, Finding};
use larkspur_chain_view::location::{Location, Source};
use larkspur_discovery::{Direction, Service, Skew, record};
use larkspur_protocol::tuning::sampling::VERDICT_MARGIN_MIN;

pub(super) use self::delivery::Delivery;
pub use self::doctor::examine;
pub(super) use self::holding::judge_blob;
pub(super) use self::knock::is_shut;
pub(super) use self::mtu::{MtuFindings, PathMtu};
pub(super) use self::watch::Watch;
use super::config::Link;

/// How far a clock may be off. An error comes off the four seconds.
const SKEW_MAX_MS: f64 = 100.0;
/// The share of a configured rate that must be measured. The rest allows for other traffic.
const RATE_SHARE_MIN: f64 = 0.75;
/// The rate above which a measurement may show the two processors, and not the link.
const RATE_MEASURABLE_MBIT: f64 = 80.0;
/// How long a sync may take. A node leaves twice as long for its verdict before the deadline.
const SYNC_MAX: Duration = VERDICT_MARGIN_MIN.checked_div(2).expect("2 is not 0");

const NO_BOOT_NODE: &str = "no node in `discovery.boot` has answered";

/// What to change if peers do not reach `location`, or if it lacks its IP address. `seen_at` is
/// where a boot node sees this machine.
pub(super) fn advice(location: &Location, seen_at: Option<IpAddr>) -> String {
    let Some(own) = location.protocol.iter().next() else {
        return "this machine has no route to the Internet: connect it, or give `link.listen` an \
                IP address"
            .into();
    };
    let port = own.port();
    let elsewhere = seen_at.filter(|&ip| ip.is_ipv4() == own.is_ipv4() && ip != own.ip());
    match (location.source, elsewhere) {
        (Source::Operator, Some(ip)) => format!(
            "a boot node sees this machine at {ip}, not at {}: correct `link.public_ip`, or take \
             the IP address out of it and of `link.listen`",
            own.ip()
        ),
        (Source::Nobody, _) => format!(
            "no router has mapped a port: turn on UPnP or NAT-PMP in yours, or else forward UDP \
             port {port} to this machine and set `link.public_ip`{}",
            seen_at.map_or(String::new(), |ip| format!(" (a boot node sees it at {ip})"))
        ),
        (Source::SecondNat(ip), _) => format!(
            "the router has the private address {ip}, so there is a second NAT: forward UDP port \
             {port} in that one too and set `link.public_ip`, or ask your provider for a public \
             address"
        ),
        (Source::Router(_), Some(ip)) => format!(
            "the router has {}, and a boot node sees it at {ip}, so there is a second NAT or a VPN",
            own.ip()
        ),
        _ => format!(
            "let UDP port {port} through every firewall and NAT on the way, in and out, and discovery's port too"
        ),
    }
}

/// The records of `boot` that do not name the validator `me`. A fleet may share one list of boot
/// nodes, and a node that measured itself against itself would agree with any clock.
pub(super) fn on_other_hosts(mut boot: Vec<Enr>, me: Option<u32>) -> Vec<Enr> {
    boot.retain(|it| record::contacts(it).all(|contact| Some(contact.validator.0) != me));
    boot
}

/// The IP address at which the first boot node that answers sees this machine.
async fn seen_at(service: &Service, boot: &[Enr]) -> Option<IpAddr> {
    for peer in boot {
        if let Some(ip) = service.seen_at(peer).await {
            return Some(ip);
        }
    }
    None
}

/// Holds this machine's clock against the boot node's that is nearest to it.
async fn check_clock(service: &Service, boot: &[Enr]) -> Finding {
    let mut skews = Vec::new();
    for peer in boot {
        skews.extend(service.skew(peer).await);
    }
    let least_ms = |skew: &Skew| skew.ahead_ms.abs() - skew.error_ms;
    let nearest = skews.into_iter().min_by(|a, b| least_ms(a).total_cmp(&least_ms(b)));
    let Some(skew) = nearest else { return Check::Clock.unknown(NO_BOOT_NODE) };
    let side = if skew.ahead_ms < 0.0 { "behind" } else { "ahead of" };
    let (off, error) = (skew.ahead_ms.abs(), skew.error_ms);
    let seen = format!("{off:.0} ms {side} a boot node's, give or take {error:.0}");
    match least_ms(&skew) > SKEW_MAX_MS {
        false => Check::Clock.passed(seen),
        true => {
            Check::Clock.failed(format!("the clock is {seen}: run chrony or systemd-timesyncd"))
        }
    }
}

/// Holds one of `link`'s rates against what gets through, to the first boot node that bears it out.
async fn check_rate(service: &Service, boot: &[Enr], link: &Link, direction: Direction) -> Finding {
    let (check, key, configured) = match direction {
        Direction::Up => (Check::Uplink, "link.up_mbit", link.up_mbit),
        Direction::Down => (Check::Downlink, "link.down_mbit", link.down_mbit),
    };
    let mut best: Option<f64> = None;
    for peer in boot {
        let Some(mbit) = service.rate(peer, direction).await else { continue };
        if mbit >= RATE_MEASURABLE_MBIT.min(RATE_SHARE_MIN * configured) {
            return check.passed(describe_rate(mbit, key, configured));
        }
        best = Some(best.map_or(mbit, |best| best.max(mbit)));
    }
    let Some(mbit) = best else { return check.unknown("no boot node has had room to measure it") };
    check.failed(format!(
        "{mbit:.1} Mbit/s got through, and `{key}` is {configured}: lower it, or stop whatever else \
         uses the link (a slow boot node looks the same)"
    ))
}

/// Says that `mbit` has passed for the setting `key`, and why, if it is far below what is `configured`.
fn describe_rate(mbit: f64, key: &str, configured: f64) -> String {
    let seen = format!("at least {:.0} Mbit/s, and `{key}` is {configured}", mbit.min(configured));
    if mbit >= RATE_SHARE_MIN * configured {
        return seen;
    }
    format!(
        "{seen}; only under {RATE_MEASURABLE_MBIT} fails, since above that this test measures \
         processors, so check the rest with a speed test"
    )
}

/// Judges a disk by the `times` of some syncs. One slow sync in four is too many.
fn judge_syncs(mut times: Vec<Duration>) -> Finding {
    times.sort_unstable();
    let Some(&slow) = times.get(times.len() * 3 / 4) else {
        return Check::Disk.unknown("nothing has been synced yet");
    };
    let seen = format!("a sync takes up to {:.0} ms", slow.as_secs_f64() * 1e3);
    match slow > SYNC_MAX {
        false => Check::Disk.passed(seen),
        true => Check::Disk.failed(format!(
            "{seen}, and votes are late above {} ms: put `data_dir` on an SSD that is not busy",
            SYNC_MAX.as_millis()
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_that_passes_unproven_says_what_would_fail() {
        assert!(describe_rate(285.0, "link.down_mbit", 500.0).contains("only under 80 fails"));
        assert!(describe_rate(480.0, "link.down_mbit", 500.0).ends_with("is 500"));
    }
}
