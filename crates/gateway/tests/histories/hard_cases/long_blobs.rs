//! Tables with pages, and grids whose columns are longer than a segment.

use larkspur_grid::Side;
use larkspur_rollup::bundle::PAYLOADS_MAX;
use larkspur_rollup::proof::{Proof, Trusted};
use larkspur_wire::{Identity, Keys, Network, Validator, ValidatorSet};

use super::*;
use crate::retrieval::histories::chain::builder_key;
use crate::retrieval::parts::{Part, check_table};

/// Adds the vote that this chain's decisions lack, and gives what a checker then trusts.
fn vote_for(proof: &mut Proof) -> Trusted {
    let (context, keys) = (proof.accepted.context, builder_key(9));
    let id = proof.accepted.header.id(&context);
    let said =
        [&b"\x10larkspur vote v1"[..], &context.chain, &context.slot.to_le_bytes(), &[1], &id.0];
    proof.accepted.votes.push((Validator(0), keys.sign(blake3::hash(&said.concat()).as_bytes())));
    let voter = Identity { validator: Validator(0), key: keys.public() };
    let (validators, randomness) = (ValidatorSet::new(0, [voter]).unwrap(), context.randomness);
    Trusted {
        chain: context.chain,
        validators,
        randomness,
        header: Some(id),
        committee: 1,
        quorum: 1,
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_in_a_long_table_or_a_tall_grid_is_proven_from_the_archive() {
    let cases = [(256, PAYLOADS_MAX - 1, 4, 120_000), (16, 2500, 2000, 1_800_000)];
    for (side, others, length, proof_bytes_max) in cases {
        let network =
            Network { side: Side::new(side).unwrap(), blob_bytes: Some(8 << 20), ..NETWORK };
        let (world, shelf) =
            (World::resume(Chain::of(network, None), Arc::default()), Shelf::new());
        sleep(SECOND).await;
        let running = world.start(&shelf, Setup { audits: false, ..USUAL });
        let other =
            |number: usize| Payload::new((number as u32).to_le_bytes().repeat(length / 4).into());
        world.extras.lock().unwrap().extend((0..others).map(other));
        let namespace = "rollup".parse().unwrap();
        let place = running.put(&Payload { namespace: Some(namespace), ..batch() }).await;
        world.extras.lock().unwrap().clear();
        world.chain.truth().are_custodians_down = true;

        let (finder, slot) = (&running.gateway.finder, place.slot);
        let name = Commitment::Generic(place, batch().digest);
        let text = serde_json::to_string(&finder.prove(&name).await.unwrap()).unwrap();
        assert!(text.len() < proof_bytes_max, "a proof of {} bytes", text.len());
        let mut proof: Proof = serde_json::from_str(&text).unwrap();
        let trusted = vote_for(&mut proof);
        assert_eq!(proof.verify_for(&trusted, None), Ok(name.clone()));

        let (mut proof, _) = finder.prove_table(client(0).party, slot).await.unwrap();
        vote_for(&mut proof);
        assert_eq!(proof.verify_listing(&trusted, namespace, slot), Ok(vec![name]));
        shelf.remove_all("tables/");
        let (part, _) = finder.part(client(0).party, slot, Part::Table).await.unwrap();
        let decision = running.gateway.ledger.decision(slot).unwrap();
        assert_eq!(
            check_table(&network, &decision, &part).unwrap().table.entries().count(),
            others + 1
        );
    }
}
