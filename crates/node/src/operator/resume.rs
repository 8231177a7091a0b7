//! Taking up a confirmation that a restart has interrupted.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use larkspur_chain_view::snapshot::Snapshot;
use larkspur_chain_view::state::NodeState;
use larkspur_protocol::Input;
use larkspur_runtime::InputSender;
use larkspur_wire::Verdict;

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

/// Starts again the confirmations that a node with `confirm = "always"` may have been busy with when it last
/// stopped. Otherwise a restart would keep it from raising the alarm. No record says
/// which had ended, so an "unconfirmed" may be repeated. A blob that is missing after its
/// `retention` may have been confirmed and deleted, and is left alone.
pub(super) async fn resume_confirmation(
    retention: Duration,
    state: NodeState,
    send_input: InputSender,
) {
    state.wait_for(|snapshot| snapshot.schedule.first_slot_after_join).await;
    let resume = async |verdict: Verdict| {
        // A client that lags names the slot only after the join, or never.
        let slot = verdict.slot;
        state.wait_for(|snapshot| snapshot.schedule.slots.contains_key(&slot).then_some(())).await;
        let is_lacking = |it: &Snapshot| {
            !it.confirmations.contains_key(&slot)
                && !it.listed_blobs.contains(&slot)
                && !is_custody_over(it, slot, retention)
        };
        if verdict.is_available() && state.read(is_lacking) {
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
    use larkspur_wire::{Ground, HeaderId, Heard, RETENTION, Reason, SLOT, SyncedVerdict, Time};

    use super::*;

    const HEADER: HeaderId = HeaderId([7; 32]);
    const COUNTED: Reason = Reason::Available(Ground::Counted);

    /// Whether a node starts to confirm slot 5 after a restart, if it had decided that for `reason`. The
    /// slot `is_in_join`, or else is announced just after it.
    #[expect(clippy::disallowed_methods, reason = "this stands in for the verdict log")]
    async fn resumes(is_in_join: bool, reason: Reason, is_held: bool) -> bool {
        let mut state = NodeState::default();
        let (header, missing, heard) = (Some(HEADER), Vec::new(), Heard::default());
        let verdict = Verdict { slot: 5, header, signed_header: None, reason, missing, heard };
        state.restore_verdicts(Ok(vec![SyncedVerdict::after_sync(verdict)]));
        let commitment = Commitment::from_bytes(&[0; Commitment::BYTES]);
        let label = Some(BlobLabel { header: HEADER, commitment });
        state.restore_confirmations(Ok(is_held.then_some((5, label)).into_iter().collect()));
        let info = Arc::new(testing::slot(5, Time(0)));
        state.input(Time(0), &Input::Joined(Vec::from_iter(is_in_join.then(|| info.clone()))));

        let (sender, sent) = mpsc::channel();
        let send_input = move |input| sender.send(input).map_err(|_| unreachable!());
        let resuming = resume_confirmation(RETENTION, state.clone(), Arc::new(send_input));
        tokio::join!(biased; resuming, async { state.input(Time(0), &Input::Slot(info)) });
        matches!(sent.try_recv(), Ok(Input::Confirm { slot: 5 }))
    }

    #[tokio::test]
    async fn a_confirmation_is_resumed_if_its_slot_is_announced_only_after_the_join() {
        assert!(resumes(false, COUNTED, false).await);
    }

    /// Slots 5 to 7 were passed, and the client never names slot 6.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "this stands in for the verdict log")]
    fn a_confirmation_is_resumed_although_later_slots_have_verdicts() {
        let mut state = NodeState::default();
        let verdicts = (5..20).map(|slot| {
            let (header, missing, heard) = (Some(HEADER), Vec::new(), Heard::default());
            let reason = if slot < 8 { COUNTED } else { Reason::NoHeader };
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
        let info = |slot| Arc::new(testing::slot(slot, Time(0)));
        state.input(Time(0), &Input::Joined((5..20).filter(|&it| it != 6).map(info).collect()));

        let (sender, sent) = mpsc::channel();
        let send_input = move |input| sender.send(input).map_err(|_| unreachable!());
        resume_confirmation(RETENTION, state, Arc::new(send_input)).now_or_never();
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
            resume_confirmation(2 * SLOT, state, send_input).now_or_never();
            let slot = |input| if let Input::Confirm { slot } = input { Some(slot) } else { None };
            assert_eq!(sent.try_iter().filter_map(slot).collect::<Vec<_>>(), due);
        }
    }

    #[tokio::test]
    async fn only_an_available_without_its_blob_is_resumed() {
        assert!(resumes(true, COUNTED, false).await);
        assert!(!resumes(true, COUNTED, true).await);
        assert!(!resumes(true, Reason::Unproven, false).await);
    }
}
