//! What a gateway says of what it lacks: a certificate that only a source can have, or earlier decisions.

use std::net::TcpListener;
use std::ops::Range;
use std::path::Path;

use async_trait::async_trait;
use larkspur_gateway::Gateway;
use larkspur_gateway::offer::OfferPorts;
use larkspur_gateway::retrieval::archive::Archive;
use larkspur_gateway::retrieval::custodians::{Custodians, ReadClass, Unread};
use larkspur_gateway::retrieval::ledger::Ledger;
use larkspur_gateway::retrieval::sources::Sources;
use larkspur_objects::location;
use larkspur_protocol::Retrieved;
use larkspur_wire::Decision;
use tokio::time::sleep;

use super::*;

struct NoCustodians;

#[async_trait]
impl Custodians for NoCustodians {
    async fn read(&self, _: ReadClass, _: &Decision, _: Range<usize>) -> Result<Retrieved, Unread> {
        unreachable!("a certificate is in no blob")
    }
}

/// The collector of a gateway that has its archive in `folder`, and the sources in the JSON array `urls`.
async fn collector(desk: Arc<Desk>, folder: &Path, urls: &str) -> Arc<Collector> {
    let store = location::open(folder.to_str().unwrap(), "data".as_ref()).unwrap();
    let sources = Sources::new(&from_json::<Vec<_>>(urls.as_bytes()).unwrap()).unwrap();
    let archive = Archive::new(store, desk.network);
    archive.name_if_new().await.unwrap();
    let ledger = Ledger::new(archive, desk.state.clone(), Arc::new(NoCustodians), 16)
        .with_sources(sources, 0);
    let (builders, clock) = (Arc::new(OfferPorts::new(&[1; 32])), Arc::new(system_time));
    let gateway =
        Gateway::new(desk.network, ledger, builders, clock, false, Duration::from_mins(1));
    Collector::new(desk, gateway.into())
}

/// A relay seldom asks again for a root that is `Missed`.
#[tokio::test(start_paused = true)]
async fn a_source_that_is_down_for_a_day_is_waited_for() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!(r#"["http://{}"]"#, silent.local_addr().unwrap());
    for (urls, lacking) in [("[]", Lacking::Missed), (&url, Lacking::Sources)] {
        let (desk, folder) = (desk(), tempfile::tempdir().unwrap());
        desk.name_term(term(0, 0)).await.unwrap();
        for slot in 0..1000 {
            desk.state.decide(&testing::decision(slot, slot.checked_sub(1), Some(1))).unwrap();
        }
        let collector = collector(desk, folder.path(), urls).await;
        for minutes in (0..24 * 60).step_by(20) {
            let answer = collector.certificate(7).await;
            assert_eq!(answer.err(), Some(lacking), "after {minutes} minutes");
            sleep(Duration::from_mins(20)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_term_is_young_until_decisions_show_otherwise() {
    for (decided, is_young) in
        [(1010..1012, true), (990..1140, true), (990..1160, false), (1010..1170, false)]
    {
        let (desk, folder) = (desk(), tempfile::tempdir().unwrap());
        let term = desk.name_term(term(1, 1000)).await.unwrap().unwrap().term;
        for slot in decided.clone() {
            desk.state.decide(&testing::decision(slot, Some(slot - 1), Some(1))).unwrap();
        }
        assert_eq!(
            collector(desk, folder.path(), "[]").await.is_young(&term),
            is_young,
            "{decided:?}"
        );
    }
}
