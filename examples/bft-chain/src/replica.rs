//! The application that the engine runs: one loop that joins the chain, the disk and the network.
//!
//! For each slot it gossips its node's vote and collects the others'. It starts the engine's rounds
//! once it has a quorum or the deadline has passed, so their timeouts do not have to span a slot.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use eyre::{OptionExt, Result, ensure};
use malachite::types::core::{CommitCertificate, Round};
use malachite::types::sync::RawDecidedValue;
use malachite::types::{LocallyProposedValue, ProposedValue};
use malachite_engine::host::HostMsg;
use serde_json::json;
use tokio::sync::{mpsc, watch};

use crate::author::Author;
use crate::block::Block;
use crate::chain::Chain;
use crate::engine::{Ballots, Context, Engine, Gossip, Proposal, Signer};
use crate::escrow::Finding;
use crate::store::{Record, Store};
use crate::types::{Hash, Height, Member, Number, Signature, Time};

/// How often the clock is looked at.
const TICK: Duration = Duration::from_millis(50);
/// How often the list of wanted validators is read, and endorsed.
const ENDORSE_EVERY: Duration = Duration::from_secs(3);
/// How often a member that is behind asks again for its next block.
const FETCH_EVERY: Duration = Duration::from_secs(2);
/// For how many rounds ahead proposals are kept.
const ROUNDS_AHEAD_MAX: i64 = 8;

/// The chain, and what is on disk to back it.
pub struct History {
    /// Others watch this for new blocks.
    pub chain: watch::Sender<Chain>,
    commits: Vec<CommitCertificate<Context>>,
    /// The valid blocks for the open slot that the engine has been given.
    candidates: Vec<Proposal>,
    store: Store,
}

impl History {
    /// Replays the `records` of `store` on a new chain, and gives this validator's latest votes too.
    pub fn replay(chain: Chain, store: Store, records: Vec<Record>) -> Result<(Self, Ballots)> {
        let chain = watch::Sender::new(chain);
        let mut history = Self { chain, commits: Vec::new(), candidates: Vec::new(), store };
        let mut ballots = Ballots::default();
        for record in records {
            match record {
                Record::Vote(vote) => ballots.note_vote(vote),
                other => history.apply(other)?,
            }
        }
        Ok((history, ballots))
    }

    fn record(&mut self, record: Record) -> Result<()> {
        self.store.append(&record)?;
        self.apply(record)
    }

    fn apply(&mut self, record: Record) -> Result<()> {
        match record {
            Record::Candidate(proposal) => self.candidates.push(*proposal),
            Record::Commit(commit) => {
                let block =
                    self.candidate(commit.value_id).ok_or_eyre("a final block is missing")?;
                ensure!(block.parent == self.chain.borrow().tip(), "the disk has another chain");
                self.chain.send_modify(|chain| chain.append(block));
                self.commits.push(commit);
                self.candidates.clear();
            }
            Record::Vote(_) => {}
        }
        Ok(())
    }

    fn candidate(&self, id: Hash) -> Option<Block> {
        self.candidates.iter().map(|proposal| &proposal.block).find(|it| it.id() == id).cloned()
    }

    fn decided(&self, height: Height) -> Option<RawDecidedValue<Context>> {
        let block = borsh::to_vec(self.chain.borrow().block(height)?).ok()?;
        Some(RawDecidedValue::new(block.into(), self.commits[height.0 as usize - 1].clone()))
    }

    fn open_height(&self) -> Height {
        self.chain.borrow().open_slot().slot
    }
}

/// One member's part in the chain.
pub struct Replica {
    history: History,
    engine: Engine,
    author: Author,
    signer: Signer,
    /// The first signed proposal of each round, for the open slot and the next.
    proposals: BTreeMap<(Height, Round), (Proposal, Signature)>,
    /// The latest height that the engine has been told to start, and its round there.
    started: (Height, Round),
}

impl Replica {
    pub fn new(history: History, engine: Engine, me: Number, signer: Signer) -> Self {
        let (author, started) = (Author::new(me, signer.key.clone()), (Height(0), Round::Nil));
        Self { history, engine, author, signer, proposals: BTreeMap::new(), started }
    }

