//! Sockets, clock and disk around the protocol, and its HTTP interfaces.
