//! Telling a node's operator whether it can decide the next slot, and on which grounds.
//!
//! The machine holds the facts, and its vote goes by [`Readiness::abstention`]. This module runs the
//! same test on the same facts, for the log, `/health` and the metrics.

use std::time::Duration;
use std::{io, thread};

use larkspur_chain_view::snapshot::Outlook;
use larkspur_chain_view::state::NodeState;
use larkspur_protocol::readiness::{Abstention, Readiness};
use larkspur_protocol::{Endpoint, Node};
use larkspur_runtime::{Handle, tasks};

/// How often the machine is asked. It bounds how far `/health` lags behind the test.
const ASK_EVERY: Duration = Duration::from_millis(200);

/// Starts a thread that keeps the node state's [`Outlook`] up to date, until the machine stops.
pub(super) fn track(machine: Handle<Endpoint<Node>>, state: NodeState) -> io::Result<()> {
    let track = move || {
        let mut tested = None;
        while let Ok((readiness, is_cut_off)) = machine
            .ask(|node, now| (node.role().readiness(node.env(), now), node.role().is_cut_off()))
        {
            if state.read(|snapshot| snapshot.is_cut_off != is_cut_off) {
                state.update(|snapshot| snapshot.is_cut_off = is_cut_off);
            }
            if let Some(readiness) = readiness.filter(|&it| tested.replace(it) != Some(it)) {
                let outlook = test(&readiness);
                log_change(state.read(|snapshot| snapshot.outlook), outlook);
                state.set_outlook(outlook);
            }
            thread::sleep(ASK_EVERY);
        }
    };
    tasks::spawn_thread("outlook", track)
}

fn test(readiness: &Readiness) -> Outlook {
    let Readiness { slot, is_validator, .. } = *readiness;
    Outlook { slot, is_validator, grounds: readiness.grounds(), abstention: readiness.abstention() }
}

/// Logs each slot that the node cannot decide, the first that it can, and each change of grounds.
fn log_change(before: Option<Outlook>, now: Outlook) {
    if before.is_none_or(|it| it.grounds != now.grounds) {
        let grounds = now.grounds;
        tracing::info!(slot = now.slot, %grounds, "the grounds that this node's view can reach");
    }
    let kind = |it: Outlook| (it.is_validator, it.abstention.map(Abstention::name));
    let (slot, is_new_kind) = (now.slot, before.map(kind) != Some(kind(now)));
    match now.abstention {
        _ if !now.is_validator && is_new_kind => {
            tracing::info!(slot, "this node is not among the next slot's validators");
        }
        _ if !now.is_validator => {}
        Some(why) if is_new_kind || before.is_some_and(|it| it.slot != slot) => {
            // A view may fill before the slot starts, and a short blob can be held in any view.
            let can =
                if matches!(why, Abstention::ThinView { .. }) { "may fail to" } else { "cannot" };
            tracing::warn!(slot, cause = why.name(), "{can} decide the next slot: {why}");
        }
        None if is_new_kind => tracing::info!(slot, "can decide the next slot"),
        _ => {}
    }
}
