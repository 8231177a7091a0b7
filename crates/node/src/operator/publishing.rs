//! Which slots a builder's process publishes in, and with what blob.
//!
//! Invariant: of all the runs and processes that have a builder's key, one at most signs in a slot.
//! The consensus client gives each slot to one process, and the announcement names its address. A process also
//! notes its slots on its disk, and leaves alone any that the validators show a rival to have claimed.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkspur_builder::{OfferServer, OwnBlobs};
use larkspur_chain_view::state::NodeState;
use larkspur_protocol::{Builder, DiskError, Endpoint, Input};
use larkspur_runtime::{Handle, InputSender, is_local, slot_start, system_time};
use larkspur_wire::{Addresses, Validator};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::taken::Taken;
use crate::disk_watch::HUNG_AFTER;

/// How long a builder waits after its disk has failed.
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What a builder publishes from.
pub(super) struct Publishing {
    pub machine: Handle<Endpoint<Builder>>,
    pub offers: Arc<OfferServer>,
    pub own_blobs: Arc<OwnBlobs>,
    pub taken: Taken,
    /// The address that its socket is bound to.
    pub bound: SocketAddr,
}

/// Whether `named` is the address of a process that is `bound` so, and has these `public` addresses.
fn is_own(named: SocketAddr, bound: SocketAddr, public: Addresses) -> bool {
    let named = SocketAddr::new(named.ip().to_canonical(), named.port());
    let listens = match bound.ip().is_unspecified() {
        true => (bound.is_ipv6() || named.is_ipv4()) && is_local(named.ip()),
        false => bound.ip().to_canonical() == named.ip(),
    };
    public.contains(named) || (named.port() == bound.port() && listens)
}

/// Gives a builder its blob at the start of each of its slots.
///
/// An earlier run may have signed a header already. So it leaves alone the slots that it has `taken`
/// on before, those that the chain had announced, and those that had begun, when this run started.
/// Any one rule is enough while the sources of the others, the disk, the client or the clock, are wrong.
pub(super) async fn publish(
    me: Validator,
    Publishing { machine, offers, own_blobs, mut taken, bound }: Publishing,
    state: NodeState,
    send_input: InputSender,
) {
    let mut started_at = system_time();
    let mut first = state.wait_for(|snapshot| snapshot.schedule.first_slot_after_join).await;
    let mut stood_by = false;
    loop {
        own_blobs.close(first);
        let next = state.wait_for(|snapshot| {
            started_at = started_at.min(system_time());
            let mut ahead = snapshot.schedule.slots.range(first..).map(|(_, info)| info);
            ahead.find(|it| it.start > started_at && it.builder.validator == me).cloned()
        });
        let info = next.await;
        first = info.slot.saturating_add(1);
        let (slot, named) = (info.slot, info.builder.address);
        let stands_by = !is_own(named, bound, state.read(|snapshot| snapshot.location.protocol));
        match (std::mem::replace(&mut stood_by, stands_by), stands_by) {
            (false, true) => {
                tracing::warn!(slot, %named, "standing by: the chain names another address")
            }
            (true, false) => {
                tracing::warn!(slot, %named, "taking over: the chain names this address")
            }
            _ => {}
        }
        if stands_by {
            continue;
        }
        if state.read(|snapshot| snapshot.not_given.contains(&slot)) {
            tracing::warn!(slot, "no blob, since the slot has not been given to this process");
            continue;
        }
        if !taken.add(&info) {
            tracing::warn!(slot = info.slot, "no blob, since an earlier run may have signed one");
            state.update(|snapshot| snapshot.taken_earlier = Some(info.slot));
            continue;
        }
        let start = slot_start(info.start, info.timing.notice(), system_time);
        _ = send_input(Input::Claim(info.clone()));
        save(&taken, &state).await;
        if has_rival(&machine, slot, &state) {
            continue;
        }
        own_blobs.open(slot);
        start.await;
        let given = own_blobs.close(first);
        // A slot that is announced after its deadline would only use up the payloads that wait.
        if system_time() < info.deadline() && !has_rival(&machine, slot, &state) {
            let bundle = || offers.next_blob(&info, Vec::new()).into();
            let input = match given {
                Some((bytes, grid)) => Input::CommittedBlob { bytes, grid },
                None => Input::Blob { slot, bytes: block_in_place(bundle) },
            };
            if send_input(input).is_err() {
                return;
            }
        }
    }
}

/// Whether the validators have by now shown that another process has claimed `slot`.
fn has_rival(machine: &Handle<Endpoint<Builder>>, slot: u64, state: &NodeState) -> bool {
    let answer = block_in_place(|| machine.ask(move |builder, _| builder.role().has_rival(slot)));
    if matches!(answer, Ok(true)) {
        tracing::warn!(slot, "no blob, since another run has claimed the slot");
        state.update(|snapshot| snapshot.taken_earlier = Some(slot));
    }
    answer.unwrap_or(true)
}

/// Saves what a builder has `taken` on, however long its disk fails. That shows in its health.
async fn save(taken: &Taken, state: &NodeState) {
    let note = |trouble| state.update(|snapshot| snapshot.builder_disk = trouble);
    loop {
        let taken = taken.clone();
        let mut saving = spawn_blocking(move || taken.save());
        let outcome = match timeout(HUNG_AFTER, &mut saving).await {
            Ok(outcome) => outcome,
            Err(_) => {
                note(Some(DiskError::Hung));
                saving.await
            }
        };
        let Err(error) = outcome.expect("saving does not panic") else { return note(None) };
        if state.read(|snapshot| snapshot.builder_disk.is_none()) {
            tracing::error!(%error, "cannot write in `data_dir`, and will not publish until that ends");
        }
        note(Some(error.into()));
        sleep(SAVE_AGAIN_AFTER).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_builder_knows_its_public_and_local_addresses_and_no_others() {
        let address = |text: &str| text.parse::<SocketAddr>().unwrap();
        let (bound, public) = (address("0.0.0.0:9300"), address("192.0.2.7:40000").into());
        let named = ["192.0.2.7:40000", "[::ffff:192.0.2.7]:40000", "127.0.0.1:9300"];
        assert_eq!(named.map(|text| is_own(address(text), bound, public)), [true; 3]);
        let others = ["192.0.2.8:40000", "127.0.0.1:9301"];
        assert_eq!(others.map(|text| is_own(address(text), bound, public)), [false; 2]);
        assert!(!is_own(address("127.0.0.2:9300"), address("127.0.0.1:9300"), public));
    }
}
