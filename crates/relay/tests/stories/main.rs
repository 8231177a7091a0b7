//! Stories of relays between models of a gateway and of Ethereum, in virtual time.

mod chain;
mod gateway;
mod provider;
mod world;

mod commands;
mod handovers;
mod load;
mod nodes;
