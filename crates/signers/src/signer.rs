//! A validator's part: it signs each accepted blob's root, and its term's successor.
//!
//! Invariants:
//! - A root is signed only after the chain has accepted the header, and only as it follows from the
//!   bytes of that header's blob on this node's own disk, from where the node serves it. A signer that
//!   has left the validator set is asked for nothing, so it only reads the whole blob.
//! - Nothing is signed before its pledge is durable, so no slot gets two roots and no term two successors.
//! - No work begins while a slot is being decided. The download is the node's ordinary confirmation,
//!   which gives way to a live slot by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use larkspur_chain_view::confirmation::Confirmation;
use larkspur_grid::Context;
use larkspur_protocol::{DiskError, Input};
use larkspur_runtime::InputSender;
use larkspur_settlement::{Hash, Listings, PublicKey, SecretKey, Statement, Subject};
use larkspur_store::{CustodyStore, Folder, RealFolder};
use larkspur_wire::{Decision, HeaderId, Validator};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::desk::Desk;
use crate::leaver::Reads;
use crate::pacing::{Retry, TICK, in_lull, wait_for_lull};
use crate::pledges::{Pledges, Refusal};
use crate::roster::Roster;
use crate::share::{Share, Topic};

/// How many blobs a signer has its node fetch at once. It catches up with older slots as these end.
const DOWNLOADS_MAX: usize = 3;
/// How many of the latest slots go first. The others go from the oldest, which leaves custody first.
const LATEST: usize = 2;

/// The whole blobs that a node holds.
pub trait Holdings: Send + Sync {
    /// The header and the bytes of a slot's blob, checked against each other. This blocks.
    fn read(&self, context: Context) -> Result<(HeaderId, Vec<u8>), DiskError>;
}

impl Holdings for Arc<dyn Folder> {
    fn read(&self, context: Context) -> Result<(HeaderId, Vec<u8>), DiskError> {
        CustodyStore::read_blob(&**self, context)
    }
}

/// What a signer needs of its node.
pub struct Signer {
    /// Where terms come from, and shares go.
    pub desk: Arc<Desk>,
    /// The node's number.
    pub me: Validator,
    /// The keys that the node may have registered.
    pub keys: Vec<SecretKey>,
    /// Asks the node to fetch a blob.
    pub send_input: InputSender,
    /// The blobs that it has fetched.
    pub holdings: Arc<dyn Holdings>,
    /// How fast it may read blobs itself, once its node has left the validator set.
    pub down_bits_per_s: u64,
    /// The folder for the record of what is signed. It is made once the node is drawn.
    pub pledges: PathBuf,
}

/// A signer at work.
pub(crate) struct Signing {
    signer: Signer,
    public_keys: Vec<PublicKey>,
    roots: Arc<Mutex<Pledges>>,
    successors: Arc<Mutex<Pledges>>,
    /// What this run has signed, or must never sign.
    settled: BTreeSet<Topic>,
    /// When a blob is next asked for.
    downloads: BTreeMap<Topic, Retry>,
    /// When a signature that has failed is next tried.
    attempts: BTreeMap<Topic, Retry>,
    reads: Reads,
}

impl Signer {
    /// Signs in every term for which the node is drawn, until it is dropped.
    pub async fn run(self) {
        self.desk.wait_for_term(|roster| roster.signers.get(self.me).is_some()).await;
        self.desk.wait_for_join().await;
        let pledges = loop {
            let path = self.pledges.clone();
            match in_lull(&self.desk.state, move || open_pledges(&path)).await {
                Ok(pledges) => break pledges,
                Err(error) => {
                    tracing::error!(%error, "cannot read what it has signed, so it signs nothing")
                }
            }
            sleep(self.desk.network.timing.slot()).await;
        };
        let mut signing = Signing::new(self, pledges);
        loop {
            if !signing.step().await {
                sleep(TICK).await;
            }
        }
    }
}

