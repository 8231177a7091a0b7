//! What reaches a few nodes in the simulator, and when.

use std::fs;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::Hash;
use larkspur_lab::population::{LabTime, Population, Who};
use larkspur_lab::sim;
use larkspur_protocol::{Counters, Input, Machine, Output, Work};
use larkspur_wire::{Keys, PublicKey, SecretKey, Signature, Time, Timing};

use crate::Result;

/// One datagram's arrival.
pub struct Arrival {
    /// In lab time.
    pub at: Duration,
    pub from: Who,
    pub to: u32,
    pub bytes: Bytes,
}

/// Simulates `population`, and gives the arrivals at `nodes` in order of time.
pub fn write(population: Population, nodes: &[u32]) -> Result<Vec<Arrival>> {
    eprintln!("simulating {} slots", population.scenario().slots);
    let ((arrivals, noted), nodes) = (mpsc::channel(), nodes.to_vec());
    let tamper = move |who: Who, inner| -> Box<dyn Machine> {
        match who.node().filter(|node| nodes.contains(node)) {
            Some(node) => Box::new(Tapped { inner, node, arrivals: arrivals.clone() }),
            None => inner,
        }
    };
    let keys = |seed: &_| Arc::new(Signing(SecretKey::from_seed(seed))) as Arc<dyn Keys>;
    let options =
        sim::Options { tamper: Some(Arc::new(tamper)), keys: Some(keys), ..Default::default() };
    let folder = tempfile::tempdir()?;
    let finished = sim::run(population, &options, folder.path(), |_| ControlFlow::Continue(()))?;
    let charged = finished.node_cpu_per_slot.unwrap_or_default();
    eprintln!("the simulator charged an honest node {} ms a slot", charged.as_millis());
    let mut script: Vec<_> = noted.try_iter().collect();
    script.sort_by_key(|arrival| arrival.at);
    Ok(script)
}

/// The script in the file at `path`. If there is none, it is the one from `simulate`, and is saved.
pub fn kept_in(
    path: &Path,
    simulate: impl FnOnce() -> Result<Vec<Arrival>>,
) -> Result<Vec<Arrival>> {
    if !path.exists() {
        let rows = simulate()?.into_iter().map(|it| (it.at, it.from, it.to, it.bytes.to_vec()));
        fs::write(path, serde_json::to_vec(&rows.collect::<Vec<_>>())?)?;
    }
    let rows: Vec<(Duration, Who, u32, Vec<u8>)> = serde_json::from_slice(&fs::read(path)?)?;
    let arrival = |(at, from, to, bytes)| Arrival { at, from, to, bytes: Bytes::from(bytes) };
    Ok(rows.into_iter().map(arrival).collect())
}

struct Tapped {
    inner: Box<dyn Machine>,
    node: u32,
    arrivals: Sender<Arrival>,
}

impl Tapped {
    fn note(&self, now: Time, from: SocketAddr, bytes: &Bytes) {
        let at = now.since(sim::GENESIS - Timing::DEFAULT.slot_start(0));
        if let Some(from @ (Who::Node(_) | Who::Builder(_))) = sim::owner(from) {
            _ = self.arrivals.send(Arrival { at, from, to: self.node, bytes: bytes.clone() });
        }
    }
}

impl Machine for Tapped {
    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Datagram { from, bytes, .. } = &input {
            self.note(now, *from, bytes);
        }
        self.inner.handle(now, input);
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        self.inner.poll(now)
    }

    fn wake_at(&self) -> Option<Time> {
        self.inner.wake_at()
    }

    fn take_work(&mut self) -> Work {
        self.inner.take_work()
    }

    fn counters(&self) -> &Counters {
        self.inner.counters()
    }
}

/// Keys whose IDs and signatures are real, so that a real node has the same bands and accepts the
/// same pieces. Their millions of agreements are not, so MACs have to be made again.
struct Signing(SecretKey);

impl Keys for Signing {
    fn public(&self) -> PublicKey {
        self.0.public()
    }

    fn sign(&self, digest: &Hash) -> Signature {
        self.0.sign(digest)
    }

    fn verify(&self, signer: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        self.0.verify(signer, digest, signature)
    }

    fn shared(&self, peer: &PublicKey) -> Option<Hash> {
        let own = self.public();
        Some(std::array::from_fn(|index| own.0[index] ^ peer.0[index]))
    }
}
