//! Seeded histories with slow disks, stakes, changing sets, slots without blobs and every timing.
//!
//! `SEEDS=a..b` chooses the histories.

use std::collections::BTreeSet;
use std::time::Duration;

use larkspur_grid::Axis;
use larkspur_protocol::{Backlog, Input};
use larkspur_store::CustodyStore;
use larkspur_wire::ValidatorSet;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::net::{TestNet, identity};
use crate::timings::TIMINGS;
use crate::{READY, network, set, timing};

/// The slots in which faults strike, and whose custody is judged.
const SLOTS: u64 = 8;
/// How many seconds the nodes have after that. Slow disks stay slow.
const GRACE_S: u64 = 1500;

fn draw_set(rng: &mut ChaCha8Rng, first_slot: u64) -> ValidatorSet {
    let size = *[3, 6, 12, 32, 64].choose(rng).unwrap();
    let first = rng.random_range(0..=(64 - size).min(8));
    let rich_stake = *[0, 0, 10, 1000].choose(rng).unwrap();
    let member = |who| (identity(who), if who == first { rich_stake } else { 1 });
    match rich_stake {
        0 => set(first_slot, first..first + size),
        _ => ValidatorSet::staked(first_slot, (first..first + size).map(member)).unwrap(),
    }
}

/// Whether the disks of `nodes` have enough to rebuild the blob of `slot`.
fn can_be_read(net: &TestNet, nodes: &[usize], slot: u64) -> bool {
    let (context, mut folders) =
        (net.context(slot), nodes.iter().map(|&who| &net.hosts[who].folder));
    let bands =
        folders.clone().filter_map(|folder| CustodyStore::load(folder, context, Axis::Column).ok());
    let columns: BTreeSet<_> = bands.flat_map(|band| band.lines).map(|line| line.id()).collect();
    columns.len() >= context.side.half()
        || folders.any(|folder| CustodyStore::read_blob(folder, context).is_ok())
}

fn strike(net: &mut TestNet, rng: &mut ChaCha8Rng, nodes: &[usize], slot: u64) {
    let count = *[1, 1, 2, nodes.len() / 2, nodes.len() - 1].choose(rng).unwrap();
    let (fault, earlier) = (rng.random_range(0..5), rng.random_range(0..=slot));
    for &who in nodes.sample(rng, count) {
        match fault {
            0 => net.hosts[who].is_down = true,
            1 => net.give(who, Input::Confirm { slot: earlier }),
            2 => {
                net.hosts[who].folder.damage(&format!("{earlier:010}.columns"), Vec::clear);
                net.restart(who, slot);
            }
            _ => net.wipe(who),
        }
    }
}

fn play(seed: u64) -> Result<(), String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (slot_s, deadline_s) = *TIMINGS.choose(&mut rng).unwrap();
    let sets = [0, rng.random_range(1..SLOTS)].map(|first_slot| draw_set(&mut rng, first_slot));
    let mut net = network(0, timing(slot_s, deadline_s), sets);
    let nodes: Vec<_> = (0..net.hosts.len()).filter(|&who| !net.hosts[who].is_down).collect();
    let slow_share = *[0.0, 0.3, 1.0].choose(&mut rng).unwrap();
    for slot in 0..SLOTS {
        let length = *[0, 1000, 32 << 10].choose(&mut rng).unwrap();
        net.lengths = vec![length; if length == 0 { 0 } else { SLOTS as usize }];
        net.run_until(slot * slot_s + rng.random_range(0..slot_s));
        strike(&mut net, &mut rng, &nodes, slot);
    }
    for &who in &nodes {
        if net.hosts[who].is_down {
            net.restart(who, 0);
        }
        let read_ms = if rng.random_bool(slow_share) { rng.random_range(200..2500) } else { 0 };
        net.hosts[who].read_time = Duration::from_millis(read_ms);
    }
    net.lengths = vec![1000; (SLOTS + GRACE_S) as usize];

    let mut lacking = Vec::new();
    for second in (SLOTS * slot_s..).step_by(5).take(GRACE_S as usize / 5) {
        net.run_until(second);
        let accepted =
            net.decisions.iter().filter(|(slot, header)| *slot < SLOTS && header.is_some());
        let (readable, gone): (Vec<_>, Vec<_>) =
            accepted.map(|&(slot, _)| slot).partition(|&slot| can_be_read(&net, &nodes, slot));
        let keeps = |who, slot| net.chain.validators(slot).contains(identity(who).validator);
        let is_wrong = |&who: &usize| {
            net.hosts[who].backlog.lost > gone.iter().filter(|&&slot| keeps(who, slot)).count()
        };
        if let Some(who) = nodes.iter().copied().find(is_wrong) {
            return Err(format!("at {second} s, node {who} calls a readable slot lost"));
        }
        let duties = nodes.iter().flat_map(|&who| readable.iter().map(move |&slot| (who, slot)));
        lacking = duties
            .filter(|&(who, slot)| keeps(who, slot) && !net.holds(who, slot))
            .take(3)
            .collect();
        if lacking.is_empty() {
            return Ok(());
        }
    }
    Err(format!(
        "slots of {slot_s} s, deadline {deadline_s} s: these nodes lack these slots: {lacking:?}"
    ))
}

