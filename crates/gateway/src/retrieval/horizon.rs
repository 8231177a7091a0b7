//! A get's *horizon*: the last slot that can hold a put which was confirmed before the get came.
//! The ledger must reach it before a 404. `journal/how-far-the-chain-has-got.md` has the argument.
//!
//! It is the last slot that had begun, by the furthest of the reports that hosts make after the get
//! came. A chain that decides minutes late would put every 404 off by as much. If its client says that
//! it is late, the horizon is the last slot that any host has seen decided, once each has had a slot's
//! length to hear of that.
//!
//! A report or the [pace](super::pace) may say that this gateway is behind, though its clock and its
//! client agree. A *challenge* settles that: the gateway puts a nonce after the get came. The slot that
//! has it was undecided then, so it is a horizon whoever lags or lies. It takes a slot or two, which is
//! too long to ask of every 404.
//!
//! Invariant: a horizon rests on another host's report, or on a challenge. This host's clocks and its
//! client can only put it further off.

use std::future::pending;
use std::time::Duration;

use larkspur_chain_view::progress::{Progress, Survey};
use larkspur_chain_view::snapshot::client_lag_max;
use larkspur_chain_view::state::NodeState;
use larkspur_runtime::watch;
use larkspur_wire::Time;
use tokio::time::{Instant, sleep, sleep_until};

use super::catalogue::Catalogue;
use super::clock::Clock;
use super::ledger::Ledger;

/// What one get has learnt of its horizon so far.
pub(super) struct Horizon<'a> {
    state: &'a NodeState,
    clock: &'a Clock,
    asked: Instant,
    /// The last slot that may have begun by this host's announcements, when the get came.
    own_begun: u64,
    /// No slot that this host's clock shows to have begun by then may be missing either. That
    /// covers a client that lags while every other host lies.
    own_time: Time,
    /// The same by the [pace](super::pace) of its announcements, if that is later.
    paced_time: Time,
    /// The round of reports that is being waited for.
    round: Option<u64>,
    first_report: Option<Progress>,
    /// The horizon on a chain that decides late.
    last_decided: Option<u64>,
    challenges: &'a Survey,
    challenge: Challenge,
}

/// How far a get's challenge has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Challenge {
    /// None is made: this host's own clock shows its client to be late, or the nonce was not published.
    Hopeless,
    /// None is needed so far.
    Idle,
    /// A report or the pace is well ahead of this host's client.
    Due,
    /// This round is being waited for.
    Pending(u64),
    /// This slot has the nonce.
    Met(u64),
}

impl<'a> Horizon<'a> {
    /// The horizon of a get that comes now. Nobody is asked until it is needed.
    pub fn new(ledger: &'a Ledger, clock: &'a Clock) -> Self {
        let state = &ledger.state;
        let (time_min, is_late) = {
            let pace = ledger.pace.lock();
            (pace.time_min(), pace.is_late(state.timing()))
        };
        let challenge = match state.read(|snapshot| snapshot.reported_progress(clock())) {
            None => Challenge::Hopeless,
            Some(_) if is_late => Challenge::Due,
            Some(_) => Challenge::Idle,
        };
        let own = state.read(|snapshot| snapshot.progress(clock()));
        Self {
            state,
            clock,
            asked: Instant::now(),
            own_begun: own.unwrap_or_default().begun,
            own_time: clock() + client_lag_max(state.timing()),
            paced_time: clock().max(time_min) + client_lag_max(state.timing()),
            round: None,
            first_report: None,
            last_decided: None,
            challenges: &ledger.challenges,
            challenge,
        }
    }

    /// Whether other hosts have been asked, and none has reported.
    pub fn is_unreported(&self) -> bool {
        self.round.is_some() && self.first_report.is_none()
    }

    fn begun(&self) -> Option<u64> {
        Some(self.first_report?.begun.max(self.own_begun))
    }

