//! Whom a gateway asks how far the chain has got: all of `gateway.nodes` and of its boot nodes, and
//! the validators if none of those reports.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use discv5::Enr;
use futures_util::FutureExt;
use larkspur_chain_view::progress::{Progress, furthest};
use larkspur_chain_view::state::NodeState;
use larkspur_discovery::Service;
use larkspur_runtime::{system_time, tasks};
use larkspur_text::secret::SecretUrl;
use larkspur_wire::{Identity, Network};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::config::{Chain, Config};
use crate::api::Client;

/// How often a trouble that lasts is logged again.
const WARN_EVERY: Duration = Duration::from_secs(60);

struct Hosts {
    network: Network,
    me: Identity,
    state: NodeState,
    nodes: Vec<SecretUrl>,
    /// Discovery's service, if it runs, and the boot nodes other than this one.
    discovery: Option<(Arc<Service>, Vec<Enr>)>,
    warned: Mutex<Option<Instant>>,
}

/// Starts to serve the rounds that the gateway `me` wants.
pub(super) fn start(
    config: &Config,
    me: Identity,
    state: &NodeState,
    discovery: Option<(Arc<Service>, Vec<Enr>)>,
) {
    let (survey, state) = (state.survey.clone(), state.clone());
    // A development chain tells its members itself, so none of them is behind another.
    if let Chain::Dev(_) = config.chain {
        let own = move || state.read(|snapshot| snapshot.reported_progress(system_time()));
        tasks::spawn(survey.serve(move || std::future::ready(own())));
        return;
    }
    let (network, nodes) = (config.network.into(), config.gateway.nodes.clone());
    if nodes.is_empty() && discovery.is_none() {
        tracing::warn!("with no `gateway.nodes` to report on the chain, this gateway gives no 404");
    }
    let hosts = Hosts { network, me, state, nodes, discovery, warned: Mutex::default() };
    tasks::spawn(async move { survey.serve(|| hosts.ask()).await });
}

impl Hosts {
    async fn ask(&self) -> Option<Progress> {
        let named = self.nodes.iter().enumerate().map(|(number, url)| {
            let (url, chain, own) = (url.clone(), self.network.chain, self.me.key);
            let ask = move || Client::new(url.expose(), None, None).ok()?.progress(&chain, &own);
            let report = spawn_blocking(ask).map(|report| report.expect("asking does not panic"));
            report.map(move |report| self.compare("gateway.nodes", number, report?)).boxed()
        });
        let boot = self.discovery.iter().flat_map(|(service, boot)| {
            boot.iter().enumerate().map(move |(number, record)| {
                let report = service.report_of(record, &self.network.chain, None);
                report.map(move |report| self.compare("discovery.boot", number, report?)).boxed()
            })
        });
        let reports = Vec::from_iter(named.chain(boot));
        let report = match furthest(reports).await {
            None => self.ask_validators().await,
            report => report,
        };
        if report.is_none() {
            self.warn(|| "no other host reports on the chain, so gets have no 404".into());
        }
        report
    }

    async fn ask_validators(&self) -> Option<Progress> {
        let (service, _) = self.discovery.as_ref()?;
        self.state.wait_until_idle().await;
        let (set, peers) = self
            .state
            .read(|snapshot| (snapshot.schedule.latest_set().cloned(), snapshot.peers.clone()));
        service.report_of_set(&self.network, (&*set?, self.me.validator), &peers).await
    }

    /// Passes `report` on. If it is well ahead of this gateway, the log says whose it is, since that
    /// host may be wrong and would then hold up every 404.
    fn compare(&self, setting: &str, number: usize, report: Progress) -> Option<Progress> {
        let own = self.state.read(|snapshot| snapshot.schedule.slots.keys().next_back().copied());
        let theirs = report.begun.max(report.decided.unwrap_or(0));
        if let Some(own) = own.filter(|own| own + 1 < theirs) {
            self.warn(|| {
                format!(
                    "404s wait for slot {theirs}, which `{setting}[{number}]` reports; the consensus \
                     client has announced only slot {own}, so one of the two is wrong"
                )
            });
        }
        Some(report)
    }

    fn warn(&self, message: impl FnOnce() -> String) {
        let mut warned = self.warned.lock().unwrap_or_else(PoisonError::into_inner);
        if warned.is_none_or(|warned| warned.elapsed() >= WARN_EVERY) {
            *warned = Some(Instant::now());
            tracing::warn!("{}", message());
        }
    }
}
