//! The answers to a batch poster. A store is a put, and then a wait for the signers and for the relay.

use std::time::Duration;

use bytes::Bytes;
use larkspur_gateway::{Client, PutRefusal};
use larkspur_http::budget::Allowance;
use larkspur_http::ration::Claim;
use larkspur_settlement::NitroCertificate;
use larkspur_text::json::Data;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::backend::Backend;
use crate::calls::Write;
use crate::ethereum::{Tag, unix_s};
use crate::failure::Failure;
use crate::rollup::Rollup;
use crate::settlement::Settlement;
use crate::streams::Streams;

/// By default Nitro's batches have at most this length before they are compressed.
const BATCH_BYTES_MAX: usize = 16 << 20;
/// How long batches are kept short after a builder had no room for one.
const SHORT_FOR: Duration = Duration::from_mins(2);
/// The most that Nitro adds to a batch after it has checked its length: a byte, and the end of Brotli's stream.
const OVERHEAD_BYTES: usize = 256;
/// The signers count as halted if a slot has no certificate after so many more.
const CERTIFIED_WITHIN_SLOTS: u32 = 10;
/// How long a root may take to be relayed.
const RELAYED_WITHIN: Duration = Duration::from_mins(5);
/// How long it may then take to become final, which Ethereum does in 13 to 19 minutes.
const SETTLED_WITHIN: Duration = Duration::from_mins(25);
const POLL_EVERY: Duration = Duration::from_secs(1);

/// Nitro's replay reads 32 bytes at a time until it gets fewer, and its prover refuses a read that gives none.
const UNPROVABLE: Failure =
    Failure::Fallback("Nitro cannot prove a batch whose length is a multiple of 32");

pub(crate) struct Writer {
    /// The length of the longest batch.
    pub bytes_max: usize,
    /// A lower limit, and when it ends.
    shortened: Mutex<(usize, Instant)>,
    streams: Streams,
    slot: Duration,
}

impl Writer {
    /// A writer on a network with these limits on a payload, and this length of a `slot`.
    pub fn new(payload_bytes_max: usize, slot: Duration, streams: Option<Allowance>) -> Self {
        let bytes_max = payload_bytes_max.min(BATCH_BYTES_MAX);
        let shortened = Mutex::new((bytes_max, Instant::now()));
        Self { bytes_max, shortened, streams: Streams::new(bytes_max, streams), slot }
    }

    pub async fn answer(
        &self,
        backend: &impl Backend,
        rollup: &Rollup,
        client: &Client,
        write: Write,
        mut held: Option<Claim>,
    ) -> Result<Value, Failure> {
        let batch = match write {
            Write::MaxSize => return Ok(json!({ "maxSize": self.bytes_max_for(client) })),
            Write::Start(start) if start.total_bytes > self.bytes_max as u64 => {
                return Err(self.refuse_length(start.total_bytes));
            }
            Write::Start(start) => {
                let id = self.streams.start(client.party, start, unix_s())?;
                return Ok(json!({ "BatchId": format!("{id:#x}") }));
            }
            Write::Chunk { stream, index, bytes } => {
                return self.streams.add(client.party, stream, index, &bytes).map(|()| Value::Null);
            }
            Write::Commit { stream } => {
                let (batch, memory) = self.streams.finish(client.party, stream)?;
                held = Some(memory);
                batch
            }
            Write::Store(batch) => batch,
        };
        let certificate = self.store(backend, rollup, client, batch, held).await?;
        Ok(json!({ "serialized-da-cert": Data(certificate.to_bytes()) }))
    }

    async fn store(
        &self,
        backend: &impl Backend,
        rollup: &Rollup,
        client: &Client,
        batch: Bytes,
        held: Option<Claim>,
    ) -> Result<NitroCertificate, Failure> {
        let length = match batch.len() {
            0 => return Err(Failure::WrongParameters("the batch is empty")),
            length if length > self.bytes_max => return Err(self.refuse_length(length as u64)),
            length if length.is_multiple_of(32) => return Err(UNPROVABLE),
            length => length,
        };
        // The put begins at once, since it is what bounds the memory of batches that wait.
        let put = async {
            backend.put(client, batch, held).await.map_err(|why| self.refuse(why, length))
        };
        let open = async {
            let contract = Settlement::newest(rollup).await?;
            Ok((contract.open_term().await?, contract))
        };
        let (commitment, (newest, contract)) = tokio::try_join!(put, open)?;

        let certified = || async {
            let (proof, term) = backend.prove(&commitment).await?;
            // A relay may have brought the contract a handover that this gateway lacks.
            let can_be_reached = backend.has_handovers(newest.number, term.number).await
                || backend
                    .has_handovers(contract.open_term().await.ok()?.number, term.number)
                    .await;
            can_be_reached.then_some((proof, term))
        };
        let proof = poll(CERTIFIED_WITHIN_SLOTS * self.slot, certified).await;
        let (proof, term) = proof.ok_or(Failure::Fallback(
            "the signers have not certified the batch, or a handover before it",
        ))?;
        // A batch that is stored again is confirmed from its earlier slot.
        if contract.has_passed(&term).await
            && contract.receipt(proof.slot(), Tag::Latest).await == Ok(None)
        {
            return Err(Failure::Fallback("the contract no longer takes the batch's slot"));
        }
        let receipt_at = async |tag| contract.receipt(proof.slot(), tag).await.ok().flatten();
        let relayed = poll(RELAYED_WITHIN, || receipt_at(Tag::Latest)).await;
        relayed.ok_or(Failure::Fallback(
            "the batch's root has not been relayed; is a relay running?",
        ))?;
        // A root that is mined again has another anchor, so a certificate quotes only a final one.
        let settled = || async {
            let receipt = receipt_at(Tag::Finalized).await?;
            let certificate = NitroCertificate { anchor: receipt.anchor, proof: proof.clone() };
            if !certificate.matches(Some(receipt)) {
                let other = Failure::Fallback("the contract has another root for the batch's slot");
                return Some(Err(other));
            }
            let is_valid = rollup.is_valid(&certificate.to_bytes(), json!(Tag::Finalized)).await;
            is_valid.ok()?.then_some(Ok(certificate))
        };
        let overdue = Failure::Fallback("no final block shows the batch's certificate as valid");
        poll(SETTLED_WITHIN, settled).await.unwrap_or(Err(overdue))
    }

