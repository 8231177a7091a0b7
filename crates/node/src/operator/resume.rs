//! Taking up a confirmation that a restart has interrupted.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_chain_view::snapshot::Snapshot;
use larkspur_chain_view::state::NodeState;
use larkspur_protocol::{Confirm, Input};
use larkspur_runtime::InputSender;
use larkspur_wire::{Ground, Validator, Verdict};

/// How many of the newest verdicts may have had a confirmation pending. One that is still coming at its
/// slot's end can take three minutes more.
const VERDICTS_RESUMED: usize = 20;

/// Whether more slots have followed `slot` than `retention` has room for. A blob is deleted only two
/// slots after that. The verdicts count too, since a client that lags has yet to name their slots.
fn is_custody_over(snapshot: &Snapshot, slot: u64, retention: Duration) -> bool {
    let known = snapshot.schedule.slots.keys().chain(snapshot.log.verdicts.keys());
    let later: BTreeSet<_> = known.filter(|&&it| it > slot).collect();
    later.len() > snapshot.schedule.timing.slots_in(retention)
}

/// Starts again the confirmations that this node may have been busy with when it last stopped.
/// Otherwise a node that was fooled and then restarted would never raise the alarm. No record says
/// which had ended, so an "unconfirmed" may be repeated. A blob that is missing after its
/// `retention` may have been confirmed and deleted, and is left alone.
pub(super) async fn resume_confirmation(
    me: Validator,
    when: Confirm,
    retention: Duration,
    state: NodeState,
    send_input: InputSender,
) {
    state.wait_for(|snapshot| snapshot.schedule.first_slot_after_join).await;
    let resume = async |verdict: Verdict| {
        // A client that lags names the slot only after the join, or never.
        let slot = verdict.slot;
        let is_member =
            state.wait_for(|it| Some(it.schedule.slots.get(&slot)?.committee.contains(&me))).await;
        let was_due = match when {
            Confirm::Never => false,
            Confirm::AsNeeded => is_member && verdict.ground() == Some(Ground::Silence),
            Confirm::Always => verdict.is_available(),
        };
        let is_lacking = |it: &Snapshot| {
            !it.confirmations.contains_key(&slot)
                && !it.listed_blobs.contains(&slot)
                && !is_custody_over(it, slot, retention)
        };
        if was_due && state.read(is_lacking) {
            _ = send_input(Input::Confirm { slot });
        }
    };
    let newest: Vec<_> =
        state.read(|it| it.log.verdicts.values().rev().take(VERDICTS_RESUMED).cloned().collect());
    join_all(newest.into_iter().map(resume)).await;
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use futures_util::FutureExt;
    use larkspur_chain_view::testing;
    use larkspur_grid::Commitment;
    use larkspur_protocol::BlobLabel;
    use larkspur_runtime::Observer;
    use larkspur_wire::{HeaderId, Heard, RETENTION, Reason, SLOT, SlotInfo, SyncedVerdict, Time};

    use super::*;

    const HEADER: HeaderId = HeaderId([7; 32]);
    const MEMBER: Validator = Validator(1);

    /// Whether `me` starts to confirm slot 5 after a restart, if it had passed that on `ground`.
    async fn resumes(me: Validator, when: Confirm, ground: Ground, is_held: bool) -> bool {
        resumes_after(true, (me, when), ground, is_held).await
    }

    /// The same, if the slot `is_in_join`, or else is announced just after it.
    #[expect(clippy::disallowed_methods, reason = "this stands in for the verdict log")]
    async fn resumes_after(
        is_in_join: bool,
        (me, when): (Validator, Confirm),
        ground: Ground,
        is_held: bool,
    ) -> bool {
        let (mut state, reason) = (NodeState::default(), Reason::Available(ground));
        let (header, missing, heard) = (Some(HEADER), Vec::new(), Heard::default());
        let verdict = Verdict { slot: 5, header, signed_header: None, reason, missing, heard };
        state.restore_verdicts(Ok(vec![SyncedVerdict::after_sync(verdict)]));
        let commitment = Commitment::from_bytes(&[0; Commitment::BYTES]);
        let label = Some(BlobLabel { header: HEADER, commitment });
        state.restore_confirmations(Ok(is_held.then_some((5, label)).into_iter().collect()));
        let info = SlotInfo { committee: vec![MEMBER], ..testing::slot(5, Time(0)) };
        let info = Arc::new(info);
        state.input(Time(0), &Input::Joined(Vec::from_iter(is_in_join.then(|| info.clone()))));

        let (sender, sent) = mpsc::channel();
        let send_input = move |input| sender.send(input).map_err(|_| unreachable!());
        let resuming =
            resume_confirmation(me, when, RETENTION, state.clone(), Arc::new(send_input));
        tokio::join!(biased; resuming, async { state.input(Time(0), &Input::Slot(info)) });
        matches!(sent.try_recv(), Ok(Input::Confirm { slot: 5 }))
    }

    #[tokio::test]
    async fn a_confirmation_is_resumed_if_its_slot_is_announced_only_after_the_join() {
        assert!(resumes_after(false, (MEMBER, Confirm::AsNeeded), Ground::Silence, false).await);
    }

    /// Slots 5 and 7 were passed by silence, and the client never names slot 6.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "this stands in for the verdict log")]
    fn a_confirmation_is_resumed_although_later_slots_have_verdicts() {
        let mut state = NodeState::default();
        let verdicts = (5..20).map(|slot| {
            let ground = if [5, 7].contains(&slot) { Ground::Silence } else { Ground::Counted };
            let (header, missing, heard) = (Some(HEADER), Vec::new(), Heard::default());
            let reason = Reason::Available(ground);
            SyncedVerdict::after_sync(Verdict {
                slot,
                header,
                signed_header: None,
                reason,
                missing,
                heard,
            })
        });
        state.restore_verdicts(Ok(verdicts.collect()));
        let info =
            |slot| Arc::new(SlotInfo { committee: vec![MEMBER], ..testing::slot(slot, Time(0)) });
        state.input(Time(0), &Input::Joined((5..20).filter(|&it| it != 6).map(info).collect()));

        let (sender, sent) = mpsc::channel();
        let send_input = move |input| sender.send(input).map_err(|_| unreachable!());
        resume_confirmation(MEMBER, Confirm::AsNeeded, RETENTION, state, Arc::new(send_input))
            .now_or_never();
        let sent: Vec<_> = sent.try_iter().collect();
        assert!(matches!(sent[..], [Input::Confirm { slot: 7 }, Input::Confirm { slot: 5 }]));
    }

    /// It has verdicts on slots 5 to 14, and keeps blobs for 24 s. Its client lags, is level, or is ahead.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "this stands in for the verdict log")]
    fn no_confirmation_is_resumed_once_its_custody_is_over() {
        for (named, due) in [(5..8, &[][..]), (5..15, &[14, 13, 12]), (5..17, &[14])] {
            let mut state = NodeState::default();
            let verdicts = (5..15).map(|slot| {
                let (header, missing, heard) = (Some(HEADER), Vec::new(), Heard::default());
                let reason = Reason::Available(Ground::Counted);
                SyncedVerdict::after_sync(Verdict {
                    slot,
                    header,
                    signed_header: None,
                    reason,
                    missing,
                    heard,
                })
            });
            state.restore_verdicts(Ok(verdicts.collect()));
            let slots = named.map(|slot| Arc::new(testing::slot(slot, Time(0))));
            state.input(Time(0), &Input::Joined(slots.collect()));

            let (sender, sent) = mpsc::channel();
            let send_input = Arc::new(move |input| sender.send(input).map_err(|_| unreachable!()));
            resume_confirmation(MEMBER, Confirm::Always, 2 * SLOT, state, send_input)
                .now_or_never();
            let slot = |input| if let Input::Confirm { slot } = input { Some(slot) } else { None };
            assert_eq!(sent.try_iter().filter_map(slot).collect::<Vec<_>>(), due);
        }
    }

    #[tokio::test]
    async fn a_restart_does_not_spare_a_member_the_check_of_its_silence() {
        assert!(resumes(MEMBER, Confirm::AsNeeded, Ground::Silence, false).await);
        assert!(!resumes(MEMBER, Confirm::AsNeeded, Ground::Silence, true).await);
        assert!(!resumes(MEMBER, Confirm::AsNeeded, Ground::Counted, false).await);
        assert!(!resumes(MEMBER, Confirm::Never, Ground::Silence, false).await);
        assert!(!resumes(Validator(2), Confirm::AsNeeded, Ground::Silence, false).await);
        assert!(resumes(Validator(2), Confirm::Always, Ground::Counted, false).await);
    }
}
