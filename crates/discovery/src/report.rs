//! Asking a node how far the chain has got, in discv5's `TALKREQ`. Anybody can make a record that
//! names a validator, so the answer is signed with the key that the chain has named. A boot node is
//! known only by its record, so it is asked under another protocol, and signs with that record's key.
//! The session proves nothing, because discv5 lets a handshake name any node's ID.
//!
//! - The question is the chain's ID (32 bytes) and a random token (16).
//! - The answer is the last slot that may have begun, and one more than the last that is decided or
//!   else 0 (8 bytes each, little-endian). Then comes a signature (64) of the digest of the question
//!   and those bytes, in the domain `larkspur progress v1`.
//! - A node on another chain, or one that may be behind, gives an empty answer.
//!
//! Invariant: an answer was made after its question, whoever passes it on or repeats it.

use std::cmp::Reverse;

use discv5::Enr;
use enr::{EnrKey, EnrPublicKey};
use futures_util::future::join_all;
use larkspur_chain_view::progress::Progress;
use larkspur_grid::Hash;
use larkspur_protocol::AddressBook;
use larkspur_wire::{Keys, Network, PublicKey, Signature, Validator, ValidatorSet, digest};

use super::service::Service;
use super::{record, referral};

pub(super) const PROTOCOL: &[u8] = b"larkspur/progress/1";
pub(super) const BOOT_PROTOCOL: &[u8] = b"larkspur/boot-progress/1";
/// The most validators that are asked, the richest first. Where all of those may collude, none is.
const VALIDATORS_ASKED: usize = 256;
/// How many are first asked for the records of others.
const REFERRERS: usize = 4;

type Question = [u8; 48];

impl Service {
    /// The report of `peer` on `chain`, which must be signed by `key`. With no `key`, as for a boot
    /// node, it must be signed by the key of the peer's record.
    pub async fn report_of(
        &self,
        peer: &Enr,
        chain: &Hash,
        key: Option<&PublicKey>,
    ) -> Option<Progress> {
        let question = [&chain[..], &rand::random::<[u8; 16]>()].concat();
        let protocol = if key.is_some() { PROTOCOL } else { BOOT_PROTOCOL };
        let answer = self.talk(peer, protocol, question.clone()).await?;
        checked(&question, &answer, |digest, signature| match key {
            Some(key) => self.key.verify(key, digest, signature),
            None => peer.public_key().verify_v4(digest, &signature.0),
        })
    }

    /// Signs `digest` with the key of this node's record.
    pub(super) fn sign_as_boot_node(&self, digest: &Hash) -> Signature {
        let signature = record::key(&self.seed).sign_v4(digest).expect("the key is valid");
        Signature(signature.try_into().expect("a record's signature has 64 bytes"))
    }

    /// The report of the validators of `set` other than `me`, if enough of them make one.
    pub async fn report_of_set(
        &self,
        network: &Network,
        (set, me): (&ValidatorSet, Validator),
        peers: &AddressBook,
    ) -> Option<Progress> {
        let colluding = network.colluders_max.of_stake(set.total_stake());
        let mut stakes = Vec::from_iter(set.stakes());
        stakes.sort_unstable();
        if colluding >= stakes.iter().rev().take(VALIDATORS_ASKED).sum() {
            return None;
        }
        // discv5's table has only a part of the set, and its look-ups keep to the same few records.
        let mut records = self.discv5().table_entries_enr();
        let known = self.informants.among(peers, records.clone());
        let referrals = known.iter().take(REFERRERS).map(|peer| referral::ask(self, peer));
        records.extend(join_all(referrals).await.concat());
        records.retain(record::filter_for(self.own()));
        // It has one record for each validator, so none is counted twice.
        let records = self.informants.among(peers, records);
        let proven = records.iter().filter(|record| self.reaches_proven(record, peers));
        let asked = proven.filter_map(|record| {
            let validator = record::contacts(record).next()?.validator;
            Some((
                record,
                set.network_key(validator).filter(|_| validator != me)?,
                set.stake(validator),
            ))
        });
        let mut asked = Vec::from_iter(asked);
        asked.sort_by_key(|&(.., stake)| Reverse(stake));
        let ask = async |record: &Enr, key, stake| {
            let report = self.report_of(record, &network.chain, Some(key)).await?;
            self.informants.note(record, self.address_of(record), peers);
            Some((report, stake))
        };
        let asks: Vec<_> = asked
            .into_iter()
            .take(VALIDATORS_ASKED)
            .map(|(peer, key, stake)| ask(peer, key, stake))
            .collect();
        let reports = Vec::from_iter(join_all(asks).await.into_iter().flatten());
        let (begun, decided) = reports
            .iter()
            .map(|&(report, stake)| ((report.begun, stake), (report.decided, stake)))
            .unzip();
        Some(Progress {
            begun: past_the_colluders(begun, colluding)?,
            decided: past_the_colluders(decided, colluding)?,
        })
    }
}

