//! Chooses the term that a new contract trusts.
//!
//! A repeated put is confirmed in the slot that first had it, for half an hour, and a contract takes no
//! slot before its first term. So that term must be older than that, wherever an older one would do.

use std::time::Duration;

use larkspur_settlement::Term;
use larkspur_text::json::Hex;

use crate::ethereum::{Block, Ethereum};
use crate::report::{Item, RelayError, Result, Unserved};
use crate::served::{ServedTerm, Source, get, wait_for, with_patience};

/// How many seconds an earlier term must have left. The contract is dead unless it hands over by then.
const LEFT_MIN_S: u64 = 20 * 60;

/// The gateway's term `number`, or its current one if only the `expected` ID is given. That is refused if it
/// is too young. With neither, it is the last term that is old enough.
pub async fn first_term(
    source: &dyn Source,
    ethereum: &Ethereum,
    number: Option<u64>,
    expected: Option<Hex<32>>,
    patience: Duration,
) -> Result<Term> {
    let name = number.map_or("current".into(), |number| number.to_string());
    let mut served: ServedTerm = wait_for(source, format!("terms/{name}"), patience).await?;
    let named = term_in(&served)?;
    if let Some(expected) = expected.filter(|expected| expected.0 != named.id().0) {
        return Err(RelayError::OtherTerm(named.number, Hex(named.id().0), expected));
    }
    let now = ethereum.block("latest").await?.timestamp.0;
    while let Some(earlier) = with_patience(patience, || better_than(source, &served, now)).await? {
        served = earlier;
    }
    match term_in(&served)? {
        older if older != named && (number.is_some() || expected.is_some()) => {
            Err(RelayError::TooYoung(named.number, older.number))
        }
        term => Ok(term),
    }
}

/// The term before `served`, if repeated puts need it and a contract can begin with it at the Unix second `now`.
async fn better_than(
    source: &dyn Source,
    served: &ServedTerm,
    now: u64,
) -> Result<Option<ServedTerm>> {
    // A gateway that has just started may have the earlier term only in its archive.
    let before = served.unexpired.iter().chain(&served.previous).map(|number| number.0).max();
    let before = before.filter(|number| served.young && *number < served.term.0);
    let Some(number) = before else { return Ok(None) };
    let earlier: ServedTerm = get(source, format!("terms/{number}")).await?;
    if earlier.expiry_unix_s.0 < now + LEFT_MIN_S {
        Ok(None)
    } else if earlier.handover.is_some() {
        Ok(Some(earlier))
    } else {
        let (handover, young) = (Item::Handover(number), served.term.0);
        let why =
            format!("{handover} has no certificate; wait until term {young} is half an hour old");
        Err(Unserved::NotYet(why).into())
    }
}

/// Refuses a first `term` that has expired at the block `head`, since its contract would take nothing.
pub(crate) fn refuse_expired(term: &Term, head: &Block) -> Result<()> {
    if head.timestamp.0 >= term.expiry {
        return Err(Unserved::Never(format!("term {} has expired", term.number)).into());
    }
    Ok(())
}

fn term_in(served: &ServedTerm) -> Result<Term> {
    Term::from_bytes(&served.encoding.0).map_err(|_| RelayError::WrongAnswer)
}
