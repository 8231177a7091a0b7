//! Calls that go to one gateway after another, until one gives an answer that holds.
//!
//! Invariant: a payload is reported as never published only if every gateway says so.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::BLOB_BYTES_MAX;
use larkspur_rollup::bundle::Digest;
use larkspur_rollup::commitment::Commitment;
use larkspur_rollup::namespace::Namespace;
use larkspur_rollup::proof::Trusted;

use crate::error::ClientError;
use crate::follow::Following;
use crate::gateway::{ANSWER_BYTES_MAX, Gateway};
use crate::race::{Progress, Race};
use crate::verify::{self, Unproven, Verified};

/// After this long without an answer, a read goes to the next gateway too.
const READ_PATIENCE: Duration = Duration::from_secs(3);
/// The same for a put. By default a gateway has given it up by then, so two seldom publish it.
const PUT_PATIENCE: Duration = Duration::from_secs(70);

/// Some gateways of one chain. The one that last answered is asked first.
#[derive(Debug)]
pub struct Gateways {
    all: Vec<Gateway>,
    preferred: AtomicUsize,
}

impl Gateways {
    /// A client of `first` alone.
    pub fn new(first: Gateway) -> Self {
        Self { all: vec![first], preferred: 0.into() }
    }

    /// Adds a gateway to fail over to.
    pub fn or(mut self, next: Gateway) -> Self {
        self.all.push(next);
        self
    }

    /// Puts `payload`, and gives its generic commitment once it is confirmed. A put that fails may
    /// still be published, and is harmless to repeat.
    pub fn put(
        &self,
        payload: impl Into<Bytes>,
        namespace: Option<Namespace>,
    ) -> Result<Commitment, ClientError> {
        self.put_as(false, payload.into(), namespace)
    }

    /// The same, under its Keccak commitment.
    pub fn put_keccak(
        &self,
        payload: impl Into<Bytes>,
        namespace: Option<Namespace>,
    ) -> Result<Commitment, ClientError> {
        self.put_as(true, payload.into(), namespace)
    }

    /// The payload that `commitment` names, checked against its digest. One of over 128 MiB needs its generic commitment.
    pub fn get(&self, commitment: &Commitment) -> Result<Bytes, ClientError> {
        let path = format!("/get/{commitment}");
        let bytes_max = length_max(commitment);
        self.ask(
            READ_PATIENCE,
            move |gateway, progress| gateway.download(&path, bytes_max, progress),
            |gateway, bytes| {
                (Digest::of(&bytes) == commitment.digest())
                    .then_some(bytes)
                    .ok_or_else(|| gateway.wrong())
            },
        )
    }

    /// Fetches and checks the proof that `commitment` was published, given the facts of its slot.
    pub fn verify(
        &self,
        commitment: &Commitment,
        trusted: &Trusted,
    ) -> Result<Verified, ClientError> {
        self.prove(format!("/proof/{commitment}"), length_max(commitment), |json| {
            Verified::check(json, trusted, Some(commitment))
        })
    }

    /// All that the blob of `slot` lists in `namespace`, by a proof that none is left out.
    pub fn verify_listing(
        &self,
        namespace: Namespace,
        slot: u64,
        trusted: &Trusted,
    ) -> Result<Vec<Commitment>, ClientError> {
        self.prove(
            format!("/v1/namespaces/{namespace}/slots/{slot}/proof"),
            ANSWER_BYTES_MAX,
            |json| Ok(verify::parse(json)?.verify_listing(trusted, namespace, slot)?),
        )
    }

    /// The listing of `namespace` in every slot from `from` on, each once and in order.
    pub fn follow(&self, namespace: Namespace, from: u64) -> Following<'_> {
        Following::new(&self.all, namespace, from)
    }

    fn put_as(
        &self,
        is_keccak: bool,
        payload: Bytes,
        namespace: Option<Namespace>,
    ) -> Result<Commitment, ClientError> {
        let digest = Digest::of(&payload);
        let name =
            if is_keccak { format!("/{}", Commitment::Keccak(digest)) } else { String::new() };
        let query =
            namespace.map(|namespace| format!("?namespace={namespace}")).unwrap_or_default();
        let path = format!("/put{name}{query}");
        self.ask(
            PUT_PATIENCE,
            move |gateway, _| gateway.post(&path, payload.clone()),
            |gateway, answer| {
                let commitment = Commitment::from_bytes(&answer).ok();
                commitment
                    .filter(|commitment| commitment.digest() == digest)
                    .filter(|commitment| matches!(commitment, Commitment::Keccak(_)) == is_keccak)
                    .ok_or_else(|| gateway.wrong())
            },
        )
    }

    fn prove<T>(
        &self,
        path: String,
        payload_bytes_max: usize,
        check: impl Fn(&[u8]) -> Result<T, Unproven>,
    ) -> Result<T, ClientError> {
        // A proof has the payload and a few columns, in base64.
        let bytes_max = payload_bytes_max / 2 * 3;
        self.ask(
            READ_PATIENCE,
            move |gateway, progress| gateway.download(&path, bytes_max, progress),
            |_, json| Ok(check(&json)?),
        )
    }

    /// The first answer to `call` that passes `check`. A further gateway is called after each failure,
    /// and after each `patience` without an answer.
    fn ask<T>(
        &self,
        patience: Duration,
        call: impl Fn(&Gateway, &Progress) -> Result<Bytes, ClientError> + Send + Sync + 'static,
        check: impl Fn(&Gateway, Bytes) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (call, (sender, answers), mut errors) = (Arc::new(call), mpsc::channel(), Vec::new());
        let first = self.preferred.load(Ordering::Relaxed);
        let mut race = Race::new((first..self.all.len()).chain(0..first));
        let mut next = race.next(0);
        while errors.len() < self.all.len() {
            if let Some((index, progress)) = next.take() {
                let (gateway, call, sender) =
                    (self.all[index].clone(), call.clone(), sender.clone());
                std::thread::spawn(move || {
                    sender.send((index, call(&gateway, &progress), progress))
                });
            }
            let wait = race.wait(patience);
            let Ok((index, answer, progress)) = answers.recv_timeout(wait) else {
                if let Some(index) = race.end_stalled(wait) {
                    errors.push(self.all[index].unreachable("its answer has stalled".into()));
                }
                let pace = race.review();
                next = race.next(pace);
                continue;
            };
            match answer.and_then(|bytes| check(&self.all[index], bytes)) {
                Ok(checked) => {
                    self.preferred.store(index, Ordering::Relaxed);
                    return Ok(checked);
                }
                Err(error) if race.fail(index, &progress) => {
                    errors.push(error);
                    next = race.next(0);
                }
                Err(_) => {}
            }
        }
        Err(ClientError::least_final(errors))
    }
}

/// The most bytes that are read for the payload of `commitment`. No gateway's word raises that.
fn length_max(commitment: &Commitment) -> usize {
    match commitment {
        Commitment::Generic(place, _) => {
            place.bytes().len().clamp(ANSWER_BYTES_MAX, BLOB_BYTES_MAX)
        }
        Commitment::Keccak(_) => ANSWER_BYTES_MAX,
    }
}
