//! Asking another node where validators are, in discv5's `TALKREQ`.
//!
//! - The question is up to forty validators' numbers (4 bytes each, little-endian). A node
//!   with one IP family adds a byte, 4 or 6.
//! - The answer is a contact for each of them whose address the node has validated. If that is
//!   in the wrong family, it is the one that the validator has named in the other.
//!
//! Invariant: one question is one exchange, and nothing follows from its answer but hellos to
//! the validators that were asked about. So a peer can waste a question, and no more.

use discv5::Enr;
use larkspur_chain_view::state::NodeState;
use larkspur_wire::{Addresses, Contact, Cursor, Validator, put_contact};

use super::service::Service;

pub(super) const PROTOCOL: &[u8] = b"larkspur/peers/2";
/// As many contacts as fit a discv5 packet.
pub(super) const QUESTION_MAX: usize = 40;

/// Where `informant` says that the `wanted` validators are, for a node with the addresses `own`,
/// if it answers.
pub(super) async fn ask(
    service: &Service,
    informant: &Enr,
    wanted: &[Validator],
    own: Addresses,
) -> Option<Vec<Contact>> {
    assert!(wanted.len() <= QUESTION_MAX);
    let mut question: Vec<_> =
        wanted.iter().flat_map(|validator| validator.0.to_le_bytes()).collect();
    if let [only] = own.iter().collect::<Vec<_>>()[..] {
        question.push(if only.is_ipv4() { 4 } else { 6 });
    }
    Some(relevant(&service.talk(informant, PROTOCOL, question).await?, wanted))
}

/// The first contact that `answer` has for each of `wanted`.
fn relevant(answer: &[u8], wanted: &[Validator]) -> Vec<Contact> {
    let contacts = Cursor::new(answer).list(Cursor::contact).unwrap_or_default();
    let first = |&wanted: &Validator| contacts.iter().find(|it| it.validator == wanted).copied();
    wanted.iter().filter_map(first).collect()
}

/// The answer to another node's `question`.
pub(super) fn answer(question: &[u8], state: &NodeState) -> Vec<u8> {
    let (numbers, family) = question.as_chunks();
    let (peers, standing) = state.read(|it| (it.peers.clone(), it.standing.clone()));
    let is_usable = |it: &&Contact| family != if it.address.is_ipv4() { [6] } else { [4] };
    let find = |peer| {
        peers.get(peer).into_iter().chain(standing.second_addresses.get(peer)).find(is_usable)
    };
    let wanted = numbers.iter().take(QUESTION_MAX).map(|&it| Validator(u32::from_le_bytes(it)));
    let mut answer = Vec::new();
    wanted.filter_map(find).for_each(|contact| put_contact(&mut answer, contact));
    answer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_leads_to_one_hello_at_most_for_each_validator_that_was_asked_about() {
        let at = |number, port| Contact {
            validator: Validator(number),
            address: ([192, 0, 2, 1], port).into(),
        };
        let mut answer = Vec::new();
        [at(9, 1), at(1, 2), at(1, 3)].iter().for_each(|it| put_contact(&mut answer, it));
        assert_eq!(relevant(&answer, &[Validator(1), Validator(2)]), [at(1, 2)]);
    }
}