    /// Runs until something fails. `findings` are those of this member's Larkspur node, and the file
    /// `wanted` lists the validators that its operator would like the chain to have.
    pub async fn run(
        mut self,
        mut findings: mpsc::Receiver<Finding>,
        wanted: Option<PathBuf>,
    ) -> Result<()> {
        let mut ticks = tokio::time::interval(TICK);
        let mut endorsing = tokio::time::interval(ENDORSE_EVERY);
        let mut fetching = tokio::time::interval(FETCH_EVERY);
        loop {
            tokio::select! {
                request = self.engine.requests.recv() => {
                    self.answer(request.ok_or_eyre("the engine has stopped")?)?;
                }
                Some(finding) = findings.recv() => match finding {
                    Finding::Available(slot) => self.author.note_available(slot),
                    Finding::Vote(vote) => self.share(Gossip::BlobVote(vote))?,
                    Finding::Equivocation(proof) => self.share(Gossip::Equivocation(proof))?,
                },
                _ = endorsing.tick() => {
                    let text = wanted.as_ref().and_then(|path| std::fs::read(path).ok());
                    match text.map(|text| serde_json::from_slice(&text)) {
                        Some(Ok(wanted)) => self.endorse(wanted)?,
                        Some(Err(error)) => tracing::error!(%error, "the wanted validators are malformed"),
                        None => {}
                    }
                }
                _ = fetching.tick(), if self.started.0 > Height(0) => {
                    self.engine.fetch_again(self.history.open_height())?;
                }
                _ = ticks.tick() => self.engine.check()?,
            }
            self.advance()?;
        }
    }

    /// Answers the engine. A reply can fail only if it is no longer awaited.
    fn answer(&mut self, request: HostMsg<Context>) -> Result<()> {
        let open = self.history.open_height();
        match request {
            // The engine hears no gossip before its first height, so that one starts at once.
            HostMsg::ConsensusReady { .. } => self.start_height()?,
            HostMsg::StartedRound { height, round, reply_to, .. } => {
                self.started = self.started.max((height, round));
                _ = reply_to.send(Vec::new());
            }
            HostMsg::GetValue { height, round, reply_to, .. } if height == open => {
                if let Some(block) = self.propose(round)? {
                    _ = reply_to.send(LocallyProposedValue::new(height, round, block));
                }
            }
            HostMsg::RestreamValue { height, round, valid_round, address, value_id } => {
                if address != self.author.number {
                    let held = self.proposals.get(&(height, round)).cloned();
                    held.into_iter().try_for_each(|(proposal, signature)| {
                        self.engine.publish(Gossip::Proposal(proposal.into(), signature))
                    })?;
                } else if let Some(block) = self.history.candidate(value_id) {
                    self.publish(Proposal { round, block, valid_round, proposer: address })?;
                }
            }
            HostMsg::ReceivedProposalPart { part, .. } => {
                part.content.into_data().into_iter().for_each(|gossip| self.receive(gossip));
            }
            HostMsg::ProcessSyncedValue { height, round, value_bytes, reply_to, .. }
                if height == open =>
            {
                // The engine fetches blocks ahead, and names their proposers by the validators that
                // it had then. It would panic at a second proposer of one round.
                let chain = self.history.chain.borrow();
                let proposer = chain.validators().proposer(height, round).validator;
                drop(chain);
                // The engine compares the block with its certificate. One that gets no reply is fetched again.
                if let Ok(block) = borsh::from_slice(&value_bytes)
                    && self.history.chain.borrow().check(&block).is_ok()
                {
                    let proposal = Proposal { round, block, valid_round: Round::Nil, proposer };
                    self.history.record(Record::Candidate(proposal.clone().into()))?;
                    _ = reply_to.send(ProposedValue::from(proposal));
                }
            }
            HostMsg::Decided { certificate, .. } if certificate.height == open => {
                self.commit(certificate)?
            }
            HostMsg::GetValidatorSet { height, reply_to } => {
                _ = reply_to.send(self.history.chain.borrow().set_at(height).cloned());
            }
            HostMsg::GetDecidedValue { height, reply_to } => {
                _ = reply_to.send(self.history.decided(height))
            }
            HostMsg::GetHistoryMinHeight { reply_to } => _ = reply_to.send(Height(1)),
            HostMsg::ExtendVote { reply_to, .. } => _ = reply_to.send(None),
            HostMsg::VerifyVoteExtension { reply_to, .. } => _ = reply_to.send(Ok(())),
            HostMsg::GetValue { .. }
            | HostMsg::ProcessSyncedValue { .. }
            | HostMsg::Decided { .. } => {}
        }
        Ok(())
    }

    /// Starts the engine's rounds when they are due, and gives it each acceptable proposal.
    fn advance(&mut self) -> Result<()> {
        let (open, now) = (self.history.open_height(), Time::now());
        let held = self.proposals.range(..(Height(open.0 + 1), Round::Nil)).map(|(_, (it, _))| it);
        let is_new =
            |it: &&Proposal| !self.history.candidates.contains(it) && self.accepts(it, now);
        let new: Vec<_> = held.filter(is_new).cloned().collect();
        // A proposal with a blob is proof of a quorum, for a member that has missed the votes.
        let is_ready = self.author.is_ready(&self.history.chain.borrow(), now);
        let is_due = is_ready || new.iter().any(|proposal| proposal.block.blob.is_some());
        if is_due && (Height(1)..open).contains(&self.started.0) {
            self.start_height()?;
        }
        for proposal in new.into_iter().filter(|_| self.started.0 == open) {
            self.history.record(Record::Candidate(proposal.clone().into()))?;
            self.engine.consider(proposal)?;
        }
        Ok(())
    }

