//! Followers that begin after the hour, and fill their ledgers from sources that may lie.

mod sabotage;
mod upkeep;

use larkspur_grid::Grid;
use larkspur_rollup::bundle::pack;
use larkspur_wire::{Certificate, Header};

use super::*;
use crate::retrieval::histories::chain::builder_key;
use crate::retrieval::parts::{Part, SignedManifest, check_table, encode_table};
use crate::retrieval::record::Evidence;

const WITHHELD: &[u8] = b"a withheld batch";
/// What a colluding builder has in its place.
const STAND_IN: &[u8] = b"some other bytes";

#[derive(Clone, Copy, Debug)]
enum Conduct {
    Honest,
    Denies,
    Stalls,
    Garbles,
    Pads,
    CutsShort,
    /// It gives the true parts of the next slot.
    Shifts,
    /// It puts the withheld batch where a table lists it falsely.
    FillsIn,
    /// It gives sound parts of a blob that has the withheld batch, and that the chain never accepted.
    Forges,
    /// It alters the builder's signature in a true manifest.
    Missigns,
}

const LIES: [Conduct; 7] = {
    use Conduct::*;
    [Denies, Stalls, Garbles, Pads, CutsShort, Shifts, Forges]
};

struct Peer(Arc<Chain>, Arc<Gateway>, Conduct);

/// A blob of `payloads`, and the decision and evidence that it would have in the slot of `decision`.
fn forge(decision: &Decision, payloads: &[Payload]) -> (Decision, Evidence, Bytes) {
    let (context, mut blob) = (decision.info.context(&NETWORK), Vec::new());
    pack(payloads, &mut blob);
    let manifest = Grid::commit(context, &blob).unwrap().manifest().clone();
    let header = Header::sign(builder_key(0), &context, *manifest.commitment());
    let accepted = Some(Certificate { header: header.id(&context), votes: Vec::new() });
    let forged = Decision { accepted, ..decision.clone() };
    let evidence = Evidence::new(&forged, header, manifest);
    (forged, evidence, blob.into())
}

#[async_trait]
impl Source for Peer {
    async fn part(&self, slot: u64, part: Part) -> Result<Option<Bytes>, String> {
        let Self(chain, gateway, conduct) = self;
        let asked = slot + u64::from(matches!(conduct, Conduct::Shifts));
        let Ok((truth, _)) = gateway.finder.part(client(9).party, asked, part).await else {
            return Ok(None);
        };
        let mut bytes = truth.to_vec();
        match conduct {
            Conduct::Honest | Conduct::Shifts => {}
            Conduct::Denies => return Ok(None),
            Conduct::Stalls => sleep(OVER_AN_HOUR).await,
            Conduct::Garbles => *bytes.last_mut().unwrap() ^= 1,
            Conduct::Pads => bytes.push(0),
            Conduct::CutsShort => _ = bytes.pop(),
            Conduct::Missigns if part == Part::Manifest => bytes[32 + Header::BYTES - 1] ^= 1,
            Conduct::Missigns => {}
            Conduct::FillsIn => {
                if let Some(at) = bytes.windows(STAND_IN.len()).position(|run| run == STAND_IN) {
                    bytes[at..][..WITHHELD.len()].copy_from_slice(WITHHELD);
                }
            }
            Conduct::Forges => {
                let decision = chain.truth().decisions[slot as usize].0.clone();
                let (_, evidence, blob) = forge(&decision, &[Payload::new(WITHHELD.into())]);
                bytes = match part {
                    Part::Table => encode_table(evidence, blob).unwrap(),
                    Part::Manifest => SignedManifest::from(evidence).encode(),
                    Part::Segment(_) | Part::Column(_) | Part::Annex(_) => blob.into(),
                };
            }
        }
        Ok(Some(bytes.into()))
    }

    fn name(&self) -> String {
        format!("{:?}", self.2)
    }
}

impl World {
    /// A world in which every blob lists something. The record of an empty one needs no source.
    async fn busy() -> Self {
        let world = Self::new().await;
        world.extras.lock().unwrap().push(Payload::new("another's batch".into()));
        world
    }

    /// Starts a gateway whose sources give what `first` has, each with its conduct. Its client gives no old decisions.
    fn follow(&self, shelf: &Arc<Shelf>, first: &Running, conducts: &[Conduct]) -> Running {
        let peer =
            |&conduct| Box::new(Peer(self.chain.clone(), first.gateway.clone(), conduct)) as _;
        *shelf.sources.lock().unwrap() = Sources::of(conducts.iter().map(peer).collect());
        self.start(shelf, Setup { volume_slots: 4, ..USUAL })
    }

    /// Has the client of `follower` give it the old decisions that it wants, three at a time.
    fn give_history(&self, mut follower: Running) -> Running {
        let (chain, ledger) = (self.chain.clone(), follower.gateway.ledger.clone());
        follower.tasks.spawn(async move {
            loop {
                while let Some(slot) = ledger.wanted_history() {
                    let old = |slot| Decision::clone(&chain.truth().decisions[slot as usize].0);
                    ledger.take_history((slot.saturating_sub(2)..=slot).map(old).collect()).await;
                }
                sleep(SECOND).await;
            }
        });
        follower
    }
}

