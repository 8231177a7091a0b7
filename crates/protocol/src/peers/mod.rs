//! What one party knows of the others: their keys, by the chain's word, and their addresses, as
//! far as it has learnt them.

mod custodians;
mod registry;
mod view;

pub use self::custodians::Custodians;
pub use self::registry::Registry;
pub use self::view::{AddressBook, View};