fn open_pledges(path: &Path) -> io::Result<[Pledges; 2]> {
    // A `data_dir` that has been removed must not come back without its lock.
    path.parent().map(Path::metadata).transpose()?;
    let folder = Arc::new(RealFolder::open(path)?);
    Ok([Pledges::open(folder.clone(), "root")?, Pledges::open(folder, "successor")?])
}

impl Signing {
    pub fn new(signer: Signer, pledges: [Pledges; 2]) -> Self {
        let [roots, successors] = pledges.map(|pledges| Arc::new(Mutex::new(pledges)));
        let public_keys = signer.keys.iter().map(SecretKey::public).collect();
        let (settled, downloads, attempts) = Default::default();
        let reads = Reads::new(signer.desk.clone(), signer.down_bits_per_s);
        Self { signer, public_keys, roots, successors, settled, downloads, attempts, reads }
    }

    /// Tries to sign the most urgent thing that is ready, and tells whether there was one.
    pub async fn step(&mut self) -> bool {
        let desk = self.signer.desk.clone();
        wait_for_lull(&desk.state).await;
        let (rosters, mut accepted) = (desk.rosters(), desk.accepted());
        let first_slot = accepted.last().map(|(oldest, _)| oldest.info.slot);
        self.forget_before(&rosters, first_slot);
        self.report_lacking_key(&rosters);
        self.reads.collect(first_slot.unwrap_or(0)).await;
        // A handover needs no blob, or builders could hold it up by leaving slots empty.
        for [roster, next] in &desk.handovers() {
            let subject = Subject::Handover(next.term);
            let topic = Topic::of(roster, &subject);
            if self.owes(roster, topic) && self.may_attempt(topic) {
                self.sign(roster, subject).await;
                return true;
            }
        }
        accepted.get_mut(LATEST..).unwrap_or_default().reverse();
        let (mut coming, mut lacking) = (0, Vec::new());
        for (decision, roster) in accepted {
            let (slot, header) = (decision.info.slot, decision.header().expect("it is accepted"));
            let topic = Topic { term: roster.term.number, slot: Some(slot) };
            if !self.owes(&roster, topic) {
                continue;
            }
            // A pledge was made with the blob at hand, so a restarted signer need not read its hour again.
            let pledged =
                self.roots.lock().get(slot).and_then(|pledge| pledge.last_chunk().copied());
            let confirmation =
                desk.state.read(|snapshot| snapshot.confirmations.get(&slot).copied());
            let known = pledged.or(self.reads.root(slot));
            if known.is_some() || confirmation == Some(Confirmation::Confirmed(header)) {
                if self.may_attempt(topic) {
                    let root = if known.is_some() { known } else { self.root_of(&decision).await };
                    if let Some(root) = root {
                        self.sign(&roster, Subject::Root { slot, header, root }).await;
                    }
                    return true;
                }
            } else if confirmation == Some(Confirmation::Pending) || self.reads.is_running(slot) {
                coming += 1;
            } else {
                lacking.push((topic, decision));
            }
        }
        // Blobs that have failed to come take turns after the others, so that they keep none out.
        lacking.sort_by_key(|(topic, _)| self.downloads.get(topic).map(|retry| retry.at));
        for (topic, decision) in lacking {
            coming += usize::from(coming < DOWNLOADS_MAX && self.ask_for_blob(topic, decision));
        }
        false
    }

    fn forget_before(&mut self, rosters: &[Arc<Roster>], first_slot: Option<u64>) {
        let first_term = rosters.first().map(|oldest| oldest.term.number);
        let is_live = |topic: &Topic| {
            Some(topic.term) >= first_term && (topic.slot.is_none() || topic.slot >= first_slot)
        };
        self.settled.retain(is_live);
        self.downloads.retain(|topic, _| is_live(topic));
        self.attempts.retain(|topic, _| is_live(topic));
    }