/// A chain on which a gateway confirmed a batch over an hour ago.
async fn with_an_old_batch() -> (World, Running, [Commitment; 2]) {
    let world = World::busy().await;
    let first = world.start(&Shelf::new(), USUAL);
    sleep(3 * SLOT).await;
    let place = first.put(&batch()).await;
    sleep(OVER_AN_HOUR + 5 * SLOT).await;
    (world, first, [Commitment::Generic(place, batch().digest), Commitment::Keccak(batch().digest)])
}

fn is_not_now<T>(answer: &Result<T, GetRefusal>) -> bool {
    answer.as_ref().is_err_and(|refusal| *refusal != GetRefusal::Unknown)
}

#[tokio::test(start_paused = true)]
async fn a_follower_serves_proves_and_denies_as_its_honest_source_does() {
    let (world, first, names) = with_an_old_batch().await;
    let (shelf, conducts) = (Shelf::new(), [&LIES[..], &[Conduct::Honest]].concat());
    let follower = world.give_history(world.follow(&shelf, &first, &conducts));
    for name in &names {
        assert_eq!(follower.insist(name).await, Ok(batch().bytes));
    }
    let withheld = Commitment::Keccak(Digest::of(WITHHELD));
    assert_eq!(follower.insist(&withheld).await, Err(GetRefusal::Unknown));

    sleep(SECOND).await;
    drop(follower);
    let alone = world.start(&shelf, Setup { volume_slots: 4, ..USUAL });
    let second = world.give_history(world.follow(&Shelf::new(), &alone, &[Conduct::Honest]));
    let proof = first.gateway.finder.prove(&names[0]).await.unwrap();
    let announced = world.chain.truth().slots[proof.slot() as usize].clone();
    for running in [&first, &alone, &second] {
        assert_eq!(running.insist(&names[1]).await, Ok(batch().bytes));
        let finder = &running.gateway.finder;
        assert_eq!(finder.prove(&names[0]).await.unwrap().inclusion, proof.inclusion);
        assert_eq!(finder.archived_slot(proof.slot()).await.as_ref(), Ok(&announced));
    }
}

