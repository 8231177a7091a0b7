//! Sets up a Nitro chain's validator contract, which its prover and its gateways both ask.

use std::time::Duration;

use larkspur_settlement::Term;
use larkspur_settlement::abi::validator;
use larkspur_text::json::{Data, Hex};
use serde::Serialize;
use serde_json::json;

use crate::deploy::{Creation, Deployed, create};
use crate::ethereum::{Address, Ethereum, EthereumError};
use crate::first_term::refuse_expired;
use crate::report::{Event, RelayError, Result};
use crate::wallet::Wallet;

/// The call with which a rollup's owner adds a settlement contract.
#[derive(Debug, Serialize)]
pub struct Addition {
    /// The owner. That is usually a contract, so no key of an account could make the call.
    pub from: Address,
    /// The validator contract.
    pub to: Address,
    /// The calldata.
    pub data: Data,
    /// Where the settlement contract will be.
    pub contract: Address,
}

/// The contract that the prover behind `bridge` asks about certificates, which may be zero.
/// It is `None` if the getters of a Nitro chain's contracts lead nowhere from there.
pub async fn provers_contract(
    ethereum: &Ethereum,
    bridge: Address,
) -> Result<Option<Address>, EthereumError> {
    let mut address = bridge;
    for getter in validator::path_from_bridge() {
        let Some(next) = address_at(ethereum, address, getter).await? else { return Ok(None) };
        address = next;
    }
    Ok(Some(address))
}

/// Makes the validator contract of `bridge`. It adopts the contract that the prover names now.
///
/// `earlier` has those that the chain replaced before, each with the first batch that it did not judge.
/// No call could check that list, so a chain with a contract must give it even if it is empty.
pub async fn deploy_validator(
    wallet: &Wallet,
    bridge: Address,
    earlier: Option<Vec<(Address, u64)>>,
    patience: Duration,
    report: &dyn Fn(Event),
) -> Result<Deployed> {
    let ethereum = &wallet.ethereum;
    let no_bridge = || unfit(format!("{bridge} is not the bridge of a Nitro chain with a prover"));
    let in_use = match provers_contract(ethereum, bridge).await {
        Err(error @ EthereumError::Refused { .. }) => {
            return Err(unfit(format!("{}: {error}", no_bridge())));
        }
        found => found?.ok_or_else(no_bridge)?,
    };
    if is_validator_of(ethereum, in_use, bridge).await? {
        return Err(unfit(format!(
            "the prover names the validator contract {in_use}, which is permanent"
        )));
    }
    if earlier.is_none() && in_use != Hex([0; 20]) {
        return Err(unfit(format!(
            "the prover names {in_use}; give each contract before that one with --earlier, or else --no-earlier"
        )));
    }
    let mut earlier = Vec::from_iter(earlier.into_iter().flatten().map(|(at, end)| (at.0, end)));
    earlier.sort_by_key(|&(_, end)| end);
    let creation = Creation {
        code: validator::create(bridge.0, &earlier),
        getter: validator::bridge(),
        answer: [&[0; 12], &bridge.0[..]].concat(),
        term: None,
    };
    create(wallet, &creation, patience, report).await.map_err(explain)
}

/// Tries out the call that has the validator contract of `bridge` add a settlement contract which trusts `term`.
pub async fn addition(ethereum: &Ethereum, bridge: Address, term: &Term) -> Result<Addition> {
    let none = || unfit(format!("the prover behind {bridge} names no validator contract yet"));
    let to = provers_contract(ethereum, bridge).await?.ok_or_else(none)?;
    if !is_validator_of(ethereum, to, bridge).await? {
        return Err(none());
    }
    refuse_expired(term, &ethereum.block("latest").await?)?;
    let from = address_at(ethereum, to, validator::owner()).await?.ok_or_else(none)?;
    let data = validator::add(term);
    let call = json!([{ "from": from, "to": to, "data": Data(data.clone()) }, "latest"]);
    let Data(answer) = ethereum.request("eth_call", call).await.map_err(|error| {
        unfit(format!(
            "the call would fail, as it does if term {} was added before: {error}",
            term.number
        ))
    })?;
    let contract = validator::parse_address(&answer).map_err(|_| none())?;
    Ok(Addition { from, to, data: Data(data), contract: Hex(contract) })
}

async fn is_validator_of(ethereum: &Ethereum, contract: Address, bridge: Address) -> Result<bool> {
    match address_at(ethereum, contract, validator::bridge()).await {
        // A settlement contract has no such getter.
        Err(EthereumError::Refused { .. }) => Ok(false),
        found => Ok(found? == Some(bridge)),
    }
}

async fn address_at(
    ethereum: &Ethereum,
    contract: Address,
    getter: Vec<u8>,
) -> Result<Option<Address>, EthereumError> {
    let answer = ethereum.call(contract.0, getter, json!("latest")).await?;
    Ok(validator::parse_address(&answer).ok().map(Hex))
}

fn unfit(why: impl Into<String>) -> RelayError {
    RelayError::Unfit(why.into())
}

fn explain(error: RelayError) -> RelayError {
    match &error {
        RelayError::Ethereum(EthereumError::Refused { data, .. }) => {
            validator::parse_refusal(data).map_or(error, unfit)
        }
        _ => error,
    }
}