    /// The limit that `client` is told. No batch may be longer than its whole quota.
    fn bytes_max_for(&self, client: &Client) -> usize {
        let quota = client.quota.as_ref().and_then(|quota| usize::try_from(quota.bytes()).ok());
        self.bytes_max_now().min(quota.map_or(usize::MAX, less_overhead))
    }

    fn bytes_max_now(&self) -> usize {
        let (bytes, until) = *self.shortened.lock();
        if Instant::now() < until { bytes } else { self.bytes_max }
    }

    /// Refuses a batch that is over the limit. One that is over only by Nitro's overhead would be built
    /// alike again and again, so the limit then leaves room for that.
    fn refuse_length(&self, length: u64) -> Failure {
        if length <= (self.bytes_max + OVERHEAD_BYTES) as u64
            && self.bytes_max_now() == self.bytes_max
        {
            let bytes = less_overhead(self.bytes_max);
            *self.shortened.lock() = (bytes, Instant::now() + SHORT_FOR);
        }
        Failure::TooLarge
    }

    /// Ethereum costs the poster far more, so it is sent there only if the network fails, and not for
    /// what a moment or the gateway's operator can mend.
    fn refuse(&self, refusal: PutRefusal, length: usize) -> Failure {
        match refusal {
            PutRefusal::TooLargeForNow => {
                *self.shortened.lock() = (length.div_ceil(2), Instant::now() + SHORT_FOR);
                Failure::TooLarge
            }
            PutRefusal::OverQuota(_) => Failure::TooLarge,
            PutRefusal::Stuck | PutRefusal::NoBuilder | PutRefusal::NoSlot | PutRefusal::Late => {
                tracing::warn!(%refusal, "told a Nitro poster to fall back");
                Failure::Fallback("the network is taking no payloads")
            }
            _ => Failure::Put(refusal),
        }
    }
}

/// The limit under which Nitro's batches have at most so many `bytes`.
fn less_overhead(bytes: usize) -> usize {
    bytes - OVERHEAD_BYTES.min(bytes / 2)
}

/// The first thing that `probe` finds within `patience`.
async fn poll<T, F: Future<Output = Option<T>>>(
    patience: Duration,
    probe: impl Fn() -> F,
) -> Option<T> {
    let found = async {
        loop {
            if let Some(found) = probe().await {
                return found;
            }
            sleep(POLL_EVERY).await;
        }
    };
    timeout(patience, found).await.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_blobs_shorten_batches_for_a_while() {
        let writer = Writer::new(32 << 20, Duration::from_secs(12), None);
        assert_eq!(writer.refuse(PutRefusal::TooLargeForNow, 10 << 20), Failure::TooLarge);
        assert_eq!(writer.bytes_max_now(), 5 << 20);
        tokio::time::advance(SHORT_FOR).await;
        assert_eq!(writer.bytes_max_now(), BATCH_BYTES_MAX);
    }

    #[test]
    fn a_quota_shortens_only_its_own_batches() {
        let writer = Writer::new(50_000, Duration::from_secs(12), None);
        let quota = larkspur_gateway::Quota::new(10_000, Duration::from_hours(1));
        let party = larkspur_http::Party::Key([1; 32]);
        let client = Client { party, name: String::new(), quota: Some(quota.into()) };
        assert_eq!(writer.refuse(PutRefusal::OverQuota(10_000), 12_000), Failure::TooLarge);
        assert_eq!(writer.bytes_max_for(&client), 10_000 - OVERHEAD_BYTES);
        assert_eq!(writer.bytes_max_for(&Client { quota: None, ..client }), 50_000);
    }

    #[test]
    fn only_a_failing_network_sends_the_poster_to_ethereum() {
        let writer = Writer::new(100, Duration::from_secs(12), None);
        let falls_back = |refusal| matches!(writer.refuse(refusal, 1), Failure::Fallback(_));
        assert!(falls_back(PutRefusal::Late) && falls_back(PutRefusal::Stuck));
        assert!(!falls_back(PutRefusal::Overloaded) && !falls_back(PutRefusal::NoArchive));
    }
}