/// Disks are replaced by the manual, on a chain that rejects some blobs and leaves others undecided, while
/// one node is away at times. No node may be ready without a blob that it once had and that can still be read.
/// If the chain has rejected that blob, it may instead be unsure.
fn replace_disks(seed: u64) -> Result<(), String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (slot_s, deadline_s) = *TIMINGS.choose(&mut rng).unwrap();
    let mut net = network(0, timing(slot_s, deadline_s), [draw_set(&mut rng, 0)]);
    let nodes: Vec<_> = (0..net.hosts.len()).filter(|&who| !net.hosts[who].is_down).collect();
    for slot in 0..SLOTS {
        net.lengths = vec![1000; if rng.random_bool(0.7) { SLOTS as usize } else { 0 }];
        net.run_until((slot + 1) * slot_s - 1);
    }
    net.lengths = vec![1000; GRACE_S as usize];
    let mut second = (SLOTS + 2) * slot_s;
    net.run_until(second);
    net.decisions.retain(|_| rng.random_bool(0.7));
    net.decisions.iter_mut().filter(|_| rng.random()).for_each(|(_, accepted)| *accepted = None);
    for _ in 0..2 {
        let count = *[1, 2, nodes.len() / 2, nodes.len() - 1].choose(&mut rng).unwrap();
        let chosen: Vec<_> = nodes.sample(&mut rng, count + 1).copied().collect();
        let (away, replaced) = (chosen[0], &chosen[1..]);
        let had = |&(who, slot): &(usize, u64)| net.holds(who, slot);
        let duties = replaced.iter().flat_map(|&who| (0..SLOTS).map(move |slot| (who, slot)));
        let mut duties: Vec<_> = duties.filter(had).collect();
        replaced.iter().for_each(|&who| net.wipe(who));
        duties.retain(|&(_, slot)| can_be_read(&net, &nodes, slot));
        net.hosts[away].is_down = true;
        let (back_at, end) = (second + rng.random_range(1..10 * slot_s), second + GRACE_S / 2);
        while net.hosts[away].is_down || replaced.iter().any(|&who| net.hosts[who].backlog != READY)
        {
            second += 1;
            net.run_until(second);
            if second == back_at {
                net.restart(away, 0);
            }
            let is_due = |&(who, slot): &(usize, u64)| {
                let Backlog { pending, unsure, .. } = net.hosts[who].backlog;
                pending == 0 && (unsure == 0 || !net.decisions.contains(&(slot, None)))
            };
            let (met, open) = duties.into_iter().partition::<Vec<_>, _>(is_due);
            if let Some((who, slot)) = met.into_iter().find(|&(who, slot)| !net.holds(who, slot)) {
                return Err(format!(
                    "of {} nodes, {who} is ready without slot {slot}",
                    nodes.len()
                ));
            }
            duties = open;
            if second > back_at && duties.is_empty() {
                break;
            } else if second == end {
                return Err(format!("these nodes still wait for these slots: {duties:?}"));
            }
        }
    }
    Ok(())
}

#[test]
fn whatever_can_be_read_is_repaired_and_never_called_lost() {
    play_all(play, "0..60");
}

#[test]
fn new_disks_are_ready_only_with_every_blob_that_can_be_read() {
    play_all(replace_disks, "0..20");
}

fn play_all(play: fn(u64) -> Result<(), String>, usual_seeds: &str) {
    let seeds = std::env::var("SEEDS").unwrap_or(usual_seeds.into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let complaint = |seed| play(seed).err().map(|complaint| format!("{seed}: {complaint}"));
    let broken: Vec<_> = seeds.into_par_iter().filter_map(complaint).collect();
    assert!(broken.is_empty(), "{} broke:\n{}", broken.len(), broken.join("\n"));
}
