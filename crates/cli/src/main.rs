//! The `larkspur` command.

fn main() {}