/// How far a set has got, whose validators have made these `reports`, each with its stake. An attacker
/// can choose who is heard. So it is no earlier than the reports of more stake than may be `colluding`,
/// of which one is honest, nor than a third of all reports by stake. A few that are ahead do not count.
fn past_the_colluders<T: Ord + Copy>(mut reports: Vec<(T, u64)>, colluding: u64) -> Option<T> {
    reports.sort_unstable();
    let is_past = |limit: u64| {
        let mut sum = 0;
        move |(_, stake): &&(T, u64)| {
            sum += stake;
            sum > limit
        }
    };
    let third = reports.iter().map(|(_, stake)| stake).sum::<u64>() / 3;
    let (honest, _) = reports.iter().find(is_past(colluding))?;
    let (common, _) = reports.iter().rfind(is_past(third))?;
    Some(*honest.max(common))
}

/// The answer to another node's `question`, by a node that has got so far on `chain`.
pub(super) fn answer(
    sign: impl FnOnce(&Hash) -> Signature,
    question: &[u8],
    chain: &Hash,
    Progress { begun, decided }: Progress,
) -> Option<Vec<u8>> {
    let question = <&Question>::try_from(question).ok().filter(|bytes| bytes.starts_with(chain))?;
    let report = [begun, decided.map_or(0, |slot| slot + 1)].map(u64::to_le_bytes).concat();
    Some([&report[..], &sign(&signed(question, &report)).0].concat())
}

/// The report in `answer`, if it has been signed for this `question`.
fn checked(
    question: &[u8],
    answer: &[u8],
    verify: impl FnOnce(&Hash, &Signature) -> bool,
) -> Option<Progress> {
    let (report, signature) = answer.split_first_chunk::<16>()?;
    let signature = Signature(signature.try_into().ok()?);
    let [begun, undecided] = [0, 1].map(|word| u64::from_le_bytes(report.as_chunks().0[word]));
    verify(&signed(question, report), &signature)
        .then_some(Progress { begun, decided: undecided.checked_sub(1) })
}

fn signed(question: &[u8], report: &[u8]) -> Hash {
    digest("larkspur progress v1", &[question, report])
}

#[cfg(test)]
mod tests {
    use larkspur_wire::SecretKey;
    use larkspur_wire::Share;

    use super::*;
    use crate::service::tests::service;

    const SHARE: Share = Network::COLLUDERS_MAX;

    fn among_equals(slots: Vec<u64>, validators: u32, share: Share) -> Option<u64> {
        past_the_colluders(
            slots.into_iter().map(|slot| (slot, 1)).collect(),
            share.of(validators).into(),
        )
    }

    #[test]
    fn many_cheap_keys_cannot_make_a_set_seem_behind() {
        let cheap = vec![(1, 1); 200];
        assert_eq!(past_the_colluders(cheap.clone(), 340), None);
        assert_eq!(past_the_colluders([cheap, vec![(2, 300)]].concat(), 340), Some(2));
    }