    /// Has the node's check of its keys fail while a term names one that it lacks.
    fn report_lacking_key(&self, rosters: &[Arc<Roster>]) {
        let Signer { desk, me, .. } = &self.signer;
        let lacks_key = |roster: &&Arc<Roster>| {
            roster.signers.get(*me).is_some_and(|own| !self.public_keys.contains(&own.key))
        };
        let term = rosters.iter().find(lacks_key).map(|roster| roster.term.number);
        if desk.state.read(|snapshot| snapshot.term_without_key != term) {
            desk.state.update(|snapshot| snapshot.term_without_key = term);
        }
    }

    fn owes(&self, roster: &Roster, topic: Topic) -> bool {
        roster.signers.get(self.signer.me).is_some() && !self.settled.contains(&topic)
    }

    fn may_attempt(&mut self, topic: Topic) -> bool {
        let slot = self.signer.desk.network.timing.slot();
        self.attempts.entry(topic).or_insert(Retry::new(5 * TICK, slot)).take()
    }

    /// Begins to fetch an accepted blob if it is time to try that, and tells whether it is.
    fn ask_for_blob(&mut self, topic: Topic, decision: Arc<Decision>) -> bool {
        let Signer { desk, me, send_input, .. } = &self.signer;
        let (slot, length) = (decision.info.slot, desk.network.timing.slot());
        if !self.downloads.entry(topic).or_insert(Retry::new(length, length)).take() {
            return false;
        }
        if !decision.info.validators.contains(*me) {
            self.reads.start(decision);
            return true;
        }
        desk.state.expect_confirmation(slot);
        send_input(Input::Confirm { slot }).is_ok()
    }

    /// The root of the true listings of the accepted blob, if that is the one on the disk.
    async fn root_of(&self, decision: &Decision) -> Option<Hash> {
        let (desk, holdings) = (&self.signer.desk, self.signer.holdings.clone());
        let (context, accepted) = (decision.info.context(&desk.network), decision.header());
        let work_out = move || {
            let (header, blob) = holdings.read(context)?;
            let root = || Listings::of_blob(context.slot, context.version, header, &blob).root();
            Ok::<_, DiskError>((Some(header) == accepted).then(root))
        };
        in_lull(&desk.state, work_out).await.unwrap_or_else(|error| {
            tracing::warn!(slot = context.slot, %error, "cannot read the blob that it is to sign for");
            None
        })
    }

    async fn sign(&mut self, roster: &Roster, subject: Subject) {
        let Signer { desk, me, keys, .. } = &self.signer;
        let topic @ Topic { term, slot } = Topic::of(roster, &subject);
        let registered = roster.signers.get(*me).map(|member| member.key);
        let Some(index) = self.public_keys.iter().position(|key| Some(*key) == registered) else {
            tracing::error!(
                term,
                slot,
                "lacks the signer's key that it has registered: add that to `signer_key_files`"
            );
            self.settled.insert(topic);
            return;
        };
        let (pledges, number, value) = match subject {
            Subject::Root { slot, header, root } => {
                (self.roots.clone(), slot, [header.0, root].concat())
            }
            Subject::Handover(successor) => {
                (self.successors.clone(), term, successor.id().0.to_vec())
            }
        };
        let (statement, key) = (Statement { term: roster.id, subject }, keys[index].clone());
        let sign = move || pledges.lock().make(number, &value).map(|()| statement.sign(&key));
        match in_lull(&desk.state, sign).await {
            Ok(signature) => {
                desk.hand_in(topic, Share { signer: *me, signature, statement });
                tracing::info!(
                    term,
                    slot,
                    "signed {}",
                    if slot.is_some() { "the root" } else { "the handover" }
                );
            }
            Err(refusal) => {
                tracing::error!(term, slot, "does not sign: {refusal}");
                if matches!(refusal, Refusal::Disk(_)) {
                    return;
                }
            }
        }
        self.settled.insert(topic);
    }
}