#[tokio::test(start_paused = true)]
async fn no_lie_of_a_sole_source_gives_bytes_or_a_404() {
    let (world, first, names) = with_an_old_batch().await;
    for lie in LIES {
        let shelf = Shelf::new();
        let follower = world.give_history(world.follow(&shelf, &first, &[lie]));
        sleep(5 * SLOT).await;
        for name in names.iter().chain([&Commitment::Keccak(Digest::of(WITHHELD))]) {
            assert!(matches!(follower.ask(name).await, Err(GetRefusal::Unfilled(_))), "{lie:?}");
        }
        assert!(!shelf.has("slots/0") && !shelf.has("tables/0"), "{lie:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_lie_about_a_recorded_blob_gives_bytes_or_a_404() {
    let ((world, first, names), shelf) = (with_an_old_batch().await, Shelf::new());
    let filled = world.give_history(world.follow(&shelf, &first, &[Conduct::Honest]));
    assert_eq!(filled.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
    drop(filled);
    for lie in LIES {
        let follower = world.follow(&shelf, &first, &[lie]);
        sleep(5 * SLOT).await;
        for name in &names {
            assert_eq!(follower.ask(name).await, Err(GetRefusal::Sources), "{lie:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_cannot_make_a_false_listing_true() {
    let world = World::new().await;
    let first = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
    let digest = Digest::of(WITHHELD);
    // The other payload keeps it out of the table's column.
    world.extras.lock().unwrap().push(Payload::new(vec![1; 600].into()));
    world.list(&Payload { digest, ..Payload::new(STAND_IN.into()) }, 1).await;
    sleep(OVER_AN_HOUR).await;
    let cases = [
        (&[Conduct::FillsIn][..], GetRefusal::Sources),
        (&[Conduct::FillsIn, Conduct::Honest], GetRefusal::Unknown),
    ];
    for (conducts, refusal) in cases {
        let follower = world.give_history(world.follow(&Shelf::new(), &first, conducts));
        assert_eq!(follower.insist(&Commitment::Keccak(digest)).await, Err(refusal));
    }
}

#[tokio::test(start_paused = true)]
async fn history_waits_for_the_followers_own_client() {
    let (world, first, names) = with_an_old_batch().await;
    let follower = world.follow(&Shelf::new(), &first, &[Conduct::Honest]);
    for name in names.iter().chain([&Commitment::Keccak(NEVER_PUT)]) {
        assert!(is_not_now(&follower.insist(name).await));
    }
    follower.put(&Payload::new("a new batch".into())).await;
    assert_eq!(world.give_history(follower).insist(&names[1]).await, Ok(batch().bytes));
}

#[tokio::test(start_paused = true)]
async fn a_table_that_no_source_has_holds_up_no_other_and_is_asked_for_again() {
    let (world, shelf) = (World::busy().await, Shelf::new());
    let first = world.start(&shelf, USUAL);
    let later = path(&format!("tables/{}", first.put(&batch()).await.slot + 4));
    sleep(OVER_AN_HOUR + 5 * SLOT).await;
    let table = shelf.disk.lock().objects.remove(&later).unwrap();
    let follower = world.give_history(world.follow(&Shelf::new(), &first, &[Conduct::Honest]));
    assert_eq!(follower.insist(&Commitment::Keccak(batch().digest)).await, Ok(batch().bytes));
    assert!(is_not_now(&follower.get(NEVER_PUT).await));
    shelf.disk.lock().objects.insert(later, table);
    assert_eq!(follower.insist(&Commitment::Keccak(NEVER_PUT)).await, Err(GetRefusal::Unknown));
}

#[tokio::test(start_paused = true)]
async fn a_true_proof_of_half_a_table_makes_no_record() {
    let decision = World::new().await.next_decision().await;
    let payloads = Vec::from_iter((0..20).map(|byte| Payload::new(vec![byte].into())));
    let (decision, evidence, blob) = forge(&decision, &payloads);
    let listed = |columns: Bytes| {
        let part = encode_table(evidence.clone(), columns).unwrap();
        Some(check_table(&NETWORK, &decision, &part)?.table.entries().count())
    };
    assert_eq!([listed(blob.slice(..512)), listed(blob)], [None, Some(20)]);
}

#[tokio::test(start_paused = true)]
async fn a_source_cannot_put_a_false_signature_into_a_proof() {
    let ((world, first, names), shelf) = (with_an_old_batch().await, Shelf::new());
    let signed = first.gateway.finder.prove(&names[0]).await.unwrap().accepted.header;
    let mut is_true = Vec::new();
    for conducts in [&[Conduct::Missigns, Conduct::Honest][..], &[Conduct::Honest]] {
        let follower = world.give_history(world.follow(&shelf, &first, conducts));
        assert_eq!(follower.insist(&names[0]).await, Ok(batch().bytes));
        sleep(5 * SLOT).await;
        let proof = follower.gateway.finder.prove(&names[0]).await.unwrap();
        is_true.push(proof.accepted.header == signed);
    }
    assert_eq!(is_true, [true, true], "beside the liar, and after a restart without it");
}

#[tokio::test(start_paused = true)]
async fn a_false_signature_in_the_archive_is_replaced_and_never_passed_on() {
    let ((world, first, names), shelf) = (with_an_old_batch().await, Shelf::new());
    let follow = || world.give_history(world.follow(&shelf, &first, &[Conduct::Honest]));
    let follower = follow();
    assert_eq!(follower.insist(&names[0]).await, Ok(batch().bytes));
    sleep(5 * SLOT).await;
    let truth = first.gateway.finder.prove(&names[0]).await.unwrap().accepted;
    let (archive, slot) = (&follower.gateway.ledger.archive, truth.context.slot);
    let mut evidence = archive.evidence(slot).await.unwrap();
    evidence.accepted.header.signature.0[0] ^= 1;
    archive.put_evidence(slot, &evidence).await.unwrap();
    let table = archive.table(slot).await.unwrap();
    let false_table = [&evidence.accepted.header.to_bytes(), &table[Header::BYTES..]].concat();
    let decision = archive.decision(slot).await.unwrap();
    assert_eq!(check_table(&NETWORK, &decision, &false_table), None);
    archive.put_table(slot, &false_table).await.unwrap();
    drop(follower);

    let follower = follow();
    assert_eq!(follower.insist(&names[0]).await, Ok(batch().bytes));
    let (finder, archive) = (&follower.gateway.finder, &follower.gateway.ledger.archive);
    assert_eq!(finder.prove(&names[0]).await.unwrap().accepted.header, truth.header);
    assert_eq!(archive.evidence(slot).await.unwrap().accepted.header, truth.header);
    assert_eq!(finder.part(client(9).party, slot, Part::Table).await.unwrap().0, table);
}

#[tokio::test(start_paused = true)]
async fn payloads_that_are_read_ahead_are_held_against_their_digests() {
    cov_mark::check!(payload_is_foreseen);
    let world = World::new().await;
    let first = world.start(&Shelf::new(), Setup { everything: true, ..USUAL });
    let mut payloads = [1, 2, 3, 4].map(|byte| Payload::new(vec![byte; 7000].into()));
    payloads[2].digest = NEVER_PUT;
    world.next_decision().await;
    *world.extras.lock().unwrap() = payloads.to_vec();
    world.next_decision().await;
    world.extras.lock().unwrap().clear();
    sleep(OVER_AN_HOUR + 5 * SLOT).await;
    let follower = world.give_history(world.follow(&Shelf::new(), &first, &[Conduct::Honest]));
    sleep(10 * SLOT).await;
    for Payload { digest, bytes, .. } in payloads {
        let expected = if digest == NEVER_PUT { Err(GetRefusal::Unknown) } else { Ok(bytes) };
        assert_eq!(follower.insist(&Commitment::Keccak(digest)).await, expected);
        sleep(SECOND).await;
    }
}
