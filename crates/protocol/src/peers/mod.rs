//! What one party knows of the others: their keys, by the chain's word, and their addresses, as
//! far as it has learnt them.

mod registry;
mod view;

pub use self::registry::Registry;
pub use self::view::{AddressBook, Custodians, View};