    /// A block that is proposed again needs no support: the engine asks for its earlier prevotes.
    fn accepts(&self, Proposal { block, valid_round, proposer, .. }: &Proposal, now: Time) -> bool {
        let chain = self.history.chain.borrow();
        let is_supported = block.author == *proposer && self.author.supports(&chain, block, now);
        (valid_round.is_defined() || is_supported) && chain.check(block).is_ok()
    }

    fn start_height(&mut self) -> Result<()> {
        self.started = (self.history.open_height(), Round::Nil);
        self.engine.start_height(&self.history.chain.borrow())
    }

    /// Makes and publishes this member's block. After a restart it is the same one as before.
    fn propose(&mut self, round: Round) -> Result<Option<Block>> {
        let (me, now) = (self.author.number, Time::now());
        let earlier =
            self.history.candidates.iter().find(|it| (it.round, it.proposer) == (round, me));
        let block = match earlier {
            Some(earlier) => earlier.block.clone(),
            None if self.author.is_ready(&self.history.chain.borrow(), now) => {
                self.author.make_block(&self.history.chain.borrow(), now)
            }
            None => return Ok(None),
        };
        let proposal = Proposal { round, block, valid_round: Round::Nil, proposer: me };
        self.history.record(Record::Candidate(proposal.clone().into()))?;
        self.publish(proposal.clone()).map(|()| Some(proposal.block))
    }

    fn publish(&self, proposal: Proposal) -> Result<()> {
        let signed = self.signer.sign(proposal);
        self.engine.publish(Gossip::Proposal(signed.message.into(), signed.signature))
    }

    fn endorse(&mut self, wanted: Vec<Member>) -> Result<()> {
        let endorsement = self.author.endorse(&self.history.chain.borrow(), wanted);
        endorsement.into_iter().try_for_each(|it| self.share(Gossip::Endorsement(it)))
    }

    fn share(&mut self, gossip: Gossip) -> Result<()> {
        self.receive(gossip.clone());
        self.engine.publish(gossip)
    }

    fn receive(&mut self, gossip: Gossip) {
        let chain = self.history.chain.borrow();
        match gossip {
            Gossip::BlobVote(vote) => self.author.add_vote(&chain, vote, Time::now()),
            Gossip::Endorsement(endorsement) => self.author.add_endorsement(&chain, endorsement),
            Gossip::Equivocation(proof) => self.author.add_equivocation(&chain, *proof),
            Gossip::Proposal(proposal, signature) => {
                let (height, round) = (proposal.block.height, proposal.round);
                let is_near = round.as_i64() <= self.started.1.as_i64() + ROUNDS_AHEAD_MAX;
                let is_timely = height >= chain.open_slot().slot && round.is_defined() && is_near;
                if let Some(proposer) = chain.set_at(height).map(|set| set.proposer(height, round))
                    && (is_timely && proposer.validator == proposal.proposer)
                    && self.signer.verify(&*proposal, &signature, &proposer.key)
                {
                    self.proposals.entry((height, round)).or_insert((*proposal, signature));
                }
            }
        }
    }

    /// Makes a block final, and prints it as a line of JSON.
    fn commit(&mut self, commit: CommitCertificate<Context>) -> Result<()> {
        let (height, round) = (commit.height, commit.round.as_i64());
        self.history.record(Record::Commit(commit))?;
        let chain = self.history.chain.borrow();
        self.author.move_on(&chain);
        self.proposals.retain(|(at, _), _| *at > height);
        let block = chain.block(height).expect("it has just been appended");
        let slot = &chain.slots()[height.0 as usize - 1];
        // This is the form in which a node serves a set, which leaves out the first version.
        let mut next_validators = json!(block.change.as_ref().and(chain.sets().last()));
        if block.change.is_some() && chain.version() > 1 {
            next_validators["version"] = chain.version().to_string().into();
        }
        let line = json!({
            "height": height.0,
            "round": round,
            "block": block.id(),
            "author": block.author,
            "start_unix_us": slot.start,
            "builder": slot.builder,
            "bonds": block.slashing.map(|_| chain.bonds()),
            "header": block.blob.as_ref().map(|blob| blob.header),
            "voters": block.blob.iter().flat_map(|blob| blob.votes.keys()).collect::<Vec<_>>(),
            "next_validators": next_validators,
        });
        println!("{line}");
        self.engine.advertise(chain.open_slot().slot)
    }
}
