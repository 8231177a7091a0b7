//! A model of Ethereum with one settlement contract: blocks, a pool with geth's rules, and reorganisations.

use std::collections::BTreeMap;

use alloy_rlp::{Decodable, Header};
use larkspur_settlement::{Certificate, Checker, Hash, Refusal, Term, keccak};

pub const GWEI: u64 = 1_000_000_000;
/// How many transactions fit in a block.
const BLOCK_ROOM: usize = 100;

#[derive(Clone)]
pub struct Transaction {
    pub hash: Hash,
    pub account: u8,
    pub nonce: u64,
    pub tip: u64,
    pub cap: u64,
    pub data: Vec<u8>,
}

impl Transaction {
    pub fn decode(account: u8, raw: &[u8]) -> Self {
        let fields = &mut Header::decode_bytes(&mut &raw[1..], true).unwrap();
        let [_chain, nonce, tip, cap, _gas] = [(); 5].map(|()| u64::decode(fields).unwrap());
        let [_to, _value, data] = [(); 3].map(|()| Header::decode_bytes(fields, false).unwrap());
        Self { hash: keccak(&[raw]), account, nonce, tip, cap, data: data.to_vec() }
    }
}

/// The certificate that a transaction with this `data` submits.
pub fn submitted(data: &[u8]) -> Option<Certificate> {
    Certificate::from_bytes(larkspur_settlement::abi::parse_bytes(&data[4..]).ok()?).ok()
}

#[derive(Clone, Default)]
pub struct Block {
    pub number: u64,
    pub hash: Hash,
    pub parent: Hash,
    pub time: u64,
    pub contract: Option<Checker>,
    /// The number of the contract's first term, unless it is one that does not tell.
    pub first_term: Option<u64>,
    pub counts: [u64; 3],
    /// Each transaction, and whether it succeeded.
    pub transactions: Vec<(Transaction, bool)>,
}

impl Block {
    pub fn deploy(&mut self, first: Term) {
        (self.contract, self.first_term) = (Some(Checker::new(first)), Some(first.number));
    }

    pub fn execute(&mut self, data: &[u8]) -> Result<(), Refusal> {
        let Some(certificate) = submitted(data) else {
            // A deployment ends with a term, padded to whole words.
            self.deploy(Term::from_bytes(&data[data.len() - 224..][..202])?);
            return Ok(());
        };
        let contract = self.contract.as_mut().ok_or(Refusal::Malformed)?;
        contract.submit(&certificate.to_bytes(), self.time, self.parent)
    }
}

pub struct Chain {
    pub blocks: Vec<Block>,
    pub pool: BTreeMap<(u8, u64), Transaction>,
    pub base_fee: u64,
    /// The least tip that a block takes.
    pub tip_demanded: u64,
    /// How many blocks behind the head the final one is.
    pub finality: usize,
    made: u64,
}

impl Chain {
    /// A chain whose first block lacks the contract, and whose second has it with the term `first`.
    pub fn new(time: u64, first: Term) -> Self {
        let blocks = vec![Block { time, hash: [1; 32], ..Block::default() }];
        let mut chain = Self {
            blocks,
            pool: BTreeMap::new(),
            base_fee: 10 * GWEI,
            tip_demanded: GWEI,
            finality: 64,
            made: 0,
        };
        chain.mine(time);
        chain.blocks[1].deploy(first);
        chain
    }

    pub fn head(&self) -> &Block {
        self.blocks.last().unwrap()
    }

    pub fn offer(&mut self, new: Transaction) -> Result<(), &'static str> {
        match self.pool.get(&(new.account, new.nonce)) {
            _ if new.nonce < self.head().counts[usize::from(new.account)] => Err("nonce too low"),
            Some(old) if old.hash == new.hash => Err("already known"),
            Some(old) if 10 * new.tip < 11 * old.tip || 10 * new.cap < 11 * old.cap => {
                Err("replacement transaction underpriced")
            }
            _ => {
                self.pool.insert((new.account, new.nonce), new);
                Ok(())
            }
        }
    }

    pub fn mine(&mut self, time: u64) {
        self.made += 1;
        let (head, hash) = (self.head().clone(), keccak(&[&self.made.to_be_bytes()]));
        let mut block = Block {
            number: head.number + 1,
            hash,
            parent: head.hash,
            time,
            transactions: Vec::new(),
            ..head
        };
        // The accounts come in another order in each block.
        let mut waiting = Vec::from_iter(self.pool.values().cloned());
        waiting.sort_by_key(|transaction| hash[usize::from(transaction.account)]);
        for transaction in waiting {
            let count = &mut block.counts[usize::from(transaction.account)];
            let paid = transaction.tip.min(transaction.cap.saturating_sub(self.base_fee));
            if transaction.nonce == *count
                && paid >= self.tip_demanded
                && block.transactions.len() < BLOCK_ROOM
            {
                *count += 1;
                self.pool.remove(&(transaction.account, transaction.nonce));
                let has_succeeded = block.execute(&transaction.data).is_ok();
                block.transactions.push((transaction, has_succeeded));
            }
        }
        self.blocks.push(block);
    }

    /// Removes the last blocks. Their transactions return to the pool, unless they are lost.
    pub fn undo(&mut self, blocks: usize, are_lost: bool) {
        let undone = self.blocks.split_off(self.blocks.len().saturating_sub(blocks).max(2));
        for (transaction, _) in
            undone.into_iter().flat_map(|block| block.transactions).filter(|_| !are_lost)
        {
            _ = self.offer(transaction);
        }
    }

    /// How many transactions have succeeded, and how many were reverted.
    pub fn outcomes(&self) -> (usize, usize) {
        let count = |wanted| {
            self.blocks
                .iter()
                .flat_map(|block| &block.transactions)
                .filter(|(_, outcome)| *outcome == wanted)
                .count()
        };
        (count(true), count(false))
    }
}
