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
    let validators = ValidatorSet::new(0, [voter]).unwrap().with_version(2);
    Trusted {
        chain: context.chain,
        validators,
        randomness: context.randomness,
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

#[tokio::test(start_paused = true)]
async fn a_paged_table_lists_nothing_in_the_first_version() {
    for (version, blob_bytes) in [(2, Some(8 << 20)), (1, None)] {
        let network = Network { side: Side::new(64).unwrap(), blob_bytes, ..NETWORK };
        let (world, shelf) =
            (World::resume(Chain::of(network, None), Arc::default()), Shelf::new());
        sleep(SECOND).await;
        let setup = Setup { everything: true, ..USUAL };
        let mut running = world.start(&shelf, setup);
        let slot = world.next_decision().await.info.slot + 1;
        let others = (0..2500).map(|number| Payload::new(number.to_string().into()));
        world.extras.lock().unwrap().extend(others.chain([batch()]));
        let decision = world.next_decision().await;
        world.extras.lock().unwrap().clear();
        assert_eq!((decision.info.slot, decision.info.version()), (slot, version));

        // The second time, all comes from the archive of a gateway that has restarted.
        for age in [SLOT, OVER_AN_HOUR] {
            sleep(age).await;
            if age == OVER_AN_HOUR {
                running = world.start(&shelf, setup);
            }
            let answer = running.insist(&Commitment::Keccak(batch().digest)).await;
            assert_eq!(answer.err(), (version == 1).then_some(GetRefusal::Unknown));
            // What it gives as a source is the same, whether it has kept that or makes it anew.
            for _ in 0..2 {
                let part = running.gateway.finder.part(client(0).party, slot, Part::Table).await;
                let listing = check_table(&network, &decision, &part.unwrap().0).unwrap();
                assert_eq!(listing.table.entries().count(), if version == 1 { 0 } else { 2501 });
                shelf.remove_all("tables/");
            }
        }
    }
}
