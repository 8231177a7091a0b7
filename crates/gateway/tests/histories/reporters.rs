//! The other hosts that a gateway asks how far the chain has got.

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain_view::progress::{Progress, furthest};
use larkspur_chain_view::snapshot::client_lag_max;
use larkspur_wire::{SLOT, Timing};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Bug;
use super::chain::Chain;

/// One such host.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reporter {
    /// How late it hears of slots and of decisions, or pretends to. It does not know that it is late.
    pub lag: Duration,
    /// How much later still it hears of decisions.
    pub decisions_lag: Duration,
    /// How many slots it adds to its report.
    pub ahead: u64,
    /// How long its answer takes.
    pub delay: Duration,
}

impl Reporter {
    pub async fn report(self, chain: &Chain) -> Option<Progress> {
        let heard_by = chain.now() - self.lag;
        let progress = {
            let truth = chain.truth();
            let timing = chain.network.timing;
            let begun_by = heard_by + timing.notice() - client_lag_max(timing);
            let begun = truth.slots.iter().rfind(|info| info.start <= begun_by)?.slot + self.ahead;
            let decided_by = heard_by - self.decisions_lag;
            let decided = truth.decisions.iter().rfind(|(_, at)| *at <= decided_by);
            Progress { begun, decided: decided.map(|(decision, _)| decision.info.slot) }
        };
        sleep(self.delay).await;
        Some(progress)
    }
}

/// One round among `reporters`.
pub async fn ask(chain: Arc<Chain>, reporters: Vec<Reporter>) -> Option<Progress> {
    let reports = reporters.into_iter().map(|reporter| reporter.report(&chain));
    if chain.bug == Some(Bug::FirstReportIsEnough) {
        return futures_util::future::select_all(reports.map(Box::pin)).await.0;
    }
    furthest(reports).await
}

/// The hosts of one round. An honest one, which is slow and as late as it may be, is up as a rule.
/// Others are behind and quick, or ahead, or hang. Where the gateway's `clock_is_right`, those that
/// are behind may be the only ones to answer, though they then know of no decision.
pub fn draw(rng: &mut StdRng, timing: Timing, clock_is_right: bool) -> Vec<Reporter> {
    let mut seconds = |choices: &[f64]| Duration::from_secs_f64(*choices.choose(rng).unwrap());
    let scale = timing.slot().div_duration_f64(SLOT);
    let honest = Reporter {
        lag: seconds(&[0.0, client_lag_max(timing).as_secs_f64() - 0.1]),
        decisions_lag: seconds(&[0.0, 8.0 * scale]),
        delay: seconds(&[0.02, 0.1, 2.9]),
        ahead: 0,
    };
    let behind = Reporter { lag: seconds(&[20.0, 40.0, 200.0]), ..Reporter::default() };
    let hung = Reporter { delay: 15 * SLOT, ..honest };
    match rng.random_range(0..20) {
        0 => vec![hung],
        1 if clock_is_right => vec![hung, Reporter { decisions_lag: 1000 * SLOT, ..behind }],
        2 => vec![honest, Reporter { ahead: 2, ..honest }],
        3 => vec![honest, hung],
        4..12 => vec![behind, honest],
        _ => vec![honest],
    }
}
