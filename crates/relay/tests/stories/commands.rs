//! The commands that end: `deploy`, and the relay of one payload.

use std::time::Duration;

use larkspur_relay::{Deployed, Event, Relay, RelayError, deploy, first_term};
use larkspur_rollup::commitment::Commitment;
use tokio::task::spawn_local;

use crate::gateway::payload;
use crate::world::{BLOCK_S, CONTRACT, DAY_S, World, pass, play};

const PATIENCE: Duration = Duration::from_mins(3);

async fn deployed(world: World) -> Result<Deployed, RelayError> {
    world.state().chain.blocks[1].contract = None;
    let term = world.state().gateway.terms[0];
    deploy(&world.wallet(0), &term, PATIENCE, &|event| world.state().events.push(event)).await
}

/// The slot in which the contract verifies the payload.
async fn settled(world: World) -> Result<u64, RelayError> {
    let (wallet, commitment) = (world.wallet(2), Commitment::Keccak(payload().digest));
    let (proof, _) =
        Relay::new(&wallet, &world, CONTRACT, &drop).settle(&commitment, PATIENCE).await?;
    Ok(proof.slot())
}

/// The number of the term that a contract would begin with, if the operator names this `number`.
async fn chosen(world: &World, number: Option<u64>) -> Result<u64, RelayError> {
    Ok(first_term(world, &world.wallet(0).ethereum, number, None, PATIENCE).await?.number)
}

#[test]
fn a_new_contract_takes_every_slot_that_a_put_can_be_repeated_from() {
    play(DAY_S, async |world| {
        for term in [1, 3, 4] {
            world.put();
            world.begin_term(term, DAY_S);
        }
        let terms = world.state().gateway.terms.clone();
        for (term, later) in terms.iter().zip(&terms[1..]) {
            world.state().gateway.first_repeated = later.first_slot - 1;
            assert_eq!(chosen(&world, None).await.unwrap(), term.number);
            assert_eq!(chosen(&world, Some(term.number)).await.unwrap(), term.number);
            let refused = chosen(&world, Some(later.number)).await;
            assert!(matches!(refused, Err(RelayError::TooYoung(_, older)) if older == term.number));
        }
    });
}

#[test]
fn a_new_contract_begins_with_a_term_that_is_only_archived() {
    play(DAY_S, async |world| {
        world.begin_term(1, DAY_S);
        world.state().gateway.has_restarted = true;
        assert_eq!(chosen(&world, None).await.unwrap(), 0);
    });
}

#[test]
fn a_new_contract_begins_with_no_term_that_would_halt_it() {
    play(600, async |world| {
        world.begin_term(1, DAY_S);
        assert_eq!(chosen(&world, None).await.unwrap(), 1, "term 0 is about to expire");
        world.begin_term(2, DAY_S);
        world.state().gateway.halted.insert(1);
        assert!(matches!(chosen(&world, None).await, Err(RelayError::Gateway(_))));
        world.state().gateway.first_repeated = u64::MAX;
        assert_eq!(chosen(&world, None).await.unwrap(), 2);
    });
}

#[test]
fn a_contract_of_two_terms_is_sent_nothing_and_still_verifies() {
    play(DAY_S, async |world| {
        let slot = world.put();
        assert_eq!(settled(world.clone()).await.unwrap(), slot);
        world.state().chain.blocks.iter_mut().for_each(|block| block.first_term = None);
        world.begin_term(1, DAY_S);
        assert!(matches!(world.start_relay(0).await, Ok(RelayError::Outdated(_))));
        assert_eq!(settled(world.clone()).await.unwrap(), slot);
        let chain = &world.state().chain;
        assert_eq!((chain.outcomes(), chain.pool.len()), ((1, 0), 0));
    });
}

#[test]
fn a_deployment_is_found_without_its_receipt() {
    play(DAY_S, async |world| {
        world.state().habits.failing_method = "eth_getTransactionReceipt";
        let Deployed { address, .. } = deployed(world.clone()).await.unwrap();
        assert_eq!(world.state().events, [Event::Deploying(address)]);
        assert_eq!(world.state().chain.outcomes(), (1, 0));
    });
}

#[test]
fn a_deployment_outlasts_an_outage_or_else_names_its_address() {
    for outage_s in [60, 600] {
        play(DAY_S, async |world| {
            let deployment = spawn_local(deployed(world.clone()));
            pass(5).await;
            world.state().habits.is_down = true;
            pass(outage_s).await;
            world.state().habits.is_down = false;
            let address = match (deployment.await.unwrap(), outage_s) {
                (Ok(Deployed { address, .. }), 60)
                | (Err(RelayError::Unconfirmed(address, _)), 600) => address,
                other => panic!("{other:?}"),
            };
            assert_eq!(world.state().events, [Event::Deploying(address)]);
        });
    }
}

#[test]
fn settling_one_payload_sends_no_other_root_and_shuts_out_none() {
    play(DAY_S, async |world| {
        let mut slots = vec![world.put()];
        for term in 1..3 {
            world.begin_term(term, DAY_S);
            slots.push(world.put());
        }
        world.state().gateway.first_proven = Some(slots[2]);
        assert_eq!(settled(world.clone()).await.unwrap(), slots[2]);
        assert_eq!(world.unsettled(), slots[..2]);
        world.start_relay(0);
        world.expect_settled_within(2 * BLOCK_S).await;
    });
}

#[test]
fn settling_goes_on_for_as_long_as_the_contract_advances() {
    play(DAY_S, async |world| {
        for term in 1..=40 {
            world.begin_term(term, DAY_S);
        }
        let slot = world.put();
        assert_eq!(settled(world.clone()).await.unwrap(), slot);
    });
}

#[test]
fn settling_outlasts_a_backlog_of_older_roots() {
    play(DAY_S, async |world| {
        world.put_many(1500);
        world.begin_term(1, DAY_S);
        world.begin_term(2, DAY_S);
        let slot = world.put();
        world.state().gateway.first_proven = Some(slot);
        assert_eq!(settled(world.clone()).await.unwrap(), slot);
    });
}

#[test]
fn a_payload_is_settled_in_the_slot_that_the_contract_can_take() {
    play(DAY_S, async |world| {
        world.put();
        world.begin_term(1, DAY_S);
        let first = world.state().gateway.terms[1];
        world.state().chain.blocks[1].deploy(first);
        assert!(matches!(settled(world.clone()).await, Err(RelayError::Refused(..))));
        let again = world.put();
        world.state().gateway.uncertified.insert(again);
        let settling = spawn_local(settled(world.clone()));
        pass(BLOCK_S).await;
        world.state().gateway.uncertified.clear();
        assert_eq!(settling.await.unwrap().unwrap(), again);
    });
}
