//! `larkspur follow`: prints the slot and the commitment of each payload of a namespace, in order.

use clap::Args;
use larkspur_client::Namespace;

use crate::exit::{self, Outcome};
use crate::remote::Remote;

#[derive(Debug, Args)]
pub struct Arguments {
    /// The namespace
    namespace: Namespace,
    /// The first slot
    #[arg(long, value_name = "SLOT")]
    from: u64,
    /// The last slot [default: go on for ever]
    #[arg(long, value_name = "SLOT")]
    to: Option<u64>,
    #[command(flatten)]
    remote: Remote,
}

pub fn run(Arguments { namespace, from, to, remote }: Arguments) -> Outcome {
    let (gateways, last) = (remote.gateways()?, to.unwrap_or(u64::MAX));
    if last < from {
        return Err(exit::Failure::bad_input("--to is before --from"));
    }
    let mut following = gateways.follow(namespace, from);
    loop {
        let listing = match following.try_next() {
            Err(error) if !error.is_final() => {
                exit::warn(format!("warning: {error}; trying again"));
                following.next().expect("a namespace has no last slot")?
            }
            outcome => outcome?,
        };
        for commitment in listing.commitments.iter().filter(|_| listing.slot <= last) {
            exit::print(format!("{} {commitment}", listing.slot))?;
        }
        if listing.slot >= last {
            return Ok(());
        }
    }
}
