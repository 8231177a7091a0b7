//! How far the chain has got, by other hosts' reports. A gateway needs that before a 404, because
//! it cannot tell by itself that its consensus client is behind.
//!
//! Invariants:
//! - A round that a get is given began after that get asked for one. Rounds are numbered, so this
//!   holds through any pause or step of a clock, and no report outlives its round.
//! - A report can only raise the outcome of a round, and a round waits for every host. So a host that
//!   is behind hides nothing that another one reports, whichever answers first.

use std::time::Duration;

use futures_util::future::join_all;
use larkspur_runtime::watch;
use tokio::time::{sleep, timeout};

/// How long a round waits for a host.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause after a round, however many gets are waiting: if it had a report, and if it had none.
const ROUND_GAP: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));

/// One host's report on the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The last slot that may have begun. No later one can have a blob yet.
    pub begun: u64,
    /// The last slot whose decision the host has.
    pub decided: Option<u64>,
}

impl Progress {
    /// As far as either report goes.
    pub fn or_further(self, other: Self) -> Self {
        Self { begun: self.begun.max(other.begun), decided: self.decided.max(other.decided) }
    }
}

/// The furthest of the `reports` that come in time, if any does.
pub async fn furthest(
    reports: impl IntoIterator<Item: Future<Output = Option<Progress>>>,
) -> Option<Progress> {
    let reports = join_all(reports.into_iter().map(|report| timeout(REPORT_TIMEOUT, report))).await;
    reports.into_iter().flatten().flatten().reduce(Progress::or_further)
}

/// The rounds in which other hosts are asked. All gets that wait for the next one share it.
#[derive(Clone, Debug)]
pub struct Survey(watch::Sender<Rounds>);

#[derive(Debug, Default)]
struct Rounds {
    wanted: u64,
    begun: u64,
    ended: u64,
    outcome: Option<Progress>,
}

impl Default for Survey {
    fn default() -> Self {
        Self(watch::Sender::new(Rounds::default()))
    }
}

impl Survey {
    /// Asks for a round that has yet to begin, and gives its number.
    pub fn next_round(&self) -> u64 {
        let mut number = 0;
        self.0.send_modify(|rounds| (rounds.wanted, number) = (rounds.begun + 1, rounds.begun + 1));
        number
    }

    /// The outcome of round `number`, or of a later one.
    pub async fn outcome(&self, number: u64) -> Option<Progress> {
        self.wait_until(|rounds| rounds.ended >= number).await;
        self.0.borrow().outcome
    }

    /// For ever, runs each round that is wanted by calling `ask`.
    pub async fn serve<F: Future<Output = Option<Progress>>>(self, mut ask: impl FnMut() -> F) {
        loop {
            self.wait_until(|rounds| rounds.wanted > rounds.begun).await;
            self.0.send_modify(|rounds| rounds.begun += 1);
            let outcome = ask().await;
            self.0.send_modify(|rounds| (rounds.ended, rounds.outcome) = (rounds.begun, outcome));
            sleep(if outcome.is_some() { ROUND_GAP.0 } else { ROUND_GAP.1 }).await;
        }
    }

    async fn wait_until(&self, is_so: impl Fn(&Rounds) -> bool) {
        let mut rounds = self.0.subscribe();
        while !is_so(&rounds.borrow_and_update()) {
            rounds.changed().await.expect("this survey is a sender");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(begun: u64) -> Option<Progress> {
        Some(Progress { begun, decided: None })
    }

    async fn after(delay_ms: u64, report: Option<Progress>) -> Option<Progress> {
        sleep(Duration::from_millis(delay_ms)).await;
        report
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_gives_the_furthest_report_and_outlasts_a_host_that_hangs() {
        let hosts = [after(10, at(5)), after(900, at(7)), after(20, None), after(180_000, at(9))];
        assert_eq!(timeout(2 * REPORT_TIMEOUT, furthest(hosts)).await, Ok(at(7)));
        assert_eq!(furthest([after(20, None)]).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_that_began_before_a_get_came_does_not_speak_for_it() {
        let (survey, mut reports) = (Survey::default(), [at(1), None, at(3)].into_iter());
        larkspur_runtime::tasks::errand(
            survey.clone().serve(move || after(1000, reports.next().flatten())),
        );
        let first = survey.next_round();
        sleep(Duration::from_millis(500)).await;
        let second = survey.next_round();
        assert_eq!(tokio::join!(survey.outcome(first), survey.outcome(second)), (at(1), None));
    }

    #[tokio::test(start_paused = true)]
    async fn a_report_that_was_ahead_is_forgotten_once_its_host_has_gone() {
        let (survey, mut reports) = (Survey::default(), [at(50), at(2)].into_iter());
        larkspur_runtime::tasks::errand(
            survey.clone().serve(move || after(10, reports.next().flatten())),
        );
        assert_eq!(survey.outcome(survey.next_round()).await, at(50));
        assert_eq!(survey.outcome(survey.next_round()).await, at(2));
    }
}
