//! Offering one client's short payloads together. Singly, each takes two requests and a turn on the uplink.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};

use larkspur_builder::batch::{BATCH_BYTES_MAX, OFFER_BYTES_MAX, Outcome, append_offer};
use larkspur_builder::{SLOT_START_HEADER, Standing};
use larkspur_rollup::bundle::Payload;
use larkspur_wire::{PublicKey, SlotInfo, Time};
use reqwest::StatusCode;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::{Answer, Link, OfferPorts, RENEWAL_TIMEOUT, UNLISTED, UPLOAD_SLOTS_MAX, root_cause};
use crate::gathering::Gatherings;

/// The longest payload that goes into a batch. A longer one takes more time to hash than to offer.
pub(super) const BATCHED_BYTES_MAX: usize = 32 << 10;

/// The batches that are being gathered, by builder, slot's start and client.
pub(super) type Batches =
    Gatherings<(PublicKey, SocketAddr, Time, u64), (Payload, Standing), Vec<Batch>>;

/// Offers that go in one request.
#[derive(Default)]
pub(super) struct Batch {
    /// The index of its first offer, among all that were gathered.
    first: usize,
    offers: Vec<(Payload, Standing)>,
    /// Whether any payload may have left. A caller who takes over from one that has gone must know that.
    has_uploaded: AtomicBool,
    /// `None` if the builder has no route for batches.
    answers: OnceCell<Option<Vec<Option<Answer>>>>,
}

/// Cuts `offers` into batches of at most `bytes_max`, in order.
fn batches_of(offers: Vec<(Payload, Standing)>, bytes_max: usize) -> Vec<Batch> {
    let (mut batches, mut left) = (Vec::<Batch>::new(), 0);
    for (index, offer) in offers.into_iter().enumerate() {
        let bytes = OFFER_BYTES_MAX + offer.0.bytes.len();
        if bytes > left {
            batches.push(Batch { first: index, ..Batch::default() });
            left = bytes_max;
        }
        left -= bytes;
        batches.last_mut().expect("there is one").offers.push(offer);
    }
    batches
}

impl OfferPorts {
    /// Offers `payload` together with the others that `client` offers for that slot just now.
    /// With `None` it is to be offered singly: there are no others, or the builder takes no batches.
    pub(super) async fn offer_in_batch(
        &self,
        info: &SlotInfo,
        client: u64,
        offer: (Payload, Standing),
    ) -> Option<Answer> {
        let key = (info.builder.key, info.builder.address, info.start, client);
        let plan = |offers| batches_of(offers, self.window.min(BATCH_BYTES_MAX));
        let (batches, index) = self.batches.join(key, offer, plan).await;
        let batch = &batches[batches.partition_point(|batch| batch.first <= index) - 1];
        if batch.offers.len() == 1 {
            return None;
        }
        let send = async {
            let mut answers = vec![None; batch.offers.len()];
            let exchange = self.exchange((info, client), batch, &mut answers);
            let outcome = timeout(UPLOAD_SLOTS_MAX * info.timing.slot(), exchange).await;
            match outcome.unwrap_or(Err("it is too slow".into())) {
                Ok(false) => return None,
                Ok(true) => *self.outage.lock() = None,
                Err(why) => self.note_failure(&format!(
                    "the builder at {} takes no offers: {why}",
                    info.builder.address
                )),
            }
            Some(answers)
        };
        let answer =
            batch.answers.get_or_init(|| Box::pin(send)).await.as_ref()?[index - batch.first];
        let has_uploaded = batch.has_uploaded.load(Ordering::Relaxed);
        Some(answer.unwrap_or(if has_uploaded { Answer::None } else { Answer::Unsent }))
    }

    /// Renews the offers of `batch`, and then uploads those that the builder lacks. Tells whether it takes batches.
    async fn exchange(
        &self,
        (info, client): (&SlotInfo, u64),
        batch: &Batch,
        answers: &mut [Option<Answer>],
    ) -> Result<bool, String> {
        let Link { http, in_progress, uplink, .. } = self.link_to(info.builder.key);
        for is_upload in [false, true] {
            let (mut body, mut open) = (Vec::new(), Vec::new());
            for ((payload, standing), answer) in batch.offers.iter().zip(&mut *answers) {
                if answer.is_none() {
                    let bytes = if is_upload { &payload.bytes[..] } else { &[] };
                    append_offer(&mut body, payload.id(), *standing, bytes);
                    open.push(answer);
                }
            }
            if open.is_empty() {
                break;
            }
            let mut request =
                http.post(format!("https://{}/offers/{client}", info.builder.address));
            let mut turn = None;
            if is_upload {
                turn = Some(uplink.turn(client, body.len()).await);
                batch.has_uploaded.store(true, Ordering::Relaxed);
            } else {
                request = request.timeout(RENEWAL_TIMEOUT);
            }
            let _in_progress = in_progress.acquire().await;
            let reply = request.header(SLOT_START_HEADER, info.start.0).body(body).send().await;
            let reply = reply.map_err(|error| root_cause(&error))?;
            turn.iter_mut().for_each(|turn| turn.is_answered = true);
            let outcomes = match reply.status() {
                StatusCode::OK if reply.content_length() == Some(open.len() as u64) => {
                    reply.bytes().await.map_err(|error| root_cause(&error))?
                }
                StatusCode::SERVICE_UNAVAILABLE if is_upload => {
                    vec![Outcome::Full as u8; open.len()].into()
                }
                StatusCode::NOT_FOUND if !is_upload => return Ok(false),
                StatusCode::UNAUTHORIZED => return Err(UNLISTED.into()),
                status => return Err(format!("it answered {status}")),
            };
            for (answer, outcome) in open.into_iter().zip(outcomes) {
                *answer = match Outcome::from_byte(outcome) {
                    Some(Outcome::Queued) => Some(Answer::Queued),
                    Some(Outcome::NeverFits) => Some(Answer::NeverFits),
                    Some(Outcome::Full) => Some(Answer::Full),
                    Some(Outcome::TooLarge) => Some(Answer::TooLarge),
                    Some(Outcome::Unknown) if !is_upload => None,
                    _ => return Err("its answer to a batch is malformed".into()),
                };
            }
        }
        Ok(true)
    }
}