    /// The horizon, if it is known and the ledger in `catalogue` has got that far.
    pub fn reached(&self, catalogue: &Catalogue) -> Option<u64> {
        let head = *catalogue.recent.keys().next_back()?;
        let begun = self.begun().zip(catalogue.current_at(self.paced_time));
        let begun = begun.map(|(reported, by_own_clock)| reported.max(by_own_clock));
        let met = if let Challenge::Met(slot) = self.challenge { Some(slot) } else { None };
        [begun, self.last_decided, met].into_iter().flatten().find(|slot| *slot <= head)
    }

    /// Whether this gateway's client has announced all slots up to the horizon, so that only their
    /// decisions are awaited, or a challenge may yet give a nearer one.
    pub fn is_in_sight(&self) -> bool {
        !matches!(self.challenge, Challenge::Hopeless | Challenge::Idle)
            || self.state.read(|snapshot| {
                self.begun()
                    .is_some_and(|begun| snapshot.schedule.slots.range(begun..).next().is_some())
                    && snapshot.schedule.next_start_min > Some(self.own_time)
            })
    }

    /// Returns when more is known of the horizon, or of the ledger.
    pub async fn news(&mut self, catalogue: &mut watch::Receiver<Catalogue>) {
        if self.challenge == Challenge::Due {
            self.challenge = Challenge::Pending(self.challenges.next_round());
        }
        let (challenge, challenges) = (self.challenge, self.challenges);
        let outcome = async {
            let Challenge::Pending(round) = challenge else { return pending().await };
            challenges.outcome(round).await
        };
        tokio::select! {
            biased;
            met = outcome => {
                self.challenge = met.map_or(Challenge::Hopeless, |met| Challenge::Met(met.begun));
            }
            () = self.learn() => {}
            changed = catalogue.changed() => changed.expect("the ledger is a sender"),
        }
    }

    /// Returns when more is known of the horizon. It loses nothing if it is cancelled.
    async fn learn(&mut self) {
        let Some(first) = self.first_report else {
            let report = self.report().await;
            let own = self.state.read(|snapshot| snapshot.progress((self.clock)()));
            let own = own.unwrap_or_default().begun;
            if self.challenge == Challenge::Idle && report.begun > own.saturating_add(1) {
                self.challenge = Challenge::Due;
            }
            self.first_report = Some(report);
            return;
        };
        if self.last_decided.is_some() {
            return pending().await;
        }
        // A host that reports may pass a decision on up to a slot later than another gateway's client.
        sleep_until(self.asked + self.state.timing().slot()).await;
        loop {
            let own = self.state.read(|snapshot| {
                let declared = snapshot.finality.declared_since(self.asked, self.own_time)?;
                Some(snapshot.reported_progress((self.clock)())?.decided.max(Some(declared)))
            });
            if let Some(own) = own {
                let theirs = self.report().await.decided;
                if theirs.is_some() || self.is_declared_past_the_reports() {
                    let declared = self.declared(self.own_time);
                    self.last_decided = theirs.max(first.decided).max(own).max(declared);
                    return;
                }
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn declared(&self, time: Time) -> Option<u64> {
        self.state.read(|snapshot| snapshot.finality.declared_since(self.asked, time))
    }

    /// Whether the client's latest call speaks of a time after the start of a slot that, by the reports,
    /// had not begun when the get came. It then needs no host that is told of decisions to bear it out.
    fn is_declared_past_the_reports(&self) -> bool {
        let next_start = self.state.read(|snapshot| {
            Some(snapshot.schedule.slots.range(self.begun()?.checked_add(1)?..).next()?.1.start)
        });
        next_start.and_then(|start| self.declared(start.max(self.own_time))).is_some()
    }

    /// The outcome of the first round from now on in which a host reports.
    async fn report(&mut self) -> Progress {
        loop {
            let round = *self.round.get_or_insert_with(|| self.state.survey.next_round());
            let outcome = self.state.survey.outcome(round).await;
            self.round = None;
            if let Some(progress) = outcome {
                return progress;
            }
        }
    }
}
