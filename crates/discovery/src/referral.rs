//! Asking a boot node, or a peer, who else has called on it, in discv5's `TALKREQ`. The question is
//! empty. The answer is some records, as text, one on each line.
//!
//! Anybody can fill a discv5 table with made-up records, and a boot node that follows no chain cannot
//! tell them from true ones. But addresses are not free, so this list has a share for each network.
//!
//! Invariant: callers displace the records of their own network. They displace another's only from
//! more than `NETWORKS_MAX` networks, and then at random.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use discv5::Enr;
use futures_util::future::join_all;
use rand::seq::IteratorRandom;

use super::record;
use super::service::Service;

pub(super) const PROTOCOL: &[u8] = b"larkspur/callers/1";
/// The networks whose callers are kept, and the callers of each. That is 2 MB or so.
const NETWORKS_MAX: usize = 256;
const CALLERS_PER_NETWORK: usize = 16;
/// What fits a discv5 packet, and the records that do if they are short.
const ANSWER_BYTES: usize = 1100;
const RECORDS_MAX: usize = 5;
/// The questions that a boot node is asked at a time, or else the distances, with one for each range.
const QUESTIONS: usize = 4;
const BUCKETS: [RangeInclusive<u64>; QUESTIONS] = [256..=256, 255..=255, 254..=254, 238..=253];

/// The records of some of `boot`'s callers. One that keeps no such list has only its table to give.
pub(crate) async fn ask(service: &Service, boot: &Enr) -> Vec<Enr> {
    let questions = (0..QUESTIONS).map(|_| service.talk(boot, PROTOCOL, Vec::new()));
    let answers = join_all(questions).await.into_iter().flatten();
    let callers: Vec<_> = answers.flat_map(|answer| records_in(&answer)).collect();
    if !callers.is_empty() {
        return callers;
    }
    let discv5 = service.discv5();
    let questions = BUCKETS.map(|at| discv5.find_node_designated_peer(boot.clone(), at.collect()));
    join_all(questions).await.into_iter().flatten().flatten().collect()
}

/// The records that a boot node's `answer` names.
pub fn records_in(answer: &[u8]) -> Vec<Enr> {
    let lines = str::from_utf8(answer).unwrap_or_default().lines();
    lines.take(RECORDS_MAX).filter_map(|line| line.parse().ok()).collect()
}

/// The latest members that have made a handshake with this node, by network and oldest first.
#[derive(Debug, Default)]
pub(super) struct Callers(BTreeMap<IpAddr, VecDeque<Enr>>);

impl Callers {
    /// Notes a handshake with `record`, which came from `source`.
    pub fn note(&mut self, record: Enr, source: IpAddr) {
        if record::contacts(&record).next().is_none() {
            return;
        }
        let network = network_of(source);
        if self.0.len() == NETWORKS_MAX && !self.0.contains_key(&network) {
            let displaced = self.0.keys().copied().choose(&mut rand::rng());
            self.0.remove(&displaced.expect("the list is full"));
        }
        let callers = self.0.entry(network).or_default();
        callers.retain(|it| it.node_id() != record.node_id());
        if callers.len() == CALLERS_PER_NETWORK {
            callers.pop_front();
        }
        callers.push_back(record);
    }

    /// The answer to a question. Each network is as likely to be in it, however many callers it has.
    pub fn answer(&self) -> Vec<u8> {
        let rng = &mut rand::rng();
        let mut answer = String::new();
        for _ in 0..RECORDS_MAX {
            let Some(callers) = self.0.values().choose(rng) else { break };
            let line = callers.iter().choose(rng).map(Enr::to_base64).unwrap_or_default() + "\n";
            if answer.len() + line.len() <= ANSWER_BYTES && !answer.contains(&line) {
                answer += &line;
            }
        }
        answer.into()
    }
}

/// The /16 or the /32 of `address`. Smaller networks are cheap to have by the hundred.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V4(it) => Ipv4Addr::from_bits(it.to_bits() >> 16 << 16).into(),
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 96 << 96).into(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use larkspur_wire::{Addresses, Validator};

    use super::*;
    use crate::service::tests::service;

    /// Has the member whose key is made of `seed` call from `ip`, and gives its record.
    fn call(callers: &mut Callers, seed: u32, ip: [u8; 4]) -> Enr {
        let key = record::key(blake3::hash(&seed.to_le_bytes()).as_bytes());
        let addresses = Addresses::from_iter([SocketAddr::from((ip, 9300))]);
        let record = record::sign(&key, 0, Validator(seed), addresses, addresses);
        callers.note(record.clone(), ip.into());
        record
    }

    #[test]
    fn networks_that_call_without_end_neither_displace_nor_hide_another() {
        let mut callers = Callers::default();
        let honest = call(&mut callers, 0, [192, 0, 2, 1]);
        (1..1000).for_each(|seed| {
            _ = call(&mut callers, seed, [198, 18 + (seed % 2) as u8, (seed / 2) as u8, 1])
        });
        // An answer lacks it about once in eight times.
        let named = (0..100).filter(|_| records_in(&callers.answer()).contains(&honest)).count();
        assert!(named >= 60, "{named}");
    }

    #[test]
    fn the_list_and_its_answers_are_bounded() {
        let mut callers = Callers::default();
        for seed in 0..2000u32 {
            let [_, _, high, low] = if seed < 1000 { seed.to_be_bytes() } else { [0; 4] };
            call(&mut callers, seed, [10 + high, low, 0, 1]);
        }
        assert_eq!(callers.0.len(), NETWORKS_MAX);
        assert!(callers.0.values().all(|it| it.len() <= CALLERS_PER_NETWORK));
        assert!(callers.answer().len() <= ANSWER_BYTES);
    }

    #[tokio::test]
    async fn a_boot_node_that_keeps_no_list_is_asked_for_its_table() {
        // Nobody reads their events, so they answer every question with nothing.
        let newcomer = service(1).await.0;
        let boot = service(2).await.0;
        let known = call(&mut Callers::default(), 3, [127, 0, 0, 1]);
        boot.discv5().add_enr(known.clone()).unwrap();
        // On a busy machine an answer can be too late.
        for _ in 0..10 {
            if ask(&newcomer, &boot.discv5().local_enr()).await.contains(&known) {
                return;
            }
        }
        panic!("the newcomer never learns of the record");
    }

    #[test]
    fn a_garbled_answer_names_nobody() {
        let text = call(&mut Callers::default(), 0, [192, 0, 2, 1]).to_base64();
        for length in 0..text.len() {
            assert_eq!(records_in(&text.as_bytes()[..length]), []);
        }
        for junk in [&b"\xff\xfe"[..], "enrä:ääää".as_bytes(), b"\n\n\n"] {
            assert_eq!(records_in(junk), []);
        }
    }
}
