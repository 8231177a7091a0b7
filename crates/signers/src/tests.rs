mod sources;

use std::sync::Arc;
use std::time::Duration;

use larkspur_chain_view::confirmation::Confirmation;
use larkspur_chain_view::state::NodeState;
use larkspur_chain_view::testing;
use larkspur_grid::Context;
use larkspur_protocol::{DiskError, Input};
use larkspur_rollup::bundle::{Payload, pack};
use larkspur_runtime::{Observer, system_time};
use larkspur_settlement::{Listings, SecretKey, Statement, Subject};
use larkspur_store::{FakeFolder, Fault};
use larkspur_text::json::{Decimal, Hex, NetworkJson, from_json};
use larkspur_wire::{
    HeaderId, Identity, Network, PublicKey, SlotInfo, Time, Timing, Validator, ValidatorSet,
};
use parking_lot::Mutex;

use super::*;
use crate::pledges::{KEPT, Pledges, Refusal};
use crate::signer::Signing;

const CHAIN: [u8; 32] = [9; 32];

fn desk() -> Arc<Desk> {
    let text = format!(r#"{{"chain":"{}","grid":16,"committee":4,"samples":75}}"#, Hex(CHAIN));
    Desk::new(
        Network::from(from_json::<NetworkJson>(text.as_bytes()).unwrap()),
        NodeState::default(),
    )
}

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

/// A term of seven equals, of whom six are a quorum.
fn term(number: u64, first_slot: u64) -> TermJson {
    let candidate = |number: u8| CandidateJson {
        validator: Decimal(number.into()),
        key: Hex([number; 32]),
        stake: Decimal(1),
        signer: Some(key(number).register(&CHAIN, &PublicKey([number; 32])).into()),
    };
    TermJson {
        term: Decimal(number),
        first_slot: Decimal(first_slot),
        expiry_unix_s: Decimal(1 << 20),
        randomness: Hex([0; 32]),
        validators: (0..7).map(candidate).collect(),
    }
}

/// The blob of the header whose bytes are all `header`.
fn blob(header: u8) -> Vec<u8> {
    let mut blob = Vec::new();
    pack(&[Payload::new(vec![header; 100].into())], &mut blob);
    blob
}

fn root(slot: u64, header: u8) -> Subject {
    Listings::of_blob(slot, 2, HeaderId([header; 32]), &blob(header)).subject()
}

impl Holdings for Mutex<Option<u8>> {
    fn read(&self, _: Context) -> Result<(HeaderId, Vec<u8>), DiskError> {
        self.lock().map(|header| (HeaderId([header; 32]), blob(header))).ok_or(DiskError::Missing)
    }
}

/// One life of validator 0, which has been told of term 0.
struct Node {
    desk: Arc<Desk>,
    signing: Signing,
    on_disk: Arc<Mutex<Option<u8>>>,
    asked_for: Arc<Mutex<Vec<u64>>>,
    heard: u64,
}

impl Node {
    async fn start(folder: &FakeFolder) -> Self {
        let (desk, on_disk) = (desk(), Arc::new(Mutex::new(None)));
        desk.name_term(term(0, 0)).await.unwrap();
        let asked_for = Arc::new(Mutex::new(Vec::new()));
        let asked = asked_for.clone();
        let send_input = Arc::new(move |input| {
            let Input::Confirm { slot } = input else { unreachable!() };
            asked.lock().push(slot);
            Ok(())
        });
        let (me, keys, holdings) = (Validator(0), vec![key(99), key(0)], on_disk.clone());
        let signer = Signer {
            desk: desk.clone(),
            me,
            keys,
            send_input,
            holdings,
            down_bits_per_s: 1,
            pledges: "".into(),
        };
        let pledges = ["root", "successor"]
            .map(|kind| Pledges::open(Arc::new(folder.clone()), kind).unwrap());
        Self { desk, signing: Signing::new(signer, pledges), on_disk, asked_for, heard: 0 }
    }

    fn decide(&self, slot: u64, header: Option<u8>) {
        let mut decision =
            Arc::unwrap_or_clone(testing::decision(slot, slot.checked_sub(1), header));
        let me = Identity { validator: Validator(0), key: PublicKey([0; 32]) };
        Arc::make_mut(&mut decision.info).validators = ValidatorSet::new(0, [me]).unwrap().into();
        self.desk.state.decide(&decision.into()).unwrap();
    }

    fn hold(&self, slot: u64, header: u8) {
        *self.on_disk.lock() = Some(header);
        let confirmed = Confirmation::Confirmed(HeaderId([header; 32]));
        self.desk.state.update(|snapshot| _ = snapshot.confirmations.insert(slot, confirmed));
    }

    /// What it signs now.
    async fn signs(&mut self) -> Vec<Subject> {
        while self.signing.step().await {}
        let shares;
        (shares, self.heard) = self.desk.own_shares(self.heard, Duration::ZERO).await;
        shares.iter().map(|share| share.statement.subject).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_root_takes_the_decision_and_the_accepted_blob() {
    let mut node = Node::start(&FakeFolder::default()).await;
    node.hold(1, 1);
    assert_eq!(node.signs().await, []);
    node.decide(1, Some(2));
    assert_eq!(node.signs().await, []);
    assert_eq!(*node.asked_for.lock(), [1]);
    node.hold(1, 2);
    *node.on_disk.lock() = Some(1);
    assert_eq!(node.signs().await, [], "the file has changed since it was confirmed");
    node.hold(1, 2);
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(node.signs().await, [root(1, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_is_fetched_from_both_ends_a_few_at_a_time() {
    let mut node = Node::start(&FakeFolder::default()).await;
    (0..10).for_each(|slot| node.decide(slot, Some(1)));
    assert_eq!([node.signs().await, node.signs().await], [[], []]);
    assert_eq!(*node.asked_for.lock(), [9, 8, 0]);
    node.hold(8, 1);
    assert_eq!(node.signs().await, [root(8, 1)]);
    assert_eq!(*node.asked_for.lock(), [9, 8, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn blobs_that_keep_failing_are_all_asked_for_until_custody_ends() {
    let mut node = Node::start(&FakeFolder::default()).await;
    (0..9).for_each(|slot| node.decide(slot, Some(1)));
    for slots_left in (0..300).rev() {
        if slots_left == 3 {
            node.asked_for.lock().clear();
        }
        assert_eq!(node.signs().await, []);
        tokio::time::advance(Timing::DEFAULT.slot()).await;
        node.desk.state.update(|snapshot| snapshot.confirmations.clear());
    }
    assert!((0..9).all(|slot| node.asked_for.lock().contains(&slot)));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_fetched_or_signed_before_a_deadline() {
    let mut node = Node::start(&FakeFolder::default()).await;
    let timing = Timing::new(60_000, 59_000, None, 3600).unwrap();
    let live = SlotInfo { timing, ..testing::slot(3, system_time()) };
    node.desk.state.clone().input(system_time(), &Input::Slot(live.into()));
    (1..=2).for_each(|slot| node.decide(slot, Some(1)));
    node.hold(1, 1);
    assert!(tokio::time::timeout(Duration::from_secs(10), node.signs()).await.is_err());
    assert!(node.asked_for.lock().is_empty());
    node.desk.state.update(|snapshot| snapshot.schedule.slots.clear());
    assert_eq!(node.signs().await, [root(1, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_handover_takes_no_blob_and_skips_no_term() {
    let mut node = Node::start(&FakeFolder::default()).await;
    let last = node.desk.name_term(term(2, 20)).await.unwrap().unwrap().term;
    node.decide(21, None);
    node.desk.name_term(term(3, 22)).await.unwrap();
    assert_eq!(node.signs().await, []);
    let next = node.desk.name_term(term(1, 10)).await.unwrap().unwrap().term;
    assert_eq!(node.signs().await, [next, last].map(Subject::Handover));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_signer_repeats_itself_and_signs_no_rival() {
    let folder = FakeFolder::default();
    let life = async |header, first_slot, holds_blob| {
        let mut node = Node::start(&folder).await;
        node.desk.name_term(term(1, first_slot)).await.unwrap();
        node.decide(5, Some(header));
        if holds_blob {
            node.hold(5, header);
        }
        let signed = node.signs().await;
        folder.lose_power(0);
        signed
    };
    let signed = life(1, 3, true).await;
    assert_eq!(signed.len(), 2);
    assert_eq!(life(2, 4, true).await, []);
    assert_eq!(life(1, 3, false).await, signed);
}

#[tokio::test(start_paused = true)]
async fn a_failing_disk_holds_a_signature_back() {
    let folder = FakeFolder::default();
    let mut node = Node::start(&folder).await;
    node.decide(1, Some(1));
    node.hold(1, 1);
    folder.set_fault(Some(Fault::Failing));
    assert_eq!(node.signs().await, []);
    folder.set_fault(None);
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(node.signs().await, [root(1, 1)]);
}

#[test]
fn a_pledge_outlasts_a_crash_at_any_step() {
    for (steps, seed) in (0..8).flat_map(|steps| (0..32).map(move |seed| (steps, seed))) {
        let folder = FakeFolder::default();
        let make =
            |value: &[u8]| Pledges::open(Arc::new(folder.clone()), "root").unwrap().make(7, value);
        folder.fail_after(steps);
        _ = make(b"first");
        folder.set_fault(None);
        make(b"first").unwrap();
        folder.lose_power(seed);
        assert!(matches!(make(b"rival"), Err(Refusal::Rival)));
    }
}

#[test]
fn a_forgotten_pledge_still_binds() {
    let folder = Arc::new(FakeFolder::default());
    let mut pledges = Pledges::open(folder.clone(), "root").unwrap();
    (0..=KEPT as u64).for_each(|slot| pledges.make(slot, b"first").unwrap());
    let mut pledges = Pledges::open(folder, "root").unwrap();
    assert!(matches!(pledges.make(0, b"rival"), Err(Refusal::Forgotten)));
}

#[tokio::test(start_paused = true)]
async fn terms_are_final_ordered_and_able_to_sign() {
    let desk = desk();
    let first = desk.name_term(term(4, 10)).await.unwrap();
    assert_eq!(desk.name_term(term(4, 10)).await.unwrap(), first);
    for rival in [term(4, 11), term(5, 10), term(3, 10)] {
        assert!(matches!(desk.name_term(rival).await, Err(TermRefusal::Contradiction(4))));
    }
    let mut next = term(5, 20);
    next.validators[1].signer = next.validators[0].signer;
    next.validators[2].signer = None;
    assert_eq!(desk.name_term(next).await.unwrap(), None);
    assert!(matches!(desk.name_term(term(5, 20)).await, Err(TermRefusal::Contradiction(5))));
}

#[tokio::test(start_paused = true)]
async fn the_term_before_a_void_one_stands_in_for_it() {
    let mut node = Node::start(&FakeFolder::default()).await;
    let mut keyless = term(1, 10);
    keyless.validators[5..].iter_mut().for_each(|candidate| candidate.signer = None);
    node.desk.name_term(keyless).await.unwrap();
    let next = node.desk.name_term(term(2, 20)).await.unwrap().unwrap().term;
    node.decide(15, Some(1));
    node.hold(15, 1);
    assert_eq!(node.signs().await, [root(15, 1)]);
    node.decide(20, None);
    assert_eq!(node.signs().await, [Subject::Handover(next)]);
}

#[tokio::test(start_paused = true)]
async fn only_valid_shares_on_one_subject_add_up() {
    let desk = desk();
    let roster = desk.name_term(term(0, 0)).await.unwrap().unwrap();
    desk.state.clone().input(Time(0), &Input::Slot(testing::slot(1, Time(0)).into()));
    let share = |number: u8, subject| {
        let statement = Statement { term: roster.id, subject };
        Share {
            signer: Validator(number.into()),
            signature: statement.sign(&key(number)),
            statement,
        }
        .to_bytes()
    };
    let last = share(5, root(1, 1));
    let spoilt = (0..last.len()).map(|at| [&last[..at], &[last[at] ^ 1], &last[at + 1..]].concat());
    assert!(!desk.take_shares(&Vec::from_iter(spoilt)).await.contains(&Intake::New));
    let odd =
        [share(6, root(1, 2)), share(6, root(1, 1)), share(7, root(1, 1)), share(0, root(2, 1))];
    assert_eq!(
        desk.take_shares(&odd).await,
        [Intake::New, Intake::Stale, Intake::Invalid, Intake::Unknown]
    );

    desk.take_shares(&Vec::from_iter((0..5).map(|number| share(number, root(1, 1))))).await;
    let certify = || desk.pool.lock().values().find_map(|tally| tally.certify(&roster));
    assert_eq!(certify(), None);
    desk.take_shares(std::slice::from_ref(&last)).await;
    let certificate = certify().unwrap();
    assert_eq!(
        (certificate.check(), certificate.subject, certificate.absentees()),
        (Ok(()), root(1, 1), 1)
    );

    (2..400).for_each(|slot| _ = desk.state.decide(&testing::decision(slot, Some(slot - 1), None)));
    assert_eq!(desk.take_shares(&[last]).await, [Intake::Stale]);
    assert!(desk.pool.lock().is_empty());
}

#[tokio::test]
async fn a_term_stays_final_once_it_has_expired() {
    let (desk, old) = (desk(), TermJson { expiry_unix_s: Decimal(1), ..term(1, 5) });
    desk.state.decide(&testing::decision(10, None, None)).unwrap();
    desk.name_term(old.clone()).await.unwrap();
    let named = desk.named_terms();
    assert!(desk.rosters().is_empty() && named.len() == 1, "set-up");
    let (mut void, other) = (old.clone(), TermJson { first_slot: Decimal(6), ..old.clone() });
    void.validators.iter_mut().for_each(|validator| validator.signer = None);
    for rival in [other, void, term(2, 4)] {
        assert!(matches!(desk.name_term(rival).await, Err(TermRefusal::Contradiction(1))));
    }
    desk.name_term(old).await.unwrap();
    assert_eq!(desk.named_terms(), named);
}