    #[test]
    fn a_report_counts_only_under_the_validators_key_and_for_this_question() {
        let [validator, stranger] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let (chain, progress) = ([1; 32], Progress { begun: 7, decided: Some(0) });
        let (question, earlier) = ([1; 48], [&chain[..], &[2; 16]].concat());
        let say = |key: &SecretKey, question: &[u8]| {
            answer(|digest| key.sign(digest), question, &chain, progress)
        };
        let verify = |digest: &Hash, signature: &Signature| {
            stranger.verify(&validator.public(), digest, signature)
        };
        let read = |answer: &[u8]| checked(&question, answer, verify);
        let mut honest = say(&validator, &question).unwrap();
        assert_eq!(read(&honest), Some(progress));
        assert_eq!(read(&say(&stranger, &question).unwrap()), None);
        assert_eq!(read(&say(&validator, &earlier).unwrap()), None);
        honest[0] -= 1;
        assert_eq!([read(&honest), read(&honest[..16]), read(&[])], [None; 3]);
        assert_eq!([say(&validator, &[1; 32]), say(&validator, &[2; 48])], [None, None]);
    }

    /// Whoever answers in the boot node's session signs with the key of its record, or with another.
    #[tokio::test]
    async fn a_boot_nodes_report_counts_only_under_the_key_of_its_record() {
        let (chain, progress) = ([1; 32], Progress { begun: 7, decided: None });
        for (seed, expected) in [(3, None), (2, Some(progress))] {
            let ((asker, _), (boot, mut events)) = (service(1).await, service(2).await);
            let (signer, record) = (service(seed).await.0, boot.discv5().local_enr());
            let answering = async {
                while let Some(event) = events.recv().await {
                    let discv5::Event::TalkRequest(request) = event else { continue };
                    let sign = |digest: &Hash| signer.sign_as_boot_node(digest);
                    let report = answer(sign, request.body(), &chain, progress).unwrap();
                    request.respond(report).unwrap();
                }
            };
            // On a busy machine an answer can be too late.
            let asking = async {
                let mut report = None;
                for _ in 0..10 {
                    report = report.or(asker.report_of(&record, &chain, None).await);
                }
                report
            };
            tokio::select! {
                report = asking => assert_eq!(report, expected),
                () = answering => unreachable!("the boot node runs on"),
            }
        }
    }

    #[test]
    fn colluders_do_not_put_the_chain_back_whoever_else_is_heard() {
        for validators in 1..=100 {
            let colluders = validators * 6 / 10;
            for honest in 0..=validators - colluders {
                let slots = [vec![2; honest], vec![1; colluders]].concat();
                let slot = among_equals(slots, validators as u32, SHARE);
                assert_eq!(slot, (honest > 0).then_some(2), "{honest} of {validators}");
            }
        }
    }

    #[test]
    fn reports_that_could_all_be_colluders_do_not_speak_for_a_set() {
        let slot = |reports, validators| among_equals(vec![1; reports], validators, SHARE);
        assert_eq!([slot(2, 8), slot(12, 10_000), slot(1, 1)], [None, None, Some(1)]);
        assert_eq!([slot(4, 7), slot(7, 12), slot(VALIDATORS_ASKED, 10_000)], [None; 3]);
    }

    #[test]
    fn a_few_validators_that_are_ahead_do_not_put_a_404_off() {
        let slot = |behind, right, ahead| {
            among_equals([vec![1; behind], vec![2; right], vec![3; ahead]].concat(), 100, SHARE)
        };
        assert_eq!([slot(60, 35, 0), slot(0, 70, 30), slot(0, 0, 0)], [Some(2), Some(2), None]);
    }

    #[test]
    #[ignore = "limit security-16: BROKEN: silent colluders leave no report"]
    fn the_honest_validators_alone_speak_for_a_set() {
        assert_eq!(among_equals(vec![1; 100], 100, SHARE), Some(1), "the control failed");
        let slot = among_equals(vec![1; 40], 100, SHARE);
        assert!(slot.is_some(), "BROKEN: silent colluders leave no report");
    }
}
